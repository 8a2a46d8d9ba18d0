"""A cluster begins with one machine and grows to four. The first is drained, and dies while it erases its directory:
the data is gone, and `identity` is still there. It should then "start as itself, and be told again to leave".

But it has said farewell, so nobody calls it, and the roster in `identity` lists nobody else. It does not ask its
--join either. It runs on for ever as the only machine of that same cluster. `status`, given all four addresses, then
reports one machine and no records, says that acknowledged writes may be gone, and gives the command to accept the
loss. Nothing is wrong with the cluster. In the control, the four machines found the cluster together.
"""

# fails always
# passes: control

import os
import shutil
import subprocess
import sys
import tempfile
import time

from rawclient import BIN
from verdict import give_up, judge

PORT, CONTROL = 26270, "control" in sys.argv
SHIM = r"""
#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int unlink(const char *path) {
    size_t len = strlen(path);
    if (len > 9 && !strcmp(path + len - 9, "/identity")) kill(getpid(), SIGKILL);
    return syscall(SYS_unlinkat, AT_FDCWD, path, 0);
}
"""
d, nodes, addresses = tempfile.mkdtemp(), {}, [f"127.0.0.1:{PORT + i}" for i in range(4)]
subprocess.run(["cc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", d + "/shim.so"], input=SHIM, text=True, check=True)


def cli(*args, of=addresses):
    return subprocess.run([BIN, *args, "--cluster", ",".join(of)], capture_output=True, text=True, timeout=90)


def start(i, *flags, **more):
    nodes[i] = subprocess.Popen(
        [BIN, "node", "--dir", f"{d}/n{i}", "--listen", addresses[i], "--cache-mb", "32", *flags],
        env=dict(os.environ, **more),
        stdout=open(f"{d}/n{i}.log", "a"),
        stderr=subprocess.STDOUT,
    )


try:
    founders = 4 if CONTROL else 1
    start(0, LD_PRELOAD=d + "/shim.so")
    for i in range(1, founders):
        start(i)
    time.sleep(1.5)
    if cli("init", of=addresses[:founders]).returncode:
        give_up("could not found the cluster")
    for i in range(founders, 4):
        start(i, "--join", addresses[0])
    time.sleep(10)
    if cli("put", "parcel", "belt 4").returncode or cli("drain", addresses[0]).returncode:
        give_up("could not drain the first machine")
    time.sleep(8)
    if nodes[0].poll() != -9:
        give_up("the erasure was not interrupted")
    start(0, "--join", ",".join(addresses[1:]))
    time.sleep(40)
    if "All is well" not in cli("status", of=addresses[1:]).stdout:
        give_up("the rest of the cluster is not well")
    reports = [cli("status").stdout for _ in range(5)]
    false = [report for report in reports if "accept-loss" in report]
    if false:
        print(false[0])
    is_running = nodes[0].poll() is None
    judge(
        is_running or bool(false),
        f"40 s after its restart the drained machine {'still runs' if is_running else 'has left'}, "
        f"and {len(false)} of 5 runs of `status` advise accepting a loss",
    )
finally:
    for node in nodes.values():
        node.kill()
        node.wait()
    shutil.rmtree(d)
