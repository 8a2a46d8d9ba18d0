"""A snapshot's only leaf moves to another group, and the snapshot is then released by its keys. It must no longer be listed."""

# passes

import json
import time

from computers import Site
from verdict import give_up, judge

KEY = "17/2027-01-01T08:00:00Z/1Z9"
KEYS = ["--from", KEY, "--to", KEY + "0"]

with Site(watermarks=True) as site:

    def home() -> int:
        return json.loads(site.cli("locate", KEY, "--json").stdout)["group"]

    def has_moved() -> bool:
        site.cli("move", KEY, "--to", str(target))
        return home() == target

    site.found()
    site.cli("put", KEY, "belt 4")
    snapshot, target = site.cli("snapshot", *KEYS).stdout.strip(), 1 + home() % 2
    site.until(has_moved, "the leaf did not move", seconds=60)
    # The copies must have heard of the move.
    time.sleep(2)
    released = site.cli("snapshot", "release", snapshot, *KEYS)
    if not snapshot or released.returncode != 0:
        give_up(f"the snapshot was not released: {released.stderr}")
    judge(snapshot in site.cli("snapshot", "list").stdout, "a released snapshot is listed")
