"""Two more ways in which one scanner makes a node or a proxy hold far more than the 256 MiB that a party is promised.

  heads       It opens calls with many tiny headers, and never sends their messages. Heads are not counted, and nothing times out.
  abandoned   It sends puts that are padded with an unknown field and stamped in the future, and cancels each. A cancelled call
              is taken off the account, but goes on for 30 s, and its key and value keep the whole message alive.

Give one of those words, or none for both. `proxy` aims them at a proxy. The control half-sends large puts, which are
counted.
"""

# fails always: heads
# fails sometimes: abandoned
# passes: control

import struct
import sys
import time

from certclient import Http2, Secure, issue, key, locate, memory, pid_of, start_proxy, write_id
from rawclient import Cluster, blob
from verdict import judge

PORT, PUT = 14230, "/rightlink.store.v1.Store/Put"


def heads(connect, stamp):
    for _ in range(100):
        conn = connect()
        # The first call names the header, and after that one byte repeats it.
        for stream in range(199):
            conn.begin(PUT, raw=(b"\x40\x01a\x00" if stream == 0 else b"") + b"\xbe" * 450)
        conn.ping()


def abandoned(connect, stamp):
    conn = connect()
    for n in range(250):
        conn.begin(PUT, [("grpc-timeout", "40S")])
        conn.message(
            blob(1, key(17, n))
            + blob(2, b"v")
            + blob(3, write_id(1, n + 1, stamp + 10**9))
            + blob(15, bytes(4_000_000))
        )
        conn.ping()
        time.sleep(0.01)
        conn.send(3, 0, conn.stream, struct.pack(">I", 8))


def control(connect, stamp):
    conn = connect()
    for _ in range(199):
        conn.begin(PUT)
        conn.message(blob(15, bytes(4_000_000)), last=False)


worst, ways = 0, [heads, abandoned, control]
for way in [way for way in ways if way.__name__ in sys.argv] or ways[:2]:
    with Cluster(PORT, 1, "--secure", "--cache-mb", 64) as cluster:
        certs, port, pid, proxy, conns = issue(cluster, "gate-4", "scanner:17"), PORT, pid_of(cluster, 0), None, []
        if "proxy" in sys.argv:
            proxy = start_proxy(cluster, PORT + 5, issue(cluster, "proxy-17a", "proxy:17"))
            port, pid = PORT + 5, proxy.pid
        stamp, before, fate = Secure(port, certs).one(locate(key(17)))[2], memory(pid), ""
        try:
            way(lambda: conns.append(Http2(port, certs)) or conns[-1], stamp)
        except (OSError, struct.error):
            fate = ", and the connection was closed"
        time.sleep(2)
        grew = (memory(pid) or 10**6) - before
        worst = max(worst, grew)
        print(f"{way.__name__}: the {'proxy' if proxy else 'node'} holds {grew} MiB more{fate}")
        if proxy:
            proxy.kill()
judge(worst > 512, f"one scanner made it hold {worst} MiB more")
