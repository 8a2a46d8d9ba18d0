"""A cluster has two histories, and the operator follows the runbook: backs up the side that ran on images, keeps the disk
with the later value, accepts the loss of the others, and merges the backup to add "the keys that only it had". The merge
must not replace the later value with the images' older one. The backup's later cursor is no proof that
the backup has every write which the survivor had.

In the control the side of the images takes no write, so its cursor is the earlier.
"""

# passes
# passes: control

import re
import shutil
import subprocess
import sys
import time

from computers import BIN, Site
from partitions import show
from verdict import give_up, judge

KEY = "17/2027-01-01T08:00:00Z/1Z9"

with Site(watermarks=True) as site:
    place = f"{site.dir}/backup"

    def save(machine, name):
        site.copy(machine, name), site.copy(f"computer-{machine}/second-disk", f"{name}-watermark")

    def restore(machine, name):
        site.reboot(machine), site.copy(name, machine)
        site.restore_watermark(f"{name}-watermark", machine)

    def insist(*words):
        """Runs any `vouch` that `status` advises, until the command succeeds."""

        def attempt():
            if site.cli(*words).returncode == 0:
                return True
            if vouch := re.search(r"`rightlink (vouch [^`]*)`", site.cli("status").stdout):
                show(subprocess.run([BIN, *vouch[1].split()], capture_output=True, text=True))

        site.until(attempt, f"`{words[0]}` failed", seconds=60)

    site.found()
    site.put(KEY, "old")
    site.stop(*"abc")
    for machine in "abc":
        save(machine, f"image-{machine}"), site.start(machine)
    insist("set", "repair-after", "20m"), site.until_well()
    site.put(KEY, "new")
    time.sleep(1), site.stop(*"abc"), save("c", "later")

    for machine in "abc":
        restore(machine, f"image-{machine}"), site.start(machine)
    insist("set", "repair-after", "7m")
    if "control" not in sys.argv:
        site.put(KEY + "-other", "only here")
    site.stop("c"), restore("c", "later"), site.start("c")
    site.until(lambda: "stood_aside" in site.log("c"), "the histories did not meet")

    site.stop(*"abc"), site.start("a"), site.start("b")
    insist("get", KEY), insist("backup", place)
    site.stop("a", "b")
    for machine in "ab":
        shutil.rmtree(f"{site.dir}/{machine}")
    for machine in "cab":
        site.start(machine)
    insist("get", KEY)
    if site.get(KEY) != "new":
        give_up("the later value was not salvaged")
    show(merged := site.cli("restore", place, "--merge"))
    value = site.get(KEY)
    judge(value != "new", f"the key's last write was 'new'. The merge exited with {merged.returncode}, and left {value!r}")
