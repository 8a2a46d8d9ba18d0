"""Four machines are two pairs, and each has only its partner as its `--join`. The power fails as soon as `init` has
made one of them a member, and all four return. They must serve with no operator.

The seeds of the other pair are in no cluster, so only their drafts tell them to follow that member's calls. With
`linked`, that pair also names the first machine.
"""

# passes
# passes: linked

import os
import subprocess
import sys
import time
from pathlib import Path

from computers import Site
from rawclient import BIN
from verdict import give_up, judge

SEEDS = {"a": "b", "b": "a", "c": "da", "d": "ca"} if "linked" in sys.argv else {"a": "b", "b": "a", "c": "d", "d": "c"}


def start_all(site):
    for machine, seeds in SEEDS.items():
        site.start(machine, join=",".join(site.address[seed] for seed in seeds))


with Site("abcd", watermarks=True) as site:
    # Slow syncs make the time between the first member and the next long enough to aim at.
    library, source = f"{site.dir}/slow.so", Path(__file__).parent / "../support/slow-sync.c"
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    os.environ.update(LD_PRELOAD=library, SYNC_MS="200")
    start_all(site)
    del os.environ["LD_PRELOAD"]
    site.until(lambda: all("waiting to join" in site.log(machine) for machine in SEEDS), "a node did not start")

    init = subprocess.Popen([BIN, "init", "--cluster", site.all, "--timeout", "30s"])
    members = lambda: [path.parent.name for path in Path(site.dir).glob("?/identity")]
    while not members() and init.poll() is None:
        time.sleep(0.01)
    init.kill(), site.kill(*SEEDS)
    if not members() or not set(members()) <= set("ab"):
        give_up(f"the members were {members()} when the power failed")

    site.reboot(*SEEDS)
    start_all(site)
    value = site.get("7/1/p", seconds=15)
    print(site.log("c"))
    judge(value != "absent", f"with all four founders back, a lookup gave {value!r}")
