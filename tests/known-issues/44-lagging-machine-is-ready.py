"""`/readyz` says that the next machine may be restarted, although this one is far behind its mates.

Its disk takes 50 ms for each sync while 200 MB are written. In the control, its disk is as quick as theirs.
"""

# fails sometimes
# passes: control

import http.client
import json
import os
import re
import subprocess
import sys

from partitions import Site
from rawclient import Conn, put
from verdict import judge

SHIM = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) { if (!access(getenv("SLOW"), F_OK)) usleep(50000); return syscall(SYS_fdatasync, fd); }
"""

with Site() as site:
    shim = site.dir + "/shim.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM, text=True, check=True)
    for i in range(3):
        site.start(i, env={"LD_PRELOAD": shim, "SLOW": f"{site.dir}/slow-{i}"})
    site.until(lambda: site.cli("init").returncode == 0, "the cluster was not founded")
    site.until_well()
    site.cli("hold", "moves", "1h", check=True)
    leader = site.node_at(json.loads(site.cli("locate", "k", "--json", check=True).stdout)["leader"])
    slow, conn = (leader + 1) % 3, Conn(site.port + leader)
    if "control" not in sys.argv:
        open(f"{site.dir}/slow-{slow}", "w").close()

    def is_ready():
        probe = http.client.HTTPConnection(site.address(slow), timeout=10)
        probe.request("GET", "/readyz")
        return probe.getresponse().status == 200

    for megabyte in range(200):
        conn.many([put(b"k%03d-%03d" % (megabyte, n), os.urandom(8192)) for n in range(128)])
        if megabyte % 10 == 9 and is_ready():
            lag = re.search(rf"{site.address(slow)} is behind .*? MiB", site.cli("status").stdout)
            if lag and is_ready():
                judge(True, f"`/readyz` succeeded before and after `status` said that {lag[0]}")
    judge(False, "`/readyz` never succeeded while the machine was far behind")
