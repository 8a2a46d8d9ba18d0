"""3,000 TLS scanners reconnect at once to three nodes that share one core. Each request must be served within 2 s.

The same load runs first with no reconnection. If that fails too, the computer is starved, and the run shows nothing.
"""

# fails sometimes

import json
import os

from rawclient import BIN, PatientCluster
from verdict import judge

LOAD = ["bench", "--clients", 3000, "--rate", 1500, "--duration", "8s", "--timeout", "2s", "--json"]


def failures(cluster: PatientCluster, *flags: str) -> int:
    # Only a wrong answer, for which the code is 1, makes the case crash.
    if not (report := cluster.run(*LOAD, *flags, allowed=(0, 2, 3, 4))):
        judge(False, "this computer could not start so many scanners")
    return int(json.loads(report)["errors"])


with PatientCluster(BIN, 3, 14000, cores=str(max(os.sched_getaffinity(0))), secure=True) as cluster:
    cluster.up()
    if steady := failures(cluster):
        judge(False, f"{steady} requests failed even with no reconnection")
    reconnecting = failures(cluster, "--reconnect-every", "4s")
judge(reconnecting > 0, f"{reconnecting} requests failed with a reconnection, and none without")
