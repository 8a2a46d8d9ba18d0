"""Records that do not fit in the cache are imported twice. Right afterwards, `status` must count each about once.

In the control, they are imported once.
"""

# fails sometimes: 2
# passes: 1

import json
import sys
import tempfile

from loads import keep_to_cores, output_within
from rawclient import Cluster
from verdict import judge

RECORDS, TIME = 200_000, 1_790_000_000_000_000

keep_to_cores(9, 3)
with Cluster(14000, 3, "--shards", 1, "--cache-mb", 4) as cluster, tempfile.NamedTemporaryFile("w", suffix=".csv") as scans:
    scans.writelines(f"{n % 20 + 1},{TIME + n},p{n},{'v' * 200}\n" for n in range(RECORDS))
    scans.flush()
    for _ in range(int(sys.argv[1])):
        output_within(30, cluster, "import", scans.name)
    if not (status := output_within(15, cluster, "status", "--json")):
        judge(False, "this computer was too slow to give a status")
counted = json.loads(status)["records"]
judge(counted > 1.05 * RECORDS, f"`status` counted {counted} records, and {RECORDS} keys were written")
