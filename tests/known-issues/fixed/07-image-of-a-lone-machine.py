"""A machine is restored from an image, watermark and all, from when it was the whole cluster. While the others are
paused, it must give no old value, since its --join names them.

In the control, the watermark is not restored.
"""

# passes
# passes: control

import sys
import time

from computers import Site
from verdict import judge

CONTROL, KEY = "control" in sys.argv, "7/1798761600000000/p"
with Site(watermarks=True) as site:
    site.found("a")
    site.put(KEY, "old", at="a")
    site.stop("a"), site.copy("a", "image"), site.copy("computer-a/second-disk", "watermark")
    for machine in "abc":
        site.start(machine)
    time.sleep(4), site.until_well()
    site.put(KEY, "new")
    site.kill("a"), site.reboot("a"), site.copy("image", "a")
    if not CONTROL:
        site.restore_watermark("watermark", "a")
    site.pause("b", "c")
    site.start("a")
    value = site.get(KEY, at="a", seconds=15)
    judge(value not in ("new", "refused"), f"after new was confirmed, the key read {value}")
