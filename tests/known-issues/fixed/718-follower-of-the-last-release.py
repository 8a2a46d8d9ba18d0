"""A `backup --follow` of the last release runs on through `upgrade finalize`, after which it cannot read the roster. It would miss
every later table, drop and revocation, so it must end and say what to do. This release then continues its backup.
"""

# passes

import os
import subprocess

from partitions import Site
from verdict import judge

LAST = os.environ["LAST_PROGRAM"]

with Site() as site, Site(13420) as spare:
    place, log = f"{site.dir}/backup", f"{site.dir}/follow.log"
    site.start(0, program=LAST)

    def old(*words):
        return [LAST, *site.command(*words)[1:]]

    site.until(lambda: subprocess.call(old("init")) == 0, "the cluster was not founded")
    site.until_well()
    with open(log, "w") as said:
        follower = subprocess.Popen(old("backup", place, "--follow"), stderr=said)
    try:
        site.until(lambda: "every write" in site.cli("backup", place, "--verify").stdout, "the follower made no point")
        site.stop(0)
        site.start(0)
        site.until(lambda: site.cli("upgrade", "finalize", "--yes").returncode == 0, "the upgrade was not finalized")
        site.cli("table", "create", "loads", "--key", "bytes", check=True)
        site.cli("put", "--table", "loads", "load-1", "truck 7", check=True)
        site.until(lambda: follower.poll() is not None, "the follower ran on")
    finally:
        follower.kill()
        follower.wait()
    with open(log) as said:
        last_words = said.read().splitlines()[-1]
    site.cli("backup", place, "--incremental", check=True)
    spare.found(1)
    spare.cli("restore", place, check=True)
    found = spare.cli("get", "--table", "loads", "load-1").stdout.strip()
judge("must be upgraded" not in last_words or found != "truck 7", f"the follower said {last_words!r}, and the restore gave {found!r}")
