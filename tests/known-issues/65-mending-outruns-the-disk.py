"""A machine repairs damaged pages faster than its disk can write them, and keeps the difference in memory, without any
bound.

One machine's file of pages is lost, as after a truncation, and its disk takes 20 ms for a sync. It fetches the
leaves from its peers at 20 MB a second for each replica, and never looks at how much is still unwritten.
docs/bounds.md says that "a receiver whose disk or log is behind does not pull", and docs/architecture.md that all
memory is --cache-mb and 256 MiB. The control has the same disk, emptied altogether, so that the same records come by
a snapshot.
"""

# fails sometimes
# passes: control

import glob
import os
import shutil
import subprocess
import sys
import tempfile
import time

from rawclient import BIN, Conn, failure, put
from verdict import give_up, judge

PORT, LOAD_MB, CONTROL = 26210, 700, "control" in sys.argv
CACHE_MB, SYNC_MS = 128, "20"
d, nodes = tempfile.mkdtemp(), {}
subprocess.run(
    [
        "cc",
        "-w",
        "-shared",
        "-fPIC",
        os.path.dirname(os.path.abspath(__file__)) + "/support/slow-sync.c",
        "-o",
        d + "/slow.so",
    ],
    check=True,
)
env = dict(os.environ, RIGHTLINK_CLUSTER=",".join(f"127.0.0.1:{PORT + i}" for i in range(3)))


def cli(*args):
    return subprocess.run([BIN, *args], env=env, capture_output=True, text=True)


def start(i, **more):
    nodes[i] = subprocess.Popen(
        [BIN, "node", "--dir", f"{d}/n{i}", "--listen", f"127.0.0.1:{PORT + i}", "--cache-mb", str(CACHE_MB)],
        env=dict(env, **more),
        stdout=open(f"{d}/n{i}.log", "a"),
        stderr=subprocess.STDOUT,
    )


def peak_mb():
    return next(int(l.split()[1]) >> 10 for l in open(f"/proc/{nodes[2].pid}/status") if l.startswith("VmHWM"))


def written_mb():
    return sum(os.stat(path).st_blocks >> 11 for path in glob.glob(d + "/n2/data-*/pages"))


try:
    for i in range(3):
        start(i)
    time.sleep(1.5)
    if cli("init").returncode:
        give_up("could not found the cluster")
    conn = Conn(PORT)
    for mb in range(LOAD_MB):
        puts = [put(b"k%05d-%03d" % (mb, n), os.urandom(8192)) for n in range(128)]
        if not any(not any(map(failure, conn.many(puts))) or time.sleep(0.2) for _ in range(20)):
            give_up("could not load the records")
    time.sleep(7)
    nodes[2].kill()
    nodes[2].wait()
    if CONTROL:
        shutil.rmtree(d + "/n2")
    else:
        os.truncate(glob.glob(d + "/n2/data-*/pages")[0], 4096)
    start(2, LD_PRELOAD=d + "/slow.so", SYNC_MS=SYNC_MS)
    time.sleep(50)
    if nodes[2].poll() is not None:
        judge(True, f"the node ended with {nodes[2].returncode}")
    if written_mb() < 50:
        give_up("the node fetched next to nothing")
    judge(
        peak_mb() > CACHE_MB + 256,
        f"while it was given back {LOAD_MB} MB, of which it has written {written_mb()}, a node that may take {CACHE_MB + 256} MiB took {peak_mb()}",
    )
finally:
    for node in nodes.values():
        node.kill()
        node.wait()
    shutil.rmtree(d)
