"""The only survivor of a loss had been down for a while, so its values are older than last night's backup. The operator
does what the recovery and the guide say, and merges that backup. It exits with 0, saying that the cluster "already
had" the keys. Every one keeps its reverted value, although the backup has the acknowledged one, and nothing says
that they differ.

It passes if the backup's values come back, or if `restore` fails or says that values differ. In the control the
survivor is not behind.
"""

# fails always
# passes: control

import re
import sys
import time

from partitions import Site, show
from verdict import give_up, judge

CONTROL, RECORDS = "control" in sys.argv, 1000
with Site() as site:
    site.found(3)
    site.fill(RECORDS, "old")
    time.sleep(1)
    if not CONTROL:
        site.kill(2)
    site.fill(RECORDS, "new", at=[0, 1])
    site.cli("backup", site.dir + "/backup", check=True)
    time.sleep(1)
    site.kill(0, 1)
    if not CONTROL:
        site.start(2)
    site.start(3, join=[2])
    recovery = site.accept_loss(at=[2])
    if recovery.returncode or "all keys" not in recovery.stderr:
        give_up(recovery.stderr)
    show(done := site.cli("restore", site.dir + "/backup", "--merge", at=[2]))
    old = site.cli("scan", "--json", at=[2], check=True).stdout.count('"old"')
    is_silent = done.returncode == 0 and not re.search("differ|other value|older", done.stdout + done.stderr)
    judge(
        old > 0 and is_silent,
        f"after the merge, {old} of {RECORDS} keys are older than the backup, and nothing said so",
        f"{old} keys are older than the backup",
    )
