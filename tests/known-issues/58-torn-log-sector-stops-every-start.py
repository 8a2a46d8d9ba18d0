"""The power fails while each machine writes the next frame of its log. On two of three disks the torn sector is not
garbled but unreadable until it is written again, which is what a drive does with a sector whose check bits are
wrong. It holds nothing that was acknowledged, and each machine's watermark shows that.

Neither machine ever starts again, so the group stays down although three disks have all its records. The error does
not say which sector it is, and the documents' remedy, to replace the disk, would give up the majority. In the
control the same sectors are garbled instead.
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

PORT, CONTROL = 26240, "control" in sys.argv
SHIM = r"""
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_torn(int fd, size_t n, long at) {
    char link[64], path[4096]; long sector; FILE *file = fopen(getenv("TORN"), "r");
    if (!file) return 0;
    int known = fscanf(file, "%ld", &sector) == 1; fclose(file);
    sprintf(link, "/proc/self/fd/%d", fd);
    long len = readlink(link, path, sizeof path);
    return known && len > 4 && !memcmp(path + len - 4, "/log", 4) && at <= sector && sector < at + (long)n;
}
ssize_t pread64(int fd, void *b, size_t n, long at) {
    if (is_torn(fd, n, at)) { errno = EIO; return -1; }
    return syscall(SYS_pread64, fd, b, n, at);
}
ssize_t pwrite64(int fd, const void *b, size_t n, long at) {
    if (is_torn(fd, n, at)) unlink(getenv("TORN"));
    return syscall(SYS_pwrite64, fd, b, n, at);
}
"""
d, nodes = tempfile.mkdtemp(), {}
subprocess.run(["cc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", d + "/shim.so"], input=SHIM, text=True, check=True)
env = dict(os.environ, RIGHTLINK_CLUSTER=",".join(f"127.0.0.1:{PORT + i}" for i in range(3)))
keys = [b"k%03d" % n for n in range(100)]


def cli(*args):
    return subprocess.run([BIN, *args], env=env, capture_output=True, text=True)


def start(i):
    nodes[i] = subprocess.Popen(
        [BIN, "node", "--dir", f"{d}/n{i}", "--watermark-dir", f"{d}/w{i}", "--listen", f"127.0.0.1:{PORT + i}"],
        env=dict(env, LD_PRELOAD=d + "/shim.so", TORN=f"{d}/torn{i}"),
        stdout=open(f"{d}/n{i}.log", "a"),
        stderr=subprocess.STDOUT,
    )


try:
    for i in range(3):
        start(i)
    time.sleep(1.5)
    if cli("init").returncode or any(map(failure, Conn(PORT).many([put(key, b"v") for key in keys]))):
        give_up("could not write")
    time.sleep(0.5)
    for node in nodes.values():
        node.kill()
        node.wait()
    cluster = glob.glob(d + "/n0/data-*")[0].split("-")[-2]
    for mark in glob.glob(f"/dev/shm/rightlink-{os.geteuid()}/{cluster}-*"):
        os.remove(mark)  # As a reboot does.
    for i in (1, 2):
        with open(glob.glob(f"{d}/n{i}/data-*/log")[0], "r+b") as log:
            sector = -(-len(log.read().rstrip(b"\0")) // 4096) * 4096  # The first that was never written.
            if sector >= log.tell():
                give_up("the log has no free sector")
            if CONTROL:
                log.seek(sector)
                log.write(os.urandom(4096))
            else:
                open(f"{d}/torn{i}", "w").write(str(sector))
    failed_starts = -3
    for _ in range(20):  # As the service manager does.
        for i in range(3):
            if nodes[i].poll() is not None:
                start(i)
                failed_starts += 1
        time.sleep(1)
    found = sum(not failure(r) and parse(r[8]).get(1) == b"v" for r in Conn(PORT).many([get(key) for key in keys]))
    if found < len(keys):
        print(open(d + "/n1.log").readlines()[-1])
    judge(
        found < len(keys),
        f"20 s after the power came back, {found} of 100 acknowledged records can be read, and {failed_starts} starts have failed",
    )
finally:
    for node in nodes.values():
        node.kill()
        node.wait()
    shutil.rmtree(d)
