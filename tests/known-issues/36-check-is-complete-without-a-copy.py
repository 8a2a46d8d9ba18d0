"""`check` says "The tree is sound", and its JSON is `ok` and `complete`, while one of the three replicas has none of
the records. That machine answers the operator, but cannot reach the other two. The guide gives `.ok and .complete`
as the way to insist on every replica.

In the control the machine is not cut off.
"""

# fails always
# passes: control

import json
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
    time.sleep(3)
    verdict, status = json.loads(site.cli("check", "--json").stdout), site.status()
    held = [node["records"] for node in status["nodes"]]
    print("check:", site.cli("check").stdout.splitlines()[-1], "\nstatus:", status["problems"] or "All is well.")
    judge(
        verdict["ok"] and verdict["complete"] and min(held) < RECORDS,
        f"check is ok and complete, and the machines hold {held} records",
        f"{verdict['ok']}, complete: {verdict['complete']}, and the machines hold {held} records",
    )
