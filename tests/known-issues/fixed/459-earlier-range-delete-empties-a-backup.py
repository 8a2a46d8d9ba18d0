"""A range is cleared before an import, and happens to be empty. A following backup does not read that delete's entry, since the
feed shows nothing. It obeys the entry at its next look, and drops the scans that were imported after it, once they expire.

In the control there is no range delete.
"""

# passes

import json
import re
import subprocess
import sys
import time

from partitions import Site
from verdict import fail, give_up, judge

SCANS, OTHERS = 1000, 600
with Site() as site:
    place = f"{site.dir}/backup"

    def must(*words, **options):
        if (done := site.cli(*words, **options)).returncode:
            fail(done.stderr)
        return done.stdout

    def held():
        found = re.search(r"holds ([\d,]+) record", site.cli("backup", place, "--verify").stdout)
        return found and int(found[1].replace(",", ""))

    def leaves():
        return json.loads(must("check", "--json"))["leaves"]

    site.found(3)
    # Among small leaves, a range delete cuts none. The hold keeps them from being merged.
    must("hold", "moves", "1h")
    must("import", input="".join(f"{depot},2099-01-01T00:00:00Z,p,v\n" for depot in range(10, 10 + OTHERS)))
    for depot in range(10, 10 + OTHERS):
        must("delete", "--from", depot, "--to", f"{depot}/2020-01-01T00:00:00Z", "--yes")
    follower = subprocess.Popen(site.command("backup", place, "--follow"))
    try:
        time.sleep(13)
        if "control" not in sys.argv:
            before = leaves()
            must("delete", "--from", "500/2000-01-01T00:00:00Z", "--to", "500/2002-01-01T00:00:00Z", "--yes")
            if leaves() > before:
                give_up("the range delete has cut a leaf")
        time.sleep(6)
        must("import", input="".join(f"500,2001-01-01T00:00:00Z,p{n},v\n" for n in range(SCANS)))
        site.until(lambda: held() == SCANS + OTHERS, "the scans were not saved")
        must("hold", "moves", "0s")
        must("set", "retention", "1h", "--depots", "500", "--yes")
        site.until(lambda: site.count() == OTHERS, "the scans did not expire")
        time.sleep(12)
    finally:
        follower.kill()
    judge(held() < SCANS + OTHERS, f"the backup holds {held() - OTHERS} of the {SCANS} scans that nobody has deleted")
