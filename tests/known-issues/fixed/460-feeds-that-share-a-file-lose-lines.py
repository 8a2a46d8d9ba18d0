"""Two runs of `changes`, each with its own depot and cursor, append to one file. One that starts while the other is writing takes
that write for a torn line, and truncates the file. The other's cursor moves on, so those lines are never printed again.

In the control the second feed has a file of its own.
"""

# passes

import re
import subprocess
import sys
from pathlib import Path

from partitions import Site
from verdict import fail, judge

SCANS = 300_000
with Site() as site:
    site.found(1)
    scans = "".join(f"7,2026-01-01T00:00:00Z,p{n},{'v' * 200}\n" for n in range(SCANS))
    if site.cli("import", input=scans).returncode:
        fail("the import failed")
    shared = Path(site.dir, "feed")
    second = Path(site.dir, "other") if "control" in sys.argv else shared

    def feed(depot, cursor, file):
        command = site.command("changes", "--from", depot, "--to", depot + 1, "--cursor", f"{site.dir}/{cursor}")
        with open(file, "a") as output:
            return subprocess.Popen(command, stdout=output)

    starts = 0
    for attempt in range(20):
        shared.write_bytes(b"")
        busy = feed(7, f"cursor-7-{attempt}", shared)
        while busy.poll() is None:
            starts += 1
            if feed(8, "cursor-8", second).wait():
                fail("the second feed failed")
        if busy.returncode:
            fail("the first feed failed")
        printed = len(set(re.findall(rb"/p(\d+)\tv{200}\n", shared.read_bytes())))
        if printed < SCANS:
            break
    judge(printed < SCANS, f"the file has {printed} of {SCANS} scans, after {starts} starts of the other feed")
