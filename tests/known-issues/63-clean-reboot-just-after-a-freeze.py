"""The table of reboots says that two members serve if "C is down, however it went" and A is stopped cleanly and
rebooted. They do not if C has only just frozen.

A leads nothing, so it stops at once. It has not yet noticed that C is silent, and so presumably leaves no token.
After its reboot every key is refused until C wakes or an operator vouches, although two of the three members run on
sound disks.

In the control, C has been frozen for a second when A is stopped.
"""

# fails sometimes
# passes: control

import glob
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time

from verdict import give_up, judge

BIN, BASE = os.environ["RIGHTLINK"], 17860
folder, nodes = tempfile.mkdtemp(), {}
at = lambda i: f"127.0.0.1:{BASE + i}"


def start(i):
    nodes[i] = subprocess.Popen(
        [BIN, "node", "--dir", f"{folder}/{i}", "--listen", at(i), "--cache-mb", "16"], stderr=subprocess.DEVNULL
    )


def cli(*words, to=(0, 1, 2)):
    return subprocess.run([BIN, *words, "--cluster", ",".join(map(at, to))], capture_output=True, text=True, timeout=60)


def marks(i):
    return [
        mark
        for data in glob.glob(f"{folder}/{i}/data-*")
        for mark in glob.glob(f"/dev/shm/rightlink-*/{os.path.basename(data)[5:]}.mark")
    ]


try:
    for i in range(3):
        start(i)
    time.sleep(1)
    if cli("init", "--timeout", "20s").returncode or cli("put", "parcel", "belt 4").returncode:
        give_up("the cluster did not start")
    a, b, c = 1, 2, 0
    (
        nodes[a].terminate(),
        nodes[a].wait(),
        start(a),
    )  # An earlier, ordinary restart, after which A leads nothing for a second or two.
    time.sleep(0.8)
    now = json.loads(cli("status", "--json").stdout)
    if now["problems"] or any(node["leads"] for node in now["nodes"] if node["address"] == at(a)):
        give_up("the cluster is not well, or A leads a group")
    if not marks(a):
        give_up("the mark was not found, so a reboot cannot be staged")
    nodes[c].send_signal(signal.SIGSTOP)
    time.sleep(1 if sys.argv[1:] == ["control"] else 0)
    nodes[a].terminate()
    if nodes[a].wait(30):
        give_up("the node did not stop cleanly")
    for mark in marks(a):
        os.unlink(mark)
    start(a)
    began = time.time()
    while (got := cli("get", "parcel", to=(a, b))).returncode and time.time() < began + 20:
        time.sleep(0.5)
    if got.returncode:
        judge(
            True,
            f"with two sound members up for {time.time() - began:.0f} s, a lookup exits with {got.returncode}: {got.stderr.splitlines()[0]}",
        )
    judge(False, f"two members served {got.stdout.strip()!r} after {time.time() - began:.1f} s")
finally:
    for i, node in nodes.items():
        node.kill(), node.wait()
        for mark in marks(i):
            os.unlink(mark)
    shutil.rmtree(folder)
