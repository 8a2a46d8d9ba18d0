"""While a range is down, Python's `where` must not wait anew for each page of 64 scans.

The dead range has none of the parcel's scans and none of its entries. The command, and the Rust client, wait only once.
In the control the parcel's scans fit in one page.
"""

# passes
# passes: control

import itertools
import json
import sys
import time

import rightlink
from rawclient import Cluster
from stopwatch import Stopwatch
from verdict import give_up, judge

SCANS, TIMEOUT, TIME = 50 if "control" in sys.argv else 1000, 2, 1_790_000_000_000_000

with Cluster(14610, 7, "--leaf-records=16") as cluster:

    def home(*key):
        return frozenset(json.loads(cluster.run("locate", "--json", *key))["replicas"])

    cluster.cli("import", input="".join(f"{n % 20 + 1},{TIME + n},p{n},v\n" for n in range(20_000)))
    cluster.cli("import", input="".join(f"30,{TIME + n},cage,v\n" for n in range(SCANS)))
    cluster.run("set", "parcel-index", "on")
    needed = [home("--hex", "ff" * 8 + "04" + b"cage".hex()), home(f"30/{TIME}"), home(f"30/{TIME + SCANS}")]
    # An import this small may stay in one group, so one leaf is offered to groups that can die without those.
    groups = json.loads(cluster.run("status", "--json"))["group_details"]
    apart = [group for group in groups if all(len(members.intersection(group["replicas"])) < 2 for members in needed)]
    for group in apart * 3:
        cluster.cli("move", f"10/{TIME + 5000}/p", f"--to={group['group']}")
        time.sleep(0.5)
        if home(f"10/{TIME + 5000}") == frozenset(group["replicas"]):
            break
    pairs = (set(pair) for depot in range(1, 21) for pair in itertools.combinations(home(f"{depot}/{TIME + 5000}"), 2))
    down = next((pair for pair in pairs if not any(pair <= members for members in needed)), None)
    if not down:
        give_up("every range shares its majority with the parcel's")
    cluster.kill(map(cluster.addresses.index, down))
    time.sleep(4)

    client = rightlink.Client(",".join(sorted(set(cluster.addresses) - down)), timeout=TIMEOUT)
    stopwatch = Stopwatch()
    scans, gap, _ = client.where("cage")
    took = stopwatch.seconds()
    cluster.cli("where", "cage", f"--timeout={TIMEOUT}s")
    command_took = stopwatch.seconds() - took
if gap is None or len(scans) < SCANS // 2:
    give_up(f"the answer has {len(scans)} scans, and the gap {gap}")
judge(
    took > 4 * TIMEOUT,
    f"with a timeout of {TIMEOUT} s, `where` gave {len(scans)} scans after {took:.1f} s. The command took {command_took:.1f} s",
)
