"""One caller's deletes, each under a new session, exhaust all three replicas, although nothing is stored.

  many       A scanner sends three million. Every replica keeps them all in memory, and copies them at each checkpoint.
  colliding  The holder of `proxy:17` sends 2,000 a second, under sessions that collide in the groups' hash table, which has no secret.
             Each write then looks at all the earlier ones, on the one thread of every replica's machine.

Give one of those words, or none for both. The control sends the three million under one session, and the 2,000 a
second under random ones.
"""

# fails sometimes: many
# fails sometimes: colliding
# passes: control

import multiprocessing
import random
import struct
import sys
import time

from certclient import Secure, issue, key, locate, memory, pid_of
from rawclient import Cluster, delete, failure, num, parse, put
from verdict import judge

PORT, CONTROL, MASK = 14270, "control" in sys.argv, 2**64 - 1
INVERSE = pow(0xF1357AEA2E62A9C5, -1, 2**64)


def flood(certs, id_of, batch, batches, pause):
    leader = parse(Secure(PORT, certs).one(locate(key(17)))[5])[3]
    conn, began = Secure(int(leader.split(b":")[1]), certs), time.time()
    conn.s.settimeout(100)
    stamp, operation = conn.one(locate(key(17)))[2], delete(key(17))
    for first in range(0, batch * batches, batch):
        ids = (
            b"\x09" + struct.pack("<Q", session) + num(2, number) + num(3, stamp) + num(4, max(number - batch, 0))
            for session, number in map(id_of, range(first + 1, first + 1 + batch))
        )
        conn.frame(*[b"\x08\x01\x1a" + bytes([len(id)]) + id + operation for id in ids])
        for _ in range(batch):
            conn.f.read(int.from_bytes(conn.f.read(4), "big"))
        time.sleep(max(0, began + (first // batch + 1) * pause - time.time()))


def many(cluster):
    before = [memory(pid_of(cluster, i)) for i in range(3)]
    process = multiprocessing.Process(
        target=flood,
        args=(issue(cluster, "gate-4", "scanner:17"), lambda n: (7, n) if CONTROL else (n, 1), 6000, 500, 0),
    )
    process.start(), process.join(80), process.kill()
    time.sleep(6)
    grew = [(memory(pid_of(cluster, i)) or 10**6) - before[i] for i in range(3)]
    return min(grew) > 400, f"many: the three nodes, with caches of 64 MiB and no records, hold {grew} MiB more"


def colliding(cluster):
    id_of = lambda n: (random.getrandbits(64) if CONTROL else (n >> 2 | n << 62 & MASK) * INVERSE & MASK, 1)
    process = multiprocessing.Process(target=flood, args=(issue(cluster, "proxy-17a", "proxy:17"), id_of, 2000, 45, 1))
    other, took, failed = Secure(PORT + 1, issue(cluster, "gate-9", "scanner:40")), [], 0
    process.start()
    time.sleep(20)
    began = time.time()
    while time.time() - began < 20:
        at = time.time()
        failed += bool(failure(other.one(put(key(40, len(took)), b"hello"))))
        took.append(time.time() - at)
        time.sleep(0.01)
    process.kill()
    slow = sum(t for t in took if t > 0.2)
    return (
        slow > 5,
        f"colliding: in 20 s depot 40 had {len(took) - failed} puts served and {failed} failed, and waited {slow:.0f} s for those that took over 0.2 s",
    )


verdicts = []
for way in [way for way in (many, colliding) if way.__name__ in sys.argv] or (many, colliding):
    with Cluster(PORT, 3, "--secure", "--cache-mb", 64) as cluster:
        verdicts.append(way(cluster))
judge(any(shows for shows, _ in verdicts), "; ".join(text for _, text in verdicts))
