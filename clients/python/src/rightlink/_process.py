"""Telling a forked child from its parent."""

import os

_forks = 0


def _count_fork() -> None:
    global _forks
    _forks += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def this_process() -> tuple[int, int]:
    """Returns a value that differs from that of every ancestor.

    A process id alone can come round again. The count alone misses a fork that a C extension makes.
    """
    return os.getpid(), _forks
