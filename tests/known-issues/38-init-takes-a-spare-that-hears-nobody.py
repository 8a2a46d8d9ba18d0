"""`init` is run on a spare whose --join names a cluster that is down. It founds a cluster of its own, and says that
the other's keys are absent, even once that is back.

In the control, the cluster is up, and the spare has heard from it.
"""

# fails always
# passes: control

import sys
import time

from computers import Site
from verdict import judge

CONTROL, KEY = "control" in sys.argv, "7/1798761600000000/p"
with Site("abcd", watermarks=True) as site:
    # Every machine's --join names the three members, and not the spare.
    site.all = ",".join(site.address[machine] for machine in "abc")
    site.found("abc")
    site.put(KEY, "saved")
    if not CONTROL:
        site.kill(*"abc")
    site.start("d")
    site.until(lambda: "cannot be reached" not in site.cli("status", at="d").stderr, "the spare did not start")
    time.sleep(3)
    print("init exits with", site.cli("init", at="d").returncode)
    if not CONTROL:
        site.start("a"), site.start("b"), site.start("c")
    site.until_well()
    time.sleep(3)
    value = site.get(KEY, at="d", seconds=10)
    judge(value not in ("saved", "refused"), f"with the cluster up, the key read {value} at the spare")
