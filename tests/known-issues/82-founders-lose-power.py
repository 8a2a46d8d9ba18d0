"""All three founders lose power just after `init`, before their first sync. Nothing has been acknowledged, and all of
them return. The cluster then waits for an operator.

In the control, the power fails once the cluster is well.
"""

# fails sometimes
# passes: control

import os
import subprocess
import sys
import time
from pathlib import Path

from computers import Site
from rawclient import BIN
from verdict import give_up, judge

with Site(watermarks=True) as site:
    # Slow syncs make the first moments last long enough to aim at.
    library = f"{site.dir}/slow.so"
    subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).parent / "support/slow-sync.c", "-o", library], check=True)
    os.environ.update(LD_PRELOAD=library, SYNC_MS="0" if "control" in sys.argv else "300")
    for machine in "abc":
        site.start(machine)
    del os.environ["LD_PRELOAD"]
    site.until(lambda: all("init" in site.cli("status", at=m).stderr for m in "abc"), "the founders did not start")
    init = subprocess.Popen([BIN, "init", "--cluster", site.all, "--timeout", "60s"])
    deadline = time.time() + 30
    while not all(Path(site.dir, machine, "identity").exists() for machine in "abc"):
        if time.time() > deadline:
            give_up("the cluster was not founded")
        time.sleep(0.005)
    if "control" in sys.argv:
        site.until_well()
    site.kill(*"abc"), site.reboot(*"abc"), init.kill()
    for machine in "abc":
        site.start(machine)
    value = site.get("7/1798761600000000/p", seconds=15)
    print(status := site.cli("status").stdout)
    if "3 of 3 machines up" not in status:
        give_up("not all the founders returned" + site.log("a"))
    judge(value == "refused" and "vouch" in status, f"with all the founders back, a lookup was {value}")
