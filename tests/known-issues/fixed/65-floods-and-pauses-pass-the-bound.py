"""Callers flood four nodes with whole requests that have large values, and read the replies. A sync takes 100 ms, and
nodes are paused for 2 to 6 s. Each node must keep to --cache-mb and 256 MiB.
"""

# passes

import itertools
import os
import random
import struct
import threading
import time

from memory import MeasuredSite
from rawclient import failure, num, put
from verdict import fail, judge

CALLERS, DEPOTS, VALUE = 12, 12, os.urandom(65536)
BURST = 2500
PAUSES = [("a", 6), ("bc", 2), ("d", 6), ("ab", 3), ("c", 6), ("ad", 2), ("b", 6), ("cd", 3)]
LAST_PAUSE_ENDS_BY_SECONDS = 50
acknowledged = threading.Event()


def request(number):
    """A put with a key of 1 KiB and up to a second left. Every other one has a large value."""
    key = struct.pack(">I996xQ", 1 + random.randrange(DEPOTS), time.time_ns() // 1000) + os.urandom(16)
    time_left_ms = 1 + (random.randrange(1000) >> random.randrange(10))
    return num(1, number + 2) + num(12, time_left_ms) + put(key, b"v" if number % 2 else VALUE)


def flood(site):
    while True:
        try:
            caller = site.connect(random.choice(list(site.address)))
            with caller.s, caller.f:
                caller.frame(*map(request, range(BURST)))
                for _ in range(BURST):
                    if not failure(caller.read()):
                        acknowledged.set()
        except (OSError, struct.error, IndexError):
            pass  # The node was silent for too long, or closed the connection, perhaps within a reply.
        time.sleep(0.4)


def peak_mb(site):
    return max(map(site.peak_mb, site.address))


with MeasuredSite(cache_mb=32, library="slow-sync.c", machines="abcd") as site:
    for machine in site.address:
        site.start(machine, SYNC_MS="100")
    site.until(lambda: site.cli("init", "--timeout=60s").returncode == 0, "`init` failed", 90)
    for _ in range(CALLERS):
        threading.Thread(target=flood, args=[site], daemon=True).start()
    if not acknowledged.wait(60):
        fail("no put was acknowledged")
    began = time.monotonic()
    for machines, seconds in itertools.cycle(PAUSES):
        if peak_mb(site) > site.bound_mb or time.monotonic() + seconds > began + LAST_PAUSE_ENDS_BY_SECONDS:
            break
        site.pause(*machines)
        time.sleep(seconds)
        site.resume(*machines)
        time.sleep(2)
    peak = peak_mb(site)
    judge(peak > site.bound_mb, f"a node that may take {site.bound_mb} MiB took {peak}")
