"""`bench` exits with 0 although its requests failed, so a script that goes by its exit code takes an outage for success.

In the control, no machine is killed.
"""

# fails always
# passes: control

import json
import sys
import time

from rawclient import Cluster
from verdict import give_up, judge

IS_CONTROL = "control" in sys.argv

with Cluster(14000, 3) as cluster:
    bench = cluster.spawn("bench", "--rate", 200, "--clients", 10, "--duration", "10s", "--json")
    while bench.poll() is None and not cluster.cli("scan", "--limit", 1).stdout:
        time.sleep(0.1)
    if not IS_CONTROL:
        cluster.kill(0)
        cluster.kill(1)
    output = bench.communicate()[0]
errors = json.JSONDecoder().raw_decode(output, output.index("{"))[0]["errors"]
if not errors and not IS_CONTROL:
    give_up("no request failed")
judge(errors > 0 and bench.returncode == 0, f"{errors} requests failed, and `bench` exits with {bench.returncode}")
