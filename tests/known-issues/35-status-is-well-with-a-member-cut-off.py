"""One machine of three answers the operator, but cannot reach the other two, as after a mistake in a firewall. For half
a minute it gets none of the writes, and the leaders know that it is silent. `status` says "All is well", with no
group under-replicated. So the guide's test for going on with an upgrade passes, and when the next machine is
stopped, every key is refused.

In the control the machine is not cut off.
"""

# fails always
# passes: control

import sys
import time

from partitions import Site
from verdict import judge

CONTROL, RECORDS = "control" in sys.argv, 20000
with Site() as site:
    site.found(3)
    if not CONTROL:
        site.cut([2], [0, 1])
    time.sleep(2)
    site.fill(RECORDS, at=[0, 1])
    time.sleep(30)
    status = site.status()
    is_whole = (
        all(node["up"] for node in status["nodes"])
        and status["groups_unavailable"] + status["groups_under_replicated"] == 0
    )
    held = [node["records"] for node in status["nodes"]]
    print(site.cli("status").stdout)
    site.stop(1)
    served = site.count(seconds=5)
    judge(
        (is_whole or not status["problems"]) and served != RECORDS,
        f"status had no complaint while the machines held {held} records, and after one more was stopped, scans are refused",
        f"status had {len(status['problems'])} problems, and after one machine was stopped a scan returned {served} records",
    )
