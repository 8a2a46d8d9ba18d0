"""The parcel index is built over sealed scans of many depots, and a retention then expires them, beside a light load.

No request may fail, and each node must keep to --cache-mb and 256 MiB.
"""

# passes

import re
import struct
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from memory import MeasuredSite
from rawclient import put
from verdict import judge

DEPOTS, RECORDS = 400, 400_000
IN_2020 = 1_600_000_000_000_000
WORKLOAD = ["bench", "--beside-real-records", "--depots", DEPOTS, "--zipf", 0, "--timeout", "60s"]


def segments(site):
    metrics = "".join(urllib.request.urlopen(f"http://{at}/metrics").read().decode() for at in site.address.values())
    return sum(map(float, re.findall(r"^rightlink_segments_sealed_total\S* (\S+)$", metrics, re.MULTILINE)))


def build_and_expire(site):
    site.cli("set", "parcel-index", "on", "--timeout", "60s", check=True)
    site.cli("set", "retention", "1d", "--depots", f"1-{DEPOTS}", "--yes", "--timeout", "60s", check=True)
    old = ["count", "--depots", f"1-{DEPOTS}", "--until", "2021-01-01"]
    site.until(lambda: site.cli(*old).stdout.strip() == "0", "the scans did not expire", 120)


with MeasuredSite(cache_mb=32, library="slow-sync.c") as site, ThreadPoolExecutor() as pool:
    site.found()
    conn = site.connect("a")
    for depot in range(1, DEPOTS + 1):
        for first in range(0, RECORDS // DEPOTS, 250):
            keys = [struct.pack(">IQ", depot, IN_2020 + n) + b"P%d" % n for n in range(first, first + 250)]
            site.write(conn, [put(key, bytes(2000)) for key in keys])
    site.if_lucky(lambda: segments(site) >= DEPOTS // 3, "too little was sealed", 150)
    work, failures = pool.submit(build_and_expire, site), []
    while not work.done():
        load = site.cli(*WORKLOAD, "--rate", 200, "--duration", "5s")
        failures += [load.stderr] if load.returncode else []
    work.result()
    peak = max(map(site.peak_mb, site.address))
    judge(failures or peak > site.bound_mb, f"a node took {peak} MiB of {site.bound_mb}. Failures: {failures}")
