"""With the default settings, one machine is down and a second loses power for a moment. Two sound replicas of three are
then up, and their keys are refused until the first machine returns or an operator vouches.

In the control, the machines trust their watermarks.
"""

# fails always
# passes: control

import glob
import json
import os
import sys
import time

from rawclient import Cluster
from verdict import judge

with Cluster(26210, 3, *(["--trust-watermarks"] if "control" in sys.argv else [])) as c:
    c.cli("put", "17/1/p", "saved", check=True)
    cluster = json.loads(c.cli("status", "--json").stdout)["cluster"]
    c.kill(2), time.sleep(2), c.kill(1), time.sleep(0.5)
    marks = glob.glob(f"/dev/shm/rightlink-*/{cluster}-m2.mark")
    assert marks
    for mark in marks:
        os.remove(mark)  # as a reboot does
    c.cli("local", "start", "--dir", c.dir + "/c", "--node", 1)
    until = time.time() + 30
    while (got := c.cli("get", "17/1/p")).returncode and time.time() < until:
        time.sleep(1)
judge(
    got.stdout != "saved\n",
    f"with two sound replicas up, a lookup gives: {got.stdout.strip() or got.stderr.splitlines()[0]}",
)
