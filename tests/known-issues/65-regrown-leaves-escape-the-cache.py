"""Leaves that are read while they are small, and then grow without splitting, are never evicted.

The cache counts a leaf at the size that it had when it came in. Here 600 MB of records are overwritten with short
values, read once, and overwritten with long values again. The node then keeps all of them in memory, whatever
--cache-mb says.

`control` is the same without the read.
"""

# fails always
# passes: control

import struct
import sys
import time

from rawclient import Cluster, Conn, failure, page, put, scan
from verdict import give_up, judge

PORT, CACHE_MB, RECORDS, CONTROL = 13420, 32, 60_000, sys.argv[1:] == ["control"]
key = lambda n: struct.pack(">IQ", 1, n) + b"p"

with Cluster(PORT, 1, "--cache-mb", CACHE_MB) as cluster:
    conn = Conn(PORT)

    def ask(ops):
        for _ in range(200):
            replies = conn.many(ops)
            if not any(map(failure, replies)):
                return replies
            time.sleep(0.1)
        give_up("a request was not served")

    def fill(value):
        for first in range(0, RECORDS, 100):
            ask([put(key(n), value) for n in range(first, first + 100)])
        time.sleep(7)

    def resident_mb():
        status = open(f"/proc/{int(open(cluster.dir + '/c/node-0.pid').read())}/status").read()
        return int(status.split("VmRSS:")[1].split()[0]) >> 10

    fill(bytes(10_000))
    before = resident_mb()
    fill(b"x")
    cursor = None if CONTROL else b""
    while cursor is not None:
        cursor = page(ask([scan(cursor, None)])[0])[1]
    fill(bytes(10_000))
    time.sleep(10)
    after, allowed = resident_mb(), CACHE_MB + 256
    judge(
        after > allowed,
        f"{after} MiB resident when idle, where {allowed} are allowed; the same records took {before} before",
    )
