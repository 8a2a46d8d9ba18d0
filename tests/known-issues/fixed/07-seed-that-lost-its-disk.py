"""A machine is restored from an image, watermark and all, from when it was the whole cluster. Its only seed joined later, and
has lost its data directory since. The third machine is paused. The seed's computer remembers the cluster, so the image must wait.
"""

# passes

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
    site.kill("a", "b"), site.pause("c"), site.reboot("a", "b")
    site.copy("image", "a"), site.restore_watermark("watermark", "a")
    shutil.rmtree(f"{site.dir}/b")
    site.start("b", join=site.address["a"]), site.start("a", join=site.address["b"])
    value = site.get(KEY, at="a", seconds=6)
    judge(value not in ("new", "refused"), f"after new was confirmed, the key read {value}")
