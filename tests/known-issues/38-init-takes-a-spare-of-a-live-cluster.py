"""`rightlink init` founds a new cluster on a machine whose --join leads to a live one, although that machine has heard
from it and is asking to join.

A spare cannot be admitted while the roster's group has no majority, which is just when the documents say to start
one. If `init` is run on it then, as by a script that sets up every machine, it exits with 0. The spare then answers
"not found" for stored keys, and acknowledges puts that the real cluster never gets. docs/operations.md says that it
joins the cluster "that the machines of --join are in", and `init` that "a cluster is founded only once".

In the control, no machine is down.
"""

# fails always
# passes: control

import sys
import time

from rawclient import Cluster
from verdict import give_up, judge

PORT, SPARE = 27370, "127.0.0.1:27373"

with Cluster(PORT, 3, "--cache-mb", 64) as cluster:
    cluster.cli("put", "old", "value", check=True)
    if sys.argv[1:] != ["control"]:
        cluster.kill(1), cluster.kill(2)
    spare = cluster.spawn(
        "node",
        "--dir",
        f"{cluster.dir}/spare",
        "--listen",
        SPARE,
        "--join",
        ",".join(f"127.0.0.1:{p}" for p in cluster.ports),
    )
    try:
        time.sleep(4)
        if spare.poll() is not None:
            give_up("the spare did not start")
        init = cluster.cli("init", "--cluster", SPARE)
        print((init.stdout + init.stderr).strip())
        cluster.up()
        time.sleep(3)
        get, put = (
            cluster.cli("get", "old", "--cluster", SPARE).returncode,
            cluster.cli("put", "new", "value", "--cluster", SPARE).returncode,
        )
        back = cluster.cli("get", "new").returncode
    finally:
        spare.kill(), spare.wait()
judge(
    int(get == 1 or (put == 0 and back == 1)),
    f"`init` exits with {init.returncode}. With all machines back, the spare answers `get` of a stored key with {get} and `put` with {put}, and the cluster a `get` of that put with {back}",
)
