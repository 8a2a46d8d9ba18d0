"""All three machines are restored from images that include their watermarks, and run on. Then one returns to the disk
that it had before, whose roster has more editions. The others must not adopt it.
"""

# passes

import json
import time

from computers import Site
from verdict import judge

with Site(watermarks=True) as site:

    def save(machine, name):
        site.copy(machine, name), site.copy(f"computer-{machine}/second-disk", f"{name}-watermark")

    def restore(machine, name):
        site.reboot(machine), site.copy(name, machine)
        site.restore_watermark(f"{name}-watermark", machine)

    def set_delay(minutes):
        site.until(lambda: site.cli("set", "repair-after", f"{minutes}m").returncode == 0, "the setting was refused")

    site.found()
    site.kill(*"abc")
    for machine in "abc":
        save(machine, f"image-{machine}"), site.start(machine)
    for minutes in range(20, 61):
        set_delay(minutes)
    time.sleep(1), site.kill(*"abc"), save("c", "later")
    for machine in "abc":
        restore(machine, f"image-{machine}"), site.start(machine)
    set_delay(7), site.until_well()
    site.kill("c")
    restore("c", "later")
    site.start("c")
    time.sleep(5)
    minutes = json.loads(site.cli("status", "--json", at="a").stdout)["repair_after_ms"] // 60_000
    judge(minutes != 7, f"repair-after was last set to 7 minutes, and is now {minutes}")
