"""Callers send small puts that have to wait, since they are stamped in the future. Between them are large requests that are
answered at once. A waiting put must not keep what was read with it, so each node must keep to --cache-mb and 256 MiB.
"""

# passes

from concurrent.futures import ThreadPoolExecutor

from memory import MeasuredSite
from rawclient import Conn, blob, num, put
from verdict import judge

CALLERS, PUTS_EACH = 8, 500
LARGE_PING = num(1, 1) + blob(15, b"") + blob(100, bytes(120_000))


def flood(port, session):
    caller = Conn(port, source=f"127.0.0.{1 + session}")
    for number in range(1, PUTS_EACH + 1):
        write_id = blob(3, b"\x09" + session.to_bytes(8, "little") + num(2, number) + num(3, 1 << 40))
        caller.frame(num(1, 2) + write_id + put(b"k", b"v"), LARGE_PING)
    for _ in range(2 * PUTS_EACH):
        caller.read()


with MeasuredSite(cache_mb=32, library="slow-sync.c") as site, ThreadPoolExecutor(CALLERS) as pool:
    site.found()
    # The key's leader refuses the puts at once. The others keep them in their searches for a second.
    for address in site.address.values():
        list(pool.map(flood, [int(address.partition(":")[2])] * CALLERS, range(1, CALLERS + 1)))
    peak = max(map(site.peak_mb, site.address))
    judge(peak > site.bound_mb, f"a node that may take {site.bound_mb} MiB took {peak}")
