"""A restore takes the revisions as far ahead as the clock of the computer that runs it, here by a day.

Every node's clock is right. The restored cluster is lost too, and the same backup is restored again from a
computer whose clock is right. A key then gets a lower revision than it has had.
In the control the first restore runs on a computer whose clock is right.
"""

# fails always
# passes: control

import json
import os
import subprocess
import sys
import tempfile
import time

from partitions import Site
from verdict import give_up, judge

A_DAY_AHEAD = """#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += 86400;
    return result;
}"""
folder = tempfile.mkdtemp()
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{folder}/ahead.so"], input=A_DAY_AHEAD, text=True, check=True)
AHEAD, BACKUP, KEY = {"LD_PRELOAD": f"{folder}/ahead.so"}, f"{folder}/backup", "1/1790000000000000/claim"
restorer = os.environ | ({} if "control" in sys.argv else AHEAD)


def must(done):
    if done.returncode:
        give_up(done.stderr)
    return done.stdout


def revision(site):
    return int(json.loads(must(site.cli("put", KEY, "taken", "--json")))["revision"])


with Site() as site:
    site.found(3)
    revision(site)
    must(site.cli("backup", BACKUP))
# A restore leaps about a second past its backup.
time.sleep(2)

revisions = []
for env in restorer, os.environ:
    with Site() as site:
        site.found(3)
        must(site.cli("restore", BACKUP, env=env))
        revisions.append(revision(site))
judge(revisions[1] <= revisions[0], "the key had the revision {}, and a later write got {}".format(*revisions))
