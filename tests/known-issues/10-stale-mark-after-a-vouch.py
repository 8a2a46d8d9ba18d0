"""While c is down, a crashes and is moved to another computer with an exact copy of its
disk, and the operator vouches for that, truthfully. a and b confirm a write. Later the first computer starts its
node again, on the directory that was left there, and its mark proves it. With c, which never heard of the move, it
serves the old value.

With `stopped`, a is stopped cleanly just before c goes down, which leaves no token. In the control, c is up during the move.
"""

# fails always
# fails always: stopped
# passes: control

import sys
import time

from computers import Site
from verdict import judge

CONTROL, KEY = "control" in sys.argv, "7/1798761600000000/p"
with Site(watermarks=True) as site:
    site.found()
    site.put(KEY, "old")
    time.sleep(1)
    if "stopped" in sys.argv:
        site.stop("a"), site.kill("c")
    else:
        site.kill(*("a" if CONTROL else "ca"))
    site.copy("a", "a2"), site.start("a2", computer="second")
    time.sleep(3)
    if CONTROL:
        site.until_well(), site.kill("c")
    else:
        print("vouch exits with", site.cli("vouch", site.address["a"]).returncode)
    site.put(KEY, "new")
    print("acknowledged, on the disks of b and the moved a: new")
    site.kill("a2"), site.pause("b")
    site.start("a"), site.start("c")
    site.vouch_for_roster("c")
    print("get, with the first a back and b paused:", during := site.get(KEY, at="ac", seconds=10))
    site.resume("b")
    time.sleep(4)
    if site.running["a"].poll() is not None:
        site.kill("a"), site.start("a2", computer="second")
    print("get, with b back:", after := site.get(KEY, seconds=15), "; status:", site.verdict())
    judge({during, after} - {"new", "refused"}, f"after new was confirmed, the key read {during}, and then {after}")
