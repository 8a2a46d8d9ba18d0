"""Most machines are restored from images and take a write. The others return with a later history, and all stand aside.
The operator takes the steps that are printed, and must end with the writes of both sides.
With `power-cut`, the later history has incarnations that the images lack (bug 499).
"""

# passes
# passes: five
# passes: power-cut

import re
import shutil
import sys
import time

from computers import Site
from verdict import judge

ALL: str = "abcde" if "five" in sys.argv else "abc"
# The group that has the keys is on the first three machines, and so has a majority on the larger side.
MOST: str = "bce" if "five" in sys.argv else "bc"
FEW: str = "ad" if "five" in sys.argv else "a"

with Site(ALL, watermarks=True) as site:

    def status(machines: str) -> str:
        return " ".join(site.cli("status", at=machines).stdout.split())

    def obey(machines: str, command: str) -> bool:
        """Runs the first such command that `status` prints, after any restart that it asks for."""
        said = status(machines)
        if not (advised := re.search(f"`rightlink ({command}[^`]*--cluster-id [^`]*)`", said)):
            return False
        if advised[1].startswith("fork") and (leave := re.search("`(--leave-cluster [^`]*)`", said)):
            for machine in machines:
                site.kill(machine), site.start(machine, flags=leave[1].split())
        return bool(site.cli(*advised[1].split(), at=machines).returncode == 0)

    def change(side: str, machines: str, minutes: int) -> None:
        site.put(side, side, at=machines)
        setting = "set", "repair-after", f"{minutes}m"
        site.until(lambda: site.cli(*setting, at=machines).returncode == 0, "the setting was refused")

    site.found()
    site.kill(*MOST)
    for machine in MOST:
        site.copy(machine, f"image-{machine}"), site.copy(f"computer-{machine}/second-disk", f"watermark-{machine}")
    for machine in MOST:
        site.start(machine)
    if "power-cut" in sys.argv:
        site.until_well(), site.kill(*ALL), site.reboot(*ALL)
        for machine in ALL:
            site.start(machine)
    # A disk learns that an entry is committed only with a later one.
    for minutes in 20, 21, 22:
        change("later", ALL, minutes), site.until_well(), time.sleep(1)
    site.kill(*ALL), site.reboot(*MOST)
    for machine in MOST:
        site.copy(f"image-{machine}", machine), site.restore_watermark(f"watermark-{machine}", machine)
        site.start(machine)
    site.until(lambda: obey(MOST, "vouch (?!--accept-loss)"), "nobody was vouched for")
    if "power-cut" in sys.argv:
        site.put("restored", "restored", at=MOST), time.sleep(3)
    else:
        change("restored", MOST, 7)
    for machine in FEW:
        site.start(machine)
    site.until(lambda: "stood_aside" in site.log(FEW[0]), "the histories did not meet")
    if "`fork`" not in site.log(FEW[0]).partition("has stood aside")[2].partition("\n")[0]:
        judge(True, "the steps name no fork, without which the smaller side cannot be read")

    site.kill(*ALL)
    for machine in FEW:
        site.start(machine)
    site.until(lambda: obey(FEW, "fork"), "the smaller side did not fork")
    site.cli("backup", f"{site.dir}/saved", at=FEW, check=True)
    site.kill(*FEW)
    for machine in FEW:
        shutil.move(f"{site.dir}/{machine}", f"{site.dir}/away-{machine}")
    for machine in ALL:
        site.start(machine)
    site.await_restart_check()
    site.until(lambda: not obey(ALL, "(?:vouch|fork)") and site.is_well(), "the advice did not mend the cluster", 120)
    site.cli("restore", f"{site.dir}/saved", "--merge", "--undelete", check=True)
    values = [site.get(key) for key in ("later", "restored")]
    judge(values != ["later", "restored"], f"the keys of the two sides read {values}")
