"""A disk is full while the audit trail grows. Its machine restarts, and only its disk may keep it from being ready (bug 850).

There are too few deletes for its replica to lag. With `behind` there are thousands, so it lags, and must not be ready (bug 789).
"""

# passes
# passes: behind

import contextlib
import subprocess
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

from computers import Site
from rawclient import Conn, clear
from verdict import judge


def fill(disk):
    with open(disk / "other", "ab", buffering=0) as other, contextlib.suppress(OSError):
        while True:
            other.write(bytes(1 << 20))


def probe(site):
    """Returns "ready", or why the machine is not."""
    try:
        urllib.request.urlopen(f"http://{site.address['c']}/readyz")
        return "ready"
    except urllib.error.HTTPError as refusal:
        return refusal.read().decode()
    except OSError as error:
        return str(error)


def is_ready(site):
    """Says whether it is, but for its disk. That is the last reason that it would give."""
    answer = probe(site)
    return answer == "ready" or "its disk is full" in answer


with Site() as site, contextlib.ExitStack() as mounts:
    disk = Path(site.dir, "c")
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m,mode=700", "none", disk], check=True)
    mounts.callback(subprocess.run, ["umount", "-l", disk], check=True)
    site.found()
    connection = Conn(12400)
    is_behind = "behind" in sys.argv
    for batch in range(200 if is_behind else 1):
        fill(disk)
        connection.many([clear(b"%d-%d-a" % (batch, n), b"%d-%d-b" % (batch, n) * 100) for n in range(50)])
    if is_behind:
        site.until(lambda: "is behind the other replicas" in site.cli("status").stdout, "it was not said to lag")
        site.until(lambda: not is_ready(site), "it stayed ready")
        site.kill("c")
        site.start("c")
        site.until(lambda: "is behind the other replicas" in site.cli("status").stdout, "it was not said to lag again")
        judge(is_ready(site), "the machine is ready", "the machine is not ready")
    site.until(lambda: "its disk is full" in probe(site), "the machine did not say before its restart that its disk is full")
    site.kill("c")
    site.start("c")
    deadline = time.monotonic() + 30
    while not (ready := is_ready(site)) and time.monotonic() < deadline:
        time.sleep(0.2)
    (disk / "other").unlink()
    site.until(lambda: probe(site) == "ready", "the machine was not ready once it had room")
    judge(not ready, "the machine is not ready", "the machine is ready")
