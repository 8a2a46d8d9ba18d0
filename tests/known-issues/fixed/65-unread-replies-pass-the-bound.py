"""Callers at 32 addresses each ask every node for a large value 300 times, and are two seconds late to read the replies. Each stays
far below what a party may make a node hold. The node must keep to --cache-mb and 256 MiB. It must also serve another caller
meanwhile, and must neither close the slow callers' connections nor drop their answers.
"""

# passes

import os
import time

from memory import MeasuredSite
from patience import eventually
from rawclient import Conn, failure, get, num, put
from verdict import judge

CALLERS, LOOKUPS = 32, 300

with MeasuredSite(cache_mb=32, library="slow-sync.c") as site:
    site.found()
    site.write(site.connect("a"), [put(b"k", os.urandom(65536))])
    # Any of the nodes may be the key's leader.
    ports = [int(address.partition(":")[2]) for address in site.address.values()]
    callers = [Conn(port, source=f"127.0.0.{2 + n}") for port in ports for n in range(CALLERS)]
    for caller in callers:
        caller.frame(*[num(1, n + 1) + get(b"k") for n in range(LOOKUPS)])
    time.sleep(2)
    others = [site.connect(machine) for machine in site.address]
    is_served = all(eventually(lambda other=other: not failure(other.one(get(b"k"))), seconds=60) for other in others)
    site.until(lambda: site.cli("status").returncode == 0, "`status` failed", 60)
    # A busy leader may refuse a read for reasons of its own.
    dropped = sum("waiting to be read" in (failure(caller.read()) or "") for caller in callers for _ in range(LOOKUPS))
    peak = max(map(site.peak_mb, site.address))
    judge(
        peak > site.bound_mb or dropped > 0 or not is_served,
        f"a node that may take {site.bound_mb} MiB took {peak}, and {dropped} answers were dropped. Another caller was served: {is_served}",
    )
