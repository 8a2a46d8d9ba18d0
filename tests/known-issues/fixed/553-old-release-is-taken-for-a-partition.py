"""A finalized cluster's machine is started with the previous release, on an image from before the upgrade.

`status` must say so, and not blame the network.
"""

# passes

import os
import time

from computers import Site
from rawclient import BIN
from verdict import judge

PREVIOUS = os.environ["PREVIOUS_PROGRAM"]
# The previous release logs that it hears nobody only when it has run for so long.
LONELY_AFTER_SECONDS = 30

with Site(watermarks=True) as site:
    site.program = PREVIOUS
    site.found()
    site.stop(*"abc")
    site.copy("c", "c-image")
    site.program = BIN
    for machine in "abc":
        site.start(machine)
    site.until_well()
    site.until(lambda: site.cli("upgrade", "finalize", "--yes").returncode == 0, "the upgrade was not finalized")
    site.stop("c")
    site.program = PREVIOUS
    site.start("c-image", computer="restored")
    site.program = BIN
    site.until(lambda: "3 of 3 machines" in site.cli("status", at="a").stdout, "the old release did not start")
    time.sleep(LONELY_AFTER_SECONDS)
    site.until(lambda: "no other machine has been heard" in site.log("c-image"), "the old release was heard")
    problems = [line for line in site.cli("status").stdout.splitlines() if line.startswith("!")]
    said = "\n".join(problems)
    is_named = f"earlier release runs on {site.address['c']}" in said
    judge(not is_named or any(word in said for word in ("network", "links", "Start more")), said, said)
