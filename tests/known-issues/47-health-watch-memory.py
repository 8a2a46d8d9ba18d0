"""One gRPC connection with a scanner's certificate makes a node hold 800 MiB, though a party is promised 256 MiB in
all.

Health/Watch keeps the name of the service that it was asked about, up to 4 MiB, for as long as the stream is open.
The request was taken off the caller's account when the response began. A connection may have 200 streams, and a
party thousands of connections. The control sends the same bytes to Health/Check.
"""

# fails always

import struct
import time

from certclient import Http2
from rawclient import Cluster, blob
from verdict import judge

PORT, STREAMS = 13510, 200
HEADERS, RESET = 1, 3


def call(conn, path, message):
    conn.begin(path)
    conn.message(message)
    while True:
        kind, _, stream, _ = conn.receive()
        if kind in (HEADERS, RESET) and stream == conn.stream:
            return


with Cluster(PORT, 1, "--secure", "--cache-mb", 64) as cluster:
    certs = cluster.cli(
        "cert", "issue", "gate-4", "--role", "scanner:17", "--dir", cluster.dir + "/c/certs"
    ).stdout.strip()
    resident = lambda: (
        int(open(f"/proc/{open(cluster.dir + '/c/node-0.pid').read().strip()}/statm").read().split()[1]) * 4096 >> 20
    )
    for method in ("Check", "Watch"):
        before, conn = resident(), Http2(PORT, certs)
        try:
            for _ in range(STREAMS):
                call(conn, "/grpc.health.v1.Health/" + method, blob(1, b"x" * 4_190_000))
        except (OSError, struct.error):
            print("the node closed the connection")
        time.sleep(5)
        grew = resident() - before
        print(f"{STREAMS} calls of {method} on one connection: 5 s later the node holds {grew} MiB more")
judge(grew > 320, f"one connection made the node hold {grew} MiB more")
