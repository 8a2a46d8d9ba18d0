"""The parcel index is built on three idle nodes with sixteen shards. Each must keep to --cache-mb and 256 MiB."""

# passes

from pathlib import Path

from loads import keep_to_cores, output_within
from memory import BEYOND_CACHE_MB
from rawclient import Cluster
from verdict import judge

NODES, CACHE_MB, RECORDS = 3, 64, 10_000_000
BOUND_MB = CACHE_MB + BEYOND_CACHE_MB


def peak_mb(cluster: Cluster) -> int:
    statuses = [Path(f"/proc/{cluster.pid(node)}/status").read_text() for node in range(NODES)]
    return max(int(status.partition("VmHWM:")[2].split()[0]) >> 10 for status in statuses)


keep_to_cores(3, 3)
with Cluster(14000, NODES, "--shards", 16, "--cache-mb", CACHE_MB) as cluster:
    output_within(45, cluster, "bench", "--duration", "0s", "--preload", RECORDS, "--value-bytes", 16, "--timeout", "30s")
    before = peak_mb(cluster)
    output_within(25, cluster, "set", "parcel-index", "on")
    after = peak_mb(cluster)
judge(after > BOUND_MB, f"the greatest peak went from {before} to {after} MiB, and the bound is {BOUND_MB}")
