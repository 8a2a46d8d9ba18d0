"""How each client waits: `Client` on its caller's thread, and `AsyncClient` on an event loop."""

from __future__ import annotations

import asyncio
import itertools
from collections import deque
from collections.abc import AsyncIterator, Callable, Coroutine
from functools import wraps
from typing import Any, Concatenate, ParamSpec, TypeVar

from ._handle import Handle
from ._native import Bell, Call, Hold, Items

T = TypeVar("T")
P = ParamSpec("P")

# A cancellation goes down by one task in each turn of the event loop. Programs nest their tasks less deeply than this.
DEEPEST_TASK = 16


def blocking(function: Callable[P, Coroutine[Any, Any, T]]) -> Callable[P, T]:
    """Makes an ordinary function of a coroutine function that blocks where it might suspend."""

    @wraps(function)
    def call(*arguments: P.args, **keywords: P.kwargs) -> T:
        try:
            function(*arguments, **keywords).send(None)
        except StopIteration as end:
            result: T = end.value
            return result
        raise AssertionError("a call of the blocking client has awaited an event loop")

    return call


class Waiter:
    """Finishes calls on the event loop in which it was made."""

    def __init__(self) -> None:
        try:
            self._loop = asyncio.get_running_loop()
        except RuntimeError:
            raise RuntimeError("make an AsyncClient inside the event loop that will use it, such as in `async def main`") from None
        self._bell, self._tokens = Bell(), itertools.count()
        # The loop listens to the bell only while calls wait, so that it keeps no idle client alive.
        self._waiting: dict[int, asyncio.Future[None]] = {}
        # Each is kept until that turn. Turns are counted only while there are any.
        self._holds: deque[tuple[int, Hold]] = deque()
        self._turn = 0

    async def finish(self, call: Call[T]) -> T:
        token = next(self._tokens)
        try:
            # No variable here may have the hold, since an exception's traceback would keep that.
            self._keep(call.hold())
            while (ending := call.poll(self._bell, token)) is None:
                if not self._waiting:
                    self._loop.add_reader(self._bell.fileno(), self._wake)
                self._waiting[token] = woken = self._loop.create_future()
                await woken
            return ending[0]
        finally:
            call.cancel()
            if self._waiting.pop(token, None) is not None and not self._waiting:
                self._loop.remove_reader(self._bell.fileno())

    def _keep(self, hold: Hold | None) -> None:
        """Keeps later writes of the same keys back for some turns, however soon this one is answered.

        The tasks beneath one that was just cancelled run on until that reaches them, and may yet begin a write. It is then
        cancelled before it is sent.
        """
        if hold is None:
            return
        self._holds.append((self._turn + DEEPEST_TASK, hold))
        # The count may be under way, but an exception from a signal's handler may have ended it anywhere.
        self._loop.call_soon(self._count_turn, self._turn)

    def _count_turn(self, turn: int) -> None:
        if turn != self._turn:
            return
        self._turn += 1
        while self._holds and self._holds[0][0] <= self._turn:
            self._holds.popleft()
        if self._holds:
            self._loop.call_soon(self._count_turn, self._turn)

    def _wake(self) -> None:
        for token in self._bell.take():
            if (woken := self._waiting.get(token)) is not None and not woken.done():
                woken.set_result(None)


class Awaited(AsyncIterator[T]):
    """The same items for `async for`. It fetches each page on the event loop, before `next` would block for it."""

    def __init__(self, client: Handle, items: Items[T]) -> None:
        self._client, self._items = client, items

    async def __anext__(self) -> T:
        while (fetch := self._items.next_fetch()) is not None:
            try:
                # A page that has been read ahead is there at once, and other tasks must have their turn.
                await asyncio.sleep(0)
                await self._client._finish(fetch)
            finally:
                fetch.cancel()
        try:
            return next(self._items)
        except StopIteration:
            raise StopAsyncIteration from None


def awaited(function: Callable[Concatenate[Handle, P], Items[T]]) -> Callable[Concatenate[Handle, P], AsyncIterator[T]]:
    """Makes a function that returns an iterator return an asynchronous one."""

    @wraps(function)
    def call(client: Handle, /, *arguments: P.args, **keywords: P.kwargs) -> AsyncIterator[T]:
        return Awaited(client, function(client, *arguments, **keywords))

    return call
