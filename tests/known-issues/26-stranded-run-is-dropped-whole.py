"""A group keeps the only copies of a run that it gave to a group which is then lost. One leaf of the run comes back,
and it drops them all.

Group A gives twenty leaves to L, and restarts before it has the receipt. L passes one of them on to B, and loses all
its disks. A's copies would be salvaged. But B hands that leaf back to A, which takes this for the receipt of the
whole run. The moves are asked for here; balance makes the same ones by itself.

In the control the leaf stays with B.
"""

# fails sometimes
# passes: control

import json
import os
import struct
import subprocess
import sys
import time

from partitions import Site, show
from rawclient import Conn, blob, varint
from verdict import give_up, judge

CONTROL, RECORDS = "control" in sys.argv, 200
SHIM = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) { if (!access(getenv("SLOW"), F_OK)) usleep(400000); return syscall(SYS_fdatasync, fd); }
"""
with Site() as site:

    def where(key):
        return json.loads(site.cli("locate", key, "--json").stdout or "{}")

    def nodes(place):
        return {site.node_at(address) for address in place.get("replicas", ())}

    def move(depot, time, group, via, neighbours=0):
        key = struct.pack(">IQ", depot, time) + b"p"
        Conn(site.port + via).one(blob(10, bytes([12, 0, len(key)]) + key + varint(neighbours) + varint(group)))

    shim = site.dir + "/shim.so"
    subprocess.run(["cc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM, text=True, check=True)

    def start(i):
        site.start(i, env={"LD_PRELOAD": shim, "SLOW": f"{site.dir}/slow-{i}"})

    for i in range(9):
        start(i)
    site.until(lambda: site.cli("init", "--leaf-records", 4).returncode == 0, "the cluster was not founded")
    site.until_well()
    site.cli("hold", "balance", "1h", check=True)
    for n in range(RECORDS):
        site.cli("put", f"1/{n}/p", "confirmed", check=True)
    a, others = nodes(where("1/100/p")), {}
    for group in range(18, 1, -1):  # The last leaf shows where the other groups are.
        move(1, RECORDS, group, min(a))
        time.sleep(0.5)
        place = where(f"1/{RECORDS}/p")
        if place.get("group") == group and not nodes(place) & a.union(*others.values()):
            others[group] = nodes(place)
        if len(others) == 2:
            break
    else:
        give_up("no three groups on machines of their own")
    (group_l, l), (group_b, b) = others.items()
    group_a = where("1/100/p")["group"]

    for i in l:
        open(f"{site.dir}/slow-{i}", "w").close()
    move(1, 50, group_l, min(a), neighbours=19)
    time.sleep(0.25)
    site.kill(*a)
    for i in l:
        os.remove(f"{site.dir}/slow-{i}")
    time.sleep(3)
    move(1, 70, group_b, min(l))
    time.sleep(2)
    site.kill(*l)
    for i in a:
        start(i)
    time.sleep(0.5)
    site.cli("hold", "balance", "1h")
    time.sleep(4)
    if where("1/70/p").get("group") != group_b:
        give_up("the leaf did not reach B")
    if not CONTROL:
        move(1, 70, group_a, min(b))
        site.until(lambda: where("1/70/p").get("group") == group_a, "the leaf did not come back", seconds=10)
    show(done := site.accept_loss())
    if done.returncode:
        give_up("the recovery did not finish")
    left = site.count()
    judge(
        left != RECORDS,
        f"three sound disks had the stranded run, and {left} of {RECORDS} records are left",
        f"all {RECORDS} records are there",
    )
