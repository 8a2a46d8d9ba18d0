"""An image of a machine is taken, watermark and all, while it is the whole cluster. Others then ask to join, and must be
refused. If they are admitted, the run goes on to show the harm: the restored image serves its old records.

  bare-seed  Its only seed has been replaced by a bare computer, and the other machines are paused.
  drained    It has been drained, so nobody calls it, and it has no seed but itself.
"""

# passes: bare-seed
# passes: drained

import shutil
import sys
import time

from computers import Site
from verdict import judge

KEY = "7/1798761600000000/p"
with Site("abcd", watermarks=True) as site:
    site.found("a")
    site.put(KEY, "old", at="a")
    site.stop("a"), site.copy("a", "image"), site.copy("computer-a/second-disk", "watermark")
    for machine in "abcd":
        site.start(machine)
    def are_refused():
        return all(site.running[m].poll() == 2 and "`rightlink restore`" in site.log(m) for m in "bcd")
    site.until(lambda: are_refused() or "4 of 4 machines" in site.cli("status").stdout, "the others got no answer")
    if are_refused():
        value = site.get(KEY, at="a", seconds=10)
        judge(value != "old" or not site.is_well("a"), f"the others were refused, and the key read {value}")

    time.sleep(4), site.until_well()
    site.put(KEY, "new")
    if "drained" in sys.argv:
        site.until(lambda: site.cli("drain", site.address["a"], timeout=90).returncode == 0, "a was not drained")
        site.until(lambda: site.running["a"].poll() is not None, "a did not leave")
        time.sleep(3)
    else:
        site.kill("b"), site.pause("c", "d"), shutil.rmtree(f"{site.dir}/b")
    site.kill("a"), site.reboot("a"), site.copy("image", "a"), site.restore_watermark("watermark", "a")
    if "bare-seed" in sys.argv:
        site.start("b", computer="new-b", join=site.address["b"])
    site.start("a", join=site.address["a" if "drained" in sys.argv else "b"])
    value = site.get(KEY, at="a", seconds=15)
    judge(True, f"the others were admitted. After new was confirmed, the key read {value}")
