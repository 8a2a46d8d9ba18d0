"""Twelve machines carry sixteen depots, each of which stores a scan every two seconds. After 40 seconds two of
the three machines that hold the most right edges die. At least a third of the depots must still be able to store a scan.

In the control, each depot stores ten scans a second.
"""

# passes
# passes: control

import collections
import re
import struct
import sys
import time

from rawclient import Cluster, Conn, blob, failure, put
from verdict import fail, judge

P = 26170
DEPOTS = range(1, 17)
PERIOD = 0.1 if "control" in sys.argv else 2.0


def next_key(depot):
    return struct.pack(">IQ", depot, time.time_ns() // 1000) + b"p"


with Cluster(P, 12, "--cache-mb", 32) as c:
    conn, end = Conn(P), time.monotonic() + 40
    while time.monotonic() < end:
        for depot in DEPOTS:
            conn.one(put(next_key(depot), b"v" * 100))
            time.sleep(PERIOD / len(DEPOTS))
    routes = conn.many([blob(9, next_key(depot)) for depot in DEPOTS])
    if any(failure(reply) for reply in routes):
        fail("an edge could not be located")
    members = [frozenset(int(port) - P for port in re.findall(rb"127.0.0.1:(\d{5})", reply[5])) for reply in routes]
    spread = collections.Counter(members).most_common()
    print("depots by the machines that hold their edge:", [(sorted(machines), n) for machines, n in spread])
    victims = sorted(spread[0][0])[:2]
    for i in victims:
        c.kill_one(i)
    time.sleep(5)
    conn = Conn(P + min(set(range(12)) - set(victims)))
    refused = sum(bool(failure(reply)) for reply in conn.many([put(next_key(depot), b"v") for depot in DEPOTS]))
judge(3 * refused > 2 * len(DEPOTS), f"With machines {victims} dead, {refused} of 16 depots cannot store a new scan")
