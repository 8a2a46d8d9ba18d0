"""Four ways in which full disks once stopped a range although every record was intact. Another program fills the disks.

two       Two disks of one group are full, and four other machines have room. They must be replaced.
delete    Three disks are full, and hold 60 MB of records each. Once the records are deleted, puts must be served.
follower  One follower's disk is full, and writes go on. The leader then dies, and lookups must be served.
restarts  Three disks are full, and the machines are restarted 100 times, as by a crash loop. Lookups must be served.
"""

# passes: two
# passes: delete
# passes: follower
# passes: restarts

import json
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import threading
import time

from patience import eventually
from rawclient import BIN, Conn, delete, failure, put
from verdict import fail, judge

P, MODE = 26150, sys.argv[1]
COUNT, KEY, d, nodes, over = 6 if MODE == "two" else 3, "17/1/p", tempfile.mkdtemp(), {}, threading.Event()


def cli(*args):
    return subprocess.run(
        [BIN, *map(str, args), "--cluster", ",".join(f"127.0.0.1:{P + i}" for i in nodes)],
        capture_output=True,
        text=True,
        errors="replace",
    )


def succeed(*args: str) -> str:
    done = eventually(lambda: cli(*args), lambda done: done.returncode == 0)
    return fail(done.stderr) if done.returncode else done.stdout


def start(i):
    nodes[i] = subprocess.Popen(
        [BIN, "node", "--dir", f"{d}/{i}/data", "--listen", f"127.0.0.1:{P + i}", "--cache-mb", "16"],
        stderr=subprocess.DEVNULL,
    )


def kill(i):
    nodes[i].kill(), nodes.pop(i).wait()


def number(address):
    return int(address.split(":")[1]) - P


def where():
    return json.loads(succeed("locate", KEY, "--json"))


def free_mb(i):
    return shutil.disk_usage(f"{d}/{i}").free >> 20


def data_mb(i):
    return int(subprocess.check_output(["du", "-sm", f"{d}/{i}/data"]).split()[0])


def fill(i, seconds, leaving=0):
    """Takes every free block, and for so long whatever is given back."""

    def take():
        with open(f"{d}/{i}/other", "ab", buffering=0) as file:
            try:
                while (room := shutil.disk_usage(f"{d}/{i}").free - leaving) > 0:
                    file.write(bytes(min(room, 1 << 20)))
            except OSError:
                pass

    def go_on():
        until = time.time() + seconds
        while time.time() < until and not over.wait(0.01):
            take()

    take(), threading.Thread(target=go_on, daemon=True).start()


def write(megabytes, depot=18):
    conn = Conn(P + number(where()["leader"]))
    for mb in range(megabytes):
        puts = [put(struct.pack(">IQ", depot, mb * 128 + n) + b"p", os.urandom(8192)) for n in range(128)]
        # Every client repeats a request that found its range busy, for five seconds by default.
        deadline = time.time() + 5
        while failures := set(filter(None, map(failure, conn.many(puts)))):
            assert all(why.startswith("BUSY") for why in failures), failures
            if time.time() > deadline:
                fail(f"the records were not written: {failures}")
        time.sleep(0.05)


def works_within(seconds, *command):
    until = time.time() + seconds
    while (done := cli(*command)).returncode and time.time() < until:
        time.sleep(1)
    if done.returncode:
        print(*[line[:250] for line in cli("status").stdout.splitlines() if line.startswith("!")], sep="\n")
    print(
        f"Within {seconds} s, `{command[0]}`",
        "is still refused: " + " ".join(done.stderr.split())[:160] if done.returncode else "succeeds",
    )
    return done.returncode == 0


try:
    for i in range(COUNT):
        os.mkdir(f"{d}/{i}")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=192m", "none", f"{d}/{i}"], check=True)
        start(i)
    succeed("init"), succeed("put", KEY, "saved")
    time.sleep(3)
    if MODE == "two":
        write(10)
        time.sleep(5)
        full = json.loads(succeed("locate", "18/640/p", "--json"))["replicas"][:2]
        for address in full:
            fill(number(address), 0, leaving=8 << 20)
        assert any(cli("status").stdout.count("is full. Free") == len(full) or time.sleep(1) for _ in range(40))
        succeed("set", "repair-after", "2s")
        time.sleep(10)
        open(d + "/old.csv", "w").write("".join(f"18,{n},p,again\n" for n in range(0, 1280, 16)))
        is_well = works_within(40, "import", d + "/old.csv")
    elif MODE == "delete":
        write(60), time.sleep(7)
        for i in range(3):
            fill(i, 8)
        for _ in range(40):
            cli("delete", "19/1/p"), time.sleep(0.2)
        time.sleep(1)
        before, done = [data_mb(i) for i in range(3)], cli("delete", "--from", 0, "--yes")
        print("delete exits with", done.returncode, done.stderr.splitlines()[-1])
        is_well = works_within(45, "put", KEY, "again")
        print(
            "MB in each data directory:",
            before,
            "before, and",
            [data_mb(i) for i in range(3)],
            "after; puts",
            "work" if is_well else "are refused",
        )
    elif MODE == "follower":
        leader = number(where()["leader"])
        fill((leader + 1) % 3, 999)
        time.sleep(2)
        write(20, depot=17)
        time.sleep(2)
        kill(number(where()["leader"]))
        is_well = works_within(30, "get", KEY)
    else:
        write(10)
        conn = Conn(P + number(where()["leader"]))
        for i in range(3):
            fill(i, 0)
        # These were on their way as the disks filled, so the next checkpoint needs room.
        conn.many([put(struct.pack(">IQ", 18, n) + b"q", os.urandom(8192)) for n in range(0, 1280, 20)])
        for i in range(3):
            fill(i, 999)
        conn.many([delete(struct.pack(">IQ", 18, n) + b"p") for n in range(0, 1280, 3)])
        time.sleep(8)
        # Unless checkpoints give the logs their room back, these bring them down to their reserve.
        for n in range(30_000):
            if "DISK_FULL" in (failure(conn.one(delete(b"%1000d" % n))) or ""):
                break
        for restart in range(1, 101):
            for i in range(3):
                kill(i)
            for i in range(3):
                start(i)
            if cli("get", KEY).returncode and not works_within(20, "get", KEY):
                break
        print("after", restart, "restarts")
        is_well = works_within(20, "get", KEY)
finally:
    over.set()
    for i in list(nodes):
        kill(i)
    for i in range(COUNT):
        subprocess.run(["umount", "-l", f"{d}/{i}"])
    shutil.rmtree(d, ignore_errors=True)
judge(not is_well, "every record is intact, and requests are refused", "requests are served")
