"""Neighbouring leaves that were written since the last increment are damaged on every replica. A following backup must
still save the keys after them.
"""

# passes

import secrets
import subprocess
import time

from pages import damage, files_with
from partitions import Site
from verdict import judge

with Site() as site, Site(13500) as target:
    place, values = f"{site.dir}/backup", [secrets.token_urlsafe(400) for _ in range(1000)]
    damaged = [value[200:216] for value in values[300:400:20]]

    def must(*words: str, rows: str = "") -> None:
        site.until(lambda: site.cli(*words, input=rows).returncode == 0, f"`{words[0]}` failed")

    site.found(1)
    target.found(1)
    must("backup", place)
    must("import", rows="".join(f"5,{1790000000000000 + number},p,{value}\n" for number, value in enumerate(values)))
    site.until(lambda: all(files_with(site.data(0), value) for value in damaged), "they are in no page", seconds=90)
    time.sleep(2)
    site.stop(0)
    for value in damaged:
        damage(site.data(0), value)
    site.start(0)
    must("put", "9/1790000000000000/p", "later")
    site.running[9] = subprocess.Popen(site.command("backup", place, "--follow"))
    deadline, is_saved = time.time() + 90, False
    while not is_saved and time.time() < deadline:
        time.sleep(1)
        target.cli("restore", place, "--merge", "--from", "9")
        is_saved = target.count() == 1
    judge(not is_saved, f"the key after the damaged leaves was {'' if is_saved else 'not '}backed up")
