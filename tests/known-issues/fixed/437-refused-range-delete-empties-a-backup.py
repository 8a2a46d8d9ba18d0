"""A range delete is refused, and changes nothing. After the delete of one other key, the backup obeys it all the same,
and drops the expired scans of which it has the only copy."""

# passes

import json
import re
import time

from computers import Site
from rawclient import Conn, clear, failure
from verdict import fail, give_up, judge

SCANS, FRESH = 5000, "7/2099-01-01T00:00:00Z/fresh"
with Site("abcde") as site:
    place = f"{site.dir}/backup"

    def must(*words, **options):
        if (done := site.cli(*words, **options)).returncode:
            fail(done.stderr)
        return done.stdout

    site.found()
    must("import", input="".join(f"7,2001-01-01T00:00:00Z,p{n},v\n" for n in range(SCANS)))
    site.put(FRESH, "v")
    must("backup", place)
    must("set", "retention", "1h", "--depots", "7", "--yes")
    site.until(lambda: len(must("scan").splitlines()) == 1, "the scans did not expire", 60)
    must("backup", place, "--incremental")

    def holders():
        groups = json.loads(site.cli("status", "--json").stdout)["group_details"]
        full = [group["replicas"] for group in groups if group["records"]]
        return len(full) == 1 and [machine for machine in "abcde" if site.address[machine] in full[0]]

    time.sleep(20)  # The emptied leaves merge.
    down = site.if_lucky(holders, "no one group has the last scan")[:2]
    site.stop(*down)
    time.sleep(3)
    up = next(address for machine, address in site.address.items() if machine not in down)
    refusal = failure(Conn(int(up.split(":")[1])).one(clear((7).to_bytes(4, "big"), (8).to_bytes(4, "big"))))
    print(refusal)
    if not str(refusal).startswith("UNAVAILABLE"):
        give_up("the range delete was not refused")
    [site.start(machine) for machine in down]
    site.until_well()
    print(must("audit"))
    must("delete", FRESH)
    print(must("backup", place, "--incremental"))
    must("backup", place, "--prune-before", "2099-01-01T00:00:00Z")
    held = int(re.search(r"holds ([\d,]+) record", must("backup", place, "--verify"))[1].replace(",", ""))
    judge(held < SCANS, f"the backup holds {held} of the {SCANS} scans that nobody has deleted")
