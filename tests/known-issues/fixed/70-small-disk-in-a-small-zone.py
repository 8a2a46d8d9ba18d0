"""Three zones have four machines each, and a fourth has one, whose disk cannot hold a copy of everything.
A zone of four dies. Every group must be repaired, the small disk must never fill, and the seats must come to rest.

With `large`, that disk has room, and no zone may then hold a majority of any group.
`pair` gives the fourth zone a second machine.
"""

# passes
# passes: large
# passes: large pair

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time

from rawclient import BIN, Conn, put
from verdict import fail, give_up, judge

BASE, ZONES, LONE, VICTIMS = 17800, "aaaabbbbccccd" + "d" * ("pair" in sys.argv), 12, range(8, 12)
IS_LARGE = "large" in sys.argv
folder, nodes = tempfile.mkdtemp(), {}
small_disk = f"{folder}/{LONE}"
at = lambda i: f"127.0.0.1:{BASE + i}"
zone = {at(i): name for i, name in enumerate(ZONES)}


def cli(*words):
    return subprocess.run(
        [BIN, *words, "--cluster", ",".join(map(at, nodes))], capture_output=True, text=True, timeout=60
    )


def seats():
    return [group["replicas"] for group in json.loads(cli("status", "--json").stdout)["group_details"]]


def least_free_share_during(seconds):
    end, least = time.monotonic() + seconds, 1
    while time.monotonic() < end:
        usage = shutil.disk_usage(small_disk)
        least = min(least, usage.free / usage.total)
        time.sleep(0.05)
    return least


os.mkdir(small_disk)
if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={600 if IS_LARGE else 200}m", "none", small_disk]).returncode:
    give_up("no small disk could be mounted")
try:
    for i, name in enumerate(ZONES):
        nodes[i] = subprocess.Popen(
            [BIN, "node", "--dir", f"{folder}/{i}/node", "--listen", at(i), "--zone", name, "--cache-mb", "32"],
            stderr=subprocess.DEVNULL,
        )
    time.sleep(2)
    if cli("init").returncode or cli("set", "repair-after", "2s").returncode:
        fail("the cluster was not founded")
    conn = Conn(BASE)
    for _ in range(400):
        conn.many([put(os.urandom(8), os.urandom(8000)) for _ in range(50)])
        time.sleep(0.08)
    if least_free_share_during(20) < 1 / 3:
        give_up("the small disk was short of room before the loss")
    for victim in VICTIMS:
        nodes[victim].kill()
        nodes.pop(victim).wait()
    least = least_free_share_during(45)
    before = seats()
    least = min(least, least_free_share_during(5))
    after = seats()
    doubled = sum(2 * max(map([zone[m] for m in members].count, ZONES)) > len(members) for members in after)
    print(f"the watched machine has {sum(at(LONE) in members for members in after)} seats, and kept {least:.0%} free")
    is_unrepaired = any(at(victim) in members for members in after for victim in VICTIMS)
    judge(
        is_unrepaired or least < 1 / 8 or before != after or (IS_LARGE and doubled),
        f"{doubled} groups have a majority in one zone; unrepaired: {is_unrepaired}; still moving: {before != after}",
    )
finally:
    for node in nodes.values():
        node.kill()
        node.wait()
    subprocess.run(["umount", small_disk])
    shutil.rmtree(folder)
