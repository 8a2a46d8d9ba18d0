"""After a recovery, one table is dropped, and made again in the variant `again`. A merge must not bring its records back unless it is
told to, and must name the table of each key in doubt. The doubt comes of a rollback between the survivor and the backup.
"""

# passes: dropped
# passes: again

import re
import shutil
import subprocess
import sys

from computers import BIN, Site
from partitions import show
from verdict import judge

with Site(watermarks=True) as site:
    place = f"{site.dir}/backup"

    def insist(*words: str) -> None:
        """Runs any `vouch` that `status` advises, until the command succeeds."""

        def attempt() -> bool:
            if site.cli(*words).returncode == 0:
                return True
            if vouch := re.search(r"`rightlink (vouch [^`]*)`", site.cli("status").stdout):
                show(subprocess.run([BIN, *vouch[1].split()], capture_output=True, text=True))
            return False

        site.until(attempt, f"`{words[0]}` failed", seconds=60)

    def restart(*machines: str) -> None:
        for machine in machines:
            site.start(machine)

    def temperature() -> str:
        return site.cli("get", "--table", "temps", "dock").stdout.strip()

    site.found()
    for table in "loads", "temps":
        insist("table", "create", table, "--key", "bytes")
    insist("put", "--table", "temps", "dock", "4 degrees")
    site.stop(*"abc")
    site.copy("c", "survivor"), site.copy("computer-c/second-disk", "survivor-watermark")
    site.reboot(*"abc"), restart(*"abc")
    insist("put", "--table", "loads", "truck/7", "loaded")
    insist("backup", place)

    site.stop(*"abc")
    site.reboot("c"), site.copy("survivor", "c"), site.restore_watermark("survivor-watermark", "c")
    for machine in "ab":
        shutil.rmtree(f"{site.dir}/{machine}")
    restart(*"cab")
    insist("get", "--table", "temps", "dock")
    insist("table", "drop", "temps", "--yes")
    if sys.argv[1] == "again":
        insist("table", "create", "temps", "--key", "bytes")

    show(merged := site.cli("restore", place, "--merge"))
    doubts, unasked = re.findall(r"^In doubt: (.*?)  ", merged.stdout, re.M), temperature()
    show(site.cli("restore", place, "--merge", "--table", "temps"))
    found = doubts, unasked, temperature()
    judge(found != (["truck/7 of the table `loads`"], "", "4 degrees"), f"the doubts, and the record after each merge, were {found}")
