"""One lookup of a key whose group is down must not make a machine keep every range of every other group again.

This judges the growth for each range: the bound on memory could hold five million only at about 50 bytes each.

In the control, no machine is killed, and so no survey is made.
"""

# passes
# passes: control

import struct
import sys
import time

from rawclient import Cluster, Conn, blob, get, put, varint
from verdict import give_up, judge

PORT, DEPOTS, BYTES_A_RANGE = 26180, 20_000, 50


def key(depot, micros):
    return struct.pack(">IQ", depot, micros)


def scatter(low, high):
    """Returns the request that deals a range to some group, as `import` does before it fills one."""
    return blob(10, b"\x0d" + varint(len(low)) + low + b"\0" + varint(len(high)) + high)


with Cluster(PORT, 6, "--cache-mb", 8) as c:

    def held_bytes():
        status = open(f"/proc/{c.pid(0)}/status")
        return next(int(line.split()[1]) << 10 for line in status if line.startswith("RssAnon"))

    time.sleep(2)
    conn = Conn(PORT)
    for first in range(0, DEPOTS, 100):
        depots = range(first, first + 100)
        conn.many([put(key(depot, micros), b"v") for depot in depots for micros in (10, 20)])
        conn.many([scatter(key(depot, 0), key(depot, 15)) for depot in depots])
    c.cli("hold", "moves", "5m", check=True)
    time.sleep(8)
    # A start leaves the heap with little room that is free, in which the survey could grow unseen.
    c.kill_one(0)
    time.sleep(1)
    c.restart()
    time.sleep(12)

    conn, sample = Conn(PORT), [key(depot, 10) for depot in range(0, DEPOTS, 200)]
    for probe, reply in zip(sample, conn.many([blob(9, probe) for probe in sample])):
        holders = [node for node in range(6) if b"127.0.0.1:%d" % (PORT + node) in reply.get(5, b"")]
        if len(holders) == 3 and 0 not in holders:
            break
    else:
        give_up("no range went to the other three machines")
    for node in [] if "control" in sys.argv else holders[1:]:
        c.kill_one(node)
    before, after = held_bytes(), []
    for _ in range(7):
        conn.one(get(probe))
        time.sleep(1)
        after.append(held_bytes())
    # The heap also swells and shrinks by half of the limit. What the survey keeps stays for as long as the lookups go on.
    growth = min(after[3:]) - before
judge(growth > BYTES_A_RANGE * DEPOTS, f"with {DEPOTS} scattered ranges, a lookup cost one machine {growth} bytes")
