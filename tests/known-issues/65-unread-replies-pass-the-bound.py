"""Callers at 32 addresses each ask every node for a large value 300 times, and are two seconds late to read the replies. Each stays
far below what a party may make a node hold. The node must keep to --cache-mb and 256 MiB.

In the control each reads its replies before the next asks.
"""

# fails always
# passes: control

import os
import sys
import time

from memory import MeasuredSite
from rawclient import Conn, get, num, put
from verdict import judge

CALLERS, LOOKUPS = 32, 300

with MeasuredSite(cache_mb=32, library="slow-sync.c") as site:
    site.found()
    site.write(site.connect("a"), [put(b"k", os.urandom(65536))])
    # Any of the nodes may be the key's leader.
    ports = [int(address.partition(":")[2]) for address in site.address.values()]
    callers = [Conn(port, source=f"127.0.0.{2 + n}") for port in ports for n in range(CALLERS)]
    for caller in callers:
        if "control" in sys.argv:
            caller.many([get(b"k")] * LOOKUPS)
        else:
            caller.frame(*[num(1, n + 1) + get(b"k") for n in range(LOOKUPS)])
    time.sleep(2)
    peak = max(map(site.peak_mb, site.address))
    judge(peak > site.bound_mb, f"a node that may take {site.bound_mb} MiB took {peak}")
