"""`check` holds moves while it reads, and ends by lifting every hold on them. So it lifts an operator's hold too, and a
retention that the operator had put off removes its records.

In the control, `check` is not run.
"""

# fails always
# passes: control

import sys
import time

from rawclient import Cluster
from verdict import give_up, judge

RECORDS = 100

with Cluster(14000, 3) as cluster:

    def count_after_waiting(seconds):
        deadline = time.time() + seconds
        while (count := len(cluster.cli("scan", check=True).stdout.splitlines())) == RECORDS and time.time() < deadline:
            time.sleep(0.5)
        return count

    cluster.cli(
        "import", input="".join(f"17,2001-01-01T00:00:00Z,parcel-{n},old\n" for n in range(RECORDS)), check=True
    )
    cluster.cli("hold", "moves", "1h", check=True)
    cluster.cli("set", "retention", "30d", "--depots", "17", "--yes", check=True)
    if count_after_waiting(20) < RECORDS:
        give_up("the hold did not stop the retention")
    if "control" not in sys.argv:
        cluster.cli("check", check=True)
    left = count_after_waiting(30)
    cluster.cli("hold", "moves", "0s", check=True)
    if count_after_waiting(30) == RECORDS:
        give_up("the retention removes nothing, even without a hold")
judge(left < RECORDS, f"{left} of {RECORDS} records are left, with most of the operator's hour to go")
