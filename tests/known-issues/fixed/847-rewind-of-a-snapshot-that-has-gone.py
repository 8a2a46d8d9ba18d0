"""A full disk drops a snapshot's history, gets room, and nearly fills again. `rewind` must not say that the snapshot can be read."""

# passes

import contextlib
import os
import subprocess
import time
from pathlib import Path

from computers import Site
from rawclient import Conn, put
from verdict import judge

MIB = 1 << 20

with Site("a") as site, contextlib.ExitStack() as mounts:
    disk = Path(site.dir, "a")
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m,mode=700", "none", disk], check=True)
    mounts.callback(subprocess.run, ["umount", "-l", disk], check=True)
    site.found()
    connection = Conn(12400)
    for number in range(100):
        connection.insist(put(b"key-%06d" % number, os.urandom(4000)))
    snapshot = site.cli("snapshot").stdout.strip()
    site.cli("delete", "--from", "key-", "--to", "key.", "--yes")
    with open(disk / "other", "ab", buffering=0) as other:
        with contextlib.suppress(OSError):
            while True:
                other.write(bytes(MIB))
        site.until(lambda: "too old" in site.cli("count", "--snapshot", snapshot).stderr, "the history stayed")
        other.truncate(other.seek(0, os.SEEK_END) - 80 * MIB)
        site.until(lambda: site.cli("put", "other-key", "v").returncode == 0, "the disk stayed full")
        for _ in range(12):
            other.write(bytes(4 * MIB))
            # A node measures its disk as it writes.
            site.cli("put", "other-key", "v")
            time.sleep(0.5)
            rewind = site.cli("rewind", snapshot, "--to", "key.", "--yes")
            if "can still be read" in rewind.stderr:
                break
    judge("too old" not in rewind.stderr, f"`rewind` said: {rewind.stderr}", "`rewind` said that the snapshot is too old")
