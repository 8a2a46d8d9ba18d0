"""While the balancer moves neighbouring runs without a pause, `status` can say that the groups "do not serve every key
exactly once". Every key is served, and `check` finds the tree sound.

An outside review saw that several times while 300 MB were spread. This script does the same, and has not shown it yet.
"""

# fails sometimes

import time

from rawclient import Cluster
from verdict import give_up, judge

with Cluster(14000, 6, "--cache-mb", 32) as cluster:
    cluster.cli("hold", "moves", "1h", check=True)
    cluster.cli(
        "bench",
        "--preload",
        300_000,
        "--value-bytes",
        1000,
        "--depots",
        1,
        "--duration",
        "0s",
        "--timeout",
        "30s",
        check=True,
    )
    cluster.cli("hold", "moves", "0s", check=True)
    deadline, alarms = time.time() + 30, 0
    while time.time() < deadline:
        alarms += "exactly once" in cluster.cli("status").stdout
        time.sleep(0.2)
    if cluster.cli("check", "--timeout", "30s").returncode:
        give_up("`check` did not find the tree sound, so an alarm may have been true")
judge(alarms > 0, f"in 30 s of moves, `status` said {alarms} times that keys are not served exactly once")
