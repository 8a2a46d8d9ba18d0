"""Running the client's coroutines on asyncio's event loop, through `grpc.aio`."""

from __future__ import annotations

import asyncio
import time
from collections import deque
from collections.abc import Callable, Iterable
from typing import Any, TypeVar

import grpc
import grpc.aio

from ._fork import require_unspoilt
from ._io import CALLS_AT_ONCE, Io, Job, WithMethod
from ._setbacks import CallFailed, failure_of

T = TypeVar("T")

# A machine can take two seconds to refuse a dead range. So an attempt that has lasted this long gives its turn to the next,
# unless so many have done that and are still under way. A later attempt must have been quicker, or all may be overloaded.
SET_ASIDE_AFTER_S = 0.25
MOST_SET_ASIDE = 1500


async def response_of(address: str, begin: Callable[[], Any], timeout: float | None = None) -> Any:
    """Awaits a call in a task of its own, since gRPC reports a closed channel by cancelling whoever awaits the call."""

    async def call() -> Any:
        try:
            return await begin()
        except (grpc.RpcError, grpc.aio.BaseError) as error:
            return CallFailed(failure_of(error, address))

    task = asyncio.create_task(call())
    try:
        await asyncio.wait([task], timeout=timeout)
    finally:
        task.cancel()
    if not task.done():
        raise CallFailed(failure_of(TimeoutError("it was silent"), address))
    if task.cancelled():
        raise CallFailed(failure_of(ValueError("its channel was closed"), address))
    if isinstance(task.result(), CallFailed):
        raise task.result()
    return task.result()


class AsyncStream:
    def __init__(self, address: str, begin: Callable[[], Any]) -> None:
        self._call: Any = None
        self._address, self._begin, self._loop = address, begin, asyncio.get_running_loop()

    async def read(self, timeout: float | None = None) -> Any:
        return await response_of(self._address, self._next, timeout)

    async def _next(self) -> Any:
        self._call = self._call or self._begin()
        response = await self._call.read()
        return None if response is grpc.aio.EOF else response  # type: ignore[attr-defined, unused-ignore]

    def __del__(self) -> None:
        # The garbage collector may run on any thread.
        if self._call and not self._call.done() and not self._loop.is_closed():
            self._loop.call_soon_threadsafe(self._call.cancel)


class AsyncQueue(asyncio.Queue[Any]):
    async def take(self, timeout: float | None) -> Any:
        # Before Python 3.12, `wait_for` can swallow a cancellation.
        getting = asyncio.create_task(self.get())
        try:
            await asyncio.wait([getting], timeout=timeout)
            return getting.result() if getting.done() else None
        finally:
            getting.cancel()


class AsyncIo(Io):
    channels = grpc.aio

    def __init__(self) -> None:
        # gRPC ties a channel to the loop in which it is made.
        try:
            self._loop = asyncio.get_running_loop()
        except RuntimeError:
            raise RuntimeError("make an AsyncClient inside the event loop that will use it, such as in `async def main`") from None
        self._turns = {is_retry: asyncio.Semaphore(CALLS_AT_ONCE) for is_retry in [False, True]}
        self._set_aside = 0
        # When the latest attempt began that has proved quick.
        self._quick_at = 0.0
        # The loop keeps only weak references to its tasks.
        self._spawned: set[asyncio.Task[None]] = set()

    def shielded(self, work: Callable[[], T]) -> T:
        require_unspoilt()
        return work()

    async def call(self, address: str, begin: Callable[[], Any]) -> Any:
        return await response_of(address, begin)

    async def call_with_headers(self, address: str, begin: WithMethod, request: Any, patience: float) -> Any:
        async def call() -> tuple[Any, dict[str, Any]]:
            begun = begin(lambda method: method(request, timeout=patience))
            return await begun, dict(list(await begun.initial_metadata()))

        return await response_of(address, call)

    async def await_first(self, address: str, begin: Callable[[], Any]) -> None:
        await self.stream(address, begin).read()

    def stream(self, address: str, begin: Callable[[], Any]) -> AsyncStream:
        return AsyncStream(address, begin)

    def when_over(self, call: Any, notify: Callable[[], None]) -> None:
        if call is None:
            notify()
        else:
            call.add_done_callback(lambda _: notify())

    async def close(self, channel: Any) -> None:
        await channel.close()

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def queue(self) -> AsyncQueue:
        return AsyncQueue()

    async def in_turn(self, job: Callable[[], Job[None]], deadline: float, is_retry: bool) -> None:
        turns, is_aside, timer = self._turns[is_retry], False, None

        def set_aside() -> None:
            nonlocal is_aside
            if is_aside := self._set_aside < MOST_SET_ASIDE and self._quick_at > began:
                self._set_aside += 1
                turns.release()

        turn = asyncio.create_task(turns.acquire())
        try:
            await asyncio.wait([turn], timeout=deadline - time.monotonic())
            if turn.done():
                began, timer = time.monotonic(), self._loop.call_later(SET_ASIDE_AFTER_S, set_aside)
                await job()
                if time.monotonic() - began < SET_ASIDE_AFTER_S / 2:
                    self._quick_at = max(self._quick_at, began)
        finally:
            if timer:
                timer.cancel()
            if is_aside:
                self._set_aside -= 1
            elif not turn.cancel() and not turn.cancelled():
                turns.release()

    def spawn(self, job: Job[None]) -> None:
        self._spawned.add(task := self._loop.create_task(job))
        task.add_done_callback(self._spawned.discard)

    async def pipeline(self, jobs: Iterable[Job[T]], depth: int) -> list[T]:
        results: list[T] = []
        running: deque[asyncio.Task[T]] = deque()
        try:
            for job in jobs:
                running.append(asyncio.create_task(job))
                if len(running) == depth:
                    results.append(await running.popleft())
            while running:
                results.append(await running.popleft())
        finally:
            for task in running:
                task.cancel()
            # The ids of their writes must be settled before the caller can write again.
            await asyncio.gather(*running, return_exceptions=True)
        return results
