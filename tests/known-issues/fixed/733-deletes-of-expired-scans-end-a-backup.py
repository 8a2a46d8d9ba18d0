"""A continued backup has a hold, and a caller floods three nodes with more deletes of expired scans than their group can list.

No increment may be refused, each must let more of the deletes through, and the backup must obey them all.
"""

# passes

import os

from partitions import Site
from rawclient import Conn, delete, failure, put
from verdict import fail, judge

OLD, SCANS, AT_ONCE, MOST_INCREMENTS = 1_000_000_000_000_000, 5_000, 500, 20
KEYS = [(7).to_bytes(4, "big") + (OLD + n).to_bytes(8, "big") + os.urandom(495).hex().encode() for n in range(SCANS + 1)]

with Site() as site:
    place = f"{site.dir}/backup"

    def has_made(writes: list[bytes]) -> bool:
        """Sends each of the writes once, and leaves in the list those that have failed."""
        connection = Conn(site.port)
        replies = [reply for at in range(0, len(writes), AT_ONCE) for reply in connection.many(writes[at : at + AT_ONCE])]
        writes[:] = [write for write, reply in zip(writes, replies, strict=True) if failure(reply)]
        return not writes

    def has_expired() -> bool:
        site.cli("backup", place, "--incremental", check=True)
        return site.cli("count").stdout.strip() == "0"

    site.found(3)
    site.cli("hold", "balance", "1h", check=True)
    puts = [put(key, b"v") for key in KEYS]
    site.until(lambda: has_made(puts), "the scans were not stored")
    site.cli("backup", place, "--incremental", check=True)
    site.cli("set", "retention", "1h", "--depots", 7, "--yes", check=True)
    site.until(has_expired, "the scans did not expire")

    deletes = [delete(key) for key in KEYS[:SCANS]]
    for _ in range(MOST_INCREMENTS):
        is_done = has_made(deletes)
        # A leader also keeps its latest changes in memory.
        site.stop(0, 1, 2)
        site.start(0, 1, 2)
        site.until(lambda: site.cli("count").returncode == 0, "the cluster did not serve again")
        increment = site.ask("backup", place, "--incremental")
        if increment.returncode:
            judge(True, f"the increment exited with {increment.returncode}")
        if is_done:
            break
    else:
        fail(f"{len(deletes)} deletes were still refused after {MOST_INCREMENTS} increments")
    verdict = site.cli("backup", place, "--verify").stdout
judge("It holds 1 record " not in verdict, verdict, "the backup has only the scan that was not deleted")
