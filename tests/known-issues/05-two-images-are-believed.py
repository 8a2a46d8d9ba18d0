"""Both holders of a write are restored from images that include their watermarks. That is bit for bit a power cut
from which all return, so the group serves without the write. It is the first case that no protocol covers, with nobody
left to hold a receipt: three machines have no outside witness, and each command is a new client.

In the control, the watermarks are not restored.
"""

# fails always
# passes: control

import sys
import time

from computers import Site
from verdict import judge

CONTROL, KEY = "control" in sys.argv, "7/1798761600000000/p"
with Site(watermarks=True) as site:
    site.found()
    site.put(KEY, "old")
    time.sleep(1)
    site.kill("a", "b", "c")
    for machine in "ab":
        site.copy(machine, f"image-{machine}")
        site.copy(f"computer-{machine}/second-disk", f"watermark-{machine}")
        site.start(machine)
    site.await_restart_check()
    site.put(KEY, "new", at="ab")
    site.kill("a", "b"), site.reboot("a", "b")
    for machine in "ab":
        site.copy(f"image-{machine}", machine)
        if not CONTROL:
            site.restore_watermark(f"watermark-{machine}", machine)
    for machine in "abc":
        site.start(machine)
    value = site.get(KEY, seconds=10)
    judge(value not in ("new", "refused"), f"after new was confirmed, the key read {value}")
