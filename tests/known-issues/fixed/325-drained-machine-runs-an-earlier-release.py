"""A machine is drained while it is dead, and returns with the last release after `upgrade finalize`. No member hears
what it keeps, so `status` must name it.
"""

# passes

import os
import time

from computers import Site
from rawclient import BIN
from verdict import judge

with Site("abcd", watermarks=True) as site:
    site.program = os.environ["PREVIOUS_PROGRAM"]
    site.found()
    site.put("key", "value")
    site.kill("d")
    site.until(lambda: site.cli("drain", site.address["d"], at="abc").returncode == 0, "it was not drained")
    site.program = BIN
    for machine in "abc":
        site.kill(machine), site.start(machine), site.until_well("abc")
    site.until(lambda: site.cli("upgrade", "finalize", "--yes", at="abc").returncode == 0, "it was not finalized")
    site.program = os.environ["PREVIOUS_PROGRAM"]
    site.start("d")
    site.program = BIN
    deadline = time.monotonic() + 30
    while site.address["d"] not in (status := site.cli("status", at="abc").stdout) and time.monotonic() < deadline:
        time.sleep(0.5)
    judge(site.address["d"] not in status, "`status` does not name the machine", "`status` names the machine")
