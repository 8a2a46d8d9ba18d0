"""The client's half of "a retried write applies at most once": the ids of its writes."""

import os
import secrets
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

from .store_pb2 import WriteId

STAMP_LIFE_S = 60.0


class Session:
    def __init__(self) -> None:
        self._begin()

    def _begin(self) -> None:
        self._process = os.getpid()
        self._id = secrets.randbelow((1 << 64) - 1) + 1
        self._lock = threading.Lock()
        self._next_number = 1
        self._unsettled: set[int] = set()
        self._stamp = (0, float("-inf"))

    def stamp(self, fetch: Callable[[], int]) -> int:
        """No lock is held while fetching: one write's range may be down, and another's not."""
        stamp, expires = self._stamp
        if time.monotonic() >= expires:
            stamp = fetch()
            self._stamp = (stamp, time.monotonic() + STAMP_LIFE_S)
        return stamp

    def doubt_stamp(self) -> None:
        """A power cut can set the cluster's clock back, and a recovery sets it ahead. Either makes the stamp useless."""
        self._stamp = (0, float("-inf"))

    @contextmanager
    def identify(self, ids: Sequence[WriteId], stamp: int) -> Iterator[None]:
        """Fills in the ids of some writes, which may be sent any number of times until the block ends."""
        # A child that used its parent's ids would have its writes acknowledged as repeats, and not made.
        if self._process != os.getpid():
            self._begin()
        with self._lock:
            first = self._next_number
            self._next_number += len(ids)
            self._unsettled.add(first)
            settled_below = min(self._unsettled)
        for number, id in enumerate(ids, first):
            id.session, id.number, id.stamp, id.settled_below = self._id, number, stamp, settled_below
        try:
            yield
        finally:
            with self._lock:
                self._unsettled.remove(first)
