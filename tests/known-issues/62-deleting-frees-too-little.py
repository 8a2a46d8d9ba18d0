"""Four ways in which deleting did not free a full disk, with no other machine to replace it. The first is fixed.

behind   One disk of three is small, and fills with records while puts go on. All the records that it holds are then deleted.
         What it has missed would fit on the disk, but not in the room that it has left before it learns of the delete.
         Control: those are deleted too.
import   The same, but the records come in one burst. It shows only if the small disk's own leads fill its index.
reserve  Another program fills all three disks, and gets the blocks of their ballast as well. That stands for a checkpoint
         that was larger than the ballast. Every record is then deleted. Control: the ballast stays.
single   On the same disks, the delete of a single key is refused although the logs have room. Control: the ballast stays.
"""

# fails sometimes: import
# fails sometimes: reserve
# fails sometimes: single
# passes: behind
# passes: behind control
# passes: reserve control
# passes: single control

import base64
import contextlib
import glob
import os
import shutil
import subprocess
import sys
import tempfile
import time

from rawclient import BIN, Conn, failure, put
from verdict import give_up, judge

PORT, MODE, CONTROL = 26290, sys.argv[1], "control" in sys.argv
SMALL = [2] if MODE in ("behind", "import") else [0, 1, 2]
d, nodes = tempfile.mkdtemp(), []
env = dict(os.environ, RIGHTLINK_CLUSTER=",".join(f"127.0.0.1:{PORT + i}" for i in range(3)))


def cli(*args):
    return subprocess.run([BIN, *args], env=env, capture_output=True, text=True)


def write(megabytes):
    conn = Conn(PORT)
    for mb in range(megabytes):
        if any(map(failure, conn.many([put(b"k%03d-%03d" % (mb, n), os.urandom(8192)) for n in range(128)]))):
            give_up("a put was refused")
        time.sleep(0.1)
    time.sleep(7)


def import_at_once(megabytes):
    with open(f"{d}/records.jsonl", "w") as file:
        for mb in range(megabytes):
            file.writelines(f'{{"key":"k{mb:03}-{n:03}","value":"{base64.b85encode(os.urandom(6800)).decode()}"}}\n' for n in range(128))
    if cli("import", file.name).returncode:
        give_up("the import failed")
    time.sleep(7)


def take_every_block(i):
    with open(f"{d}/{i}/other", "ab", buffering=0) as file, contextlib.suppress(OSError):
        for ballast in [] if CONTROL else glob.glob(f"{d}/{i}/data/*/ballast"):
            os.truncate(ballast, 0)
        while True:
            file.write(bytes(1 << 20))


def is_full():
    return "is full" in cli("status").stdout


try:
    for i in range(3):
        os.mkdir(f"{d}/{i}")
        if i in SMALL:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "none", f"{d}/{i}"], check=True)
        command = [BIN, "node", "--dir", f"{d}/{i}/data", "--listen", f"127.0.0.1:{PORT + i}", "--cache-mb", "16"]
        nodes.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
    time.sleep(1.5)
    if cli("init").returncode:
        give_up("could not found the cluster")
    # If the records were spread over groups, those that lose all of theirs would free the room for the rest.
    if cli("hold", "balance", "1h").returncode:
        give_up("could not hold the balancing")
    (import_at_once if MODE == "import" else write)(200 if len(SMALL) == 1 else 50)
    if len(SMALL) > 1:
        for _ in range(20):
            for i in SMALL:
                take_every_block(i)
            cli("delete", "19/1/p")
            time.sleep(0.3)
    if not is_full():
        give_up("no disk is full")
    if MODE == "single":
        judge(cli("delete", "k000-000").returncode != 0, "the delete of one key is refused", "it is served")
    end = "k170" if len(SMALL) == 1 and not CONTROL else "l"
    if cli("delete", "--from", "k", "--to", end, "--yes").returncode:
        give_up("could not delete")
    until = time.time() + 25
    while is_full() and time.time() < until:
        time.sleep(1)
    judge(is_full(), "a disk is still full 25 s after its records were deleted", "no disk is full")
finally:
    for node in nodes:
        node.kill()
        node.wait()
    for i in SMALL:
        subprocess.run(["umount", "-l", f"{d}/{i}"])
    shutil.rmtree(d, ignore_errors=True)
