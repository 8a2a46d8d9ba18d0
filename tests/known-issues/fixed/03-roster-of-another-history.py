"""All three machines are restored from images that include their watermarks, and run on. Then one returns to the disk
that it had before, whose roster has more editions. The others must not adopt it, and must serve nothing until they
have been restarted without it. With `old`, only those two have been upgraded from the last release (bug 454).
"""

# passes
# passes: old

import json
import os
import sys
import time

from computers import Site
from rawclient import BIN
from verdict import judge

C_PROGRAM: str = os.environ["PREVIOUS_PROGRAM"] if "old" in sys.argv else BIN

with Site(watermarks=True) as site:

    def save(machine, name):
        site.copy(machine, name), site.copy(f"computer-{machine}/second-disk", f"{name}-watermark")

    def restore(machine, name):
        site.reboot(machine), site.copy(name, machine)
        site.restore_watermark(f"{name}-watermark", machine)

    def set_delay(minutes):
        site.until(lambda: site.cli("set", "repair-after", f"{minutes}m").returncode == 0, "the setting was refused")

    site.program = C_PROGRAM
    site.found()
    site.kill(*"abc")
    for machine in "abc":
        save(machine, f"image-{machine}"), site.start(machine)
    for minutes in range(20, 61):
        set_delay(minutes)
    time.sleep(1), site.kill(*"abc"), save("c", "later")
    for machine in "abc":
        site.program = C_PROGRAM if machine == "c" else BIN
        restore(machine, f"image-{machine}"), site.start(machine)
    set_delay(7), site.until_well()
    site.kill("c")
    restore("c", "later")
    site.start("c")
    time.sleep(5)
    has_served = site.cli("put", "k", "v", "--timeout", "2s", at="a").returncode == 0
    site.kill(*"abc"), site.start("a"), site.start("b")
    site.until(lambda: site.cli("put", "k", "v", at="a").returncode == 0, "the chosen side did not serve")
    minutes = json.loads(site.cli("status", "--json", at="a").stdout)["repair_after_ms"] // 60_000
    judge(minutes != 7 or has_served, f"repair-after was set to 7 minutes, and is {minutes}. A side served: {has_served}")
