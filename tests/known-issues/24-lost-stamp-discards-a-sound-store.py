"""The 8 KiB file `stamp` is damaged on two machines. Their indexes, pages and logs are sound, and have writes that the
third lacks.

Each start moves its whole store to `damaged/`, before it has asked whether another copy exists. `status` does not
mention those files, no command reads them, and the advised recovery loses the writes. With `full`, the disks are
nearly full, and the start deletes the files at once.

In the control one of the two stamps is sound.
"""

# fails always
# passes: control

import glob
import os
import shutil
import subprocess
import sys
import time

from partitions import Site, show
from verdict import give_up, judge

CONTROL, FULL, RECORDS = "control" in sys.argv, "full" in sys.argv, 5000
with Site() as site:
    try:
        for i in 0, 1:
            os.mkdir(site.data(i))
            if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "disk", site.data(i)]).returncode:
                give_up("cannot mount")
        site.found(3)
        site.fill(RECORDS - 1000)
        site.kill(2)
        site.until(
            lambda: site.cli("import", input="".join(f"20,{n},p,late\n" for n in range(1000))).returncode == 0,
            "no import",
        )
        time.sleep(7)
        site.stop(0, 1)
        for i in [0] if CONTROL else [0, 1]:
            open(glob.glob(site.data(i) + "/data-*/stamp")[0], "r+b").write(bytes(8192))
            if FULL:
                open(site.data(i) + "/other", "wb").write(bytes(shutil.disk_usage(site.data(i)).free - (20 << 20)))
        site.start(0, 1, 2)
        time.sleep(6)
        kept = len(glob.glob(site.dir + "/node-*/data-*/damaged/pages"))
        for path in glob.glob(site.dir + "/node-*/other"):
            os.remove(path)
        time.sleep(3)
        show(site.cli("status"))
        if site.advice():
            show(site.accept_loss())
        left = site.count()
    finally:
        site.kill(*site.running)
        for i in 0, 1:
            subprocess.run(["umount", "-l", site.data(i)])
    judge(
        left != RECORDS,
        f"two sound stores had all {RECORDS} records. {kept} of them were kept in damaged/, and {left} records are left",
        f"all {RECORDS} records are there",
    )
