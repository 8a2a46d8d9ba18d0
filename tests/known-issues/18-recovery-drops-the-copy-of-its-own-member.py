"""A recovery waits for a second machine. The one that comes is an old member, with the only copy of the latest writes.

It is made a member of the successor before a single record has been salvaged, and holds its halted replica ready to
be read. But the run reads only the machines that answered when it made its plan. It exits with 0, and the member
drops the writes.

In the control the member comes after the run has given up, and the next run reads it.
"""

# fails always
# passes: control

import subprocess
import sys
import time

from partitions import Site, show
from verdict import give_up, judge

CONTROL, RECORDS = "control" in sys.argv, 5000
with Site() as site:
    site.found(3)
    site.fill(RECORDS - 1000)
    site.kill(2)
    site.until(
        lambda: site.cli("import", input="".join(f"20,{n},p,late\n" for n in range(1000))).returncode == 0, "no import"
    )
    site.kill(0, 1)
    site.start(2)
    time.sleep(3)
    run, said = (
        subprocess.Popen(
            site.command(*site.until(site.advice, "status gave no command")), stderr=subprocess.PIPE, text=True
        ),
        "",
    )
    for line in run.stderr:
        said += line
        if line.startswith("Retired for good"):
            break
    else:
        give_up("the run did not begin: " + said)
    run.wait() if CONTROL else time.sleep(5)
    site.start(1)
    print(f"{said}{run.stderr.read()}(exit {run.wait()})")
    if run.returncode:
        time.sleep(4)
        show(site.accept_loss())
    time.sleep(3)
    left = site.count()
    judge(
        left != RECORDS,
        f"a machine with all {RECORDS} records was up before the salvage began, and {left} are left",
        f"all {RECORDS} records were salvaged",
    )
