"""One machine's writes to its file of pages stall for a while, and its log goes on. Each small batch takes 4 KiB of the
log's file, which grows larger than the memory that the node may use. That is --cache-mb and 256 MiB, and the bound must
hold both during the stall and at the next start.
"""

# passes

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from memory import MeasuredSite
from rawclient import put
from verdict import give_up, judge

LOG_MB, WRITERS, PATIENCE_SECONDS = 420, 3, 600
with MeasuredSite(cache_mb=32, library="stalled-pages.c") as site:
    stalled, numbers = Path(site.dir, "stalled"), itertools.count()
    site.found()
    site.kill("b")
    site.start("b", STALLED=str(stalled))
    site.until_well()
    site.put("k", "v")
    site.kill("c")  # So that no put is acknowledged before b has logged it.
    stalled.touch()
    log, deadline = site.file("b", "log"), time.time() + PATIENCE_SECONDS

    def write(_):
        connection = site.connect("a")
        while log.stat().st_size < LOG_MB << 20:
            if time.time() > deadline:
                give_up(f"the log grew to only {log.stat().st_size >> 20} MB")
            site.write(connection, [put(b"k%09d" % next(numbers), b"belt 4")])

    with ThreadPoolExecutor(WRITERS) as pool:
        list(pool.map(write, range(WRITERS)))
    stalled.unlink()
    time.sleep(7)  # For a checkpoint that covers all of it.
    during_stall = site.peak_mb("b")
    site.kill("b")
    size = log.stat().st_size >> 20
    site.start("b")
    site.put("k", "again")  # This needs b, so its start is over.
    time.sleep(6)
    at_start = site.peak_mb("b")
    judge(
        max(during_stall, at_start) > site.bound_mb,
        f"a node that may take {site.bound_mb} MiB took {during_stall} while its log grew to {size} MB "
        f"with {next(numbers)} puts, and {at_start} at its next start",
    )
