"""Most clocks are wrong by an hour when a command takes revisions to the time of day, but one is true. The command may refuse until they
are set right. Each write of a key must get a greater revision than the one before.

The survivor and the backup have both missed a restore, so `slow` clocks fall below the lost revisions. After `fast` ones, that cluster is
lost too, and the backup is restored into a sound one.

- `restore` has the true clock on one of the new cluster's machines. With `proxy` it goes through one. With `outside` that machine has just
  joined.
- `fork` has it on a spare, and `finalize` on a machine of a cluster that is upgraded.
- `recovery` has it on the machines. With `trusted` it is the computer's, and the operator says so.
"""

# passes: restore fast
# passes: restore slow
# passes: restore fast proxy
# passes: restore fast outside
# passes: fork fast
# passes: finalize fast
# passes: recovery slow
# passes: recovery slow trusted

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable

from clocks import ahead_by
from partitions import Site, show
from verdict import judge

WORDS, BACKUP, KEY = set(sys.argv[1:]), f"{tempfile.mkdtemp()}/backup", "1/1790000000000000/claim"
WRONG = {} if "control" in WORDS else ahead_by(3600 if "fast" in WORDS else -3600)
revisions: list[int] = []


def write(site: Site) -> None:
    said = site.until(lambda: site.cli("put", KEY, "taken", "--json").stdout, "no put succeeded")
    revisions.append(int(json.loads(said)["revision"]))


def insist(site: Site, words: Callable[[], list[str] | None], wrong: Iterable[int] = (), flags: tuple[str, ...] = ()) -> None:
    """Runs a command until it succeeds, at first by the wrong clock. If it asks for that, this and the `wrong` nodes' are set right."""
    clock, further = dict({} if "trusted" in WORDS else WRONG), []

    def attempt() -> bool:
        if not (command := words()):
            return False
        show(done := site.cli(*command, *further, env=os.environ | clock))
        if "trusted" in WORDS and "--trust-clock" in done.stderr:
            further.append("--trust-clock")
        elif "the clocks disagree" in done.stderr:
            clock.clear()
            site.stop(*wrong)
            site.start(*wrong, flags=flags)
        return bool(done.returncode == 0)

    site.until(attempt, "the command did not succeed", seconds=120)


def succeed(site: Site, *words: str) -> None:
    site.until(lambda: site.cli(*words).returncode == 0, f"`{words[0]}` failed", seconds=60)


with Site() as site:
    site.found(3)
    write(site)
    cluster = site.status()["cluster"]
    succeed(site, "backup", BACKUP)
    # The time of day must get ahead of where the backup, or a recovery of so young a cluster, would take the revisions.
    time.sleep(30 if "recovery" in WORDS else 4)
    site.kill(2)
    succeed(site, "restore", BACKUP, "--merge")
    write(site)
    site.kill(0, 1)
    if "recovery" in WORDS:
        for node in 0, 1:
            shutil.rmtree(site.data(node))
        site.start(0, 1, 2, env=WRONG if "trusted" in WORDS else {})
        insist(site, site.advice)
        write(site)
    elif "fork" in WORDS:
        leave = ("--leave-cluster", cluster)
        site.start(2, 3, flags=leave, env=WRONG)
        site.start(4, flags=leave)
        insist(site, lambda: ["fork", *map(site.address, [2, 3, 4]), "--cluster-id", cluster, "--yes"], [2, 3], leave)
        write(site)

with Site() as site:
    if "restore" in WORDS:
        wrong, through = range(3 if "outside" in WORDS else 2), []
        site.start(*wrong, env=WRONG)
        site.start(*range(len(wrong), 3))
        succeed(site, "init")
        site.until_well()
        if "outside" in WORDS:
            site.start(3, join=[0])
            site.until(lambda: site.cli("status", at=[3]).returncode == 0, "the machine did not join")
        if "proxy" in WORDS:
            proxy, through = subprocess.Popen(site.command("proxy", "--listen", site.address(9))), ["--cluster", site.address(9)]
        insist(site, lambda: ["restore", BACKUP, "--timeout=1s", *through], wrong)
        write(site)
        if through:
            proxy.kill()
    elif "finalize" in WORDS:
        previous = os.environ["PREVIOUS_PROGRAM"]
        site.start(0, 1, 2, program=previous)
        init = [previous, *site.command("init")[1:]]
        site.until(lambda: subprocess.run(init, capture_output=True).returncode == 0, "the cluster was not founded")
        site.until_well()
        succeed(site, "restore", BACKUP)
        for node in range(3):
            site.stop(node), site.start(node, env=WRONG if node < 2 else {}), site.until_well()
        insist(site, lambda: ["upgrade", "finalize", "--yes"], [0, 1])
        write(site)

if "fast" in WORDS:
    with Site() as site:
        # Even with true clocks, a fork's recovery takes revisions about a second ahead.
        time.sleep(6)
        site.found(3)
        succeed(site, "restore", BACKUP)
        write(site)
judge(revisions != sorted(set(revisions)), f"the writes of the key got the revisions {revisions}")
