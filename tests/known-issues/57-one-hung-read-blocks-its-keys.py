"""One block of one disk stops answering: a read of it does not return, while all other reads and writes work. That is
how a network volume with one stuck object behaves, and for minutes a disk that retries a bad sector.

If that disk is the leader's, the keys in that block are refused for as long as it lasts, although the two other
replicas are sound. The read has no time limit, the page is never fetched from a peer, and the disk does not count as
hung while any other read finishes. `status` says that all is well.

With `space`, it judges another effect. While that one read is open, no freed page of that machine is used again or
given back, so overwriting the same 14 MB makes its file of pages grow without end.
"""

# fails always
# fails sometimes: space
# passes: control
# passes: space control

import glob
import os
import random
import shutil
import subprocess
import sys
import tempfile
import threading
import time

from rawclient import BIN, Conn, failure, get, parse, put
from verdict import give_up, judge

PORT, CONTROL, SPACE = 26200, "control" in sys.argv, "space" in sys.argv
SHIM = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_stuck(int fd, size_t n, long at) {
    char link[64], path[4096]; long block; FILE *file = fopen(getenv("STUCK"), "r");
    if (!file) return 0;
    int known = fscanf(file, "%ld", &block) == 1; fclose(file);
    sprintf(link, "/proc/self/fd/%d", fd);
    long len = readlink(link, path, sizeof path);
    return known && len > 6 && !memcmp(path + len - 6, "/pages", 6) && at <= block && block < at + (long)n;
}
ssize_t pread64(int fd, void *b, size_t n, long at) {
    while (is_stuck(fd, n, at)) { fclose(fopen(getenv("MET"), "w")); usleep(200000); }
    return syscall(SYS_pread64, fd, b, n, at);
}
"""
d, nodes, done = tempfile.mkdtemp(), {}, False
subprocess.run(["cc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", d + "/shim.so"], input=SHIM, text=True, check=True)
env = dict(os.environ, RIGHTLINK_CLUSTER=",".join(f"127.0.0.1:{PORT + i}" for i in range(3)))
keys = [b"k%06d" % n for n in range(20000)]
values = {key: os.urandom(1000) for key in keys}
victim, others = keys[15000], keys[:14000]


def cli(*args):
    return subprocess.run([BIN, *args], env=env, capture_output=True, text=True, errors="replace")


def pages(i):
    return glob.glob(f"{d}/n{i}/data-*/pages")[0]


def start(i):
    nodes[i] = subprocess.Popen(
        [BIN, "node", "--dir", f"{d}/n{i}", "--listen", f"127.0.0.1:{PORT + i}", "--cache-mb", "1"],
        env=dict(env, LD_PRELOAD=d + "/shim.so", STUCK=f"{d}/stuck{i}", MET=d + "/met"),
        stdout=open(f"{d}/n{i}.log", "a"),
        stderr=subprocess.STDOUT,
    )


def drop_cached_pages():  # As with more data than memory.
    for i in nodes:
        with open(pages(i)) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def read_other_keys():  # The ordinary load: some hundreds of lookups a second.
    conn = Conn(PORT)
    while not done:
        conn.one(get(random.choice(others)))
        time.sleep(0.001)


try:
    for i in range(3):
        start(i)
    time.sleep(1.5)
    if cli("init").returncode:
        give_up("could not found the cluster")
    conn = Conn(PORT)
    for at in range(0, len(keys), 200):
        if any(map(failure, conn.many([put(k, values[k]) for k in keys[at : at + 200]]))):
            give_up("could not load the records")
    time.sleep(12)
    leader = int(parse(conn.one(get(victim))[5])[3].split(b":")[1]) - PORT
    for _ in range(3):
        conn.many([get(key) for key in others[::20]])  # The victim's leaf leaves the cache.
    block = open(pages(leader), "rb").read().find(values[victim][:64])
    if block < 0:
        give_up("the record is in no page")
    drop_cached_pages()
    threading.Thread(target=read_other_keys, daemon=True).start()
    if not CONTROL:
        open(f"{d}/stuck{leader}", "w").write(str(block))
    conn.one(get(victim))
    if not CONTROL and not os.path.exists(d + "/met"):
        give_up("the block was not read")

    if SPACE:
        began = time.time()
        while time.time() < began + 60:
            for at in range(0, len(others), 200):
                conn.many([put(k, os.urandom(1000)) for k in keys[at : at + 200]])
            time.sleep(1)
        used = [os.stat(pages(i)).st_blocks >> 11 for i in nodes]
        own = used.pop(leader)
        well = "All is well" in cli("status").stdout
        judge(
            own > 2 * max(used),
            f"for 20 MB of records, that machine's pages take {own} MB, and those of the others {used}. All is well: {well}",
        )

    began, tries, failed, well = time.time(), 0, 0, 0
    while time.time() < began + 45:
        lookup = cli("get", victim.decode(), "--timeout", "2s")
        if time.time() > began + 15:  # It is given this long to notice.
            tries, failed = tries + 1, failed + (lookup.returncode != 0)
            well += lookup.returncode != 0 and "All is well" in cli("status").stdout
        time.sleep(1)
    if os.environ.get("V"):
        print(leader, cli("status").stdout, open(f"{d}/n{leader}.log").read()[-1500:])
    if failed:
        print(lookup.stderr + cli("status").stdout)
    judge(
        failed > 0,
        f"15 to 45 s after one block of one disk hung, {failed} of {tries} lookups of its key failed, and after {well} of those `status` said that all is well",
    )
finally:
    done = True
    time.sleep(0.2)
    for node in nodes.values():
        node.kill()
        node.wait()
    shutil.rmtree(d)
