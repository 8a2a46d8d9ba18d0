"""A group of which two disks have hung can commit nothing, but its leader goes on agreeing to take keys from other
groups. Long after `status` has reported both disks, healthy groups hand it records that were acknowledged since.
Those then cannot be read until the disks return.

In the control, the two machines are killed instead.
"""

# fails sometimes
# passes: control

import glob
import json
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import time

from rawclient import BIN, Conn, failure, get, put
from verdict import give_up, judge

BASE, CONTROL = 17700, sys.argv[1:] == ["control"]
folder, nodes = tempfile.mkdtemp(), {}
at = lambda i: f"127.0.0.1:{BASE + i}"
key = lambda depot, n: struct.pack(">IQ", depot, 1_800_000_000_000_000 + n) + b"p"
HANG = """#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void hang(void) { while (!access(getenv("HANG_IF"), F_OK)) usleep(50000); }
int fdatasync(int fd) { hang(); return syscall(SYS_fdatasync, fd); }
int fsync(int fd) { hang(); return syscall(SYS_fsync, fd); }
"""


def cli(*words):
    return subprocess.run(
        [BIN, *words, "--cluster", ",".join(map(at, nodes))], capture_output=True, text=True, timeout=60
    )


def status():
    return json.loads(cli("status", "--json").stdout)


try:
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-o", f"{folder}/hang.so", "-"], input=HANG, text=True, check=True
    )
    for i in range(6):
        env = dict(os.environ, LD_PRELOAD=f"{folder}/hang.so", HANG_IF=f"{folder}/hung-{i}")
        flags = ["--dir", f"{folder}/{i}", "--listen", at(i), "--cache-mb", "32"]
        nodes[i] = subprocess.Popen([BIN, "node", *flags], env=env, stderr=subprocess.DEVNULL)
    time.sleep(2)
    if cli("init").returncode:
        give_up("the cluster was not founded")
    groups = status()["group_details"]
    home = next(group["replicas"] for group in groups if group["group"] == 1)
    healthy = [i for i in nodes if at(i) in home]
    broken = [i for i in nodes if i not in healthy][1:]
    if any(len({at(i) for i in broken} & set(group["replicas"])) == 1 for group in groups):
        give_up("the groups are not two triples")

    for i in broken:
        if CONTROL:
            nodes[i].kill()
            nodes.pop(i).wait()
        else:
            open(f"{folder}/hung-{i}", "w").close()
    # An idle machine finds out at its next checkpoint.
    deadline = time.time() + 70
    while not all(any(at(i) in problem for problem in map(str, status()["problems"])) for i in broken):
        if time.time() > deadline:
            give_up("status never reported the two machines")
        time.sleep(1)
    time.sleep(10)

    conn, acknowledged = Conn(BASE + healthy[0]), []
    keys = [key(depot, n) for depot in range(1, 21) for n in range(2000)]
    for start in range(0, len(keys), 200):
        batch = keys[start : start + 200]
        acknowledged += [
            k for k, reply in zip(batch, conn.many([put(k, b"v" * 200) for k in batch])) if not failure(reply)
        ]
        time.sleep(0.02)
    if len(acknowledged) < len(keys) / 2:
        give_up("the healthy groups took few writes")
    time.sleep(15)

    failing = acknowledged[::20]
    asked = len(failing)
    for _ in range(3):
        answers = list(zip(failing, conn.many([get(k) for k in failing])))
        reasons = {failure(reply) for _, reply in answers} - {None}
        failing = [k for k, reply in answers if failure(reply)]
        time.sleep(1)
    judge(
        failing,
        f"of {asked} records that healthy groups acknowledged after `status` had reported the other two machines, "
        f"{len(failing)} cannot be read"
        f" {sorted(reasons)}",
    )
finally:
    for node in nodes.values():
        node.kill()
        node.wait()
    for data in glob.glob(f"{folder}/*/data-*"):
        for mark in glob.glob(f"/dev/shm/rightlink-*/{os.path.basename(data)[5:]}.mark"):
            os.unlink(mark)
    shutil.rmtree(folder)
