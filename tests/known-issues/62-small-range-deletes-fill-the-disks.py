"""Thousands of small range deletes with long bounds fill three small disks, and go on after they are refused.

The delete of every record must still free their room.
"""

# fails sometimes

import contextlib
import json
import os
import subprocess
import time
from pathlib import Path

from computers import Site
from rawclient import Conn, clear, failure, put
from verdict import judge

RECORDS, DELETES, BATCH = 6000, 12_000, 10


def key(number: int) -> bytes:
    return b"k%05d" % number


def delete_of_a_gap(number: int) -> bytes:
    gap = key(number * 37 % RECORDS) + b"-%d" % number + b"x" * 950
    return clear(gap + b"a", gap + b"b")


with Site() as site, contextlib.ExitStack() as mounts:
    disks = [Path(site.dir, machine) for machine in site.address]

    def page_mb() -> list[int]:
        return [pages.stat().st_blocks >> 11 for disk in disks for pages in disk.glob("data-*/pages")]

    for disk in disks:
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96m,mode=700", "none", disk], check=True)
        mounts.callback(subprocess.run, ["umount", "-l", disk], check=True)
    site.found()
    site.if_lucky(lambda: site.cli("hold", "balance", "1h").returncode == 0, "the balancing was not held")
    connection = Conn(12400)
    stored = 0
    # A log that has grown large may fill the disks a little before the last record.
    while stored < RECORDS and "DISK_FULL" not in (refusal := failure(connection.one(put(key(stored), os.urandom(8192)))) or ""):
        stored += not refusal
    site.if_lucky(lambda: min(page_mb()) >= 46 * stored // RECORDS > 30, "the records were not saved")
    leader = json.loads(site.ask("locate", "k", "--json").stdout)["leader"]
    connection = Conn(int(leader.partition(":")[2]))
    for first in range(0, DELETES, BATCH):
        replies = connection.many([delete_of_a_gap(number) for number in range(first, first + BATCH)])
    print("The last small delete's failure:", failure(replies[-1]))
    deadline = time.monotonic() + 30
    while max(page_mb()) > 10 and time.monotonic() < deadline:
        site.cli("delete", "--from", "k", "--to", "l", "--yes")
        time.sleep(5)
    judge(max(page_mb()) > 10, f"after the delete of every record, their pages take {page_mb()} MiB")
