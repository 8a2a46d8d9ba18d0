"""A zone's only machine is sent a replica that it has no room for, again and again, and its disk is full each time.

It judges its room by its own largest replica, so it knows nothing of larger ones. Here it joins three machines in two
zones. In the control its disk is large enough.
"""

# fails sometimes
# passes: control

import os
import struct
import subprocess
import sys
import tempfile
import time

from rawclient import BIN, Conn, failure, put
from verdict import give_up, judge

PORT, LONE_DISK_MB, MEGABYTES, directory, nodes = (
    26250,
    400 if "control" in sys.argv else 48,
    60,
    tempfile.mkdtemp(),
    {},
)


def cli(*args):
    return subprocess.run([BIN, *args, "--cluster", f"127.0.0.1:{PORT}"], capture_output=True, text=True)


def start(i, zone, *flags):
    where = ["--dir", f"{directory}/{i}/data", "--listen", f"127.0.0.1:{PORT + i}", "--zone", zone]
    with open(f"{directory}/{i}.log", "w") as log:
        nodes[i] = subprocess.Popen([BIN, "node", *where, "--cache-mb", "16", *flags], stderr=log)


try:
    for i, zone in enumerate("aab"):
        start(i, zone)
    everyone = ",".join(f"127.0.0.1:{PORT + i}" for i in nodes)
    time.sleep(2)
    if (
        subprocess.run([BIN, "init", "--cluster", everyone], capture_output=True).returncode
        or cli("put", "1/1/p", "v").returncode
    ):
        give_up("the cluster was not founded")
    conn = Conn(PORT)
    for mb in range(MEGABYTES):
        replies = conn.many([put(struct.pack(">IQ", 17, mb * 128 + n) + b"p", os.urandom(8192)) for n in range(128)])
        if any(map(failure, replies)):
            give_up("the records were not stored")
        time.sleep(0.05)
    os.mkdir(f"{directory}/3")
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={LONE_DISK_MB}m", "none", f"{directory}/3"], check=True)
    start(3, "c", "--join", everyone)
    time.sleep(30)
finally:
    for node in nodes.values():
        node.kill()
times = open(f"{directory}/3.log").read().count('event="disk_full"')
judge(times > 2, f"in 30 s the disk became full {times} times")
