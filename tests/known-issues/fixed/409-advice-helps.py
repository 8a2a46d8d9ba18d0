"""The command that a message prints must help.

vouch   Two of five machines return from a power cut, so no word can make a group serve.
drain   Two of six machines are gone, and one of them cannot be drained alone.
"""

# passes: vouch
# passes: drain

import re
import sys
import time

from computers import Site
from verdict import fail, judge

if sys.argv[1] == "vouch":
    with Site("abcde", watermarks=True) as site:
        site.found()
        site.put("17/1/p", "belt")
        site.kill(*"abcde")
        site.reboot(*"abcde")
        site.start("a"), site.start("b")
        site.until(lambda: "rightlink fork" in site.cli("status").stdout, "status did not offer a fork")
        time.sleep(5)
        said = site.cli("status").stdout
        judge("rightlink vouch 127" in said, said)

with Site("abcdef") as site:
    site.found()
    site.kill(*"af")
    time.sleep(8)
    if recovery := re.search(r"`rightlink (vouch --accept-loss [^`]*) --cluster-id", site.cli("status").stdout):
        site.cli(*recovery[1].split(), "--yes", check=True)
    said = site.cli("drain", site.address["a"]).stderr
    if "cannot drain" not in said:
        fail(said)
    advice = re.search(r"`rightlink (drain [^`]*)`", said)
    judge(not advice or site.cli(*advice[1].split()).returncode != 0, said)
