"""Large values are overwritten, and their leader is killed. Its successor must keep to --cache-mb and 256 MiB.

A follower takes each write to a leaf on disk for a new key, so the successor finds that every leaf may be too large.
"""

# passes

import time

from memory import MeasuredSite
from rawclient import put
from verdict import judge

RECORDS, BATCH, VALUE = 10_000, 25, bytes(60_000)

with MeasuredSite(cache_mb=8, library="slow-sync.c") as site:
    site.found()
    site.ask("hold", "moves", "5m")
    connection = site.connect("a")
    for first in 2 * list(range(0, RECORDS, BATCH)):
        site.write(connection, [put(b"%08d" % number, VALUE) for number in range(first, first + BATCH)])
    peak = 0
    for victim in site.address:
        site.kill(victim)
        site.put("probe", victim)
        time.sleep(3)
        peak = max(peak, *map(site.peak_mb, site.running))
        site.start(victim)
        site.until_well()
    judge(peak > site.bound_mb, f"a node that may take {site.bound_mb} MiB took {peak}")
