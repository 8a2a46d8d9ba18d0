"""`changes >> file` meets a full disk in the middle of a line. The next run appends that line again, straight after the torn half.
A reader of the file thus never gets it as a line, and the cursor passes it. In the control, the disk has room.
"""

# passes

import json
import os
import subprocess
import sys
from contextlib import suppress

from partitions import Site
from verdict import fail, judge

with Site() as site:
    disk = f"{site.dir}/small"
    os.mkdir(disk)
    site.found(3)

    def put_and_read(*parcels):
        for parcel in parcels:
            site.until(lambda parcel=parcel: site.cli("put", f"7/2027-01-01T08:00:00Z/{parcel}", "v" * 3000).returncode == 0, "no put")
        with open(f"{disk}/lines", "a") as lines:
            return subprocess.run(site.command("changes", "--json", "--cursor", f"{site.dir}/cursor"), stdout=lines).returncode

    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "small", disk], check=True)
    codes = [put_and_read("a")]
    if "control" not in sys.argv:
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler"], capture_output=True)
    codes.append(put_and_read("b"))
    with suppress(FileNotFoundError):
        os.remove(f"{disk}/filler")
    codes += [put_and_read(), put_and_read("c")]
    with open(f"{disk}/lines") as file:
        lines = file.readlines()
    subprocess.run(["umount", disk], check=True)
    if codes[0] or any(codes[2:]):
        fail(f"the runs exited with {codes}")

    parcels = set()
    for line in lines:
        with suppress(ValueError, KeyError):
            parcels.add(json.loads(line)["parcel"])
    judge(parcels != set("abc"), f"the runs exited with {codes}, and of a, b and c the file's lines give {sorted(parcels)}")
