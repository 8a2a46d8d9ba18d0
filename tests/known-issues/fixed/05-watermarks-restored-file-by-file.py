"""Both holders of a write are restored from backups that include their watermarks, file by file. Those are then new files, which
must speak for no disk.
"""

# passes

import subprocess
import time

from computers import Site
from verdict import judge

KEY = "7/1798761600000000/p"
with Site(watermarks=True) as site:
    if not subprocess.check_output(["stat", "-c", "%W", site.dir], text=True).strip("0-?\n"):
        judge(False, "", "this file system keeps no times of creation, so nothing is promised")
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
        site.copy(f"watermark-{machine}", f"computer-{machine}/second-disk")
    for machine in "abc":
        site.start(machine)
    value = site.get(KEY, seconds=6)
    judge(value not in ("new", "refused"), f"after new was confirmed, the key read {value}")
