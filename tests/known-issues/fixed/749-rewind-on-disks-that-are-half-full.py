"""Records that take over half of a disk are deleted under a snapshot. `rewind` must refuse before it writes, and its advice must work."""

# passes

import contextlib
import os
import subprocess
from pathlib import Path

from computers import Site
from rawclient import Conn, put
from verdict import fail, judge

RECORDS = 27_000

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

    snapshot = must("snapshot")
    must("delete", "--from", "key-", "--to", "key.", "--yes")
    rewind = site.cli("rewind", snapshot, "--yes")
    if rewind.returncode != 3 or "scan --snapshot" not in rewind.stderr or must("count") != "0":
        judge(True, f"`rewind` did not refuse before it wrote: {rewind.stderr}")
    saved = Path(site.dir, "saved.json")
    saved.write_text(must("scan", "--snapshot", snapshot, "--json") + "\n")
    must("snapshot", "release", snapshot)
    site.until(lambda: site.cli("import", str(saved)).returncode == 0, "the saved records were not imported")
    judge(must("count") != str(RECORDS), "records are missing", "`rewind` refused, and its advice brought all back")
