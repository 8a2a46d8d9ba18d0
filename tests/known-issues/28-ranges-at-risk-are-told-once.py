"""The ranges in which a recovery may have lost writes are written to one terminal, once, and are kept nowhere.

Here that terminal goes away after the plan, as when an ssh session drops. The command ignores that nobody reads it,
ends the recovery and exits with 0. Afterwards neither the same command, nor `status`, nor `check`, nor any machine's
log names a range, and soon `status` says that all is well. So nobody knows which keys to upload again or to restore.
In the control the terminal stays.
"""

# fails always
# passes: control

import re
import shutil
import subprocess
import sys
import time

from partitions import Site, show
from verdict import give_up, judge

CONTROL = "control" in sys.argv
HINT = re.compile(r"may have (been )?lost|at.risk|lost.writes", re.I)
with Site() as site:
    site.found(3)
    site.fill(1000)
    site.kill(2)
    site.until(lambda: site.cli("put", "5/5/late", "confirmed").returncode == 0, "no put")
    site.kill(0, 1)
    for i in 0, 1:
        shutil.rmtree(site.data(i))
    site.start(2)
    site.start(0, 1, join=[2])
    time.sleep(4)
    command = site.until(site.advice, "status gave no command")
    run = subprocess.Popen(site.command(*command), stderr=subprocess.PIPE, text=True)
    if not any(line.startswith("Plan") for line in run.stderr):
        give_up("the command made no plan")
    seen = run.stderr.read() if CONTROL else run.stderr.close() or ""
    print("the command exits with", run.wait())
    time.sleep(5)
    if site.advice():
        seen += site.accept_loss().stderr
    for done in site.cli(*command), site.cli("status"), site.cli("status", "--json"), site.cli("check"):
        if "--json" not in done.args:
            show(done)
        seen += done.stdout + done.stderr
    seen += "".join(map(site.log, range(3)))
    if site.cli("get", "5/5/late").returncode != 1:
        give_up("no write was lost")
    judge(
        not HINT.search(seen),
        "a confirmed write is gone, and nothing can say any more which ranges may have lost writes",
        "the operator was told the ranges",
    )
