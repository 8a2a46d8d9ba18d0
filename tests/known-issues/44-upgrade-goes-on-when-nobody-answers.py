"""The loop that docs/operations.md gives for waiting between two machines of an upgrade ends if no machine answers.

`status` then prints nothing, which `jq -e` takes for success in version 1.6. Later versions do not, so whether this
shows depends on the computer. In the control, two machines of three answer.
"""

# fails sometimes
# passes: control

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from rawclient import BIN, Cluster
from verdict import give_up, judge

guide = (Path(__file__).resolve().parents[2] / "docs/operations.md").read_text()
loop = re.search(r"until .*rightlink status.*done", guide.partition("## Upgrading")[2])
if not loop or not shutil.which("jq"):
    give_up("this needs jq, and the loop in docs/operations.md")

with Cluster(14000, 3) as cluster:
    for node in range(1 if "control" in sys.argv else 3):
        cluster.kill(node)
    script = f'rightlink() {{ "{BIN}" "$@"; }}; {loop[0]}'
    addresses = ",".join(f"127.0.0.1:{port}" for port in cluster.ports)
    wait = subprocess.run(["timeout", "20", "bash", "-c", script], env=os.environ | {"RIGHTLINK_CLUSTER": addresses})
judge(wait.returncode == 0, "the wait ended while machines were down", "the wait went on while machines were down")
