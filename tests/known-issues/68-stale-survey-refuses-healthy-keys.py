"""While the parent's group is down, one healthy group hands 700 runs to another, from left to right as in a drain. It
remembers where only the last 512 went. The survey, which is the last resort, is by then repeated only once in 32 s
and later 60 s, and still names the giver. The search believes it, and refuses keys of a healthy group as UNAVAILABLE
until the next survey.

In the control, 400 runs move.
"""

# fails sometimes
# passes: control

import struct
import sys
import time

from rawclient import Cluster, Conn, blob, failure, get, parse, put, varint
from verdict import give_up, judge

PORT, GIVER, RECEIVER = 17760, 7, 13
MOVES = 400 if sys.argv[1:] == ["control"] else 700
key = lambda n: struct.pack(">IQ", 1, n) + b"p"


def move(k, neighbours, group):
    return blob(10, b"\x0c\0" + varint(len(k)) + k + varint(neighbours) + varint(group))


def home(conn, k):
    return parse(conn.one(blob(9, k)).get(5, b"")).get(2)


with Cluster(PORT, 9, "--leaf-records", 2, "--fanout", 4096) as cluster:
    cluster.cli("hold", "balance", "5m")
    first, giver, receiver = Conn(PORT), Conn(PORT + 3), Conn(PORT + 6)
    keys = [key(n) for n in range(2000)]
    for start in range(0, len(keys), 100):
        first.many([put(k, b"v") for k in keys[start : start + 100]])
    time.sleep(1)
    for _ in range(5):
        first.one(move(keys[10], 5000, GIVER))
        time.sleep(0.5)
    if [home(first, k) for k in (keys[0], keys[10], keys[-1])] != [1, GIVER, GIVER]:
        give_up("the leaves did not move")

    for node in 1, 2:
        cluster.kill(node)
    began = time.time()

    def until(seconds):
        """A client goes on asking for a key that is really lost."""
        while time.time() < began + seconds:
            if not failure(giver.one(get(keys[0]))):
                give_up("the first group still serves")
            time.sleep(0.1)

    until(34)
    before = cluster.counters()["handoffs"]
    for start in range(10, len(keys), 50):
        for k in keys[start : start + 50]:
            giver.one(move(k, 0, RECEIVER))
            time.sleep(0.004)
        if cluster.counters()["handoffs"] - before >= MOVES:
            break
    else:
        give_up("too few runs moved")

    # The receiver's own machines find its keys without a search.
    moved = [k for k, reply in zip(keys[10:60], receiver.many([get(k) for k in keys[10:60]])) if not failure(reply)]
    if len(moved) < 40:
        give_up("the receiver does not serve the keys")
    since, worst, reasons = time.time(), 0, set()
    while time.time() < since + 70:
        refusals = [failure(reply) for reply in giver.many([get(k) for k in moved]) if failure(reply)]
        if not refusals:
            break
        worst, reasons = max(worst, len(refusals)), reasons | set(refusals)
        time.sleep(0.5)
    lasted = time.time() - since
    judge(
        lasted > 5,
        f"{worst} of {len(moved)} keys of a healthy group were refused by a healthy machine, for {lasted:.0f} s"
        f" {sorted(reasons)}",
    )
