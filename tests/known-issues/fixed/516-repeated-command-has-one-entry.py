"""An admin holds moves for a second, and later again under the same command number. The audit trail must list both.

The control gives the second hold a new number.
"""

# passes
# passes: control

import struct
import sys
import time

from rawclient import Cluster, Conn, blob, failure
from verdict import give_up, judge

PORT, HOLD_MOVES_FOR_A_SECOND = 14516, blob(10, bytes([7, 2, 1, 0]))

with Cluster(PORT, 1) as cluster:
    for command in 7, 7 + ("control" in sys.argv):
        if refusal := failure(Conn(PORT).one(HOLD_MOVES_FOR_A_SECOND + blob(70, b"\x19" + struct.pack("<Q", command)))):
            give_up(refusal)
        time.sleep(2)
    listed = cluster.run("audit").count(" hold ")
judge(listed < 2, f"two holds took effect, and the trail lists {listed}", "the trail lists both holds")
