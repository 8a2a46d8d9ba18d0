"""A backup is cut short, and the cluster then loses its majority. `backup --partial` is the only way to make that
backup usable.

If the backup's own medium fails its reads for a moment, the command takes the sound parts for damaged, and deletes
them before it has copied anything in their place. The cluster cannot supply them again. In the control no read
fails.
"""

# fails always
# passes: control

import glob
import os
import subprocess
import sys
import time

from partitions import Site, show
from verdict import give_up, judge

CONTROL, RECORDS = "control" in sys.argv, 5000
SHIM = r"""
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int ends(const char *s, const char *end) { return strlen(s) >= strlen(end) && !strcmp(s + strlen(s) - strlen(end), end); }
int open64(const char *path, int flags, ...) {
    if (getenv("FAILS") && ends(path, ".part")) { errno = EIO; return -1; }
    if (getenv("DIES") && ends(path, "manifest.partial")) { static int seen; if (seen++) _exit(137); }
    return syscall(SYS_openat, AT_FDCWD, path, flags, 0600);
}
"""
with Site() as site:
    shim, backup = site.dir + "/shim.so", site.dir + "/backup"
    subprocess.run(["cc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM, text=True, check=True)

    def parts():
        return {os.path.basename(path) for path in glob.glob(backup + "/*.part")}

    site.found(3)
    site.fill(RECORDS)
    site.cli("backup", backup, env=os.environ | {"LD_PRELOAD": shim, "DIES": "1"})
    before = parts()
    if not before or site.cli("backup", backup, "--verify").returncode == 0:
        give_up("the backup was not cut short")
    site.kill(0, 1)
    time.sleep(3)
    show(
        site.cli(
            "backup", backup, "--partial", env=os.environ | {"LD_PRELOAD": shim} | ({} if CONTROL else {"FAILS": "1"})
        )
    )
    show(site.cli("backup", backup, "--partial"))
    judge(
        not before <= parts(),
        f"{len(before - parts())} of {len(before)} sound parts were deleted, and the cluster cannot supply them",
        f"all {len(before)} parts were kept",
    )
