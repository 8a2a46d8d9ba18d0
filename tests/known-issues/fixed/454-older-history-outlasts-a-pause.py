"""Three machines run on from images. One returns to its later disk and meets a second, while the third is paused for
five seconds. Neither has ever heard the third process, which must stand aside all the same when it wakes.
With `old`, the second machine runs the last release, and with `both` so does the first.
"""

# passes
# passes: old
# passes: old both

import os
import sys
import time

from computers import Site
from rawclient import BIN
from verdict import judge

A_PROGRAM: str = os.environ["PREVIOUS_PROGRAM"] if "old" in sys.argv else BIN

with Site(watermarks=True) as site:

    def start(machine: str) -> None:
        site.program = A_PROGRAM if machine in ("ac" if "both" in sys.argv else "a") else BIN
        site.start(machine)

    def save(machine: str, name: str) -> None:
        site.copy(machine, name), site.copy(f"computer-{machine}/second-disk", f"{name}-watermark")

    def restore(machine: str, name: str) -> None:
        site.reboot(machine), site.copy(name, machine), site.restore_watermark(f"{name}-watermark", machine)
        start(machine)

    def set_delay(minutes: int) -> None:
        site.until(lambda: site.cli("set", "repair-after", f"{minutes}m").returncode == 0, "the setting was refused")

    site.program = A_PROGRAM
    site.found(), site.kill(*"abc")
    for machine in "abc":
        save(machine, f"image-{machine}"), start(machine)
    for minutes in range(20, 61):
        set_delay(minutes)
    time.sleep(1), site.kill(*"abc"), save("c", "later")
    for machine in "abc":
        restore(machine, f"image-{machine}")
    # A disk learns that an entry is committed only with a later one.
    for minutes in 7, 8, 9:
        set_delay(minutes), site.until_well(), time.sleep(2)
    site.pause("b"), site.kill(*"ac"), start("a")
    # The younger process stands aside, so their ages must differ clearly.
    time.sleep(3), restore("c", "later")
    site.until(lambda: "stood_aside" in site.log("c"), "the histories did not meet")
    time.sleep(5), site.resume("b")
    deadline = time.time() + 30
    while "stood_aside" not in site.log("b") and time.time() < deadline:
        time.sleep(0.2)
    judge("stood_aside" not in site.log("b"), "the machine that was paused had to stand aside")
