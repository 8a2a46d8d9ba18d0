"""A continued backup has a hold, and two groups each take as many deletes of expired scans as they can list.

The only leaf of one then becomes empty, and its left neighbour is in the other.
The backup must go on, and the leaf must be merged afterwards.
"""

# passes

import json
import time

from partitions import Site
from patience import eventually
from rawclient import Conn, delete, put
from verdict import judge

OLD, NOW, DEPOTS = 1_000_000_000_000_000, int(time.time() * 1e6), (7, 8)
DELETES, AT_ONCE = 2_000, 100


def key(depot: int, micros: int) -> bytes:
    return depot.to_bytes(4, "big") + micros.to_bytes(8, "big") + b"P" * 1000


with Site() as site:
    place = f"{site.dir}/backup"

    def group_of(depot: int) -> int:
        return json.loads(site.cli("locate", "--json", f"{depot}/{OLD}/P", check=True).stdout)["group"]

    def has_expired() -> bool:
        site.cli("backup", place, "--incremental", check=True)
        return site.cli("count", "--until", OLD + 2 * DELETES, "--time-unit", "us").stdout.strip() == "0"

    def has_moved() -> bool:
        site.cli("move", f"8/{OLD}/P", "--to", 2)
        return (group_of(7), group_of(8)) == (1, 2)

    site.found(3)
    site.cli("hold", "balance", "1h", check=True)
    connection = Conn(site.port)
    for depot in DEPOTS:
        for micros in OLD + DELETES, *range(NOW, NOW + 100):
            connection.insist(put(key(depot, micros), b"v"))
    site.cli("backup", place, "--incremental", check=True)
    site.cli("set", "retention", "1h", "--depots", "7,8", "--yes", check=True)
    site.until(has_expired, "the scans did not expire")
    site.until(has_moved, "the leaf did not move")

    for depot in DEPOTS:
        for first in range(OLD, OLD + DELETES, AT_ONCE):
            connection.many([delete(key(depot, micros)) for micros in range(first, first + AT_ONCE)])
    for depot in DEPOTS:
        site.cli("delete", "--from", f"{depot}/{NOW}", "--to", depot + 1, "--yes", check=True)
    eventually(lambda: group_of(8) == 1, seconds=8)
    # A leader also keeps its latest changes in memory.
    site.stop(0, 1, 2)
    site.start(0, 1, 2)
    site.cli("hold", "balance", "1h", check=True)
    increment = site.ask("backup", place, "--incremental")
    if increment.returncode == 0:
        site.until(lambda: has_expired() and group_of(7) == group_of(8), "the empty leaf was never merged")
judge(increment.returncode != 0, f"the increment exited with {increment.returncode}")
