"""Two dozen nodes share two cores under a light load. A build of the parcel index may at most double the p99.

The same load runs before the build and after it, and the build is compared with the slower of those runs.
"""

# fails sometimes

import json
import os
import threading

from loads import keep_to_cores, output_within
from rawclient import Cluster
from verdict import judge

NODES, RECORDS = 24, 1_500_000
DATA = ["--seed", 1, "--value-bytes", 16, "--beside-real-records"]
LOAD = ["--rate", 3000, "--connections", 2, "--clients", 1000, "--duration", "6s", "--timeout", "2s", "--json"]


def p99_ms(cluster: Cluster, minute: int) -> float:
    if not (report := output_within(12, cluster, "bench", *DATA, *LOAD, "--later-by", f"{minute}m")):
        judge(False, "this computer could not run the load")
    return float(json.loads(report)["p99_ms"])


*shared, apart = keep_to_cores(0, 3)
os.sched_setaffinity(0, shared)
with Cluster(14000, NODES, "--shards", 1, "--cache-mb", 128) as cluster:
    os.sched_setaffinity(0, [apart])
    output_within(20, cluster, "bench", *DATA, "--preload", RECORDS, "--duration", "0s")
    before = p99_ms(cluster, 2)
    # The command returns only when the index is built.
    build = threading.Timer(1, output_within, [20, cluster, "set", "parcel-index", "on"])
    build.start()
    during = p99_ms(cluster, 4)
    build.join()
    after = p99_ms(cluster, 6)
judge(
    during > 2 * max(before, after),
    f"the p99 was {before:.0f} ms before the build, {during:.0f} ms during it and {after:.0f} ms afterwards",
)
