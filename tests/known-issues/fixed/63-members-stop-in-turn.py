"""While c is down, a is stopped cleanly. Then b goes down, and a and c return. They are two sound members with their marks,
and must serve with no word for a disk.
"""

# passes

import time

from computers import Site
from verdict import judge

KEY = "7/1798761600000000/p"
with Site(watermarks=True) as site:
    site.found()
    site.put(KEY, "saved")
    site.kill("c")
    time.sleep(2)
    site.stop("a")
    site.kill("b")
    site.start("a"), site.start("c")
    site.await_restart_check()
    value = site.get(KEY, at="ac", seconds=10)
    judge(value != "saved", f"with two sound members up, the key read {value}")
