"""A machine is restored from an image, watermark and all, from when it was the whole cluster. Its only seed joined later, and
has been replaced by a bare computer since. The third machine is paused. The seed cannot be told from a spare, so the image serves.
"""

# fails always

import shutil
import time

from computers import Site
from verdict import judge

KEY = "7/1798761600000000/p"
with Site(watermarks=True) as site:
    site.found("a")
    site.put(KEY, "old", at="a")
    site.stop("a"), site.copy("a", "image"), site.copy("computer-a/second-disk", "watermark")
    for machine in "abc":
        site.start(machine)
    time.sleep(4), site.until_well()
    site.put(KEY, "new")
    site.kill("a", "b"), site.pause("c"), site.reboot("a")
    site.copy("image", "a"), site.restore_watermark("watermark", "a")
    shutil.rmtree(f"{site.dir}/b")
    site.start("b", computer="new-b", join=site.address["b"]), site.start("a", join=site.address["b"])
    value = site.get(KEY, at="a", seconds=15)
    judge(value not in ("new", "refused"), f"after new was confirmed, the key read {value}")
