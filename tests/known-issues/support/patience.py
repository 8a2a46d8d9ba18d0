"""Waiting for what must come about, without measuring how fast this computer is."""

import time
from collections.abc import Callable
from typing import TypeVar

# Only a failure costs this much time, so it is far more than a crowded computer needs.
PATIENCE_SECONDS = 60

Reading = TypeVar("Reading")


def eventually(
    read: Callable[[], Reading], is_final: Callable[[Reading], object] = bool, seconds: float = PATIENCE_SECONDS
) -> Reading:
    """Repeats `read` until its result is final or the time is up, and returns the last result for the caller to judge."""
    deadline = time.monotonic() + seconds
    while not is_final(reading := read()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return reading
