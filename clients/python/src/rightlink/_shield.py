"""Keeping exceptions from signal handlers out of gRPC's own Python code.

A handler can raise as any function begins. Inside gRPC that can leave a lock held, or a channel without the thread that
serves it, and later calls on that channel then wait for ever. Handlers run only on the main thread, so gRPC is called
from threads of its own. They are started and awaited through built-in functions, which have no such moments.
"""

from __future__ import annotations

import _thread
import sys
from collections.abc import Callable
from queue import SimpleQueue
from typing import TypeVar

from ._fork import between_forks, require_unspoilt
from ._process import this_process

T = TypeVar("T")
# What some work returned, or what it raised.
Ending = tuple[T] | BaseException
Jobs = SimpleQueue[Callable[[], None]]

# The queue of each idle thread, by process, since a forked child has none of its parent's threads.
_idle: dict[tuple[int, int], list[Jobs]] = {}


def shielded(work: Callable[[], T]) -> T:
    """Does `work` on another thread and waits for it. If the wait is interrupted, the work still runs to its end."""
    require_unspoilt()
    ended: SimpleQueue[Ending[T]] = SimpleQueue()
    start(lambda: ended.put(ending_of(work)))
    return unwrap(ended.get())


def ending_of(work: Callable[[], T]) -> Ending[T]:
    try:
        return (between_forks(work),)
    except BaseException as error:
        return error


def unwrap(ending: Ending[T]) -> T:
    if isinstance(ending, BaseException):
        raise ending
    return ending[0]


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
