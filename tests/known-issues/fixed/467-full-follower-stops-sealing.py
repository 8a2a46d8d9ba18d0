"""One disk of three is full, and no machine can replace it. Puts go on among keys that have been sealed.

The two sound machines must keep to --cache-mb and 256 MiB.
"""

# passes

import os
import re
import shutil
import subprocess
import urllib.request

from computers import Site
from memory import BEYOND_CACHE_MB, peak_mb_of
from rawclient import Conn, failure, put
from verdict import judge

BOUND_MB = 32 + BEYOND_CACHE_MB


def write(site, keys, value):
    for start in range(0, len(keys), 128):
        puts = [put(key, value) for key in keys[start : start + 128]]
        site.until(lambda puts=puts: not any(map(failure, Conn(12400).many(puts))), "puts were refused", 60)


def segments(site):
    metrics = "".join(urllib.request.urlopen(f"http://{at}/metrics").read().decode() for at in site.address.values())
    return sum(map(float, re.findall(r"^rightlink_segments_sealed_total\S* (\S+)$", metrics, re.MULTILINE)))


with Site() as site:
    small = f"{site.dir}/c"
    os.mkdir(small)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "none", small], check=True)
    try:
        site.found()
        site.until(lambda: site.cli("hold", "balance", "1h").returncode == 0, "the balancing was not held")
        write(site, [b"k%05d" % n for n in range(13_000)], bytes(8192))
        site.until(lambda: segments(site) > 0, "nothing was sealed", 90)
        with open(f"{small}/other", "wb") as other:
            os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(small).free - (8 << 20))
        site.if_lucky(lambda: "is full" in site.cli("status").stdout, "the disk is not full")
        for megabyte in range(300):
            write(site, [b"k00100-%03d-%03d" % (megabyte, n) for n in range(128)], os.urandom(8192))
            if (peak := max(peak_mb_of(site.running[machine]) for machine in "ab")) > BOUND_MB:
                break
    finally:
        subprocess.run(["umount", "-l", small], check=True)
    judge(peak > BOUND_MB, f"a sound node that may take {BOUND_MB} MiB took {peak}, after {megabyte + 1} MiB of puts")
