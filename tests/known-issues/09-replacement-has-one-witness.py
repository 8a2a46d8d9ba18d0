"""No disk is copied here, the members are replaced one at a time, and each old process is stopped first. a's computer
fails, and c is stopped cleanly. a is replaced on a spare computer. c's last report, which b holds, stands in for c,
so b's disk is the only other one to record the replacement. Then b's disk is lost, and a's old computer comes back
while the spare is away. c takes the empty b for the holder of its token, and serves the old value with the old a.

In the control, c is stopped just after the replacement, and not before.
"""

# fails always
# passes: control

import sys
import time

from computers import Site
from verdict import judge

CONTROL, KEY = "control" in sys.argv, "7/1798761600000000/p"
with Site() as site:
    site.found()
    site.put(KEY, "old")
    time.sleep(1)
    site.kill("a"), time.sleep(1.5)
    if not CONTROL:
        site.stop("c")
    site.start("a2", computer="spare")
    time.sleep(3)
    if CONTROL:
        site.until_well(), site.stop("c")
    if site.get(KEY, seconds=10) == "refused":
        judge(False, "the replacement waits for c")
    site.put(KEY, "new")
    print("a was replaced, and this is acknowledged on the disks of b and the new a: new")

    site.kill("a2", "b")
    site.start("a"), site.start("b-empty"), site.start("c")
    print("get, with the old a, an empty b, and c:", during := site.get(KEY, seconds=10))
    site.cli("put", KEY + "2", "later", "--timeout", "2s")
    site.kill("a"), site.start("a2", computer="spare")
    time.sleep(5)
    print("get, with the new a back:", after := site.get(KEY, seconds=15), "; status:", site.verdict())
    judge({during, after} - {"new", "refused"}, f"after new was confirmed, the key read {during}, and then {after}")
