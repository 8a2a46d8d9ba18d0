"""Deleted records are brought back a part at a time, until `rewind` refuses for lack of room. Half a minute later their leaves are
sealed, which writes them once more. The rest must still be readable at the snapshot."""

# passes

import contextlib
import os
import subprocess
import time
from pathlib import Path

from computers import Site
from rawclient import Conn, put
from verdict import fail, judge

RECORDS, PART = 27_000, 200
# A leaf is sealed once it has not changed for 30 s.
SEALING_SECONDS = 40

with Site("a") as site, contextlib.ExitStack() as mounts:
    disk = Path(site.dir, "a")
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m,mode=700", "none", disk], check=True)
    mounts.callback(subprocess.run, ["umount", "-l", disk], check=True)
    site.found()
    connection = Conn(12400)
    for number in range(RECORDS):
        connection.insist(put(b"key-%06d" % number, os.urandom(4000)))

    def must(*words):
        done = site.cli(*words)
        return done.stdout.strip() if done.returncode == 0 else fail(f"{words[0]}: {done.stderr}")

    def rewinds(first):
        bounds = "--from", f"key-{first:06}", "--to", f"key-{first + PART:06}"
        return site.cli("rewind", snapshot, "--yes", *bounds).returncode == 0

    snapshot = must("snapshot")
    must("delete", "--from", "key-", "--to", "key.", "--yes")
    # A checkpoint may give some room back.
    first = 0
    for _ in range(3):
        while first < RECORDS and rewinds(first):
            first += PART
        time.sleep(6)
    if not 0 < first < RECORDS:
        fail(f"`rewind` stopped at record {first}")
    time.sleep(SEALING_SECONDS)
    counted = site.cli("count", "--snapshot", snapshot)
    judge(counted.stdout.strip() != str(RECORDS), f"the snapshot is lost: {counted.stderr}", "the snapshot is whole")
