"""Keeping gRPC idle during a fork, since a child in which another thread was inside it can crash or hang.

A fork holds new calls back, and waits for those that are under way. If one outlasts the wait, the child is refused every use
of gRPC.
"""

from __future__ import annotations

import os
import time
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from ._errors import Invalid
from ._process import this_process

T = TypeVar("T")

# A call's first attempt ends sooner, even at a machine that is frozen.
PATIENCE_S = 3.0
POLL_S = 0.001
SPOILT = (
    "this process began as a fork while another thread was in a gRPC call, so gRPC cannot be used in it. Nothing was "
    "changed. Start workers with multiprocessing's `spawn` or `forkserver`."
)

# There is no lock, which a signal or the fork could leave held. A call enters itself and then looks for a fork, and a fork
# does the reverse, so at least one of them sees the other.
_forks: list[None] = []
_calls: set[object] = set()
# The process whose calls those are.
_caller = this_process()


def between_forks(work: Callable[[], T]) -> T:
    """Does `work`, which calls gRPC, once no fork is under way."""
    global _caller
    if not _calls:
        _caller = this_process()
    call = object()
    while True:
        while _forks:
            time.sleep(POLL_S)
        try:
            _calls.add(call)
            if not _forks:
                return work()
        finally:
            _calls.discard(call)


def is_fork_waiting() -> bool:
    return bool(_forks)


def is_spoilt() -> bool:
    """Returns whether an ancestor was in a call when it forked."""
    return bool(_calls) and _caller != this_process()


def require_unspoilt() -> None:
    if is_spoilt():
        raise Invalid(SPOILT)


def _await_calls() -> None:
    if is_spoilt():
        return
    deadline = time.monotonic() + PATIENCE_S
    while _calls and time.monotonic() < deadline:
        time.sleep(POLL_S)


if hasattr(os, "register_at_fork"):
    # The hooks before a fork run in reverse order. Those that count forks are built-in, so that no signal can interrupt them.
    os.register_at_fork(before=_await_calls)
    os.register_at_fork(before=partial(_forks.append, None), after_in_parent=_forks.pop, after_in_child=_forks.clear)
