"""Two of five machines are everybody's seeds, and both are replaced by bare computers. The other three are paused.
`init` is run on the two, and may found a second cluster. No caller may then be told that the first one's keys are absent,
whether it names the first cluster or none.

In the control, their --join also names a machine that has kept its disk. With `called`, the other three are not paused.
With `same-computers`, the two lose only their data directories, and reboot. With `other-dir`, they are also given
another --dir. With `at-once`, the other three are not paused, and
`init` is run as soon as the two have started.
"""

# passes
# passes: other-dir
# passes: control
# passes: called
# passes: same-computers
# passes: at-once

import json
import os
import shutil
import sys
import time

from computers import Site
from verdict import judge

KEY = "7/1798761600000000/p"
# The nodes have their default settings.
os.environ.pop("RIGHTLINK_TRIAL", None)
with Site("abcde", watermarks=True) as site:
    site.found()
    os.environ["RIGHTLINK_CLUSTER_ID"] = json.loads(site.cli("status", "--json").stdout)["cluster"]
    site.put(KEY, "saved")
    cluster = os.environ.pop("RIGHTLINK_CLUSTER_ID")
    site.kill(*"ab")
    if not {"called", "at-once"} & set(sys.argv):
        site.pause(*"cde")
    seeds = ",".join(site.address[machine] for machine in ("abc" if "control" in sys.argv else "ab"))
    for machine in "ab":
        shutil.rmtree(f"{site.dir}/{machine}")
        site.reboot(machine)
    if "at-once" in sys.argv:
        time.sleep(5)
    disks = ["a2", "b2"] if "other-dir" in sys.argv else ["a", "b"]
    for disk in disks:
        open(f"{site.dir}/{disk}.log", "w").close()
        is_same = {"same-computers", "other-dir"} & set(sys.argv)
        site.start(disk, computer=disk[0] if is_same else f"new-{disk}", join=seeds)
    if "at-once" in sys.argv:
        while not all("waiting" in site.log(disk) for disk in disks):
            time.sleep(0.001)
    else:
        site.until(lambda: all("waiting" in site.log(disk) for disk in disks), "the seeds did not start")
        time.sleep(3)
    print("init exits with", site.cli("init", at="ab").returncode)
    values = {site.get(KEY, at="ab", seconds=10)}
    os.environ["RIGHTLINK_CLUSTER_ID"] = cluster
    values.add(site.get(KEY, at="ab", seconds=0))
    judge(values - {"saved", "refused"}, f"at the seeds, the key read {values}")
