"""A parcel index is built with a cache that holds it, and with one that does not. The second may take three times as long.

Each read of a disk takes 3 ms. On a starved computer the first build is slow too, which hides the bug.
"""

# passes

import math
import subprocess

from memory import MeasuredSite
from stopwatch import Stopwatch
from verdict import judge

PRELOAD = ["bench", "--preload", 1_500_000, "--value-bytes", 16, "--duration", "0s", "--timeout", "60s"]


class SlowSite(MeasuredSite):
    def start(self, disk: str, join: str | None = None) -> None:
        super().start(disk, join, READ_MS="3")


def seconds_to_build(cache_mb: int, patience: float) -> float:
    """Returns how long it took, without the waits for a core."""
    with SlowSite(cache_mb, library="slow-reads.c") as site:
        site.found()
        site.cli(*PRELOAD, check=True)
        stopwatch = Stopwatch()
        try:
            site.cli("set", "parcel-index", "on", "--timeout", "60s", check=True, timeout=patience)
        except subprocess.TimeoutExpired:
            return math.inf
        return stopwatch.seconds()


if (cached := seconds_to_build(256, patience=20)) == math.inf:
    judge(False, "this computer is too slow even with the large cache")
cold = seconds_to_build(1, patience=300)
judge(cold > 3 * cached, f"the build took {cached:.1f} s with the large cache, and {cold:.1f} s with the small one")
