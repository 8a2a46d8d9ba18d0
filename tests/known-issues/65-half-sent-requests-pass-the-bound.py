"""Callers at three addresses begin requests of almost a mebibyte, and finish none. Each may make a node hold 256 MiB of
those, and nothing limits their sum. The node must keep to --cache-mb and 256 MiB.

In the control they finish their requests.
"""

# fails always
# passes: control

import struct
import sys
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
        try:
            caller.s.sendall(frame[:-1])
            if "control" in sys.argv:
                caller.s.sendall(frame[-1:])
                caller.read()
        except ConnectionError:
            pass  # The node may close a connection to keep to its bound.
    time.sleep(2)
    peak = site.peak_mb("a")
    judge(peak > site.bound_mb, f"a node that may take {site.bound_mb} MiB took {peak}")
