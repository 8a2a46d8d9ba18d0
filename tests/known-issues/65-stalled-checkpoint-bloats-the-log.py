"""One machine's writes to its file of pages stall for a while, and its log goes on. The limit on a log that no
checkpoint covers counts the bytes of its batches, but each small batch takes 4 KiB of the file. So the file grows to
some forty times that limit, which is 10 GB. A start then reads the whole file into memory at once, even if it needs
next to nothing of it. docs/architecture.md says that all memory is --cache-mb and 256 MiB. Under such a limit, that
machine never starts again.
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

from rawclient import BIN, Conn, put
from verdict import give_up, judge

PORT, CONTROL, CACHE_MB = 26250, "control" in sys.argv, 32
SHIM = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    char link[64], path[4096];
    sprintf(link, "/proc/self/fd/%d", fd);
    long len = readlink(link, path, sizeof path);
    while (len > 6 && !memcmp(path + len - 6, "/pages", 6) && !access(getenv("STALLED"), F_OK)) usleep(100000);
    return syscall(SYS_fdatasync, fd);
}
"""
d, nodes = tempfile.mkdtemp(), {}
subprocess.run(["cc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", d + "/shim.so"], input=SHIM, text=True, check=True)
env = dict(os.environ, RIGHTLINK_CLUSTER=",".join(f"127.0.0.1:{PORT + i}" for i in range(3)))


def cli(*args):
    return subprocess.run([BIN, *args], env=env, capture_output=True, text=True)


def start(i):
    nodes[i] = subprocess.Popen(
        [BIN, "node", "--dir", f"{d}/n{i}", "--listen", f"127.0.0.1:{PORT + i}", "--cache-mb", str(CACHE_MB)],
        env=dict(env, LD_PRELOAD=d + "/shim.so", STALLED=f"{d}/stalled{i}"),
        stdout=open(f"{d}/n{i}.log", "a"),
        stderr=subprocess.STDOUT,
    )


def log_mb(i):
    return os.path.getsize(glob.glob(f"{d}/n{i}/data-*/log")[0]) >> 20


try:
    for i in range(3):
        start(i)
    time.sleep(1.5)
    if cli("init").returncode:
        give_up("could not found the cluster")
    conn, puts, began = Conn(PORT), 0, time.time()
    conn.one(put(b"k", b"v"))
    nodes[2].kill()
    nodes[2].wait()  # So that the other two log every put by itself.
    if not CONTROL:
        open(d + "/stalled1", "w").close()
    while puts < 90_000 and time.time() < began + 140:
        conn.one(put(b"k%09d" % puts, b"belt 4"))
        puts += 1
    if puts < 75_000:
        give_up(f"only {puts} puts were made in time")
    if not CONTROL:
        os.remove(d + "/stalled1")
    time.sleep(7)  # A checkpoint now covers all of it.
    nodes[1].kill()
    nodes[1].wait()
    size = log_mb(1)
    start(1)
    time.sleep(6)
    peak = next(int(l.split()[1]) >> 10 for l in open(f"/proc/{nodes[1].pid}/status") if l.startswith("VmHWM"))
    judge(
        peak > CACHE_MB + 256,
        f"after {puts} puts of 16 bytes its log has {size} MB, and at its start a node that may take {CACHE_MB + 256} MiB took {peak}",
    )
finally:
    for node in nodes.values():
        node.kill()
        node.wait()
    shutil.rmtree(d)
