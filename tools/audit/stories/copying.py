"""A replica is copied in several passes, which are interrupted while its keys change."""

import hashlib
import random
from time import sleep

from rig import sh

from .steps import accept_loss, jolt, story


@story(150, safe="B2 B17 D10 D30 D120", volatile=True, cache_mb=64)
def interrupted_copies(r):
    """An empty disk is refilled over a slow link while it and its sources fail. It then becomes the only copy."""

    def digest():
        scans = [r.run("scan", f"--from={depot}", f"--to={depot + 1}", "--timeout=20s", quiet=True) for depot in (5, 5000)]
        r.need(not any(scan.returncode for scan in scans), "a scan failed")
        return [hashlib.sha256(scan.stdout.encode()).hexdigest() for scan in scans]

    def store(depot, numbers):
        lines = "".join(f"{depot},{10**15 + n},p,{random.randbytes(2000).hex()}\n" for n in numbers)
        r.need(r.run("import", "--timeout=20s", input=lines).returncode == 0, "an import failed")

    r.found(range(3))
    r.fill()
    for depot in (5, 5000):  # The recorded keys lie between them, where the two sources meet.
        store(depot, range(15000))
    r.load("-past=40", "-clears=3")
    refilled, *sources = random.sample(sorted(r.members), 3)
    r.fault("disk replaced", refilled)
    r.kill(refilled), r.wipe(refilled)
    sh(f"tc qdisc add dev v{refilled} root tbf rate 80mbit burst 256k latency 50ms")
    r.start(refilled)
    interruptions = 0
    for _ in range(14):
        sleep(random.uniform(0.5, 3))
        if r.http(refilled, "/readyz")[0] == 200:
            break
        interruptions += 1
        i = random.choice([refilled, refilled, *sources])
        jolt(r, i=i, kinds=["kill", "pause", "cut"] + ["reboot"] * 2 * (i == refilled))
        r.until("B7", "the two sources serve", lambda: r.status()["groups_unavailable"] == 0, 15)
        depot, low = random.choice([5, 5000]), 10**15 + random.randrange(15000)
        r.need(r.run("delete", "--yes", f"--from={depot}/{low}", f"--to={depot}/{low + 200}", "--timeout=20s").returncode == 0, "a range delete failed")
        store(depot, random.sample(range(15000), 100))
    sh(f"tc qdisc del dev v{refilled} root")
    r.notes.append(f"the copy was interrupted {interruptions} times")
    r.need(interruptions >= 3, "the copy was hardly interrupted")
    before = digest()
    r.settle("D30 D120")
    r.expect("D91 D120", r.run("check", "--timeout=20s").returncode == 0, "the tree is sound after the copy")
    r.fault("the sources' disks are lost")
    r.kill(sources[0])
    sleep(3)
    r.kill(sources[1]), r.wipe(*sources), r.start(*sources)
    sleep(7)
    accept_loss(r, lossless=True)
    r.settle("D55")
    r.expect("B18 D120", digest() == before, "the copy has exactly the records of its sources")
