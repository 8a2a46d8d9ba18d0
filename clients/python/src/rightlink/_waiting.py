"""How each client waits: `Client` on its caller's thread, and `AsyncClient` on an event loop."""

from __future__ import annotations

import asyncio
import itertools
from collections.abc import AsyncIterator, Callable, Coroutine
from functools import wraps
from typing import Any, Concatenate, ParamSpec, TypeVar

from ._handle import Handle
from ._native import Bell, Call, Items

T = TypeVar("T")
P = ParamSpec("P")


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


class WakingOfWrite(asyncio.Future[None]):
    """Gives its write up as soon as it is cancelled. Its task hears of that later, when the next write may have been sent."""

    call: Call[Any]

    def cancel(self, msg: Any | None = None) -> bool:
        if is_cancelled := super().cancel(msg):
            self.call.cancel()
        return is_cancelled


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

    async def finish(self, call: Call[T]) -> T:
        token = next(self._tokens)
        try:
            if call.writes and self._waiting:
                # A task that was cancelled after it was woken, or that has yet to pass that on to its own tasks, has the next turn.
                await asyncio.sleep(0)
            while (ending := call.poll(self._bell, token)) is None:
                if not self._waiting:
                    self._loop.add_reader(self._bell.fileno(), self._wake)
                self._waiting[token] = woken = self._waking_of(call)
                await woken
            return ending[0]
        finally:
            call.cancel()
            if self._waiting.pop(token, None) is not None and not self._waiting:
                self._loop.remove_reader(self._bell.fileno())

    def _waking_of(self, call: Call[T]) -> asyncio.Future[None]:
        if not call.writes:
            return self._loop.create_future()
        woken = WakingOfWrite(loop=self._loop)
        woken.call = call
        return woken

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
