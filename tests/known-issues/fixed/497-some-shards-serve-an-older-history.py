"""Eight nodes of four shards go back to images. One then returns to its later disk, and every shard must stand aside,
also those that share no group with one that has.
"""

# passes

import time

from computers import Site
from verdict import judge

ALL: str = "abcdefgh"
SHARDS: int = 4

with Site(ALL, watermarks=True) as site:

    def start(machine: str) -> None:
        site.start(machine, flags=("--shards", str(SHARDS)))

    def save(machine: str, name: str) -> None:
        site.copy(machine, name), site.copy(f"computer-{machine}/second-disk", f"{name}-watermark")

    def restore(machine: str, name: str) -> None:
        site.reboot(machine), site.copy(name, machine), site.restore_watermark(f"{name}-watermark", machine)
        start(machine)

    def set_delay(minutes: int) -> None:
        setting = "set", "repair-after", f"{minutes}m"
        site.until(lambda: site.cli(*setting).returncode == 0, "the setting was refused", 120)
        site.until_well(seconds=120), time.sleep(3)

    def aside() -> int:
        return sum(site.log(machine).count("stood_aside") for machine in ALL)

    for machine in ALL:
        start(machine)
    site.until(lambda: site.cli("init").returncode == 0, "the cluster was not founded")
    set_delay(10), site.kill(*ALL)
    for machine in ALL:
        save(machine, f"image-{machine}"), start(machine)
    set_delay(20), site.kill(*ALL), save("b", "later")
    for machine in ALL:
        restore(machine, f"image-{machine}")
    set_delay(7), site.kill("b"), restore("b", "later")
    site.until(aside, "the histories did not meet")
    deadline = time.time() + 30
    while aside() < SHARDS * len(ALL) and time.time() < deadline:
        time.sleep(0.2)
    judge(aside() < SHARDS * len(ALL), f"{aside()} of {SHARDS * len(ALL)} shards stood aside")
