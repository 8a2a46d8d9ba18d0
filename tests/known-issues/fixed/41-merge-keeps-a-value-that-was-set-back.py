"""A recovery sets a key back to an older value. A merge from a backup that has the newer one must replace it.

With `elections`, the group has other leaders after the survivor has stopped. With `follow`, a backup that began before those gets
the newer value as an increment. With `large`, there are more leaves than the roster can list.
"""

# passes
# passes: elections
# passes: elections follow

import shutil
import subprocess
import sys
from pathlib import Path

from partitions import Site
from verdict import give_up, judge

with Site() as site:
    place = f"{site.dir}/backup"

    def links() -> int:
        return len(list(Path(place).glob("*.link")))

    def insist(*words: str) -> None:
        site.until(lambda: site.cli(*words).returncode == 0, f"`{words[0]}` failed")

    site.found(3)
    # With one machine down, the survivor is part of every majority.
    site.stop(0)
    insist("put", "0/1/P", "old")
    if "large" in sys.argv:
        scans = Path(site.dir, "scans.csv")
        scans.write_text("".join(f"1,2027-01-01T08:00:00Z,{'P' * 900}{number},scanned\n" for number in range(5000)))
        insist("import", str(scans))
    site.start(0)
    site.until_well()
    if "follow" in sys.argv:
        follower = subprocess.Popen(site.command("backup", place, "--follow"))
        site.until(links, "the backup made no link")
    site.stop(2)
    for node in [0, 1] * ("elections" in sys.argv):
        site.kill(node)
        site.start(node)
        insist("put", "other", "value")
    insist("put", "0/1/P", "new")
    if "follow" in sys.argv:
        before = links()
        site.until(lambda: links() >= before + 2, "the backup did not go on")
        follower.kill()
        follower.wait()
    else:
        insist("backup", place)
    site.kill(0, 1)
    for node in 0, 1:
        shutil.rmtree(site.data(node))
    site.start(0, 1, 2)

    def is_recovered() -> bool:
        if command := site.advice():
            site.cli(*command)
        return site.cli("get", "0/1/P").stdout.strip() == "old"

    site.until(is_recovered, "the key was not set back", seconds=60)
    merged = site.cli("restore", place, "--merge")
    if merged.returncode > 1:
        give_up(merged.stderr)
    value = site.cli("get", "0/1/P").stdout.strip()
    judge(value != "new" or merged.returncode != 0, f"after the merge, which exited with {merged.returncode}, the key read {value}")
