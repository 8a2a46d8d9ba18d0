"""At a start, one direct read of the log returns fewer bytes than were asked for, as any read may. No byte is damaged.
The node takes that for the end of the file, and voids every frame for good. If it happens on each of the three
machines, the writes since the last checkpoint are gone, and a later start with sound reads does not bring them back.
The control's reads are short too, but by a multiple of 4 KiB, which the node handles.

It needs a file system with direct I/O, so it keeps its files in /var/tmp.
"""

# fails always
# passes: control

import os
import shutil
import subprocess
import sys
import tempfile
import time

from rawclient import BIN, Conn, failure, get, parse, put
from verdict import give_up, judge

PORT, CONTROL = 26230, "control" in sys.argv
SHIM = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *b, size_t n, long at) {
    static int done; char link[64], path[4096];
    sprintf(link, "/proc/self/fd/%d", fd);
    long len = readlink(link, path, sizeof path), got = syscall(SYS_pread64, fd, b, n, at), most = atol(getenv("SHORT"));
    if (done || len < 4 || memcmp(path + len - 4, "/log", 4) || !(fcntl(fd, F_GETFL) & O_DIRECT) || got <= most) return got;
    done = 1;
    fclose(fopen(getenv("MET"), "w"));
    return most;
}
"""
in_memory = (
    subprocess.run(["stat", "-f", "-c", "%T", tempfile.gettempdir()], capture_output=True, text=True).stdout.strip()
    == "tmpfs"
)
d, nodes = tempfile.mkdtemp(dir="/var/tmp" if in_memory else None), {}
subprocess.run(["cc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", d + "/shim.so"], input=SHIM, text=True, check=True)
env = dict(os.environ, RIGHTLINK_CLUSTER=",".join(f"127.0.0.1:{PORT + i}" for i in range(3)))
keys = [b"k%03d" % n for n in range(100)]


def cli(*args):
    return subprocess.run([BIN, *args], env=env, capture_output=True, text=True)


def restart(**more):
    for node in nodes.values():
        node.kill()
        node.wait()
    for i in range(3):
        nodes[i] = subprocess.Popen(
            [BIN, "node", "--dir", f"{d}/n{i}", "--listen", f"127.0.0.1:{PORT + i}", "--cache-mb", "32"],
            env=dict(env, MET=f"{d}/met{i}", **more),
            stdout=open(f"{d}/n{i}.log", "a"),
            stderr=subprocess.STDOUT,
        )
    time.sleep(3)


try:
    restart()
    if cli("init").returncode or any(map(failure, Conn(PORT).many([put(key, b"v") for key in keys]))):
        give_up("could not write")
    restart(LD_PRELOAD=d + "/shim.so", SHORT="8192" if CONTROL else "8704")
    if not all(os.path.exists(f"{d}/met{i}") for i in range(3)):
        give_up("no direct read of the log was seen")
    restart()
    time.sleep(3)

    def found():
        return sum(not failure(r) and parse(r[8]).get(1) == b"v" for r in Conn(PORT).many([get(key) for key in keys]))

    before = found()
    if before == len(keys):
        judge(False, "all 100 acknowledged records can be read")
    advice = [part for part in cli("status").stdout.split("`") if part.startswith("rightlink vouch")]
    if advice:
        cli(*advice[-1].split()[1:])
    judge(
        True,
        f"after one short read on each machine, {before} of 100 acknowledged records can be read, and {found()} after the command that `status` gives",
    )
finally:
    for node in nodes.values():
        node.kill()
        node.wait()
    shutil.rmtree(d)
