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
from ._io import Io, Job
from ._setbacks import CallFailed, failure_of

T = TypeVar("T")

# One connection carries so many. More would wait inside gRPC, where a write that times out is left in doubt.
CALLS_AT_ONCE = 200


async def response_of(address: str, begin: Callable[[], Any]) -> Any:
    """Awaits a call in a task of its own, since gRPC reports a closed channel by cancelling whoever awaits the call."""

    async def call() -> Any:
        try:
            return await begin()
        except (grpc.RpcError, grpc.aio.BaseError) as error:
            return CallFailed(failure_of(error, address))

    task = asyncio.create_task(call())
    try:
        await asyncio.wait([task])
    finally:
        task.cancel()
    if task.cancelled():
        raise CallFailed(failure_of(ValueError("its channel was closed"), address))
    if isinstance(task.result(), CallFailed):
        raise task.result()
    return task.result()


class AsyncStream:
    def __init__(self, address: str, begin: Callable[[], Any]) -> None:
        self._call: Any = None
        self._address, self._begin, self._loop = address, begin, asyncio.get_running_loop()

    async def read(self) -> Any:
        return await response_of(self._address, self._next)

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
        self._turns = asyncio.Semaphore(CALLS_AT_ONCE)
        # The loop keeps only weak references to its tasks.
        self._spawned: set[asyncio.Task[None]] = set()

    def shielded(self, work: Callable[[], T]) -> T:
        require_unspoilt()
        return work()

    async def call(self, address: str, begin: Callable[[], Any]) -> Any:
        return await response_of(address, begin)

    async def call_with_headers(self, address: str, method: Any, request: Any, patience: float) -> Any:
        async def call() -> tuple[Any, dict[str, Any]]:
            begun = method(request, timeout=patience)
            return await begun, dict(list(await begun.initial_metadata()))

        return await response_of(address, call)

    def stream(self, address: str, begin: Callable[[], Any]) -> AsyncStream:
        return AsyncStream(address, begin)

    async def close(self, channel: Any) -> None:
        await channel.close()

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def queue(self) -> AsyncQueue:
        return AsyncQueue()

    async def in_turn(self, job: Callable[[], Job[None]], deadline: float) -> None:
        turn = asyncio.create_task(self._turns.acquire())
        try:
            await asyncio.wait([turn], timeout=deadline - time.monotonic())
            if turn.done():
                await job()
        finally:
            if not turn.cancel() and not turn.cancelled():
                self._turns.release()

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
