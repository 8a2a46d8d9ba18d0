"""In format 9, an expired scan that a backup has is deleted, and more deletes follow than a group can list. The next increment must
drop the scan, or be refused. After a flood of live keys and no such delete (`harmless`) it must succeed.
That flood lies between leaves of live records, and the increment waits until only the leaves and the notes can tell of it.

- `other` has the flood among the expired keys of another depot, and `own` in the scan's depot.
- `last` has no live records above that flood, which then reaches the last leaf of the tree.
- `live` deletes the scan before it expires.
- `restart` restarts the machine before the increment, and `finalize` finalizes the upgrade. `late` does that before the deletes.
"""

# passes: other
# passes: own
# passes: own live
# passes: own restart
# passes: own finalize
# passes: own late
# passes: harmless
# passes: harmless last

import os
import struct
import subprocess
import sys
import tempfile
import time

from partitions import Site, show
from rawclient import Conn, clear
from verdict import judge

WORDS, BACKUP, SCAN = set(sys.argv[1:]), f"{tempfile.mkdtemp()}/backup", "7/2001-01-01T00:00:00Z/p"
NEIGHBOURS = [(depot, parcel) for depot in ([9] if "last" in WORDS else [9, 10]) for parcel in "ab" if "harmless" in WORDS]


def succeed(site: Site, *words: str) -> None:
    site.until(lambda: site.cli(*words).returncode == 0, f"`{words[0]}` failed")


def expire(site: Site) -> None:
    succeed(site, "set", "retention", "1h", "--depots", "7,8", "--yes")
    site.until(lambda: site.count() == 0, "the scans did not expire")


def flood(site: Site, depot: int, micros: int) -> None:
    """Deletes 6 MB of ranges that hold nothing, from this date on."""
    conn = Conn(site.port)
    for first in range(0, 0 if "control" in WORDS else 6000, 2):
        conn.insist(clear(*(struct.pack(">IQ", depot, micros + first + n) + b"P" * 1000 for n in (0, 1))))


with Site() as site:
    previous = os.environ["PREVIOUS_PROGRAM"]
    site.start(0, program=previous)
    init = [previous, *site.command("init")[1:]]
    site.until(lambda: subprocess.run(init, capture_output=True).returncode == 0, "the cluster was not founded")
    site.stop(0), site.start(0)
    for key in SCAN, "7/2001-01-02T00:00:00Z/p", "8/2001-01-02T00:00:00Z/p":
        succeed(site, "put", key, "v")
    succeed(site, "backup", BACKUP, "--incremental")
    if "live" not in WORDS:
        expire(site)
        for depot, parcel in NEIGHBOURS:
            succeed(site, "put", f"{depot}/2001-01-01T00:00:00Z/{parcel}", "a whole leaf " * 4000)
        succeed(site, "backup", BACKUP, "--incremental")
    if "late" in WORDS:
        succeed(site, "upgrade", "finalize", "--yes")
    if "harmless" in WORDS:
        flood(site, 9, time.time_ns() // 1000)
        time.sleep(6)
    else:
        succeed(site, "delete", "--from", SCAN, "--to", SCAN + "q", "--yes")
        flood(site, 8 if "other" in WORDS else 7, 900_000_000_000_000)
    if "live" in WORDS:
        expire(site)
    if "restart" in WORDS:
        site.stop(0), site.start(0), site.until_well()
    if "finalize" in WORDS:
        succeed(site, "upgrade", "finalize", "--yes")
    show(increment := site.cli("backup", BACKUP, "--incremental"))

with Site() as site:
    site.found(1)
    succeed(site, "restore", BACKUP)
    is_kept, count = site.ask("get", SCAN).returncode == 0, site.count()
is_refused = increment.returncode == 2 and "the cluster has forgotten changes" in increment.stderr
is_exact = increment.returncode == 0 and (is_kept, count) == ((True, 3 + len(NEIGHBOURS)) if "harmless" in WORDS else (False, 2))
is_right = is_exact or (is_refused and count == 3 and "harmless" not in WORDS)
judge(not is_right, f"the increment exited with {increment.returncode}, and the backup has {count} records")
