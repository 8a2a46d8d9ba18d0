"""Three hosts run two nodes each. The two of the first host share a disk, which has little room left.

One of them dies, and is drained before `repair-after`. Its files stay, so the disk cannot take its replicas again, and
the drain must not fill it. Control: the drain comes after the repair.
"""

# passes

import base64
import os
import shutil
import subprocess
import sys
import time

from partitions import Site
from patience import eventually
from verdict import judge

MIB = 1 << 20
# A disk is full when an eighth of it is left.
DISK, RESERVE, HEADROOM = 800 * MIB, 100 * MIB, 20 * MIB
SCANS, DEPOTS = 24_000, 100


class Hosts(Site):
    def address(self, i):
        return f"127.0.0.{1 + i % 3}:{self.port + i}"

    def data(self, i):
        return f"{self.dir}/host-{i % 3}/node-{i}"

    def reports(self, words, seconds):
        return eventually(lambda: words in self.cli("status").stdout, seconds=seconds)


def scan(n):
    return f"{1 + n * DEPOTS // SCANS},{n},p,{base64.b85encode(os.urandom(3200)).decode()}\n"


with Hosts() as site:
    shared = f"{site.dir}/host-0"
    for host in range(3):
        os.mkdir(f"{site.dir}/host-{host}")
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK}", "none", shared], check=True)
    try:
        site.start(*range(6), flags=["--shards", "1"])
        eventually(lambda: site.cli("init").returncode == 0)
        site.cli("import", "--timeout", "60s", input="".join(map(scan, range(SCANS))))
        # The logs shrink meanwhile, and the roster learns the sizes.
        time.sleep(15)
        with open(f"{shared}/other-files", "w") as other:
            os.posix_fallocate(other.fileno(), 0, max(1, shutil.disk_usage(shared).free - RESERVE - HEADROOM))
        time.sleep(4)
        had_room = site.reports("All is well", seconds=20)
        site.kill(0)
        if "control" in sys.argv:
            site.cli("set", "repair-after", "3s")
            site.reports("has been replaced", seconds=60)
        time.sleep(3)
        drain = site.cli("drain", site.address(0), "--patience", "10s")
        is_filled = had_room and drain.returncode == 0 and site.reports("is full", seconds=3)
    finally:
        subprocess.run(["umount", "-l", shared])
judge(is_filled, "the drain filled the disk", f"the drain exited with {drain.returncode}, and did not fill the disk")
