"""While one group has no majority, a gRPC caller's puts to a healthy range wait for seconds and are then refused as an
overload.

All of a caller's operations share 2,048 places. A proxy's gateway holds each lookup of the dead range for 300 ms or
more, waiting for a second opinion that it has nobody to ask for. So 10,000 such lookups a second take every place,
although the cluster serves that load with ease while it is well.

In the control, no machine is killed.
"""

# fails sometimes
# passes: control

import http.client
import json
import struct
import sys
import threading
import urllib.parse
import urllib.request
from time import monotonic, sleep

from rawclient import Cluster, Conn, blob, failure, put, varint
from verdict import give_up, judge

PORT, IS_CONTROL = 17830, sys.argv[1:] == ["control"]


def key(depot, time):
    return struct.pack(">IQ", depot, time) + b"P"


def part_depots(cluster):
    """Leaves depot 1 on the first three machines, and puts depot 200 on the other three."""
    cluster.cli("hold", "balance", "1h")
    conn, start = Conn(cluster.ports[0]), key(100, 30)
    for record in [key(depot, time) for depot in (99, 100) for time in range(64)]:
        any(not failure(conn.one(put(record, b"v"))) or sleep(0.1) for _ in range(50))
    groups = json.loads(cluster.cli("status", "--json").stdout)["group_details"]
    to = next(group["group"] for group in groups if f"127.0.0.1:{cluster.ports[3]}" in group["replicas"])
    replicas = lambda depot: set(json.loads(cluster.cli("locate", f"{depot}/5/P", "--json").stdout)["replicas"])
    for _ in range(50):
        conn.one(blob(10, bytes([12, 0, len(start)]) + start + varint(100) + varint(to)))  # The request to move leaves.
        sleep(0.3)
        if not replicas(1) & replicas(200):
            return cluster.cli("hold", "moves", "1h")
    give_up("the depots could not be parted")


def start_proxy(cluster, port):
    proxy = cluster.spawn("proxy", "--listen", f"127.0.0.1:{port}")
    for _ in range(100):
        try:
            return urllib.request.urlopen(f"http://127.0.0.1:{port}/readyz") and proxy
        except OSError:
            sleep(0.1)
    give_up("the proxy did not start")


def call(method, message, ends):
    began, conn = monotonic(), http.client.HTTPConnection("localhost", PORT - 1, timeout=20)
    conn.request(
        "POST",
        "/rightlink.store.v1.Store/" + method,
        struct.pack(">BI", 0, len(message)) + message,
        {"Content-Type": "application/grpc"},
    )
    response = conn.getresponse()
    response.read(), conn.close()
    ends.append((monotonic() - began, urllib.parse.unquote(response.getheader("grpc-message", ""))))


with Cluster(PORT, 6, "--cache-mb", 32, "--leaf-records", 16) as cluster:
    part_depots(cluster)
    proxy = start_proxy(cluster, PORT - 1)
    try:
        if not IS_CONTROL:
            cluster.kill(0), cluster.kill(1)
        sleep(3)
        lookups, threads, puts = b"".join(blob(1, blob(1, blob(1, key(1, time)))) for time in range(1000)), [], []
        for n in range(150):
            for work in ("Batch", lookups, []), ("Put", blob(1, key(200, n)) + blob(2, b"x"), puts):
                threads.append(threading.Thread(target=call, args=work))
                threads[-1].start()
            sleep(0.1)
        for thread in threads:
            thread.join()
    finally:
        proxy.kill()
failed = [message for _, message in puts if message]
if len(puts) < 150:
    give_up("some calls broke off")
print(*failed[:1])
judge(
    len(failed) > 5,
    f"{len(failed)} of {len(puts)} puts to the healthy range failed, and the slowest took {max(puts)[0]:.1f} s",
)
