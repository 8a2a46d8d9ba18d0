"""A recovery sets a key back to an older value. A merge from a backup that has the newer one leaves it so."""

# fails always

import shutil

from partitions import Site
from verdict import give_up, judge

with Site() as site:
    place = f"{site.dir}/backup"

    def insist(*words):
        site.until(lambda: site.cli(*words).returncode == 0, f"`{words[0]}` failed")

    site.found(3)
    # With one machine down, the survivor is part of every majority.
    site.stop(0)
    insist("put", "parcel", "old")
    site.start(0)
    site.until_well()
    site.stop(2)
    insist("put", "parcel", "new")
    insist("backup", place)
    site.kill(0, 1)
    for node in 0, 1:
        shutil.rmtree(site.data(node))
    site.start(0, 1, 2)

    def is_recovered():
        if command := site.advice():
            site.cli(*command)
        return site.cli("get", "parcel").stdout.strip() == "old"

    site.until(is_recovered, "the key was not set back", seconds=60)
    merged = site.cli("restore", place, "--merge")
    if merged.returncode > 1:
        give_up(merged.stderr)
    value = site.cli("get", "parcel").stdout.strip()
    judge(value == "old", f"after the merge, which exited with {merged.returncode}, the key read {value}")
