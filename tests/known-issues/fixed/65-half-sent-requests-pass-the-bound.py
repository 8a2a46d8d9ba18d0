"""Callers at three addresses begin requests of almost a mebibyte, and finish none. The node must keep to --cache-mb and
256 MiB, and serve another caller meanwhile. When they do finish their requests, each must be answered.
"""

# passes

import struct
import time

from memory import MeasuredSite
from rawclient import Conn, num, put
from verdict import judge

CALLERS, CONNECTIONS_EACH = 3, 160

with MeasuredSite(cache_mb=32, library="slow-sync.c") as site:
    site.found()
    port, request = int(site.address["a"].partition(":")[2]), num(1, 1) + put(b"k", bytes(1_000_000))
    frame = struct.pack(">I", len(request)) + request
    callers = [Conn(port, source=f"127.0.0.{2 + n % CALLERS}") for n in range(CALLERS * CONNECTIONS_EACH)]
    for caller in callers:
        caller.s.sendall(frame[:-1])
    time.sleep(2)
    site.write(site.connect("a"), [put(b"k", bytes(65536))])
    site.until(lambda: site.cli("status", at="a").returncode == 0, "`status` failed", 60)
    for caller in callers:
        caller.s.sendall(frame[-1:])
    answered = sum(caller.read().get(1) == 1 for caller in callers)
    peak = site.peak_mb("a")
    judge(
        peak > site.bound_mb or answered < len(callers),
        f"a node that may take {site.bound_mb} MiB took {peak}, and answered {answered} of {len(callers)} requests",
    )
