"""A continued backup has a hold, and more expired scans are deleted one by one than their group can list. The backup must go on."""

# fails always

import os
import sys

from partitions import Site
from rawclient import Conn, delete, put
from verdict import judge

OLD, SCANS = 1_000_000_000_000_000, 5_000
KEYS = [(7).to_bytes(4, "big") + (OLD + n).to_bytes(8, "big") + os.urandom(495).hex().encode() for n in range(SCANS)]

with Site() as site:
    place = f"{site.dir}/backup"
    site.found(1)
    connection = Conn(site.port)
    for key in KEYS:
        connection.insist(put(key, b"v"))
    site.cli("backup", place, "--incremental", check=True)
    site.cli("set", "retention", "1h", "--depots", 7, "--yes", check=True)

    def has_expired() -> bool:
        site.cli("backup", place, "--incremental", check=True)
        return site.cli("count").stdout.strip() == "0"

    site.until(has_expired, "the scans did not expire")
    for key in KEYS[:100] if "control" in sys.argv else KEYS:
        connection.insist(delete(key))
    # A leader also keeps its latest changes in memory.
    site.stop(0)
    site.start(0)
    site.until_well()
    increment = site.cli("backup", place, "--incremental")
judge(increment.returncode != 0, f"the increment exited with {increment.returncode}")
