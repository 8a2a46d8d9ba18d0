"""Three seconds after the disks of both followers have hung, their leader leaves no new write in doubt.

In the control, the two machines are killed instead.
"""

# passes
# passes: control

import json
import os
import struct
import subprocess
import sys
import tempfile
import time

from rawclient import Cluster, Conn, failure, put
from verdict import fail, give_up, judge

PORT, IS_CONTROL, KEY = 17700, "control" in sys.argv, struct.pack(">IQ", 17, 1) + b"p"
HANG = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    char flag[4096];
    snprintf(flag, sizeof flag, "%s/%d", getenv("HANG_IF"), getpid());
    while (!access(flag, F_OK)) usleep(50000);
    return syscall(SYS_fdatasync, fd);
}
"""

with tempfile.TemporaryDirectory() as folder:
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", folder + "/hang.so"], input=HANG, text=True, check=True)
    os.environ.update(LD_PRELOAD=folder + "/hang.so", HANG_IF=folder)
    with Cluster(PORT, 3, "--cache-mb", 32) as cluster:
        cluster.cli("hold", "moves", "1h", check=True)
        time.sleep(3)
        leader = int(json.loads(cluster.run("locate", "17", "--json"))["leader"].split(":")[1])
        conn, flags = Conn(leader), []
        if failure(conn.one(put(KEY, b"before"))):
            fail("the group does not serve")
        for node in {0, 1, 2} - {leader - PORT}:
            if IS_CONTROL:
                cluster.kill_one(node)
            else:
                flags.append(f"{folder}/{cluster.pid(node)}")
                open(flags[-1], "w").close()
        began = time.monotonic()
        if not failure(conn.one(put(KEY, b"at once"))):
            give_up("the group still commits")
        time.sleep(max(0, began + 3 - time.monotonic()))
        result = cluster.cli("put", "17/2/p", "later", "--timeout", "2500ms", "--cluster", f"127.0.0.1:{leader}")
        for flag in flags:
            os.remove(flag)
if result.returncode not in (3, 4):
    give_up(f"the put ended with {result.returncode}: {result.stderr}")
judge(result.returncode == 4, f"the put was left in doubt: {result.stderr.strip()}", "the put was refused")
