"""So many reads of a lone node's disk never end. A lookup of a key whose page is sound must still be served.

Its files are in tmpfs, which cannot be read without waiting. In the control, fewer hang than the node has threads for.
"""

# fails always: 1040
# passes: 100

import sys
import time
from pathlib import Path

from memory import MeasuredSite
from rawclient import failure, get, num, put
from verdict import judge

HUNG, LEAVES = int(sys.argv[1]), 1500


def key(leaf, record=0):
    return b"k%04d-%d" % (leaf, record)


with MeasuredSite(cache_mb=1, library="slow-reads.c", machines="a") as site:
    site.found()
    for leaf in range(LEAVES):
        site.write(site.connect("a"), [put(key(leaf), bytes(60_000))])
    site.stop("a")
    tally = Path(site.dir, "hung")
    site.start("a", HUNG=str(tally))
    site.until_well()
    tally.touch()
    lookups = site.connect("a")
    lookups.frame(*[num(1, leaf) + get(key(leaf)) for leaf in range(100, 100 + HUNG + HUNG // 10)])
    site.if_lucky(lambda: tally.stat().st_size >= HUNG, "too few reads hang", 200)
    tally.unlink()
    deadline = time.monotonic() + 10
    while (refusal := failure(site.connect("a").one(get(key(50))))) and time.monotonic() < deadline:
        time.sleep(0.2)
    judge(refusal, f"with {HUNG} reads that hang, a sound page is not read", "the sound page is read")
