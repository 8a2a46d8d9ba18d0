"""A cluster that was founded on one machine has three, and still acknowledges puts that are on one disk, while the
other two cannot sync.

The guide's first promise "takes three machines or more". But a new machine only counts once it has copied the
group's data, and until then the founder acknowledges alone. `status` meanwhile says that "nothing is lost, but
another failure there may stop a range", and lists more than one replica. Here the two new machines freeze just after
they are admitted. A slow link, a small disk or much data to copy has the same effect.

In the control, they freeze once `status` reports no problem.
"""

# fails sometimes
# passes: control

import json
import os
import signal
import sys
import time

from rawclient import Cluster
from verdict import give_up, judge

PORT, IS_CONTROL = 27350, sys.argv[1:] == ["control"]


def status():
    return json.loads(cluster.cli("status", "--json").stdout)


with Cluster(PORT, 1, "--cache-mb", 64) as cluster:
    cluster.cli("import", input="".join(f"9,{n},p,{os.urandom(500).hex()}\n" for n in range(150_000)), check=True)
    joiners = []
    try:
        for port in (PORT + 1, PORT + 2):
            joiners.append(
                cluster.spawn(
                    "node",
                    "--dir",
                    f"{cluster.dir}/{port}",
                    "--listen",
                    f"127.0.0.1:{port}",
                    "--join",
                    f"127.0.0.1:{PORT}",
                )
            )
            next(line for line in joiners[-1].stdout if "running in a cluster" in line)
            if not IS_CONTROL:
                joiners[-1].send_signal(signal.SIGSTOP)
        deadline = time.time() + 90
        while IS_CONTROL and (
            status()["problems"] or any(len(group["replicas"]) < 3 for group in status()["group_details"])
        ):
            if time.time() > deadline:
                give_up("the cluster did not finish growing")
            time.sleep(0.5)
        for joiner in joiners:
            joiner.send_signal(signal.SIGSTOP)
        time.sleep(1)
        seen = status()
        if len(seen["nodes"]) != 3:
            give_up("the cluster does not have three machines")
        for problem in seen["problems"][:3]:
            print("status:", problem)
        code = cluster.cli("put", "9/1/new", "value").returncode
    finally:
        for joiner in joiners:
            joiner.kill(), joiner.wait()
judge(code == 0, f"with two of the cluster's three machines frozen, `put` exits with {code}")
