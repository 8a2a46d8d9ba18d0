"""Twelve machines carry a light load of 200 depots, and two of the three that hold the most right edges die. At least
half of the depots must still be able to store a new scan.

In the control, two machines of another group die.
"""

# passes
# passes: control

import collections
import json
import re
import struct
import sys
import time

from rawclient import Cluster, Conn, blob, failure, put
from verdict import fail, judge

P = 26170
edges = [struct.pack(">IQ", depot, 1 << 60) + b"p" for depot in range(1, 201)]
with Cluster(P, 12, "--cache-mb", 32) as c:
    load = c.cli(
        "bench",
        "--preload",
        200_000,
        "--rate",
        3000,
        "--zipf",
        0,
        "--clients",
        400,
        "--connections",
        4,
        "--duration",
        "50s",
    )
    assert load.returncode in (0, 4), load.stderr
    conn = Conn(P)
    routes = [conn.insist(blob(9, key)).get(5) or fail("an edge could not be located") for key in edges]
    members = [frozenset(int(port) - P for port in re.findall(rb"127.0.0.1:(\d{5})", route)) for route in routes]
    spread = collections.Counter(members).most_common()
    print("depots by the machines that hold their edge:", [(sorted(machines), n) for machines, n in spread])
    others = [
        {int(a.split(":")[1]) - P for a in g["replicas"]}
        for g in json.loads(c.cli("status", "--json").stdout)["group_details"]
        if g["group"]
    ]
    victims = sorted(next(m for m in others if not m & spread[0][0]) if "control" in sys.argv else spread[0][0])[:2]
    for i in victims:
        c.kill_one(i)
    time.sleep(5)
    conn = Conn(P + min(set(range(12)) - set(victims)))
    refused = sum(bool(failure(reply)) for reply in conn.many([put(key, b"v") for key in edges]))
judge(refused > 100, f"With machines {victims} dead, {refused} of 200 depots cannot store a new scan")
