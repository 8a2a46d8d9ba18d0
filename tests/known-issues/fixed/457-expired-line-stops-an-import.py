"""While the roster's group is down, a few expired lines must not stop an import into a range that serves.

In the control the same machines are down, and no line has expired.
"""

# passes
# passes: control

import sys
import time

from partitions import Site
from verdict import fail, give_up, judge

LINES, NOW = 200_000, time.time_ns() // 1000
EXPIRED = range(0, 0 if "control" in sys.argv else LINES, 1000)

with Site() as site:
    site.found(7, flags=["--shards", "1"])
    if site.cli("set", "retention", "1h", "--depots", "1", "--yes").returncode:
        fail("the retention was not set")
    site.kill(2, 3, 4, 5, 6)
    time.sleep(6)
    if "The roster's group is not serving" not in site.cli("status").stdout or site.cli("get", f"1/{NOW}/p").returncode != 1:
        give_up("the roster's group serves, or the depot's does not")
    began = time.monotonic()
    done = site.cli("import", input="".join(f"1,{NOW + n - 10**10 * (n in EXPIRED)},p,v\n" for n in range(LINES)))
    took, sound = time.monotonic() - began, LINES - len(EXPIRED)
    stored = int(site.ask("count", "--from", f"1/{NOW}").stdout)
judge(stored != sound, f"`import` stored {stored} of {sound} sound lines, and exited with {done.returncode} after {took:.0f} s")
