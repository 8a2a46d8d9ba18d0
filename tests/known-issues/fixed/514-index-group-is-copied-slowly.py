"""A machine with a group of the parcel index is drained. Its 15 MiB or so must move within 15 s.

The leaves are small, and each read of a disk takes 3 ms.
"""

# passes

import json

from memory import MeasuredSite
from stopwatch import Stopwatch
from verdict import judge


class SlowSite(MeasuredSite):
    def start(self, disk, join=None):
        super().start(disk, join, READ_MS="3")


with SlowSite(cache_mb=1, library="slow-reads.c", machines="abcd") as site:
    site.found(None, "--leaf-records", 32)
    site.cli("bench", "--preload", 150_000, "--value-bytes", 16, "--duration", "0s", "--timeout", "60s", check=True)
    site.cli("set", "parcel-index", "on", "--timeout", "60s", check=True)
    place = site.cli("locate", "--json", "--hex", "ff" * 8 + "57", "--timeout", "30s", check=True)
    stopwatch = Stopwatch()
    print(site.cli("drain", json.loads(place.stdout)["leader"] or site.address["a"], check=True).stderr)
    seconds = stopwatch.seconds()
judge(seconds > 15, f"the drain took {seconds:.0f} s")
