"""Two hundred callers of `where` ask for parcels with 64 cold scans of 60 KB.

Some may be refused, but together they must get at least a fifth of the whole answers that two callers get.
In the control there are eight.
"""

# fails sometimes: 200
# passes: 8

import os
import random
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import rightlink
from loads import keep_to_cores, output_within
from rawclient import Cluster
from verdict import judge

CALLERS, SCANS, SECONDS, TIME = int(sys.argv[1]), 64, 8, 1_790_000_000_000_000
PARCELS = [b"P%d" % parcel for parcel in range(60)]


def store(cluster: Cluster) -> None:
    client, value, end = rightlink.Client(",".join(cluster.addresses), timeout=10), os.urandom(60_000), time.monotonic() + 25
    for parcel in PARCELS:
        records = {struct.pack(">IQ", 1 + depot, TIME) + parcel: value for depot in range(SCANS)}
        while time.monotonic() < end:
            with suppress(rightlink.Error):
                client.put_many(records)
                break
        else:
            judge(False, "this computer could not store the scans in time")


def offer(cluster: Cluster, callers: int) -> tuple[float, int]:
    """Returns the whole answers a second, and how many calls got none."""
    clients, began = [rightlink.Client(",".join(cluster.addresses), timeout=5) for _ in range(4)], time.monotonic()

    def call(caller: int) -> list[bool]:
        were_whole = []
        while time.monotonic() < began + SECONDS:
            try:
                were_whole.append(len(clients[caller % len(clients)].where(random.choice(PARCELS)).scans) == SCANS)
            except rightlink.Error:
                were_whole.append(False)
        return were_whole

    with ThreadPoolExecutor(callers) as pool:
        were_whole = [was_whole for calls in pool.map(call, range(callers)) for was_whole in calls]
    return were_whole.count(True) / (time.monotonic() - began), were_whole.count(False)


keep_to_cores(6, 3)
with Cluster(14000, 3, "--shards", 1, "--cache-mb", 32) as cluster:
    store(cluster)
    output_within(15, cluster, "set", "parcel-index", "on")
    (few, _), (many, failed) = offer(cluster, 2), offer(cluster, CALLERS)
judge(
    failed > 0 and many < few / 5,
    f"2 callers got {few:.1f} whole answers a second. {CALLERS} got {many:.1f}, and {failed} of their calls failed",
)
