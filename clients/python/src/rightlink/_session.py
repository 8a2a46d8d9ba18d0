"""The client's half of "a retried write applies at most once": the ids of its writes."""

import secrets
import threading
import time
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

from ._process import this_process
from .store_pb2 import WriteId

T = TypeVar("T")

STAMP_LIFE_S = 60.0


class Numbers:
    """The numbers that one process has given to its writes, under a session id of its own."""

    def __init__(self) -> None:
        self.process = this_process()
        self.id = secrets.randbelow((1 << 64) - 1) + 1
        self.lock = threading.Lock()
        self.next = 1
        self.unsettled: set[int] = set()


class Session:
    def __init__(self) -> None:
        self._numbers = Numbers()
        self._stamp = (0, float("-inf"))

    async def stamp(self, fetch: Callable[[], Awaitable[int]]) -> int:
        """No lock is held while fetching: one write's range may be down, and another's not."""
        stamp, expires = self._stamp
        if time.monotonic() >= expires:
            stamp = await fetch()
            self._stamp = (stamp, time.monotonic() + STAMP_LIFE_S)
        return stamp

    def doubt_stamp(self) -> None:
        """A power cut can set the cluster's clock back, and a recovery sets it ahead. Either makes the stamp useless."""
        self._stamp = (0, float("-inf"))

    async def identify(self, ids: Iterable[WriteId], count: int, stamp: int, send: Callable[[], Awaitable[T]]) -> T:
        """Fills in the ids of `count` writes and calls `send`, which may send them any number of times.

        They are then settled, wherever a signal's handler raises. A number that stayed unsettled would keep every later
        write from shutting out the earlier ones. A context manager would not do: it can be interrupted as it exits.
        """
        # A child that used its parent's ids would have its writes acknowledged as repeats, and not made. Two of its
        # threads may both get here and begin a session each, which is harmless, since neither is half made.
        numbers = self._numbers
        if numbers.process != this_process():
            numbers = self._numbers = Numbers()
        first = 0
        try:
            with numbers.lock:
                # The numbers are taken before `first` names them, or an interruption could settle another thread's.
                numbers.next += count
                first = numbers.next - count
                numbers.unsettled.add(first)
                settled_below = min(numbers.unsettled.copy())
            for number, id in zip(range(first, first + count), ids, strict=True):
                id.session, id.number, id.stamp, id.settled_below = numbers.id, number, stamp, settled_below
            return await send()
        finally:
            # Without the lock, since a wait for it could be interrupted too.
            numbers.unsettled.discard(first)
