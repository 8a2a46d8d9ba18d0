"""Two machines of three stop. A minute later the third obeys only its own certificate, and still shows an admin its status.

In the control one machine stops, and the others go on obeying the admin.
"""

# passes
# passes: control

import sys
import time
from pathlib import Path

from certclient import Secure
from rawclient import Cluster, blob, failure
from verdict import fail, judge

PORT, IS_CONTROL = 14310, "control" in sys.argv
STATUS, VOUCH = blob(10, bytes([4])), blob(10, bytes([8]))


def obeys(request: bytes, certs: Path) -> bool:
    return failure(Secure(PORT, str(certs)).ask(request)) is None


with Cluster(PORT, 3, secure=True) as cluster:
    admin = Path(cluster.tls)
    for node in (2,) if IS_CONTROL else (1, 2):
        cluster.kill_one(node)
    if not obeys(VOUCH, admin):
        fail("the admin was refused within the first minute")
    time.sleep(62)
    seen = obeys(VOUCH, admin), obeys(STATUS, admin), obeys(VOUCH, admin.parent / "node-0")
said = "the admin's command, the admin's status and the machine's own command were obeyed: {}, {}, {}".format(*seen)
judge(seen != (IS_CONTROL, True, True), said, said)
