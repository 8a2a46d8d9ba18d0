"""Neighbouring leaves that were written since the last increment are damaged on every replica. A following backup must
still save the keys after them. So must one `--incremental`, with a run of more leaves than it waits timeouts (bug 563).
"""

# passes
# passes: incremental

import secrets
import subprocess
import sys
import time

from pages import damage, files_with
from partitions import Site
from verdict import judge

follows = "incremental" not in sys.argv

with Site() as site, Site(13500) as target:
    place = f"{site.dir}/backup"
    values = [secrets.token_urlsafe(400) for _ in range(1000 if follows else 2000)]
    damaged = [value[200:216] for value in values[300 : 400 if follows else 1800 : 20]]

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
    if follows:
        site.running[9] = subprocess.Popen(site.command("backup", place, "--follow"))
    else:
        site.cli("backup", place, "--incremental", "--timeout", "1s")
    deadline, is_saved = time.time() + 90, False
    while not is_saved and time.time() < deadline:
        time.sleep(1)
        target.cli("restore", place, "--merge", "--from", "9")
        is_saved = target.count() == 1
    judge(not is_saved, f"the key after the damaged leaves was {'' if is_saved else 'not '}backed up")
