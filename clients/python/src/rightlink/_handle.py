"""What both clients hold."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from pathlib import Path

from ._batch import MAX_BYTES, RESPONSE_BYTES
from ._binding import Binding, parse_address
from ._io import Io
from ._machines import Machines
from ._pace import Pace
from ._session import Session

# Groups remember a write's id for ten minutes, and its stamp may be two minutes old.
MAX_TIMEOUT_S = 8 * 60


class Handle:
    """The state of a client. Its calls are functions that take this as their first argument."""

    _make_io: Callable[[], Io]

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
        if not isinstance(cluster_id, str | None):
            raise TypeError(f"a cluster's id must be text, not {cluster_id!r}")
        cluster_id, hosts = parse_address(addresses, cluster_id)
        self._machines = Machines(hosts, Path(tls) if tls else None, Binding(cluster_id), self._make_io())
        self._session = Session()
        self._upload, self._download = Pace(MAX_BYTES), Pace(RESPONSE_BYTES)
        self._timeout = min(timeout, MAX_TIMEOUT_S)

    @property
    def cluster_id(self) -> str | None:
        """The cluster that this client keeps to. Unless it was given, it is `None` until a machine has answered."""
        return self._machines.binding.cluster_id
