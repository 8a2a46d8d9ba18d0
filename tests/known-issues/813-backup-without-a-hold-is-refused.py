"""A plain backup has every scan. A few are deleted, and the rest expire. The backup lacks nothing that the cluster has
forgotten, so its increment must not be refused.
"""

# fails always

import sys

from partitions import Site
from verdict import judge

OLD, SCANS = 1_000_000_000_000_000, 200

with Site() as site:
    place = f"{site.dir}/backup"
    site.found(1, "--leaf-records", 4)
    site.cli("import", input="".join(f"7,{OLD + n},p,v\n" for n in range(SCANS)), check=True)
    site.until_well()
    site.cli("backup", place, check=True)
    if "control" not in sys.argv:
        for n in range(50, 150, 7):
            site.cli("delete", f"7/{OLD + n}/p", check=True)
    site.cli("set", "retention", "1h", "--depots", 7, "--yes", check=True)
    site.until(lambda: site.cli("count").stdout.strip() == "0", "the scans did not expire")
    increment = site.cli("backup", place, "--incremental")
judge(increment.returncode != 0, f"the increment exited with {increment.returncode}")
