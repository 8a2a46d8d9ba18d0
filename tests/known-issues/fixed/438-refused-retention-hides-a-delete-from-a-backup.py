"""A `set retention` is refused in an outage, and changes nothing. A backup finds it in the audit trail, and takes all older scans
for expired. So the increment misses the delete of one, and a restore brings it back.
"""

# passes

import time

from partitions import Site, show
from verdict import fail, give_up, judge

KEY = "7/2001-01-01T00:00:00Z/p5"
with Site() as site, Site(port=13500) as other:
    place = f"{site.dir}/backup"

    def must(*words, at=site, **options):
        if (done := at.cli(*words, **options)).returncode:
            fail(done.stderr)
        return done.stdout + done.stderr

    site.found(3)
    must("import", input="".join(f"7,2001-01-01T00:00:00Z,p{n},v\n" for n in range(100)))
    must("backup", place)
    site.kill(1, 2)
    time.sleep(3)
    show(done := site.cli("set", "retention", "1h", "--depots", "7", "--yes"))
    if done.returncode != 3:
        give_up("the setting was not refused")
    site.start(1, 2)
    site.until_well()
    must("delete", KEY)
    print(must("backup", place, "--incremental"))

    other.found(1)
    must("restore", place, at=other)
    if site.count() != 99:
        fail("the cluster has lost records")
    judge(other.ask("get", KEY).returncode == 0, f"the cluster has 99 records, and its restored backup {other.count()}")
