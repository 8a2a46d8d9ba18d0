"""A range delete must take scans from a backup although they are old enough to expire, whatever was down before.

With `start`, the cluster has no majority as the full copy begins. With `stale`, one increment reads the feed through a proxy, and
reaches only a machine that is cut off from its peers. With `proxy`, the increments reach no machine at all.
"""

# passes: start
# passes: stale
# passes: proxy

import os
import re
import subprocess
import sys

from partitions import OPERATOR, Site
from verdict import fail, judge

SCANS, PROXY = 100, 9
with Site() as site:
    place = f"{site.dir}/backup"

    def must(*words, **options):
        site.until(lambda: site.cli(*words, **options).returncode == 0, f"{words} failed")

    def held():
        return int(re.search(r"holds (\d+) record", site.cli("backup", place, "--verify").stdout)[1])

    site.found(3)
    must("import", input="".join(f"17,2001-01-01T00:00:00Z,p{n},v\n" for n in range(SCANS)))
    if "start" in sys.argv:
        site.stop(1, 2)
        copy = subprocess.Popen(site.command("backup", place))
        site.until(lambda: os.path.exists(f"{place}/begun"), "the copy did not begin", seconds=120)
        site.start(1, 2)
        copy.wait()
    # This also resumes a copy that gave up before the cluster was back.
    site.cli("backup", place)
    if held() != SCANS:
        fail("the scans were not saved")
    must("set", "retention", "1h", "--depots", "17", "--yes")
    site.until(lambda: site.count() == 0, "the scans did not expire")
    if "start" not in sys.argv:
        proxy = site.command("proxy", "--listen", site.address(PROXY), at=[0, 1])
        subprocess.Popen(proxy, stderr=subprocess.DEVNULL, group=5000 + PROXY)
        must("backup", place, "--incremental", at=[PROXY])
        site.cut([2], [0, 1, PROXY])
    must("delete", "--from", 17, "--to", 18, "--yes", at=[0, 1])
    if "proxy" in sys.argv:
        site.cut([OPERATOR], [0, 1, 2])
        if (done := site.cli("backup", place, "--incremental", at=[PROXY])).returncode:
            judge(True, done.stderr)
        site.heal()
    if "stale" in sys.argv:
        site.cut([OPERATOR], [0, 1])
        print(site.cli("backup", place, "--incremental", at=[PROXY]).stderr)
        site.heal()
    must("backup", place, "--incremental")
    judge(held() > 0, f"the backup holds {held()} of the {SCANS} deleted scans")
