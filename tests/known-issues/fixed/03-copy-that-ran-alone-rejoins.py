"""A copy of a machine's disk from when it was the whole cluster runs without its watermark, out of the others'
reach, is wrongly vouched for, and takes writes. It then rejoins with its watermark. What it committed alone must displace nothing.
"""

# passes

import time

from computers import Site
from verdict import judge

KEY, RECORDS, OFFERED = "7/1798761600000000/p", 10, 60
with Site(watermarks=True) as site:
    site.found("a", "--leaf-records", 16)
    for n in range(40):
        site.put(f"7/1798761600000001/{n}", "filler", at="a")
    site.put(KEY, "old", at="a")
    site.copy("a", "copy")
    site.start("b"), site.start("c")
    time.sleep(3), site.until_well()
    # After a restart, the watermark is ahead of the copy.
    site.stop("a"), site.start("a")
    time.sleep(3), site.until_well()
    site.put(KEY, "new")
    for n in range(RECORDS):
        site.put(f"{KEY}{n}", "saved")
    # The real log outgrows the copy's, by writes to another leaf.
    for n in range(150):
        site.put("7/1798761600000001/9", str(n))
    time.sleep(1)

    site.kill("a"), site.reboot("a"), site.copy("copy", "a")
    site.pause("b", "c")
    site.start("a", computer="without-the-watermark", join=site.address["a"])
    site.until(lambda: site.cli("vouch", site.address["a"], at="a").returncode == 0, "the copy took no word")
    for n in range(OFFERED):
        site.put("7/1798761600000001/8", str(n), at="a")
    site.kill("a")
    site.resume("b", "c")
    values = {site.get(KEY, at="bc", seconds=10)}

    site.start("a")
    deadline = time.time() + 20
    while time.time() < deadline:
        site.cli("put", "8/1798761600000000/p", "later", "--timeout", "1s")
        values.add(site.get(KEY))
        time.sleep(0.2)
    kept = site.cli("scan", "--from", "7", "--to", "8").stdout.count("saved")
    panicked = [machine for machine in "abc" if "panic" in site.log(machine)]
    judge(
        values - {"new", "refused"} or kept != RECORDS or panicked,
        f"the key read {values}, {kept} of {RECORDS} records were kept, and {len(panicked)} machines panicked",
    )
