"""Callers at 32 addresses each ask every node for a large value 300 times, and are two seconds late to read the replies. Each stays
far below what a party may make a node hold. The node must keep to --cache-mb and 256 MiB. It must also give another caller
a small value meanwhile, and reply to every request of the slow ones. The case of bug 641 demands that none of those replies is a refusal.
"""

# passes

import os
import time

from memory import MeasuredSite
from rawclient import Conn, failure, get, num, put
from verdict import judge

CALLERS, LOOKUPS = 32, 300

with MeasuredSite(cache_mb=32, library="slow-sync.c") as site:
    site.found()
    site.write(site.connect("a"), [put(b"k", os.urandom(65536)), put(b"small", b"belt 4")])
    # Any of the nodes may be the key's leader.
    ports = [int(address.partition(":")[2]) for address in site.address.values()]
    callers = [Conn(port, source=f"127.0.0.{2 + n}") for port in ports for n in range(CALLERS)]
    for caller in callers:
        caller.frame(*[num(1, n + 1) + get(b"k") for n in range(LOOKUPS)])
    time.sleep(2)
    for other in map(site.connect, site.address):
        site.until(lambda other=other: not failure(other.one(get(b"small"))), "another caller was not served", 60)
    site.until(lambda: site.cli("status").returncode == 0, "`status` failed", 60)
    answered = sum(len({caller.read().get(1) for _ in range(LOOKUPS)}) for caller in callers)
    peak = max(map(site.peak_mb, site.address))
    judge(
        peak > site.bound_mb or answered < LOOKUPS * len(callers),
        f"a node that may take {site.bound_mb} MiB took {peak}, and {answered} requests had a reply",
    )
