"""A node that has more leaves than its `--cache-mb` allows holds more than "`--cache-mb` and 256 MiB", by about 600
bytes for each leaf on its disk. Here it has them because its cache was made smaller.

Small leaves stand in for a large disk: a million are 29 GB at the usual leaf size. The node is restarted before it is
measured, and no client asks it anything.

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
with Cluster(26160, 1, "--cache-mb", 1024, "--leaf-records", 1000 if "control" in sys.argv else 4) as c:
    c.cli("bench", "--preload", 3_000_000, "--value-bytes", 16, "--duration", "0s", "--timeout", "30s", check=True)
    time.sleep(8)
    c.cli("local", "down", "--dir", c.dir + "/c", check=True)
    dirs = ["--dir", c.dir + "/c/node-0", "--watermark-dir", c.dir + "/c/watermarks/node-0"]
    node = c.spawn("node", *dirs, "--listen", f"127.0.0.1:{c.ports[0]}", "--cache-mb", CACHE_MB)
    try:
        time.sleep(10)
        held = int(open(f"/proc/{node.pid}/statm").read().split()[1]) >> 8
        groups = json.loads(c.cli("status", "--json", "--timeout", "30s").stdout)["group_details"]
    finally:
        node.kill()
        node.wait()
judge(
    held > CACHE_MB + 256,
    f"With {sum(g['nodes_by_level'][0] for g in groups if g['nodes_by_level'])} leaves, the idle node holds {held} MiB. The bound is {CACHE_MB + 256}",
)
