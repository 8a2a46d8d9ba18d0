"""The files of a running node are removed, as by a cleaning job that every machine has. The node goes on writing to
them through its open descriptors, so it acknowledges writes that no restart can find. The scrub, `status` and
`check` read the same descriptors, and say that all is well. The loss shows only at the next start, when no sound
copy is left.

With `log`, only the file of that name is removed, and no acknowledged record would need to be lost: the store is
whole.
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

from rawclient import BIN, Conn, failure, get, parse, put
from verdict import give_up, judge

PORT, CONTROL = 26220, "control" in sys.argv
d, nodes = tempfile.mkdtemp(), {}
env = dict(os.environ, RIGHTLINK_CLUSTER=",".join(f"127.0.0.1:{PORT + i}" for i in range(3)))


def cli(*args):
    return subprocess.run([BIN, *args], env=env, capture_output=True, text=True)


def start(i):
    nodes[i] = subprocess.Popen(
        [BIN, "node", "--dir", f"{d}/n{i}", "--listen", f"127.0.0.1:{PORT + i}", "--cache-mb", "32"],
        stdout=open(f"{d}/n{i}.log", "a"),
        stderr=subprocess.STDOUT,
    )


def ask(ops):
    try:
        return Conn(PORT).many(ops)
    except Exception:
        return []


def write(keys):
    return [key for key, reply in zip(keys, ask([put(key, b"v") for key in keys])) if not failure(reply)]


try:
    for i in range(3):
        start(i)
    time.sleep(1.5)
    if cli("init").returncode or len(write([b"old%03d" % n for n in range(100)])) < 100:
        give_up("could not found the cluster")
    if not CONTROL:
        for path in glob.glob(d + "/n*/data-*/" + ("log" if "log" in sys.argv else "*")):
            os.remove(path)
    time.sleep(45)  # Every machine has taken two checkpoints and more, and scrubbed after each.
    acknowledged = write([b"new%03d" % n for n in range(100)])
    well, sound = "All is well" in cli("status").stdout, cli("check").returncode == 0
    for node in nodes.values():
        node.kill()
        node.wait()
    for i in range(3):
        start(i)
    time.sleep(8)
    replies = ask([get(key) for key in acknowledged])
    found = sum(not failure(reply) and parse(reply[8]).get(1) == b"v" for reply in replies)
    if found < len(acknowledged):
        print(cli("status").stdout)
    judge(
        found < len(acknowledged),
        f"45 s later {len(acknowledged)} of 100 puts were acknowledged, `status` said that all is well: {well}, "
        f"`check` passed: {sound}. After a restart {found} of them can be read",
    )
finally:
    for node in nodes.values():
        node.kill()
        node.wait()
    shutil.rmtree(d)
