"""A thousand scanners flood three nodes with values of 64 KiB. Each node must keep to --cache-mb and 256 MiB.

In the control, the values are small.
"""

# fails sometimes: 65536
# passes: 100

import sys

from memory import MeasuredSite
from verdict import give_up, judge

FLOOD = "--mix 100/0/0 --rate 10000 --clients 1000 --connections 14 --duration 20s --timeout 2s".split()

with MeasuredSite(cache_mb=64, library="slow-sync.c") as site:
    site.found()
    flood = site.cli("bench", "--value-bytes", sys.argv[1], *FLOOD)
    if " 0 wrong answers" not in flood.stdout:
        give_up(f"the flood did not run: {flood.stdout} {flood.stderr}")
    peak = max(map(site.peak_mb, site.address))
    judge(peak > site.bound_mb, f"a node that may take {site.bound_mb} MiB took {peak}")
