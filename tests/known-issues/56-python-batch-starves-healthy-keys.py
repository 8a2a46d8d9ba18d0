"""The Python client's put_many refuses the keys of a healthy range, if keys of a dead range come before them.

It fetches its stamp by way of each key in turn, at 20 a second, until the batch's time is up. The healthy keys are
then refused with "no machine could be reached". Any failure drops the stamp, so every later batch fares the same.

In the control, the healthy keys come first.
"""

# fails always
# passes: control

import json
import struct
import sys
from time import monotonic, sleep

from rawclient import Cluster, Conn, blob, failure, put, varint
from verdict import give_up, judge

try:
    from rightlink import Client, Incomplete
except ImportError as error:
    give_up(f"this needs the package in clients/python: {error}")

PORT, IS_CONTROL = 17820, sys.argv[1:] == ["control"]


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


with Cluster(PORT, 6, "--cache-mb", 32, "--leaf-records", 16) as cluster:
    part_depots(cluster)
    cluster.kill(0), cluster.kill(1)
    sleep(2)
    dead, healthy, refused = [key(1, time) for time in range(500)], [key(200, time) for time in range(500)], 0
    with Client([f"127.0.0.1:{port}" for port in cluster.ports[3:]]) as client:
        for _ in range(2):
            began, failures = monotonic(), {}
            try:
                client.put_many(dict.fromkeys(healthy + dead if IS_CONTROL else dead + healthy, b"x"))
            except Incomplete as error:
                failures = error.failures
            wronged = [failures[record] for record in healthy if record in failures]
            refused += len(wronged)
            print(f"after {monotonic() - began:.1f} s, {len(wronged)} of 500 healthy keys had failed", *wronged[:1])
    if not all(record in failures for record in dead) or cluster.cli("put", "200/5/P", "x").returncode:
        give_up("the ranges were not one dead and one healthy")
judge(refused > 0, f"{refused} of 1000 puts to the healthy range failed")
