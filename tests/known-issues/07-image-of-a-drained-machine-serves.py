"""A machine is restored from an image, watermark and all, from when it was the whole cluster. It has been drained since,
so nobody calls it, and it has no seed but itself. It serves its old records under "All is well", while the others are up.

In the control, its seeds are the other machines.
"""

# fails always
# passes: control

import sys
import time

from computers import Site
from verdict import judge

CONTROL, KEY = "control" in sys.argv, "7/1798761600000000/p"
with Site("abcd", watermarks=True) as site:
    site.found("a")
    site.put(KEY, "old", at="a")
    site.stop("a"), site.copy("a", "image"), site.copy("computer-a/second-disk", "watermark")
    for machine in "abcd":
        site.start(machine)
    site.until(lambda: site.address["d"] in site.cli("status", at="b").stdout, "the others did not join")
    time.sleep(4), site.until_well()
    site.put(KEY, "new")
    site.until(lambda: site.cli("drain", site.address["a"], timeout=90).returncode == 0, "a was not drained")
    site.until(lambda: site.running["a"].poll() is not None, "a did not leave")
    time.sleep(3)
    site.kill("a"), site.reboot("a"), site.copy("image", "a"), site.restore_watermark("watermark", "a")
    site.start("a", join=None if CONTROL else site.address["a"])
    time.sleep(5)
    value, is_well = site.get(KEY, at="a", seconds=10), site.is_well("a")
    judge(value not in ("new", "refused"), f"after new was confirmed, the key read {value}. All is well: {is_well}")
