"""When every disk's sync slows to half a second, the Rust client refuses writes unsent, although the cluster can take
them all.

The client takes the longer wait for a queue of its own making, and cuts its window. But a sync takes any number of
writes at once. One pipelined client offers 2,000 inserts a second, and each may take 5 s.

The control offers the same rate from a client with no window.
"""

# fails sometimes
# passes: control

import json
import os
import struct
import subprocess
import sys
import tempfile
import threading
import time

from rawclient import Cluster, Conn, blob, failure, get, num, put
from verdict import judge

P, RATE, SECONDS, SYNC_MS = 26190, 2000, 20, 500
SHIM = r"""
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    struct stat delay;
    if (!stat(getenv("DELAY"), &delay)) usleep(delay.st_size * 1000);
    return syscall(SYS_fdatasync, fd);
}
"""


def slow_down():
    time.sleep(3)
    for step in range(1, 51):
        open(folder + "/delay", "wb").write(bytes(SYNC_MS * step // 50)), time.sleep(0.1)


def without_window(port):
    conn, sent = Conn(port), {}
    stamp = conn.one(get(b"k"))[2]

    def send():
        began = time.time()
        for first in range(1, RATE * SECONDS, RATE // 100):
            time.sleep(max(0, began + first / RATE - time.time()))
            numbers = range(first, first + RATE // 100)
            sent.update(dict.fromkeys(numbers, began + first / RATE))
            conn.frame(
                *[
                    num(1, n)
                    + blob(3, b"\x09" + b"12345678" + num(2, n) + num(3, stamp))
                    + put(struct.pack(">IQ", 17, n) + b"p", bytes(100))
                    for n in numbers
                ]
            )

    threading.Thread(target=send, daemon=True).start()
    return sum(bool(failure(reply := conn.read())) or time.time() - sent[reply[1]] > 5 for _ in range(RATE * SECONDS))


with tempfile.TemporaryDirectory() as folder:
    subprocess.run(
        ["cc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", folder + "/shim.so"], input=SHIM, text=True, check=True
    )
    os.environ.update(LD_PRELOAD=folder + "/shim.so", DELAY=folder + "/delay")
    with Cluster(P, 3, "--cache-mb", 64) as c:
        c.cli("hold", "moves", "1h", check=True)
        time.sleep(3)
        leader = int(json.loads(c.cli("locate", "17", "--json").stdout)["leader"].split(":")[1])
        threading.Thread(target=slow_down, daemon=True).start()
        if "control" in sys.argv:
            failed = without_window(leader)
        else:
            run = c.cli(
                "bench",
                "--mix",
                "100/0/0",
                "--overwrites",
                0,
                "--late",
                0,
                "--depots",
                1,
                "--rate",
                RATE,
                "--connections",
                1,
                "--duration",
                f"{SECONDS}s",
                "--json",
            )
            failed = json.loads(run.stdout)["errors"]
        os.remove(folder + "/delay")
judge(failed > 0, f"{failed} of {RATE * SECONDS} inserts failed")
