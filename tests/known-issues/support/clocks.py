"""Wrong or stopped clocks for single processes."""

import signal
import struct
import subprocess
import tempfile
import time
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from pathlib import Path

SOURCE = """#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += OFFSET;
    return result;
}"""


def ahead_by(seconds: int) -> dict[str, str]:
    """Returns the variables that put a process's time of day so far ahead."""
    library = f"{tempfile.mkdtemp()}/clock.so"
    command = ["cc", f"-DOFFSET={seconds}", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(command, input=SOURCE, text=True, check=True)
    return {"LD_PRELOAD": library}


STOPPABLE_SOURCE = """#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *lost;
int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!lost) lost = mmap(0, 2 * sizeof(long), PROT_READ, MAP_SHARED, open(LOST, O_RDONLY), 0);
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_MONOTONIC || clock == CLOCK_BOOTTIME) time->tv_sec -= lost[0];
    if (clock == CLOCK_REALTIME) time->tv_sec += lost[1];
    return result;
}"""


class Suspender:
    """Suspends the processes that were started with its `env`: only their time of day runs on."""

    def __init__(self) -> None:
        folder = Path(tempfile.mkdtemp())
        self.lost = folder / "lost"
        self.lost.write_bytes(struct.pack("ll", 0, 0))
        command = ["cc", f'-DLOST="{self.lost}"', "-shared", "-fPIC", "-xc", "-", "-o", f"{folder}/clock.so"]
        subprocess.run(command, input=STOPPABLE_SOURCE, text=True, check=True)
        self.env = {"LD_PRELOAD": f"{folder}/clock.so"}

    def set_date_forward(self, seconds: int) -> None:
        """Has the processes' clocks differ as after a suspension, although no time has passed."""
        with self.lost.open("r+b") as file:
            file.write(struct.pack("ll", 0, seconds))

    def set_date_right(self) -> None:
        """Makes up for a suspension that has stopped the date too."""
        with self.lost.open("r+b") as file:
            file.seek(struct.calcsize("l"))
            file.write(struct.pack("l", 0))

    @contextmanager
    def suspended(self, processes: Collection[subprocess.Popen[bytes]], seconds: int, stops_date: bool = False) -> Iterator[None]:
        """Runs the block once they have been stopped for so long, and then wakes them."""
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        time.sleep(seconds + 0.05)
        with self.lost.open("r+b") as file:
            file.write(struct.pack("ll", seconds, -seconds if stops_date else 0))
        yield
        for process in processes:
            process.send_signal(signal.SIGCONT)
