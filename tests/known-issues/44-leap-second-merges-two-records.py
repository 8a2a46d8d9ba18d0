"""A leap second is read as the second before it. So `import` reports two records of one parcel, and stores one.

It passes if both are stored, or if the input is refused. In the control, the times are a second earlier.
"""

# fails always
# passes: control

import sys

from rawclient import Cluster
from verdict import judge

SECONDS = (58, 59) if "control" in sys.argv else (59, 60)

with Cluster(14000, 1) as cluster:
    done = cluster.cli("import", input="".join(f"17,2016-12-31T23:59:{s}Z,1Z9,scan at {s}\n" for s in SECONDS))
    stored = len(cluster.cli("scan", check=True).stdout.splitlines())
judge(
    done.returncode == 0 and stored < 2, f"`import` exits with {done.returncode}, and {stored} of 2 records are stored"
)
