"""A backup is restored twice, and one clock is wrong by a day. Each time, a write must get a greater revision than before.

- With no argument, the computer that first restores is ahead. `alone` does that with clusters of one machine.
- `slow` and `fast` have the wrong clock on a node of the first restored cluster, while another node is down.
- `proxy` restores through a proxy.

In the control every clock is right.
"""

# passes
# passes: slow
# passes: slow proxy
# passes: fast

import json
import os
import subprocess
import sys
import tempfile
import time

from partitions import Site
from verdict import give_up, judge

WRONG_CLOCK = """#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += OFFSET;
    return result;
}"""
folder = tempfile.mkdtemp()
offset = f"-DOFFSET={-86400 if 'slow' in sys.argv else 86400}"
subprocess.run(["cc", offset, "-shared", "-fPIC", "-xc", "-", "-o", f"{folder}/clock.so"], input=WRONG_CLOCK, text=True, check=True)
BACKUP, KEY = f"{folder}/backup", "1/1790000000000000/claim"
WRONG = {} if "control" in sys.argv else {"LD_PRELOAD": f"{folder}/clock.so"}
NODES = 1 if "alone" in sys.argv else 3


def must(done):
    if done.returncode:
        give_up(done.stderr)
    return done.stdout


def revision(site):
    return int(json.loads(must(site.cli("put", KEY, "taken", "--json")))["revision"])


with Site() as site:
    site.found(3)
    revisions = [revision(site)]
    must(site.cli("backup", BACKUP))
# A restore leaps about a second past its backup.
time.sleep(2)

for is_first in True, False:
    with Site() as site:
        has_wrong_node = is_first and bool({"slow", "fast"} & set(sys.argv))
        site.start(0, env=WRONG if has_wrong_node else {})
        site.start(*range(1, NODES))
        site.until(lambda: site.cli("init").returncode == 0, "the cluster was not founded")
        site.until_well()
        if has_wrong_node:
            site.stop(2)
            # Its last report of its clock must have ceased to count.
            time.sleep(3)
        through = list(site.running)
        if "proxy" in sys.argv:
            site.running[9] = subprocess.Popen(site.command("proxy", "--listen", site.address(9)))
            through = [9]
            site.until(lambda: site.cli("get", KEY, at=[9]).returncode == 1, "the proxy did not serve")
        must(site.cli("restore", BACKUP, at=through, env=os.environ | (WRONG if is_first and not has_wrong_node else {})))
        revisions.append(revision(site))
judge(not revisions[0] < revisions[1] < revisions[2], f"three writes of the key got the revisions {revisions}")
