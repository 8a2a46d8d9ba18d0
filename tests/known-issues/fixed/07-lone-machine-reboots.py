"""A real cluster of one loses power. It must serve again with no operator, unless its --join names a silent machine.

  alone       Its --join names only itself.
  late-seed   It also names a spare that is down. It must refuse, and then serve once the spare has started.
  vouched     The spare never starts. It must refuse, and then serve after the word that `status` asks for.
  crash       The spare never starts, but only the process was killed. It must serve.
"""

# passes: alone
# passes: late-seed
# passes: vouched
# passes: crash

import sys

from computers import Site
from verdict import judge

CASE, KEY = sys.argv[1], "7/1798761600000000/p"
with Site("ab", watermarks=True) as site:
    site.found("a")
    site.put(KEY, "saved", at="a")
    site.kill("a")
    if CASE != "crash":
        site.reboot("a")
    site.start("a", join=site.address["a"] if CASE == "alone" else site.all)
    answers, expected = [], ["saved"]
    if CASE in ("late-seed", "vouched"):
        site.until(lambda: "It waits for these machines" in site.log("a"), "it did not name its silent seed")
        # A second start must not take the first one's mark for proof.
        site.get(KEY, at="a", seconds=2), site.kill("a"), site.start("a")
        answers, expected = [site.get(KEY, at="a", seconds=3)], ["refused", "saved"]
    if CASE == "late-seed":
        site.start("b")
    if CASE == "vouched":
        said = site.cli("status", at="a").stdout
        print(said)
        if "--join names" in said and "rightlink vouch" in said:
            site.cli("vouch", site.address["a"], at="a")
    answers.append(site.get(KEY, at="a", seconds=20))
    judge(answers != expected, f"the key read {answers}")
