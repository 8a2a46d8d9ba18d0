"""An add-only scanner keeps 8,000 fills of one row in flight on each of 16 connections, which is within the limits.

A scanner of another depot, with one put at a time, must be served. With the argument `control`, the flood is of plain
puts. That is for runs by hand, since a starved computer can fail it too.
"""

# passes

import itertools
import os
import struct
import sys
import threading
import time
from contextlib import suppress

from certclient import Secure, issue, key, locate, write_id
from rawclient import Cluster, blob, num, parse, put
from verdict import judge

PORT, CONNECTIONS, IN_FLIGHT, BATCH, SECONDS = 14000, 16, 8000, 500, 20
CONNECTION_LOST = OSError, struct.error, IndexError


def fill(k: bytes, value: bytes) -> bytes:
    return blob(45, struct.pack("<HI", len(k), len(value)) + k + value)


def flood_the_leader(certs: str, session: int) -> None:
    located = Secure(PORT, certs).insist(locate(key(17)))
    if not (leader := parse(located.get(5, b"")).get(3)):
        return
    caller, write = Secure(int(leader.rpartition(b":")[2]), certs), put if "control" in sys.argv else fill
    requests = (
        num(1, n)
        + num(2, parse(located[5]).get(2, 0))
        + blob(3, write_id(session, n, located.get(2, 0), max(0, n - 2 * IN_FLIGHT)))
        + write(key(17, 0, b"y" * 200 + b"%d-%d" % (session, n)), b"v")
        for n in itertools.count(1)
    )
    caller.frame(*itertools.islice(requests, IN_FLIGHT))
    # The leader may change meanwhile, so a connection lasts for only a few rounds.
    for _ in range(3 * IN_FLIGHT // BATCH):
        for _ in range(BATCH):
            caller.read()
        caller.frame(*itertools.islice(requests, BATCH))


def flood(certs: str, first_session: int) -> None:
    for session in itertools.count(first_session, CONNECTIONS):
        with suppress(*CONNECTION_LOST):
            flood_the_leader(certs, session)
        time.sleep(0.1)


def exits_of_puts(cluster: Cluster, certs: str, seconds: int) -> list[int]:
    exits, end = [], time.monotonic() + seconds
    while time.monotonic() < end:
        exits.append(cluster.cli("put", f"18/{len(exits)}/1Z9", "v", "--tls", certs).returncode)
    return exits


# The nodes and the flood share one core, which also keeps their load from the other cases.
os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
with Cluster(PORT, 3, secure=True) as cluster:
    flooder, other = issue(cluster, "gate-17", "scanner:17+add-only"), issue(cluster, "gate-18", "scanner:18")
    if any(exits_of_puts(cluster, other, 1)):
        judge(False, "a put failed even with no flood")
    for number in range(CONNECTIONS):
        threading.Thread(target=flood, args=(flooder, number + 1), daemon=True).start()
    exits = exits_of_puts(cluster, other, SECONDS)
judge(any(exits), f"{len(exits) - exits.count(0)} of the other depot's {len(exits)} puts failed")
