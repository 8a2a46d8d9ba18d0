"""a, b and d are restored from images, vouched for, and run on without a write that only c still has. Then the disks of b and d are lost,
and the loss of every group is accepted. When c returns, no group is left to compare its replicas with. Their logs go no further than
those that were salvaged, and yet it must keep them.

With the argument `compared`, c has met its groups before the loss.
"""

# passes
# passes: compared

import re
import shutil
import sys
import time

from computers import Site
from patience import eventually
from verdict import judge

IS_COMPARED, KEY = "compared" in sys.argv, "7/1798761600000000/p"
with Site("abcd", watermarks=True) as site:

    def advised(pattern):
        return re.search(f"`rightlink (vouch {pattern}[^`]*)`", site.cli("status", at="a").stdout)

    site.all = ",".join(site.address[m] for m in "abcd")
    site.found("abcd")
    # An image has both disks as of one instant. Each node goes on once its data is copied.
    site.pause(*"abd")
    for machine in "abd":
        site.copy(f"computer-{machine}/second-disk", f"watermark-{machine}"), site.copy(machine, f"image-{machine}")
    # The second write tells the log of c that the first is committed.
    site.put(KEY, "last copy"), time.sleep(1), site.put(KEY + "2", "later")
    time.sleep(1)
    site.kill(*"abcd"), site.reboot(*"abd")
    for machine in "abd":
        site.copy(f"image-{machine}", machine), site.restore_watermark(f"watermark-{machine}", machine)
        site.start(machine)
    site.until(lambda: site.cli("vouch", *map(site.address.get, "abd"), at="a").returncode == 0, "vouch failed")
    site.put(KEY, "other", at="ab")
    if IS_COMPARED:
        site.start("c")
        site.until(lambda: "another history" in site.cli("status", at="a").stdout, "c was not found out")
        time.sleep(1), site.kill("c")
    site.kill(*"bd")
    for machine in "bd":
        shutil.rmtree(f"{site.dir}/{machine}"), site.start(machine)
    site.until(lambda: advised("--accept-loss"), "status never advised accepting the loss")
    site.until(lambda: site.cli(*advised("--accept-loss")[1].split(), at="a").returncode == 0, "the recovery failed")
    site.start("c")
    time.sleep(8)
    is_kept = eventually(lambda: "rightlink remains" in site.cli("status", at="a").stdout)
    judge(not is_kept, f"c returned with the last copy of a write, and {'kept' if is_kept else 'dropped'} it")
