"""A recovery sets a key back to an older value. A merge from a backup that has the newer one leaves it so.

That takes a recovery of more leaves than the roster can list, which long keys bring about soon. The control has few.
"""

# fails always
# passes: control

import shutil
import sys
from pathlib import Path

from partitions import Site
from verdict import give_up, judge

with Site() as site:
    place = f"{site.dir}/backup"

    def insist(*words):
        site.until(lambda: site.cli(*words).returncode == 0, f"`{words[0]}` failed")

    site.found(3)
    # With one machine down, the survivor is part of every majority.
    site.stop(0)
    insist("put", "0/1/P", "old")
    if "control" not in sys.argv:
        scans = Path(site.dir, "scans.csv")
        scans.write_text("".join(f"1,2027-01-01T08:00:00Z,{'P' * 900}{number},scanned\n" for number in range(5000)))
        insist("import", str(scans))
    site.start(0)
    site.until_well()
    site.stop(2)
    insist("put", "0/1/P", "new")
    insist("backup", place)
    site.kill(0, 1)
    for node in 0, 1:
        shutil.rmtree(site.data(node))
    site.start(0, 1, 2)

    def is_recovered():
        if command := site.advice():
            site.cli(*command)
        return site.cli("get", "0/1/P").stdout.strip() == "old"

    site.until(is_recovered, "the key was not set back", seconds=60)
    merged = site.cli("restore", place, "--merge")
    if merged.returncode > 1:
        give_up(merged.stderr)
    value = site.cli("get", "0/1/P").stdout.strip()
    judge(value == "old", f"after the merge, which exited with {merged.returncode}, the key read {value}")
