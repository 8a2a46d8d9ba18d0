"""An add-only proxy for one depot can take other depots' revisions to the ceiling, which no restore passes.

The request that `restore` makes takes any number from any proxy's certificate, and is not audited. After the next restore
a key is given the same revisions a second time, and a condition holds by one that was read from another value.
In the control the proxy asks for the time of day, as a restore would.
"""

# passes

import json
import os
import sys
import tempfile
import time

from certclient import Secure, issue, key
from rawclient import Cluster, blob, failure, varint
from verdict import judge

PORT, CLAIM, BACKUP, RAISE_REVISIONS = 14700, "40/1790000000000000/claim", tempfile.mkdtemp() + "/backup", 32
PAST = time.time_ns() if "control" in sys.argv else 2**64 - 1


def put(cluster, value):
    return int(json.loads(cluster.run("put", CLAIM, value, "--json"))["revision"])


with Cluster(PORT, 3, secure=True) as cluster:
    put(cluster, "free")
    own = key(17)
    proxy = issue(cluster, "depot-17", "proxy:17+add-only")
    for past, clock in (PAST, 0), (0, PAST // 1000):
        request = varint(RAISE_REVISIONS) + varint(len(own)) + own + varint(past) + varint(clock)
        print("The request's failure:", failure(Secure(PORT, proxy).one(blob(10, request))))
    put(cluster, "free")
    cluster.run("backup", BACKUP)
    lost = [put(cluster, "ann") for _ in range(3)]
    print("The audit trail:", cluster.run("audit"))
del os.environ["RIGHTLINK_CLUSTER_ID"]
with Cluster(PORT + 10, 3) as cluster:
    cluster.run("restore", BACKUP)
    later = [put(cluster, "bob") for _ in range(3)]
    stale = cluster.cli("put", CLAIM, "ann, loaded", "--if-revision", lost[-1]).returncode
judge(later[0] <= lost[-1], f"Ann's writes had {lost}, and Bob's after the restore {later}. Her stale condition exits with {stale}")
