"""While c is down, a is stopped cleanly and leaves its token with b. Then b goes down, and a and c return. They are
two sound members, but a may not take part until b has heard from it.

In the control, a crashes, and so leaves no token.
"""

# fails always
# passes: control

import sys
import time

from computers import Site
from verdict import judge

CONTROL, KEY = "control" in sys.argv, "7/1798761600000000/p"
with Site(watermarks=True) as site:
    site.found()
    site.put(KEY, "saved")
    site.kill("c")
    time.sleep(2)
    site.kill("a") if CONTROL else site.stop("a")
    site.kill("b")
    site.start("a"), site.start("c")
    site.vouch_for_roster("c")
    value = site.get(KEY, at="ac", seconds=10)
    judge(value != "saved", f"with two sound members up, the key read {value}")
