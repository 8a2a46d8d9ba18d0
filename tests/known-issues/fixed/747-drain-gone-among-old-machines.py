"""The operator has this program, and the machines run an earlier release. `drain --gone` must not remove a machine and then say that it
was refused.
"""

# passes

import os

from computers import Site
from partitions import show
from rawclient import BIN
from verdict import judge

with Site("abcd", watermarks=True) as site:
    site.program = os.environ["PREVIOUS_PROGRAM"]
    site.found()
    site.kill("d")
    site.program = BIN
    site.until(lambda: "DOWN" in site.cli("status", at="abc").stdout, "the machine was not missed")
    show(done := site.cli("drain", site.address["d"], "--gone", at="abc"))
    is_listed = site.address["d"] in site.cli("status", at="abc").stdout
    judge(done.returncode == 3 and not is_listed, "the refused drain removed the machine", f"it exited with {done.returncode}")
