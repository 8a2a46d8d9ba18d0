"""All six machines crash, and five are started again, among them the three that hold a key. Its group is whole, and
its disks are sound. They must serve the key with no operator.
"""

# passes

import json
import time

from rawclient import Cluster
from verdict import judge

PORT = 26790

with Cluster(PORT, 6, "--trust-watermarks") as c:
    c.cli("put", "17/1/p", "saved", check=True)
    c.cli("hold", "moves", "5m", check=True)
    replicas = json.loads(c.cli("locate", "17/1/p", "--json", check=True).stdout)["replicas"]
    members = {int(address.rpartition(":")[2]) - PORT for address in replicas}
    others = sorted(set(range(6)) - members)
    for node in range(6):
        c.kill_one(node)
    time.sleep(0.5)
    for node in [*members, *others[:2]]:
        c.cli("local", "start", "--dir", c.dir, "--node", node)
    until = time.time() + 20
    while (got := c.cli("get", "17/1/p")).returncode and time.time() < until:
        time.sleep(1)
judge(
    got.stdout != "saved\n",
    f"with all three replicas up, a lookup gives: {got.stdout.strip() or got.stderr.splitlines()[0]}",
)
