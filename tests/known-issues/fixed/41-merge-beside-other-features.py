"""A survivor misses some writes, the other two disks are lost, and a backup is merged after the recovery. Nothing may be lost.

- `restore`: the survivor has also missed a restore, which took the revisions to the time of day (bug 456).
- `resumed`: another backup began before the loss, was finished after the recovery, and is merged too.
- `expired`: the merge deletes a key on each side of expired scans, which a newer backup must keep.
- `plain` and `undelete`: the recovery leaves the cluster empty, and an earlier backup is restored first, in that manner.
- `fork`: the cluster is forked between the recovery and the merge.

With `control`, the restore is left out, the other backup is not interrupted, only one key is deleted, the earlier backup is merged, or
there is no fork.
"""

# passes: restore
# passes: resumed
# passes: expired
# passes: plain
# passes: undelete
# passes: fork

import json
import os
import re
import shutil
import subprocess
import sys
import time

from partitions import Site, show
from verdict import give_up, judge

CONTROL = "control" in sys.argv
NOW = time.time_ns() // 1000


def insist(site, *words):
    def attempt():
        done = site.cli(*words)
        return done if done.returncode == 0 else None

    return site.until(attempt, f"`{words[0]}` failed", seconds=60).stdout


def leave_behind(site):
    site.until_well()
    time.sleep(2)
    site.kill(2)
    insist(site, "count")


def recover(site):
    site.kill(0, 1)
    for node in 0, 1:
        shutil.rmtree(site.data(node))
    site.start(0, 1, 2)
    show(site.accept_loss())
    site.until_well()


def missed_restore(site, backup, other):
    def write():
        return int(json.loads(insist(site, "put", "claim", "taken", "--json"))["revision"])

    write()
    insist(site, "backup", other)
    # The time of day must get ahead of where a recovery would take the revisions of so young a cluster.
    time.sleep(30)
    leave_behind(site)
    if not CONTROL:
        insist(site, "restore", other, "--merge")
    site.fill(100)
    lost = write()
    insist(site, "backup", backup)
    recover(site)
    show(site.cli("restore", backup, "--merge"))
    later, count = write(), site.count()
    judge(later <= lost or count != 101, f"the key's revision went from {lost} to {later}, and {count} of 101 records are there")


def resumed_backup(site, backup, other):
    leave_behind(site)
    site.fill(100)
    insist(site, "backup", backup)
    # The other backup begins at a later revision.
    insist(site, "delete", "absent")
    if CONTROL:
        insist(site, "backup", other)
    else:
        # The disk fails once the backup has begun, and before it has a part.
        os.mkdir(other)
        fail = ["strace", "-f", "-o", "/dev/null", "-e", "trace=fsync", "-e", "inject=fsync:error=EIO:when=4+"]
        show(subprocess.run([*fail, *site.command("backup", other)], capture_output=True, text=True))
        if "begun" not in os.listdir(other) or "manifest" in os.listdir(other):
            give_up(f"the backup was not interrupted: {os.listdir(other)}")
        for name in os.listdir(other):
            if name.endswith(".part"):
                os.remove(f"{other}/{name}")
    recover(site)
    show(site.cli("backup", other))
    for place in backup, other:
        show(site.cli("restore", place, "--merge"))
    count = site.count()
    judge(count != 100, f"{count} of 100 records are there")


def expired_scans(site, backup, other):
    keys, old = [f"{depot}/{NOW}/p" for depot in (1, 2)], NOW - 40 * 86_400_000_000
    for key in *keys, *(f"2/{old}/p{n}" for n in range(10)):
        insist(site, "put", key, "v")
    leave_behind(site)
    for key in keys[CONTROL:]:
        insist(site, "delete", key)
    insist(site, "backup", backup)
    recover(site)
    insist(site, "backup", other, "--incremental")
    insist(site, "set", "retention", "10d", "--depots", "1-2", "--yes")
    site.until(lambda: insist(site, "backup", other, "--incremental") and site.count() == 2, "nothing expired", seconds=90)
    show(site.cli("restore", backup, "--merge"))
    insist(site, "backup", other, "--incremental")
    kept = int(re.search(r"holds (\d+) record", insist(site, "backup", other, "--verify"))[1]) - CONTROL
    judge(kept != 10, f"the newer backup has {kept} of the 10 expired scans")


def earlier_backup_first(site, backup, other):
    leave_behind(site)
    for words in "put kept first", "put deleted v", f"backup {other}", "put kept second", "delete deleted", f"backup {backup}":
        insist(site, *words.split())
    recover(site)
    flags = ["--merge"] if CONTROL else ["--merge", "--undelete"] if "undelete" in sys.argv else []
    insist(site, "restore", other, *flags)
    show(site.cli("restore", backup, "--merge"))
    records = insist(site, "scan").split()
    judge(records != ["kept", "second"], f"the cluster has {records}")


def forked(site, backup, _):
    leave_behind(site)
    site.fill(100)
    insist(site, "backup", backup)
    recover(site)
    if not CONTROL:
        cluster = site.status()["cluster"]
        site.stop(0, 1, 2)
        site.start(2, flags=("--leave-cluster", cluster))
        insist(site, "fork", site.address(2), "--cluster-id", cluster, "--yes")
    insist(site, "restore", backup, "--merge", "--doubtful", "replace")
    count = site.count()
    judge(count != 100, f"{count} of 100 records are there")


with Site() as site:
    site.found(3)
    cases = {
        "restore": missed_restore,
        "resumed": resumed_backup,
        "expired": expired_scans,
        "plain": earlier_backup_first,
        "undelete": earlier_backup_first,
        "fork": forked,
    }
    next(case for name, case in cases.items() if name in sys.argv)(site, f"{site.dir}/backup", f"{site.dir}/other")
