"""A machine starts on a copy of its disk from when it was the whole cluster. It must give no old value, and must not
acknowledge a write that the cluster then lacks.

  paused    The other machines are paused as it starts.
  drained   They are up, but the machine was drained, so none of them calls it.
"""

# passes: paused
# passes: drained

import sys
import time

from computers import Site
from verdict import judge

IS_DRAINED, KEY, OTHER_KEY = "drained" in sys.argv, "7/1798761600000000/p", "7/1798761600000000/q"
with Site("abcd") as site:
    site.found("a")
    site.put(KEY, "old", at="a")
    site.copy("a", "copy")
    for machine in "bcd":
        site.start(machine)
    time.sleep(4), site.until_well()
    site.put(KEY, "new")
    if IS_DRAINED:
        site.cli("drain", site.address["a"], timeout=90)
        site.until(lambda: site.running["a"].poll() is not None, "the drained machine did not stop")
        time.sleep(3)

    site.kill("a"), site.reboot("a"), site.copy("copy", "a")
    if not IS_DRAINED:
        site.pause(*"bcd")
    site.start("a")
    time.sleep(12 if IS_DRAINED else 3)
    values = {site.get(KEY, at="a"), *(site.get(KEY) for _ in range(10 * IS_DRAINED))}
    is_acknowledged = site.cli("put", OTHER_KEY, "saved", "--timeout", "2s", at="a").returncode == 0
    site.resume(*"bcd")
    time.sleep(3)
    is_lost = is_acknowledged and site.get(OTHER_KEY, at="bcd", seconds=10) != "saved"
    judge(values - {"new", "refused"} or is_lost, f"the key read {values}, and {int(is_lost)} writes were lost")
