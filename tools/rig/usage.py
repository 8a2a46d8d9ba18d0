"""What a computer spends: processor time by thread, and traffic to other computers."""

import os
import time
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
# Threads that take less of a core than this are left out.
LEAST_CORES = 0.02


def name_and_seconds(task: Path) -> tuple[str, float]:
    """Returns the name and the processor time of a process or a thread, given its directory under /proc."""
    name, fields = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
    # The kernel's workers are numbered after a slash.
    return name.split("/")[0], sum(map(int, fields.split()[11:13])) / TICKS_PER_SECOND


class Usage:
    """One reading of the kernel's counters. A process goes by its name in `roles`, or else by its own."""

    def __init__(self, roles: Mapping[int, str]) -> None:
        self.at = time.monotonic()
        self.threads: dict[Path, tuple[str, float]] = {}
        for process in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                role = roles.get(int(process.name)) or name_and_seconds(process)[0]
                for thread in (process / "task").iterdir():
                    with suppress(OSError):
                        name, seconds = name_and_seconds(thread)
                        self.threads[thread] = (f"{role}/{name}", seconds)

        user, nice, system, _, _, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
        names, counts = [line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")]
        tcp = dict(zip(names, map(int, counts), strict=True))
        devices = dict(line.strip().split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
        # A tunnel's traffic is counted on two devices, so the sum would be too high.
        sent = [fields.split()[8:10] for name, fields in devices.items() if name != "lo"]
        self.totals = {
            "cores": (user + nice + system + irq + softirq) / TICKS_PER_SECOND,
            "stolen_cores": stolen / TICKS_PER_SECOND,
            "megabytes_sent": max((int(size) / 1e6 for size, _ in sent), default=0),
            "packets_sent": max((int(packets) for _, packets in sent), default=0),
            "segments_resent": tcp["RetransSegs"],
        }

    def rates_since(self, before: "Usage") -> dict[str, float]:
        """Returns what was spent in each second since an earlier reading. `PROCESS/THREAD` has the cores of such threads."""
        seconds, cores = self.at - before.at, defaultdict[str, float](float)
        for thread, (name, spent) in self.threads.items():
            cores[name] += (spent - before.threads.get(thread, (name, 0))[1]) / seconds
        totals = {name: (spent - before.totals[name]) / seconds for name, spent in self.totals.items()}
        return totals | {name: share for name, share in cores.items() if share >= LEAST_CORES}
