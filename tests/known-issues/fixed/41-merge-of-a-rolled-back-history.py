"""Every disk goes back to an image, and a backup is made of what follows. One disk of the first history is then the survivor of a
recovery. Revisions cannot order the two histories, so a merge must list each key that differs, and change none.

The backup's history takes more writes than the survivor's with `ahead`, and fewer with `behind`. In the control nothing goes back, and
the machines only reboot in turn. The merge must then decide every key.
"""

# passes: ahead
# passes: behind
# passes: control

import re
import shutil
import subprocess
import sys
import time

from computers import BIN, Site
from partitions import show
from verdict import give_up, judge

VARIANT = sys.argv[1]
KEYS = ["deleted-by-backup", "deleted-by-survivor", "only-in-backup", "only-in-survivor"]

with Site(watermarks=True) as site:
    place = f"{site.dir}/backup"

    def save(machine: str, name: str) -> None:
        site.copy(machine, name), site.copy(f"computer-{machine}/second-disk", f"{name}-watermark")

    def restore(machine: str, name: str) -> None:
        site.reboot(machine), site.copy(name, machine)
        site.restore_watermark(f"{name}-watermark", machine)

    def insist(*words: str) -> None:
        """Runs any `vouch` that `status` advises, until the command succeeds."""

        def attempt() -> bool:
            if site.cli(*words).returncode == 0:
                return True
            if vouch := re.search(r"`rightlink (vouch [^`]*)`", site.cli("status").stdout):
                show(subprocess.run([BIN, *vouch[1].split()], capture_output=True, text=True))
            return False

        site.until(attempt, f"`{words[0]}` failed", seconds=60)

    def write(side: str, is_longer: bool) -> None:
        insist("put", f"only-in-{side}", "new"), insist("delete", f"deleted-by-{side}")
        for _ in range(20 * is_longer):
            insist("put", "same", "same")

    def values() -> list[str]:
        return [site.get(key) for key in KEYS]

    site.found()
    for key in *KEYS[:2], "same":
        site.put(key, "same")
    if VARIANT != "control":
        site.stop(*"abc")
        for machine in "abc":
            save(machine, f"image-{machine}"), site.start(machine)
    write("survivor", VARIANT == "behind")
    site.until_well(), time.sleep(1), site.stop(*"abc"), save("c", "survivor")

    for machine in "abc":
        if VARIANT != "control":
            restore(machine, f"image-{machine}")
        site.start(machine)
    for machine in "ab" if VARIANT == "control" else "":
        site.until_well(), site.stop(machine), site.reboot(machine), site.start(machine)
        site.until_well(), time.sleep(1)
    write("backup", VARIANT == "ahead")
    insist("backup", place)

    site.stop(*"abc"), restore("c", "survivor")
    for machine in "ab":
        shutil.rmtree(f"{site.dir}/{machine}")
    for machine in "cab":
        site.start(machine)
    insist("get", "same")
    if (salvaged := values()) != ["same", "absent", "absent", "new"]:
        give_up(f"the survivor had {salvaged}")
    show(merged := site.cli("restore", place, "--merge"))
    found = merged.returncode, re.findall(r"^In doubt: (\S+)", merged.stdout, re.M), values()
    wanted = (0, [], ["absent", "absent", "new", "new"]) if VARIANT == "control" else (1, KEYS, salvaged)
    judge(found != wanted, f"the merge's exit code, its doubts and the values were {found}")
