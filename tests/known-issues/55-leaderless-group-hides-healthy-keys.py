"""A group has one dead member and one whose disk has hung, so it can never elect a leader. But its two live members
hear each other, and say for ever that they are electing. No machine then takes the group for down, and searches wait
1.2 s for it instead of going round it.

  hidden   Keys that the group had handed to healthy groups, and whose parent had not been told yet, can be read only through those groups' own machines.
  crowded  Lookups of the group's own keys, at 6,000 a second, fill a healthy machine's table of searches. It then refuses keys of healthy groups.

In the control, both members are killed.
"""

# fails sometimes: hidden
# passes: hidden control

import collections
import glob
import json
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import threading
import time

from rawclient import BIN, Conn, blob, failure, get, num, put
from verdict import give_up, judge

BASE, CONTROL, CROWDED = 17740, "control" in sys.argv, "crowded" in sys.argv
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


def groups():
    return json.loads(cli("status", "--json").stdout)["group_details"]


def kill(i):
    nodes[i].kill()
    nodes.pop(i).wait()


def flood(conn, lost, seconds):
    threading.Thread(target=lambda: [None for _ in iter(lambda: conn.f.read1(1 << 16), b"")], daemon=True).start()
    began = time.time()
    for turn in range(seconds * 100):
        conn.frame(*[num(1, turn * 60 + n + 1) + get(lost) for n in range(60)])
        time.sleep(max(0, began + turn / 100 - time.time()))


try:
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-o", f"{folder}/hang.so", "-"], input=HANG, text=True, check=True
    )
    for i in range(9):
        env = dict(os.environ, LD_PRELOAD=f"{folder}/hang.so", HANG_IF=f"{folder}/hung-{i}")
        flags = ["--dir", f"{folder}/{i}", "--listen", at(i), "--cache-mb", "32"]
        nodes[i] = subprocess.Popen([BIN, "node", *flags], env=env, stderr=subprocess.DEVNULL)
    time.sleep(2)
    if cli("init").returncode:
        give_up("the cluster was not founded")
    first = next(group for group in groups() if group["group"] == 1)
    leader = next(i for i in nodes if at(i) == first["leader"])
    follower = next(i for i in nodes if at(i) in first["replicas"] and i != leader)
    healthy = [i for i in nodes if at(i) not in first["replicas"]]
    # This only widens the moment between the two halves of a move.
    if not CROWDED:
        cli("hold", "posts", "30s")

    conn, keys = Conn(BASE + leader), [key(depot, n) for depot in range(1, 21) for n in range(2000)]
    for start in range(0, len(keys), 200):
        if any(map(failure, conn.many([put(k, b"v" * 200) for k in keys[start : start + 200]]))):
            give_up("a put failed")
        time.sleep(0.02)
    time.sleep(10)
    cli("hold", "moves", "5m")
    time.sleep(1)
    safe = sum(group["records"] for group in groups() if first["leader"] not in group["replicas"])
    if safe < 2000:
        give_up("too little has moved to the other triples")
    sample = keys[::50]
    if CROWDED:
        homes = [reply[5] for reply in conn.many([blob(9, k) for k in sample])]
        lost = next((k for k, home in zip(sample, homes) if b"\x10\x01\x1a" in home), None)
        sample = [k for k, home in zip(sample, homes) if first["leader"].encode() not in home][:20]
        if not lost or not sample:
            give_up("no key of each kind")

    if CONTROL:
        kill(follower)
    else:
        open(f"{folder}/hung-{follower}", "w").close()
    kill(leader)
    time.sleep(25)

    if CROWDED:
        flooder = Conn(BASE + healthy[0])
        for _ in range(5):
            flooder.many([get(k) for k in sample] * 20)
        sender = threading.Thread(target=flood, args=(flooder, lost, 8))
        sender.start()
        conn, outcomes = Conn(BASE + healthy[0]), collections.Counter()
        while sender.is_alive():
            # A put with no id of its own always needs a search, and so does a lookup at a machine that does not lead the key.
            outcomes.update(failure(reply) for reply in conn.many([put(k, b"w") for k in sample]))
            time.sleep(0.05)
        served = outcomes.pop(None, 0)
        judge(
            sum(outcomes.values()) > served / 50,
            f"of the puts to healthy groups, {served} were served and {sum(outcomes.values())} were refused"
            f" {sorted(outcomes)}",
        )

    # A machine finds the keys of its own replicas without the tree, so each machine is judged by itself.
    counts = []
    for i in healthy[0], healthy[-1]:
        conn, served = Conn(BASE + i), set()
        for _ in range(5):
            conn.many([blob(15, b"")] * 400)
        for batch in [sample[:400], sample[400:]] * 3:
            served |= {k for k, reply in zip(batch, conn.many([get(k) for k in batch])) if not failure(reply)}
        counts.append(len(served))
    judge(
        min(counts) < safe // 50 * 0.8,
        f"healthy groups hold about {safe // 50} of {len(sample)} sampled keys. In three tries, two healthy machines served {counts} of them",
    )
finally:
    for i in list(nodes):
        kill(i)
    for data in glob.glob(f"{folder}/*/data-*"):
        for mark in glob.glob(f"/dev/shm/rightlink-*/{os.path.basename(data)[5:]}.mark"):
            os.unlink(mark)
    shutil.rmtree(folder)
