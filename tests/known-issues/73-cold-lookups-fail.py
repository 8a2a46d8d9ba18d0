"""A sixth of the machines rejoin with empty disks, and 3 s later new clients look up old keys through them.

In one run on 1,000 nodes, 203 of 600 such lookups failed (journal/many-light-nodes.md). That has not been seen again.
This is the same step on a cluster that fits beside the other cases, so it is expected to miss in nearly every run.
It keeps the errors, which that run did not. `tools/measure/scale` and `tools/measure/fleet` make the runs of full size.
"""

# fails sometimes

import json
import shutil
import time

from commands import REFUSED, UNKNOWN
from rawclient import Cluster
from verdict import give_up, judge

NODES, RECORDS, DATA = 60, 200_000, ["--seed", 1]

with Cluster(14000, NODES, "--cache-mb", 4, "--leaf-records", 32) as cluster:
    cluster.cli("bench", *DATA, "--preload", RECORDS, "--duration", "0s", "--timeout", "30s", check=True)
    # A group's members are neighbours in the roster, so every sixth machine takes no group's majority with it.
    emptied = range(5, NODES, 6)
    for node in emptied:
        cluster.kill_one(node)
    time.sleep(1)
    for node in emptied:
        shutil.rmtree(f"{cluster.dir}/node-{node}")
    if (restart := cluster.restart()).returncode:
        give_up(f"the nodes did not restart: {restart.stderr}")
    time.sleep(3)
    lookups = ["--mix", "0/100/0", "--old-reads", 1, "--preloaded", RECORDS, "--no-routes", "--rate", 200]
    through = ["--clients", len(emptied), "--cluster", ",".join(f"127.0.0.1:{cluster.ports[node]}" for node in emptied)]
    done = cluster.cli("bench", *DATA, *lookups, *through, "--duration", "3s", "--json")
print(done.stdout, done.stderr)
if not done.stdout and done.returncode in (REFUSED, UNKNOWN):
    give_up("the lookups did not begin")
report = json.loads(done.stdout)
if report["wrong_answers"]:
    raise AssertionError("a wrong answer is not this bug")
judge(report["errors"] > 0, f"{report['errors']} of about 600 lookups through the emptied machines failed")
