"""A cluster of one loses power. It cannot have grown, so it must serve again with no operator.

  alone        Its --join names only itself.
  silent-seed  It also names a machine that is down.
"""

# passes: alone
# passes: silent-seed

import sys

from computers import Site
from verdict import judge

KEY = "7/1798761600000000/p"
with Site("ab", watermarks=True) as site:
    site.found("a")
    site.put(KEY, "saved", at="a")
    site.kill("a"), site.reboot("a")
    site.start("a", join=site.address["a"] if "alone" in sys.argv else site.all)
    value = site.get(KEY, at="a", seconds=20)
    judge(value != "saved", f"the key read {value}")
