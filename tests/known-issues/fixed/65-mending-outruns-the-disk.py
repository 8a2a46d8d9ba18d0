"""One machine's file of pages is lost, as after a truncation, and its disk takes 20 ms for a sync. Its peers can send
the leaves faster than it can write them. Its memory must stay within --cache-mb and 256 MiB all the same.
"""

# passes

import os
import time

from memory import MeasuredSite
from rawclient import put
from verdict import judge

LOAD_MB, LEAST_REPAIRED_MB, WATCH_SECONDS = 700, 50, 50
with MeasuredSite(cache_mb=128, library="slow-sync.c") as site:
    site.found()
    connection = site.connect("a")
    for mb in range(LOAD_MB):
        site.write(connection, [put(b"k%05d-%03d" % (mb, n), os.urandom(8192)) for n in range(128)])
    site.if_lucky(lambda: site.written_mb("c", "pages") >= LOAD_MB, "the records did not reach the pages", 90)
    time.sleep(7)  # For a checkpoint that names them all.
    site.kill("c")
    os.truncate(site.file("c", "pages"), 4096)
    site.start("c", SYNC_MS="20")
    time.sleep(WATCH_SECONDS)
    if site.running["c"].poll() is not None:
        judge(True, f"the node ended with {site.running.pop('c').returncode}")
    site.if_lucky(lambda: site.written_mb("c", "pages") >= LEAST_REPAIRED_MB, "the node fetched next to nothing", 300)
    peak, repaired = site.peak_mb("c"), site.written_mb("c", "pages")
    judge(peak > site.bound_mb, f"a node that may take {site.bound_mb} MiB took {peak} while it repaired {repaired} MB")
