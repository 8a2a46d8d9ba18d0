"""A cluster is backed up, and then all its clocks jump a day ahead while one member is down. It takes a write, and is lost. A later
write of the key must get a greater revision, whatever way the records come back.

- `restore` restores the backup into a new cluster, and `fork` forks the member that was down.
- `recovery` accepts the loss while every machine's clock is a day behind. With `--trust-clock` it must not wait for them.
- `upgraded` does that in a cluster that `49cb1986` has founded.
"""

# passes: restore
# passes: fork
# passes: recovery
# passes: recovery upgraded

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time

from clocks import ahead_by
from partitions import Site, show
from verdict import judge

BACKUP, revisions = f"{tempfile.mkdtemp()}/backup", []


def write(site):
    said = site.until(lambda: site.cli("put", "1/1790000000000000/claim", "taken", "--json").stdout, "no put succeeded")
    revisions.append(int(json.loads(said)["revision"]))


def insist(site, *words):
    site.until(lambda: site.cli(*words).returncode == 0, f"`{words[0]}` failed", seconds=60)


with Site() as site:
    if "upgraded" in sys.argv:
        previous = os.environ["PREVIOUS_PROGRAM"]
        site.start(0, 1, 2, program=previous)
        init = [previous, *site.command("init")[1:]]
        site.until(lambda: subprocess.run(init, capture_output=True).returncode == 0, "the cluster was not founded")
        for node in range(3):
            write(site), site.stop(node), site.start(node), site.until_well()
        write(site)
        insist(site, "upgrade", "finalize", "--yes")
    else:
        site.found(3)
    write(site)
    cluster = site.status()["cluster"]
    insist(site, "backup", BACKUP)
    site.kill(2)
    for node in 0, 1:
        site.stop(node), site.start(node, env=ahead_by(86400))
    time.sleep(2)
    write(site)
    site.kill(0, 1)
    if "fork" in sys.argv:
        site.start(2, flags=("--leave-cluster", cluster))
        insist(site, "fork", site.address(2), "--cluster-id", cluster, "--yes")
        write(site)
    elif "recovery" in sys.argv:
        for node in 0, 1:
            shutil.rmtree(site.data(node))
        site.start(0, 1, 2, env=ahead_by(-86400))
        show(site.accept_loss(flags=["--trust-clock"]))
        write(site)

if "restore" in sys.argv:
    with Site() as site:
        site.found(3)
        insist(site, "restore", BACKUP)
        write(site)
judge(revisions != sorted(set(revisions)), f"the writes of the key got the revisions {revisions}")
