"""A recovery sets a key back to an older value. A merge from a backup that has the newer one must replace it, and save
the older one.

With `elections`, the group has other leaders after the survivor has stopped. With `follow`, a backup that began before those gets
the newer value as an increment. `prune` then prunes it. `large` sets 5,000 more keys back, and `fork` recovers by a fork.
With `unwritable` the merge can save nothing, and so must replace nothing. With `unfinalized` it must list the key, and replace it
on the operator's word.
"""

# passes
# passes: elections
# passes: elections follow
# passes: elections follow prune
# passes: large
# passes: fork
# passes: unwritable
# passes: unfinalized

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from partitions import Site, show
from verdict import fail, judge

with Site() as site:
    place = f"{site.dir}/backup"

    def links() -> int:
        return len(list(Path(place).glob("*.link")))

    def insist(*words: str) -> None:
        site.until(lambda: site.cli(*words).returncode == 0, f"`{words[0]}` failed")

    def fill(value: str) -> None:
        if "large" in sys.argv:
            scans = Path(site.dir, "scans.csv")
            scans.write_text("".join(f"1,2027-01-01T08:00:00Z,{'P' * 900}{number},{value}\n" for number in range(5000)))
            insist("import", str(scans))

    def fork() -> bool:
        said = site.cli("status").stdout
        command, flag = re.search("`rightlink (fork [^`]*)`", said), re.search("`(--leave-cluster [^`]*)`", said)
        if not command or not flag:
            return False
        site.kill(2)
        site.start(2, flags=flag[1].split())
        return bool(site.cli(*command[1].split()).returncode == 0)

    if "unfinalized" in sys.argv:
        site.start(0, 1, 2, program=os.environ["PREVIOUS_PROGRAM"])
        init = [os.environ["PREVIOUS_PROGRAM"], *site.command("init")[1:]]
        site.until(lambda: subprocess.run(init, capture_output=True).returncode == 0, "the cluster was not founded")
        site.until_well()
        site.kill(0, 1, 2)
        site.start(0, 1, 2)
        site.until_well()
    else:
        site.found(3)
    # With one machine down, the survivor is part of every majority.
    site.stop(0)
    insist("put", "0/1/P", "old")
    fill("old")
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
    fill("new")
    if "follow" in sys.argv:
        before = links()
        site.until(lambda: links() >= before + 2, "the backup did not go on")
        follower.kill()
        follower.wait()
    else:
        insist("backup", place)
    if "prune" in sys.argv:
        insist("backup", place, "--prune-before", "2100-01-01T00:00:00Z")
    site.kill(0, 1)
    for node in 0, 1:
        shutil.rmtree(site.data(node))
    site.start(2)
    if "fork" in sys.argv:
        site.until(fork, "the fork failed", seconds=60)
    else:
        site.start(0, 1)

    def is_recovered() -> bool:
        if command := site.advice():
            site.cli(*command)
        return site.cli("get", "0/1/P").stdout.strip() == "old"

    site.until(is_recovered, "the key was not set back", seconds=60)
    merge = site.command("restore", place, "--merge")
    if "unwritable" in sys.argv:
        merge = ["unshare", "--mount", "sh", "-c", 'mount --bind -o ro "$0" "$0" && exec "$@"', place, *merge]
    show(merged := subprocess.run(merge, capture_output=True, text=True))
    if "unfinalized" in sys.argv:
        if merged.returncode != 1 or 'cluster: "old"  backup: "new"' not in merged.stdout:
            judge(True, "the key was not listed")
        show(merged := site.cli("restore", place, "--merge", "--doubtful", "replace"))
    if merged.returncode > 1:
        fail(merged.stderr)
    value = site.ask("get", "0/1/P").stdout.strip()
    insist("delete", "0/1/P")
    for saved in Path(place).glob("replaced-*"):
        site.cli("restore", saved, "--merge", "--partial", "--undelete")
    found = merged.returncode, value, site.ask("get", "0/1/P").stdout.strip(), "could not be saved" in merged.stderr
    judge(
        found != ((1, "old", "", True) if "unwritable" in sys.argv else (0, "new", "old", False)),
        f"after the merge, which exited with {found[0]}, the key read {value!r}, and {found[2]!r} was saved",
    )
