"""A cluster is lost, and goes on with clocks that are wrong by an hour. The command may refuse until they are set right. Each
write of a key must get a greater revision than the one before.

- `spares` forks a survivor that has missed a write, with two slow spares.
- `fast` does so with one fast spare. That cluster is lost too, and an earlier backup is restored.
- `unfinalized` restores into a slow cluster of format 9.
"""

# passes: spares
# passes: fast
# passes: unfinalized

import json
import os
import subprocess
import sys
import tempfile
import time

from clocks import ahead_by
from partitions import Site, show
from verdict import judge

BACKUP, PREVIOUS, VARIANT = f"{tempfile.mkdtemp()}/backup", os.environ["PREVIOUS_PROGRAM"], sys.argv[1]
WRONG = ahead_by(3600 if VARIANT == "fast" else -3600)
revisions = []


def write(site: Site) -> None:
    said = site.until(lambda: site.cli("put", "1/1790000000000000/claim", "taken", "--json").stdout, "no put succeeded")
    revisions.append(int(json.loads(said)["revision"]))


def insist(site: Site, words: list[str], wrong: list[int], flags: tuple[str, ...] = ()) -> None:
    """Starts the `wrong` nodes, and runs the command until it succeeds. If it asks for that, their clocks are set right."""

    def attempt() -> bool:
        show(done := site.cli(*words))
        if "the clocks disagree" in done.stderr:
            site.stop(*wrong)
            site.start(*wrong, flags=flags)
        return bool(done.returncode == 0)

    site.start(*wrong, flags=flags, env=WRONG)
    site.until(attempt, "the command did not succeed", seconds=90)


with Site() as site:
    site.found(3)
    write(site)
    cluster = site.status()["cluster"]
    show(site.cli("backup", BACKUP))
    site.kill(2)
    # A recovery leaps about a second past what has survived.
    time.sleep(6)
    write(site)
    site.kill(0, 1)
    if VARIANT != "unfinalized":
        leave, spares = ("--leave-cluster", cluster), [3] if VARIANT == "fast" else [3, 4]
        site.start(2, flags=leave)
        insist(site, ["fork", *map(site.address, [2, *spares]), "--cluster-id", cluster, "--yes"], spares, leave)
        write(site)

with Site() as site:
    if VARIANT == "fast":
        # Even with true clocks, the fork's recovery has taken its revisions about a second ahead.
        time.sleep(6)
        site.found(3)
        insist(site, ["restore", BACKUP], [])
        write(site)
    elif VARIANT == "unfinalized":
        site.start(0, program=PREVIOUS, env=WRONG)
        init = [PREVIOUS, *site.command("init")[1:]]
        site.until(lambda: subprocess.run(init, capture_output=True).returncode == 0, "the cluster was not founded")
        site.stop(0)
        insist(site, ["restore", BACKUP], [0])
        write(site)
judge(revisions != sorted(set(revisions)), f"the writes of the key got the revisions {revisions}")
