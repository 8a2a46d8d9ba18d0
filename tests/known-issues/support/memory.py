"""Nodes whose memory is measured, on disks whose syncs a library can slow down or stall."""

import os
import subprocess
from pathlib import Path

from computers import Site
from rawclient import BIN, Conn, failure

BEYOND_CACHE_MB = 256


def peak_mb_of(process: subprocess.Popen[bytes]) -> int:
    """Returns the most memory that a running process has held."""
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) >> 10


class MeasuredSite(Site):
    def __init__(self, cache_mb, library, machines="abc"):
        """`library` is the name of a C file in this directory."""
        super().__init__(machines)
        self.cache_mb, self.bound_mb, self.library = cache_mb, cache_mb + BEYOND_CACHE_MB, f"{self.dir}/library.so"
        source = Path(__file__).with_name(library)
        subprocess.run(["cc", "-w", "-shared", "-fPIC", source, "-o", self.library], check=True)

    def start(self, disk, join=None, **settings):
        """With `settings`, the node loads the library, which finds them in its environment."""
        flags = ["--dir", f"{self.dir}/{disk}", "--listen", self.address[disk], "--join", join or self.all]
        self.running[disk] = subprocess.Popen(
            [BIN, "node", *flags, "--cache-mb", str(self.cache_mb)],
            env=os.environ | settings | ({"LD_PRELOAD": self.library} if settings else {}),
            stderr=open(f"{self.dir}/{disk}.log", "a"),
        )

    def connect(self, machine):
        return Conn(int(self.address[machine].partition(":")[2]))

    def write(self, connection, puts):
        """Sends the puts until all are acknowledged."""
        self.until(lambda: not any(map(failure, connection.many(puts))), "the records could not be written", 60)

    def file(self, disk, name):
        return next(Path(self.dir, disk).glob(f"data-*/{name}"))

    def written_mb(self, disk, name):
        return self.file(disk, name).stat().st_blocks >> 11

    def peak_mb(self, disk):
        """The most memory that the process has held. A process that has ended makes the case crash."""
        if (code := self.running[disk].poll()) is not None:
            raise RuntimeError(f"{disk} has ended with {code}:\n{self.log(disk)[-1500:]}")
        return peak_mb_of(self.running[disk])
