"""While all are up, b is stopped cleanly, and so leaves no token. Then c goes down, and b returns from a reboot. It and a
are two sound members, but their keys are refused until c returns with its data or an operator vouches.

In the control, c goes down first, so b leaves a token.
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
    if CONTROL:
        site.kill("c"), time.sleep(2), site.stop("b")
    else:
        site.stop("b"), time.sleep(2), site.kill("c")
    site.reboot("b")
    site.start("b")
    value = site.get(KEY, at="ab", seconds=10)
    judge(value != "saved", f"with two sound members up, the key read {value}")
