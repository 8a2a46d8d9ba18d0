"""Keeping exceptions from signal handlers out of gRPC's own Python code.

A handler can raise as any function begins. Inside gRPC that can leave a lock held, or a channel without the thread that
serves it, and later calls on that channel then wait for ever. Handlers run only on the main thread, so gRPC is called
from threads of its own. They are started and awaited through built-in functions, which have no such moments.
"""

from __future__ import annotations

import _thread
import sys
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from queue import SimpleQueue
from typing import TypeVar

from ._fork import between_forks, is_spoilt, require_unspoilt
from ._process import this_process

T = TypeVar("T")
Jobs = SimpleQueue[Callable[[], None]]

# The queue of each idle thread, by process, since a forked child has none of its parent's threads.
_idle: dict[tuple[int, int], list[Jobs]] = {}
# Streams that a forked child may not even cancel.
_abandoned: list[object] = []


def shielded(work: Callable[[], T]) -> T:
    """Does `work` on another thread and waits for it. If the wait is interrupted, the work still runs to its end."""
    return all_shielded([work])[0]


def all_shielded(works: Sequence[Callable[[], T]]) -> list[T]:
    """Does the same for several pieces of work at once, and returns their results in order."""
    require_unspoilt()

    def run(work: Callable[[], T], ended: SimpleQueue[tuple[T] | BaseException]) -> None:
        try:
            ended.put((between_forks(work),))
        except BaseException as error:
            ended.put(error)

    endings: list[SimpleQueue[tuple[T] | BaseException]] = [SimpleQueue() for _ in works]
    for work, ended in zip(works, endings):
        start(partial(run, work, ended))
    results = []
    for outcome in [ended.get() for ended in endings]:
        if isinstance(outcome, BaseException):
            raise outcome
        results.append(outcome[0])
    return results


def start(work: Callable[[], None]) -> None:
    """Gives `work` to an idle thread, or to a new one. On a busy host, a new one waits milliseconds for a core."""
    if sys.is_finalizing():  # No other thread will run again.
        return work()
    idle = _idle.setdefault(this_process(), [])
    try:
        jobs = idle.pop()
    except IndexError:
        jobs = SimpleQueue()
        try:
            _thread.start_new_thread(serve, (jobs, idle))
        except RuntimeError:  # The process can have no more threads.
            return work()
    jobs.put(work)


def serve(jobs: Jobs, idle: list[Jobs]) -> None:
    while True:
        jobs.get()()
        idle.append(jobs)


class ShieldedStream(Iterator[T]):
    """A gRPC stream that is read on other threads. It is dropped on one too, since that runs gRPC's code to cancel it."""

    def __init__(self, stream: Iterator[T]) -> None:
        self._held = [stream]

    def __next__(self) -> T:
        return shielded(lambda: next(self._held[0]))

    def __del__(self) -> None:
        if is_spoilt():
            _abandoned.append(self._held)
        else:
            start(partial(between_forks, self._held.clear))
