"""A retention is set and lifted between two increments, and another key is deleted. The second reaches only a proxy, and so no
audit trail. It must succeed, keep the expired scans and drop the deleted key.
"""

# passes

import subprocess

from partitions import OPERATOR, Site
from verdict import judge

PROXY = 9
with Site() as site:
    place = f"{site.dir}/backup"

    def must(*words, **options):
        site.until(lambda: site.cli(*words, **options).returncode == 0, f"{words} failed")

    site.found(3)
    subprocess.Popen(site.command("proxy", "--listen", site.address(PROXY)), stderr=subprocess.DEVNULL, group=5000 + PROXY)
    must("import", input="".join(f"17,2001-01-01T00:00:00Z,p{n},v\n" for n in range(100)))
    must("put", "other", "v")
    must("backup", place, at=[PROXY])
    must("set", "retention", "1h", "--depots", "17", "--yes")
    site.until(lambda: site.count() == 1, "the scans did not expire")
    must("set", "retention", "off")
    must("delete", "--from", "other", "--to", "others", "--yes")
    site.cut([OPERATOR], [0, 1, 2])
    added = site.cli("backup", place, "--incremental", at=[PROXY])
    said = site.cli("backup", place, "--verify").stdout
    judge(added.returncode != 0 or "holds 100 records" not in said, added.stderr + said)
