"""A machine keeps another history than its group, and one of its pages is damaged. `remains --save` must save a later write to
that leaf, which lies on a sound page.
"""

# passes

import re
import secrets
import shlex
import subprocess
import time
from pathlib import Path

from computers import BIN, Site
from pages import damage, files_with
from partitions import show
from verdict import judge

KEY = "5/1790000000000100/late"
with Site(watermarks=True) as site:
    disk, saved = f"{site.dir}/c", Path(site.dir, "saved")
    late, *values = (secrets.token_urlsafe(80).strip("-") for _ in range(300))

    def await_page(value: str) -> None:
        site.until(lambda: files_with(disk, value[20:36]), "it is in no page", seconds=90)
        time.sleep(2)

    site.found()
    site.kill(*"abc")
    for machine in "ab":
        site.copy(machine, f"image-{machine}")
        site.copy(f"computer-{machine}/second-disk", f"watermark-{machine}")
    for machine in "abc":
        site.start(machine)
    site.until_well()
    show(site.cli("import", input="".join(f"5,{1790000000000000 + n},p,{value}\n" for n, value in enumerate(values))))
    await_page(values[100])
    site.put(KEY, late)
    await_page(late)
    site.stop("c")
    site.kill("a", "b")
    site.reboot("a", "b")
    for machine in "ab":
        site.copy(f"image-{machine}", machine)
        site.restore_watermark(f"watermark-{machine}", machine)
        site.start(machine)
    for machine in "ab":
        site.until(lambda at=machine: site.cli("vouch", site.address[at], at=at).returncode < 2, "`vouch` failed")
    site.put("5/1798761600000000/p", "other history", at="ab")
    damage(disk, values[100][20:36])
    site.start("c")

    def save() -> bool:
        if advice := re.search("`rightlink (remains [^`]*--save[^`]*)`", site.cli("status", at="a").stdout):
            words = shlex.split(advice[1])
            words[words.index("--save") + 1] = str(saved)
            show(done := subprocess.run([BIN, *words], capture_output=True, text=True))
            return "damaged pages" in done.stderr
        return False

    site.until(save, "no replica with a damaged page was saved", seconds=60)
    for backup in saved.iterdir():
        show(site.cli("restore", str(backup), "--merge", "--partial", at="ab"))
    is_saved = site.get(KEY, at="ab") == late
    judge(not is_saved, f"the write on the sound page was {'' if is_saved else 'not '}saved")
