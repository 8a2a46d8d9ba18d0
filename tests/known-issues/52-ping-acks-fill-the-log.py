"""Any caller with a certificate can write tens of megabytes a second into a node's log, at the default level.

The HTTP/2 library warns of each answer to a ping that it never sent, and the node logs every library's warnings. The
control sends as many ordinary frames of an unknown kind, which are ignored.
"""

# fails always
# passes: control

import os
import sys
import time

from certclient import Http2, issue
from rawclient import Cluster
from verdict import judge

PORT = 14280
FRAME = b"\0\0\x08" + (b"\x63" if "control" in sys.argv else b"\x06") + b"\x01\0\0\0\0" + bytes(8)

with Cluster(PORT, 1, "--secure") as cluster:
    conn, began = Http2(PORT, issue(cluster, "gate-4", "scanner:17")), time.time()
    try:
        while time.time() - began < 2:
            conn.s.sendall(FRAME * 5000)
    except OSError:
        print("the node closed the connection")
    time.sleep(1)
    size = os.path.getsize(cluster.dir + "/c/node-0.log")
    judge(size > 1 << 20, f"after two seconds the node's log has {size >> 10} KiB")
