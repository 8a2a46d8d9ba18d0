"""In a cluster of nine, a is down, c crashes and is moved to another computer with an exact copy of its disk, and the
operator vouches for that. b and c confirm a write. Later the first computer starts its node again, and a returns while b
is paused. They share no group with the other six, but those have the roster, so the two must give no old value.
"""

# passes

import time

from computers import Site
from verdict import judge

KEY = "7/1798761600000000/p"
with Site("abcdefghi", watermarks=True) as site:
    site.found()
    site.put(KEY, "old")
    time.sleep(1)
    site.kill("a", "c"), site.copy("c", "c2"), site.start("c2", computer="second")
    site.until(lambda: site.cli("vouch", site.address["c"]).returncode == 0, "the copy needed no word")
    site.put(KEY, "new")
    time.sleep(2)
    site.kill("c2"), site.pause("b")
    site.start("c"), site.start("a")
    during = site.get(KEY, at="ad", seconds=8)
    site.resume("b")
    after = site.get(KEY, at="abd", seconds=20)
    judge(during not in ("new", "refused") or after != "new", f"the key read {during}, and then {after}")
