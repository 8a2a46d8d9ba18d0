"""An idle node holds more than "`--cache-mb` and 256 MiB", by about 600 bytes for each leaf on its disk, with no limit.

Small leaves stand in for a large disk: a million are 29 GB at the usual leaf size, and the README's `retention 30d`
gives each of Tollgate's machines 17 million. The node is restarted before it is measured, and no client asks it
anything.

In the control, the same records are in few leaves.
"""

# fails always
# passes: control

import json
import sys
import time

from rawclient import Cluster
from verdict import judge

CACHE_MB = 64
with Cluster(26160, 1, "--cache-mb", CACHE_MB, "--leaf-records", 1000 if "control" in sys.argv else 4) as c:
    c.cli("bench", "--preload", 3_000_000, "--value-bytes", 16, "--duration", "0s", "--timeout", "30s", check=True)
    time.sleep(8)
    c.cli("local", "down", "--dir", c.dir + "/c", check=True)
    c.up(), time.sleep(10)
    held = int(open("/proc/%d/statm" % int(open(c.dir + "/c/node-0.pid").read())).read().split()[1]) >> 8
    groups = json.loads(c.cli("status", "--json", "--timeout", "30s").stdout)["group_details"]
judge(
    held > CACHE_MB + 256,
    f"With {sum(g['nodes_by_level'][0] for g in groups if g['nodes_by_level'])} leaves, the idle node holds {held} MiB. The bound is {CACHE_MB + 256}",
)
