"""Two of five machines are everybody's seeds, and both are replaced by bare computers. The other three are paused.
`init` is run on the two, and founds a second cluster, which says that the first one's keys are absent.

In the control, their --join also names a machine that has kept its disk. With `called`, the other three are not paused.
With `same-computers`, the two lose only their data directories, and reboot.
"""

# fails always
# passes: control
# passes: called
# passes: same-computers

import shutil
import sys
import time

from computers import Site
from verdict import judge

KEY = "7/1798761600000000/p"
with Site("abcde", watermarks=True) as site:
    site.found()
    site.put(KEY, "saved")
    site.kill(*"ab")
    if "called" not in sys.argv:
        site.pause(*"cde")
    seeds = ",".join(site.address[machine] for machine in ("abc" if "control" in sys.argv else "ab"))
    for machine in "ab":
        shutil.rmtree(f"{site.dir}/{machine}")
        open(f"{site.dir}/{machine}.log", "w").close()
        site.reboot(machine)
        site.start(machine, computer=machine if "same-computers" in sys.argv else f"new-{machine}", join=seeds)
    site.until(lambda: all("waiting" in site.log(machine) for machine in "ab"), "the seeds did not start")
    time.sleep(3)
    print("init exits with", site.cli("init", at="ab").returncode)
    value = site.get(KEY, at="ab", seconds=10)
    judge(value not in ("saved", "refused"), f"at the seeds, the key read {value}")
