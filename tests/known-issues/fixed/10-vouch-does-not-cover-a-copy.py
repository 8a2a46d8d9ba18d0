"""While c is down, a crashes and is moved to another computer with an exact copy of its disk. `vouch` must refuse that disk, and
no write may be confirmed, since the first computer can start its node again and serve with c.

In the control, c is up during the move, so the copy takes over and the original is fenced.
"""

# passes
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
    site.kill(*("a" if CONTROL else "ca"))
    site.copy("a", "a2"), site.start("a2", computer="second")
    time.sleep(3)
    if CONTROL:
        site.until_well(), site.kill("c")
        site.put(KEY, "new")
    else:
        word = site.cli("vouch", site.address["a"])
        if "has no watermark that fits it" not in word.stderr or word.returncode != 3:
            judge(True, "vouch did not refuse the copy: " + word.stderr)
        if site.cli("put", KEY, "lost", "--timeout", "2s").returncode != 3:
            judge(True, "a put was not refused")
    confirmed = "new" if CONTROL else "old"
    site.kill("a2"), site.pause("b")
    site.start("a"), site.start("c")
    if not CONTROL:  # There the copy has become the elector, so the original makes no majority.
        site.await_restart_check()
    print("get, with the first a back and b paused:", during := site.get(KEY, at="ac", seconds=10))
    site.resume("b")
    time.sleep(4)
    if site.running["a"].poll() is not None:
        site.kill("a"), site.start("a2", computer="second")
    print("get, with b back:", after := site.get(KEY, seconds=15), "; status:", site.verdict())
    judge(during not in (confirmed, "refused") or after != confirmed, f"the key read {during}, and then {after}")
