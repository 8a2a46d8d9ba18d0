"""What both clients hold."""

from __future__ import annotations

import copy
import atexit
import os
from collections.abc import Sequence
from pathlib import Path
from typing import TypeVar

from ._exit import stop_collecting
from ._native import Call, Core, after_fork_in_child, after_fork_in_parent, before_fork

T = TypeVar("T")
H = TypeVar("H", bound="Handle")

os.register_at_fork(before=before_fork, after_in_parent=after_fork_in_parent, after_in_child=after_fork_in_child)
atexit.register(stop_collecting)


class Handle:
    """The state of a client. Its calls are written once, as coroutine functions that take this and await only `_finish`."""

    def __init__(
        self,
        addresses: str | Sequence[str],
        *,
        timeout: float = 10,
        tls: str | Path | None = None,
        cluster_id: str | None = None,
    ) -> None:
        if not timeout > 0:
            raise ValueError(f"the timeout must be a number of seconds above zero, not {timeout}")
        self._prepare_to_wait()
        # The files are read again when they are renewed, and by then the working directory may be another.
        files = str(Path(tls).absolute()) if tls else None
        self._core = Core([addresses] if isinstance(addresses, str) else list(addresses), cluster_id, float(timeout), files)

    @property
    def cluster_id(self) -> str | None:
        """The cluster that this client keeps to. Unless it was given, it is `None` until a machine has answered."""
        return self._core.cluster_id

    def _with_core(self: H, core: Core) -> H:
        """Returns a view of this client. It works until the client is closed, and closing it leaves the client open."""
        view = copy.copy(self)
        view._core = core
        return view

    def _prepare_to_wait(self) -> None:
        """Makes what `_finish` needs."""

    async def _finish(self, call: Call[T]) -> T:
        raise NotImplementedError
