"""What a computer spends: processor time by thread and by kind, time on its disks, and traffic to other computers."""

import os
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
# Threads that take less of a core than this are left out.
LEAST_CORES = 0.02
# A generator that has no role goes by its program's name.
OUR_PROGRAMS = ("rightlink", "echo")

Rates = dict[str, float]


def name_and_seconds(task: Path) -> tuple[str, float]:
    """Returns the name and the processor time of a process or a thread, given its directory under /proc."""
    name, fields = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
    # The kernel's workers are numbered after a slash.
    return name.split("/")[0], sum(map(int, fields.split()[11:13])) / TICKS_PER_SECOND


class Times(NamedTuple):
    """A thread's seconds in its own code, in the kernel, and ready to run but without a core."""

    user: float = 0
    system: float = 0
    queued: float = 0


def name_and_times(task: Path) -> tuple[str, Times]:
    name, fields = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
    user, system = (int(ticks) / TICKS_PER_SECOND for ticks in fields.split()[11:13])
    return name.split("/")[0], Times(user, system, int((task / "schedstat").read_text().split()[1]) / 1e9)


def core_totals(cores: Collection[int] | None) -> Rates:
    lines = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    names = {f"cpu{core}" for core in cores} if cores else {"cpu"}
    columns = zip(*(map(int, line[1:9]) for line in lines if line[0] in names), strict=True)
    user, nice, system, idle, iowait, irq, softirq, stolen = (sum(column) / TICKS_PER_SECOND for column in columns)
    return {"cores": user + nice + system + irq + softirq, "stolen_cores": stolen, "idle_cores": idle, "disk_wait_cores": iowait}


def disk_totals() -> Rates:
    """Counts only real devices, since a loop or a mapping passes its work on to one."""
    stats = [list(map(int, (link.parent / "stat").read_text().split())) for link in Path("/sys/block").glob("*/device")]
    return {
        "disk_busy": max((stat[9] for stat in stats), default=0) / 1000,
        "disk_reads": sum(stat[0] for stat in stats),
        "disk_writes": sum(stat[4] for stat in stats),
        "megabytes_read": sum(stat[2] for stat in stats) * SECTOR_BYTES / 1e6,
        "megabytes_written": sum(stat[6] for stat in stats) * SECTOR_BYTES / 1e6,
    }


def network_totals() -> Rates:
    names, counts = [line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")]
    tcp = dict(zip(names, map(int, counts), strict=True))
    devices = dict(line.strip().split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    # A tunnel's traffic is counted on two devices, so the sum would be too high.
    sent = [fields.split()[8:10] for name, fields in devices.items() if name != "lo"]
    return {
        "megabytes_sent": max((int(size) / 1e6 for size, _ in sent), default=0),
        "packets_sent": max((int(packets) for _, packets in sent), default=0),
        "segments_resent": tcp["RetransSegs"],
    }


class Usage:
    """One reading of the kernel's counters. A process goes by its name in `roles`, or else by its own.

    With `cores`, it counts only those cores and the processes in `roles`.
    """

    def __init__(self, roles: Mapping[int, str], cores: Collection[int] | None = None) -> None:
        self.at = time.monotonic()
        self.ours = {*roles.values(), *OUR_PROGRAMS}
        self.threads: dict[Path, tuple[str, Times]] = {}
        for process in [Path(f"/proc/{pid}") for pid in roles] if cores else Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                role = roles.get(int(process.name)) or name_and_seconds(process)[0]
                for thread in (process / "task").iterdir():
                    with suppress(OSError):
                        name, times = name_and_times(thread)
                        self.threads[thread] = (f"{role}/{name}", times)
        self.totals = core_totals(cores) | disk_totals() | network_totals()

    def rates_since(self, before: "Usage") -> Rates:
        """Returns what was spent in each second since an earlier reading.

        `PROCESS/THREAD` has the cores of such threads, and `PROCESS/THREAD:queued` how many of them were waiting for one.
        The time of our own programs is also divided into `computing`, which is all their own code, `disk_calls`, which is the
        kernel's work for the disk's threads, and `sending`, which is its work for the others.
        """
        seconds, cores = self.at - before.at, defaultdict[str, float](float)
        ours = dict.fromkeys(["computing", "sending", "disk_calls", "queued", "busiest_thread"], 0.0)
        for thread, (name, times) in self.threads.items():
            earlier = before.threads.get(thread, (name, Times()))[1]
            user, system, queued = ((now - then) / seconds for now, then in zip(times, earlier, strict=True))
            cores[name] += user + system
            if name.split("/")[0] in self.ours:
                cores[f"{name}:queued"] += queued
                ours["computing"] += user
                ours["disk_calls" if "/disk-" in name else "sending"] += system
                ours["queued"] += queued
                ours["busiest_thread"] = max(ours["busiest_thread"], user + system)
        totals = {name: (spent - before.totals[name]) / seconds for name, spent in self.totals.items()}
        return totals | ours | {name: share for name, share in cores.items() if share >= LEAST_CORES}


class Recorder(threading.Thread):
    """Takes a reading at each whole second, and keeps what was spent in the second before it."""

    def __init__(self, read: Callable[[], Usage]) -> None:
        super().__init__(daemon=True)
        self.read = read
        self.seconds: list[tuple[int, Rates]] = []
        self.start()

    def run(self) -> None:
        before = self.read()
        while True:
            time.sleep(1 - time.time() % 1)
            at, now = round(time.time()), self.read()
            self.seconds.append((at, now.rates_since(before)))
            before = now

    def between(self, start: float, end: float) -> list[tuple[int, Rates]]:
        """Returns the seconds that overlap this span, once the last of them has been read."""
        while self.is_alive() and not (self.seconds and self.seconds[-1][0] >= end):
            time.sleep(0.05)
        return [(at, rates) for at, rates in self.seconds if start < at < end + 1]
