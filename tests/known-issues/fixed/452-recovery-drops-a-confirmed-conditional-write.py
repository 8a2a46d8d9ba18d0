"""A conditional put is confirmed, and is on the disk of the one machine that survives. The recovery must keep it, if need be
on the operator's word, and must not serve the earlier value before that.

In the control the put has no condition, and must need no word.
"""

# passes
# passes: control

import json
import shutil
import sys
import time

from partitions import Site
from verdict import fail, judge

KEY = "17/2027-01-01T08:00:00Z/1Z9"

with Site() as site:
    site.found(3)
    site.until(lambda: site.cli("put", KEY, "old").returncode == 0, "the first put failed")
    time.sleep(3)
    leader = site.node_at(json.loads(site.ask("locate", KEY, "--json").stdout)["leader"])
    survivor, third = set(range(3)) - {leader}
    # With one machine down, the survivor is part of every majority.
    site.stop(third)
    time.sleep(1)
    revision = json.loads(site.ask("get", KEY, "--json").stdout)["revision"]
    if site.cli("put", KEY, "new", *([] if "control" in sys.argv else ["--if-revision", revision])).returncode:
        fail("the put was not confirmed")
    site.kill(leader)
    for node in leader, third:
        shutil.rmtree(site.data(node))
    site.start(leader, third)

    def recovered():
        if (command := site.advice()) and "In doubt" in site.cli(*command).stdout and not site.cli("get", KEY).stdout:
            if "control" in sys.argv:
                judge(True, "the recovery asked about a put that has no condition")
            site.cli(*command, "--doubtful", "keep")
        return site.cli("get", KEY).stdout.strip()

    salvaged = site.until(recovered, "there was no recovery", seconds=60)
    judge(salvaged != "new", f"the recovery left {salvaged!r}")
