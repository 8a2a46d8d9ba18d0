"""Six machines are in four zones, of 2, 2, 1 and 1. A lone machine dies and is repaired. Three zones are
left, all with room, so none may hold two members of a group.

With `seven`, the zones have 2, 2, 2 and 1. With `two` as well, a zone of two dies instead.
"""

# passes
# passes: seven
# passes: seven two

import glob
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time

from verdict import fail, give_up, judge

BIN, BASE, ZONES = os.environ["RIGHTLINK"], 17780, "abcabdd" if "seven" in sys.argv else "abcabd"
VICTIMS = [5, 6] if "two" in sys.argv else [2] if "seven" in sys.argv else [5]
folder, nodes = tempfile.mkdtemp(), {}
at = lambda i: f"127.0.0.1:{BASE + i}"
zone = {at(i): name for i, name in enumerate(ZONES)}


def cli(*words):
    return subprocess.run(
        [BIN, *words, "--cluster", ",".join(map(at, nodes))], capture_output=True, text=True, timeout=60
    )


def status():
    return json.loads(cli("status", "--json").stdout)


def doubled(now):
    return [group["group"] for group in now["group_details"] if len({zone[member] for member in group["replicas"]}) < 3]


try:
    for i, name in enumerate(ZONES):
        nodes[i] = subprocess.Popen(
            [BIN, "node", "--dir", f"{folder}/{i}", "--listen", at(i), "--zone", name], stderr=subprocess.DEVNULL
        )
    time.sleep(2)
    if cli("init").returncode or cli("set", "repair-after", "2s").returncode:
        fail("the cluster was not founded")
    if doubled(status()):
        give_up("a zone held a majority from the start")
    for victim in VICTIMS:
        nodes[victim].kill()
        nodes.pop(victim).wait()
    time.sleep(30)
    now = status()
    if any(at(victim) in group["replicas"] for group in now["group_details"] for victim in VICTIMS):
        fail("the machine was not replaced")
    judge(
        doubled(now),
        f"after the repair, with {len({zone[at(i)] for i in nodes})} zones up and {now['groups_moving']} groups moving, "
        f"one zone holds a majority of the groups {doubled(now)}",
    )
finally:
    for node in nodes.values():
        node.kill()
        node.wait()
    for data in glob.glob(f"{folder}/*/data-*"):
        for mark in glob.glob(f"/dev/shm/rightlink-*/{os.path.basename(data)[5:]}.mark"):
            os.unlink(mark)
    shutil.rmtree(folder)
