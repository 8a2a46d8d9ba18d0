"""Three machines all have the last one as their `--join`, under another name than it advertises. The power fails as
soon as `init` has made one of them a member, and all three return. They must serve with no operator.
"""

# passes

import os
import subprocess
import time
from pathlib import Path

from computers import Site
from rawclient import BIN
from verdict import give_up, judge

with Site(watermarks=True) as site:
    seed = site.address["c"].replace("127.0.0.1", "localhost")
    # Slow syncs make the time between the first member and the second long enough to aim at.
    library, source = f"{site.dir}/slow.so", Path(__file__).parent / "../support/slow-sync.c"
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    os.environ.update(LD_PRELOAD=library, SYNC_MS="200")
    for machine in "abc":
        site.start(machine, join=seed)
    del os.environ["LD_PRELOAD"]
    site.until(lambda: all("waiting to join" in site.log(machine) for machine in "abc"), "a node did not start")

    init = subprocess.Popen([BIN, "init", "--cluster", site.all, "--timeout", "30s"])
    members = lambda: list(Path(site.dir).glob("?/identity"))
    while not members() and init.poll() is None:
        time.sleep(0.01)
    init.kill(), site.kill(*"abc")
    if len(members()) != 1:
        give_up(f"{len(members())} machines were members when the power failed")

    site.reboot(*"abc")
    for machine in "abc":
        site.start(machine, join=seed)
    value = site.get("7/1/p", seconds=30)
    judge(value != "absent", f"with all three founders back, a lookup gave {value!r}")
