"""A disk is full while the audit trail grows. Its machine restarts, and must be ready although it cannot store the trail."""

# passes

import contextlib
import subprocess
import time
import urllib.request
from pathlib import Path

from computers import Site
from rawclient import Conn, clear
from verdict import judge


def fill(disk):
    with open(disk / "other", "ab", buffering=0) as other, contextlib.suppress(OSError):
        while True:
            other.write(bytes(1 << 20))


def is_ready(site):
    with contextlib.suppress(OSError):
        return urllib.request.urlopen(f"http://{site.address['c']}/readyz").status == 200
    return False


with Site() as site, contextlib.ExitStack() as mounts:
    disk = Path(site.dir, "c")
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m,mode=700", "none", disk], check=True)
    mounts.callback(subprocess.run, ["umount", "-l", disk], check=True)
    site.found()
    connection = Conn(12400)
    for batch in range(200):
        fill(disk)
        connection.many([clear(b"%d-%d-a" % (batch, n), b"%d-%d-b" % (batch, n) * 100) for n in range(50)])
    site.until(lambda: is_ready(site), "the machine was not ready before its restart")
    site.kill("c")
    site.start("c")
    deadline = time.monotonic() + 30
    while not (ready := is_ready(site)) and time.monotonic() < deadline:
        time.sleep(0.2)
    judge(not ready, "the machine is not ready", "the machine is ready")
