"""With the parcel index on, a feed prints a `replace` although nothing has changed. The control has no index."""

# passes
# passes: control

import sys

from partitions import Site
from verdict import fail, judge

with Site() as site:
    site.found(1)
    site.ask("put", "17/1/P", "scanned")
    if "control" not in sys.argv:
        site.ask("set", "parcel-index", "on")
        site.until(lambda: site.cli("where", "P").returncode == 0, "the index was not built")
    runs = [site.ask("changes", "--cursor", site.data(0) + ".cursor") for _ in range(3)]
    if any(run.returncode for run in runs):
        fail("the feed failed")
    judge(runs[-1].stdout != "", f"the third run printed {runs[-1].stdout!r}")
