"""Running the client's coroutines on the caller's thread, with no event loop.

A coroutine yields each call of gRPC as a function. That runs on another thread, and the coroutine is resumed with its outcome.
Retries are decided only on the caller's thread, so none is sent after an interruption.
"""

from __future__ import annotations

import sys
import threading
import time
import types
import weakref
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import suppress
from functools import partial, wraps
from queue import Empty, SimpleQueue
from typing import Any, ParamSpec, TypeVar

import grpc

from ._fork import between_forks, is_fork_waiting, is_spoilt, require_unspoilt
from ._io import Io, Job, WithMethod
from ._setbacks import CallFailed, failure_of
from ._shield import Ending, ending_of, shielded, start, unwrap
from .store_pb2 import Failure

T = TypeVar("T")
P = ParamSpec("P")

LOOK_FOR_FORK_S = 0.02

# Streams that a forked child may not even cancel.
_abandoned: list[object] = []


def blocking(function: Callable[P, Job[T]]) -> Callable[P, T]:
    """Makes an ordinary function of one of the client's coroutine functions."""

    @wraps(function)
    def call(*arguments: P.args, **keywords: P.kwargs) -> T:
        return run(function(*arguments, **keywords))

    return call


def run(job: Job[T]) -> T:
    return run_all([job], 1)[0]


def run_all(jobs: Iterable[Job[T]], depth: int) -> list[T]:
    """Does what `Io.pipeline` describes."""
    results: dict[int, T] = {}
    running: dict[int, Job[T]] = {}
    endings: SimpleQueue[tuple[int, Ending[Any]]] = SimpleQueue()

    def resume(place: int, ending: Ending[Any] | None) -> None:
        try:
            work = running[place].send(ending)
        except StopIteration as end:
            results[place] = end.value
            del running[place]
        else:
            start(lambda: endings.put((place, ending_of(work))))

    try:
        for place, job in enumerate(jobs):
            running[place] = job
            resume(place, None)
            while running and min(running) + depth <= place + 1:
                resume(*endings.get())
        while running:
            resume(*endings.get())
    finally:
        # Closing a job settles the ids of its writes.
        for job in running.values():
            job.close()
    return [results[place] for place in sorted(results)]


def outcome_of(address: str, call: Callable[[], T]) -> T:
    try:
        return call()
    # gRPC raises a ValueError for a call on a channel that another thread has just closed.
    except (grpc.RpcError, ValueError) as error:
        failure = failure_of(error, address)
    # The error of a stream is the stream itself, so it must not reach the caller's thread as this one's context.
    raise CallFailed(failure)


@types.coroutine
def on_another_thread(address: str, call: Callable[[], T]) -> Generator[Callable[[], T], Ending[T], T]:
    require_unspoilt()
    return unwrap((yield partial(outcome_of, address, call)))


class BlockingStream:
    """A gRPC stream that is read on other threads. It is dropped on one too, since that runs gRPC's code to cancel it."""

    def __init__(self, address: str, begin: Callable[[], Iterator[Any]]) -> None:
        self._held: list[Any] = []
        self._address, self._begin = address, begin

    async def read(self, timeout: float | None = None) -> Any:
        require_unspoilt()
        ended = BlockingQueue()
        start(lambda: ended.put_nowait(ending_of(partial(outcome_of, self._address, self._next))))
        if (ending := await ended.take(timeout)) is not None:
            return unwrap(ending)
        shielded(lambda: [call.cancel() for call in self._held])
        raise CallFailed(failure_of(TimeoutError("it was silent"), self._address))

    def _next(self) -> Any:
        if not self._held:
            self._held.append(self._begin())
        return next(self._held[0], None)

    def __del__(self) -> None:
        if is_spoilt():
            _abandoned.append(self._held)
        else:
            start(partial(between_forks, self._held.clear))


class BlockingQueue(SimpleQueue[Any]):
    """It waits on a lock, since `SimpleQueue.get` can wait for ever if its timeout passes at the wrong moment."""

    def __init__(self) -> None:
        self._bell = threading.Lock()

    def put_nowait(self, item: Any) -> None:
        self.put(item)
        self._ring()

    async def take(self, timeout: float | None) -> Any:
        deadline = None if timeout is None else time.monotonic() + timeout
        while True:
            with suppress(Empty):
                item = self.get_nowait()
                self._ring()  # There may be another item, and another thread that waits.
                return item
            if not self._bell.acquire(timeout=-1 if deadline is None else max(0, deadline - time.monotonic())):
                return None

    def _ring(self) -> None:
        with suppress(RuntimeError):  # It has been rung already.
            self._bell.release()


class BlockingIo(Io):
    channels = grpc

    def shielded(self, work: Callable[[], T]) -> T:
        return shielded(work)

    async def call(self, address: str, begin: Callable[[], Any]) -> Any:
        return await on_another_thread(address, begin)

    async def call_with_headers(self, address: str, begin: WithMethod, request: Any, patience: float) -> Any:
        def call() -> tuple[Any, dict[str, Any]]:
            response, ended = begin(lambda method: method.with_call(request, patience))
            return response, dict(ended.initial_metadata() or ())

        return await on_another_thread(address, call)

    async def await_first(self, address: str, begin: Callable[[], Any]) -> None:
        def call() -> None:
            stream, ended = begin(), threading.Event()
            failures: list[Failure] = []

            def read() -> None:
                try:
                    next(stream, None)
                except (grpc.RpcError, ValueError) as error:
                    failures.append(failure_of(error, address))
                finally:
                    ended.set()

            start(read)
            while not ended.wait(LOOK_FOR_FORK_S):
                if is_fork_waiting():
                    stream.cancel()
            # Whichever thread drops the stream then has nothing left to do in gRPC.
            stream.cancel()
            if failures:
                raise CallFailed(failures[0])

        await on_another_thread(address, call)

    def stream(self, address: str, begin: Callable[[], Any]) -> BlockingStream:
        return BlockingStream(address, begin)

    def when_over(self, call: Any, notify: Callable[[], None]) -> None:
        # Only a stream outlasts its method, and each is dropped when it has ended.
        if isinstance(call, grpc.Call):
            weakref.finalize(call, notify)
        else:
            notify()

    async def close(self, channel: Any) -> None:
        # A channel would wait for its other threads, which will not run again. The process's end closes the sockets.
        if not sys.is_finalizing() and not is_spoilt():
            shielded(channel.close)

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    def queue(self) -> BlockingQueue:
        return BlockingQueue()

    async def in_turn(self, job: Callable[[], Job[None]], deadline: float, is_retry: bool) -> None:
        # The number of the program's threads is limit enough.
        await job()

    def spawn(self, job: Job[None]) -> None:
        start(partial(run, job))

    async def pipeline(self, jobs: Iterable[Job[T]], depth: int) -> list[T]:
        return run_all(jobs, depth)
