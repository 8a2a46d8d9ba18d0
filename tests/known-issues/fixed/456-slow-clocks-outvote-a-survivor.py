"""A member misses a write. The two others lose their disks, and return with clocks that are an hour slow. After the loss is
accepted, a write must get a greater revision than the lost one. The command may refuse until the clocks are set right.

With `computer`, the clock of the computer that runs the command is slow too.
"""

# passes
# passes: computer

import json
import os
import shutil
import sys
import time

from clocks import ahead_by
from partitions import Site
from verdict import judge

SLOW = ahead_by(-3600)
with Site() as site:

    def revision():
        said = site.until(lambda: site.cli("put", "1/1790000000000000/claim", "taken", "--json").stdout, "no put succeeded")
        return int(json.loads(said)["revision"])

    def attempt():
        command = site.advice()
        done = command and site.cli(*command, env=os.environ | (SLOW if "computer" in sys.argv else {}))
        return done if done and (done.returncode == 0 or "the clocks disagree" in done.stderr) else None

    site.found(3)
    revision()
    site.kill(2)
    # A recovery leaps a few seconds past what has survived.
    time.sleep(6)
    lost = revision()
    site.kill(0, 1)
    for node in 0, 1:
        shutil.rmtree(site.data(node))
    site.start(0, 1, env=SLOW)
    site.start(2)
    done = site.until(attempt, "status gave no command that would run", seconds=90)
    print(done.stderr)
    if done.returncode:
        site.kill(0, 1)
        site.start(0, 1)
        site.accept_loss()
    new = revision()
    judge(new <= lost, f"the revision {new} followed {lost}")
