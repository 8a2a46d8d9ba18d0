"""Two disks of three are gone. On the third, a read of one block never returns, and all others work.

Every run of `vouch --accept-loss` stops at that leaf and exits with 4, and `status` gives the same command again.
All the keys to the right of it stay refused, although they can be read. A block that fails its reads at once is
passed over instead (the control).
"""

# fails always
# passes: control

import base64
import glob
import os
import subprocess
import sys
import time

from partitions import Site, show
from verdict import give_up, judge

CONTROL, RECORDS, RUNS = "control" in sys.argv, 10000, 3
SHIM = r"""
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_bad(int fd, size_t n, long at) {
    char link[64], path[4096]; long block; FILE *file = fopen(getenv("BAD"), "r");
    if (!file) return 0;
    int known = fscanf(file, "%ld", &block) == 1; fclose(file);
    sprintf(link, "/proc/self/fd/%d", fd);
    long len = readlink(link, path, sizeof path);
    return known && len > 6 && !memcmp(path + len - 6, "/pages", 6) && at <= block && block < at + (long)n;
}
ssize_t pread64(int fd, void *b, size_t n, long at) {
    while (is_bad(fd, n, at)) { if (getenv("FAILS")) { errno = EIO; return -1; } usleep(200000); }
    return syscall(SYS_pread64, fd, b, n, at);
}
ssize_t preadv2(int fd, const void *v, int n, long at, int flags) { errno = EAGAIN; return -1; }  /* Nothing is in the system's cache. */
ssize_t preadv64v2(int fd, const void *v, int n, long at, int flags) { errno = EAGAIN; return -1; }
"""
with Site() as site:
    shim, bad = site.dir + "/shim.so", site.dir + "/bad"
    subprocess.run(["cc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM, text=True, check=True)
    site.found(3)
    site.cli("hold", "moves", "1h")
    values = [base64.b64encode(os.urandom(300)).decode() for _ in range(RECORDS)]
    site.cli("import", input="".join(f"1,{n},p,{value}\n" for n, value in enumerate(values)), check=True)
    time.sleep(12)  # A checkpoint takes the records from the log to the pages.
    site.kill(0, 1, 2)
    (pages,) = glob.glob(site.data(2) + "/data-*/pages")
    contents = open(pages, "rb").read()
    block = next(
        (at for value in values[RECORDS // 10 :][:50] if (at := contents.find(value[100:130].encode())) >= 0), None
    )
    if block is None:
        give_up("the record is in no page")
    open(bad, "w").write(str(block))
    with open(pages) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    site.start(2, env={"LD_PRELOAD": shim, "BAD": bad} | ({"FAILS": "1"} if CONTROL else {}))
    site.start(3, 4, join=[2])
    time.sleep(3)

    exits = []
    while len(exits) < RUNS and 0 not in exits:
        done = site.accept_loss(at=[2])
        exits.append(done.returncode)
    show(done)
    show(site.cli("status", at=[2]))
    samples = range(0, RECORDS, RECORDS // 20)
    served = sum(site.cli("get", f"1/{n}/p", "--timeout", "1s").stdout.strip() == values[n] for n in samples)
    judge(
        served < len(samples) - 2,
        f"one block of the survivor hangs. The runs exited with {exits}, and {served} of {len(samples)} sampled keys are served",
        f"the runs exited with {exits}, and {served} of {len(samples)} sampled keys are served",
    )
