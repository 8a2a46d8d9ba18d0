"""Time that is the program's own doing, for the cases that have a limit on it."""

import time
from contextlib import suppress
from pathlib import Path


def waits_for_cores() -> dict[Path, float]:
    """Returns the seconds for which each thread has been ready to run and has had no core. A case sees only its own."""
    waits = {}
    for path in Path("/proc").glob("[0-9]*/task/*/schedstat"):
        with suppress(OSError, IndexError):
            waits[path] = int(path.read_text().split()[1]) / 1e9
    return waits


class Stopwatch:
    """Leaves out the time for which the most starved thread has waited for a core. On an idle computer that is none."""

    def __init__(self) -> None:
        self.waits, self.began = waits_for_cores(), time.monotonic()

    def seconds(self) -> float:
        elapsed = time.monotonic() - self.began
        return elapsed - max((wait - self.waits.get(path, 0) for path, wait in waits_for_cores().items()), default=0)
