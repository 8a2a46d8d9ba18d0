"""Another program fills all three disks. Many range deletes then cut leaves and remove nothing.

The delete of every record must still be served, and free their room.
"""

# passes

import contextlib
import os
import subprocess
import time
from pathlib import Path

from computers import Site
from rawclient import Conn, clear, failure, put
from verdict import judge

RECORDS = 1280


def key(number):
    return b"k%04d" % number


def fill(disks):
    for disk in disks:
        with open(disk / "other", "ab", buffering=0) as other, contextlib.suppress(OSError):
            while True:
                other.write(bytes(1 << 20))


def most_page_mb(disks):
    return max(pages.stat().st_blocks >> 11 for disk in disks for pages in disk.glob("data-*/pages"))


with Site() as site, contextlib.ExitStack() as mounts:
    disks = [Path(site.dir, machine) for machine in site.address]
    for disk in disks:
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m,mode=700", "none", disk], check=True)
        mounts.callback(subprocess.run, ["umount", "-l", disk], check=True)
    site.found()
    site.until(lambda: site.cli("hold", "balance", "1h").returncode == 0, "the balancing was not held")
    conn = Conn(12400)
    for number in range(RECORDS):
        conn.insist(put(key(number), os.urandom(8192)))
    site.until(lambda: most_page_mb(disks) >= 10, "the records were not saved")
    for attempt in range(1500):
        fill(disks)
        gap = key(attempt * 37 % RECORDS) + b"-%d" % attempt
        conn.one(clear(gap + b"a", gap + b"b"))
    deadline = time.monotonic() + 60
    while most_page_mb(disks) > 1 and time.monotonic() < deadline:
        refusal = failure(conn.one(clear(b"k", b"l")))
        time.sleep(2)
    judge(most_page_mb(disks) > 1, f"the records still take their room: {refusal}", "their room was freed")
