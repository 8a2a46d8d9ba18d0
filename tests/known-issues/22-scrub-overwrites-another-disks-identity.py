"""Three machines come up without their volumes, so they are empty, and a script that runs `rightlink init` founds a new
cluster. The operator sees that the records are missing, mounts the volumes, and a little later restarts the nodes.

Meanwhile each running node has scrubbed `identity` by its path. It took the sound file on the real volume for a
damaged one, and replaced it with its own. After the restart the nodes are the new cluster, and have nothing. The old
cluster's data folders are whole, but can never be started again: without `identity` each node waits for another
member to tell it who it is. In the control, the nodes are stopped before the volumes are mounted.
"""

# fails always
# passes: control

import glob
import os
import shutil
import subprocess
import sys
import tempfile
import time

from rawclient import BIN
from verdict import give_up, judge

PORT, CONTROL = 26280, "control" in sys.argv
d, nodes, addresses = tempfile.mkdtemp(), {}, [f"127.0.0.1:{PORT + i}" for i in range(3)]


def cli(*args):
    return subprocess.run(
        [BIN, *args], env=dict(os.environ, RIGHTLINK_CLUSTER=",".join(addresses)), capture_output=True, text=True
    )


def mount():
    [subprocess.run(["mount", "--bind", f"{d}/volume{i}", f"{d}/n{i}"], check=True) for i in range(3)]


def unmount():
    [subprocess.run(["umount", "-l", f"{d}/n{i}"], capture_output=True) for i in range(3)]


def stop():
    for node in nodes.values():
        node.terminate()
    for node in nodes.values():
        node.wait()


def start():
    for i in range(3):
        nodes[i] = subprocess.Popen(
            [
                BIN,
                "node",
                "--dir",
                f"{d}/n{i}",
                "--listen",
                addresses[i],
                "--join",
                ",".join(addresses),
                "--cache-mb",
                "32",
            ],
            stdout=open(f"{d}/n{i}.log", "a"),
            stderr=subprocess.STDOUT,
        )
    time.sleep(3)


def is_served():
    return cli("get", "parcel").stdout.strip() == "belt 4"


def identities():
    return [open(f"{d}/volume{i}/identity", "rb").read() for i in range(3)]


try:
    for i in range(3):
        os.mkdir(f"{d}/n{i}")
        os.mkdir(f"{d}/volume{i}")
    mount()
    start()
    if cli("init").returncode or cli("put", "parcel", "belt 4").returncode:
        give_up("could not found the cluster")
    stop()
    unmount()
    before, folders = identities(), glob.glob(d + "/volume*/data-*")

    start()
    if cli("init").returncode:
        give_up("could not found a cluster on the empty mount points")
    if CONTROL:
        stop()
    mount()
    time.sleep(25)
    stop()
    changed = sum(old != new for old, new in zip(before, identities()))
    start()
    if is_served():
        judge(
            False, f"the record is served from the real volumes, and {changed} of their 3 identity files were changed"
        )

    # The best that an operator can do by hand is to leave nothing on the volumes but the old cluster's folders.
    stop()
    for path in set(glob.glob(d + "/volume*/*")) - set(folders):
        shutil.rmtree(path) if os.path.isdir(path) else os.remove(path)
    start()
    time.sleep(10)
    print(cli("status").stderr)
    judge(
        True,
        f"{changed} of 3 identity files on the real volumes were overwritten, and the record is gone. "
        f"With only the old data folders left, it is {'served again' if is_served() else 'still not served'}",
    )
finally:
    for node in nodes.values():
        node.kill()
        node.wait()
    unmount()
    shutil.rmtree(d)
