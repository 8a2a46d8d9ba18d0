"""A cold read is meant to need five pages at most. Under scattered inserts it needs many more, and goes on doing so.
Each write to a cold leaf adds a page to it. The tidier merges a few hundred leaves a second at best, nothing slows
the writers to its pace, and its queue is only in memory: after a restart, no leaf is tidied until it is written
again.

Loads 8 million records, adds 900,000 small ones among them, restarts the nodes, and counts pages for each cold
lookup. Exits 1 if the mean is above five.

The argument is the number of inserts a second, 30,000 by default. The control makes 5,000.
"""

# fails sometimes
# passes: 5000

import sys
import time

from rawclient import Cluster
from verdict import judge

rate = int(sys.argv[1]) if sys.argv[1:] else 30000
data = ["--seed", 5, "--preloaded", 8_000_000, "--clients", 400, "--connections", 4]
with Cluster(14230, 3, "--cache-mb", 4) as c:

    def pages():
        return c.counters()["pages_read"]

    def until_quiet():
        for _ in range(120):  # the scrub's first pass counts as reads too
            before = pages()
            time.sleep(1)
            if pages() == before:
                return

    def pages_a_lookup():
        before = pages()
        load = c.cli("bench", *data, "--mix", "0/100/0", "--old-reads", 1, "--rate", 2000, "--duration", "2s")
        assert load.returncode in (0, 4), load.stderr
        return (pages() - before) / 4000

    c.cli("bench", "--seed", 5, "--preload", 8_000_000, "--duration", "0s", check=True)
    time.sleep(6)
    print(f"before: {pages_a_lookup():.1f} pages a lookup")
    load = c.cli(
        "bench",
        *data,
        "--mix",
        "100/0/0",
        "--late",
        1,
        "--overwrites",
        0,
        "--value-bytes",
        16,
        "--rate",
        rate,
        "--duration",
        f"{900_000 // rate}s",
    )
    assert load.returncode in (0, 4), load.stderr
    time.sleep(5.5)  # until a checkpoint, since a write that is replayed queues its leaf again
    c.cli("local", "down", "--dir", c.dir + "/c", check=True)
    c.up()
    time.sleep(2)
    until_quiet()
    after = pages_a_lookup()
    judge(after > 5, f"after the inserts and a restart, once the nodes are idle: {after:.1f} pages a lookup")
