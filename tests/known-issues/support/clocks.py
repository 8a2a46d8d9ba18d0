"""Wrong wall clocks for single processes."""

import subprocess
import tempfile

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
