"""Keeping to one cluster. An address can pass to a machine of another, and gRPC reconnects without a word."""

from __future__ import annotations

import re
import threading
import time
from collections.abc import Sequence

from ._errors import Invalid
from ._io import Queue

HEADER = "rightlink-cluster-id"
# Says that the id is one that a machine gave, so that the call counts as naming no cluster.
ADOPTED = ("rightlink-cluster-adopted", "true")
HOST = r"([\w.-]+|\[[\w:.%-]+\]):[0-9]+"
# How long a silent machine is waited for, once the silent ones can no longer outnumber those that have answered.
SHORT_WAIT_S = 0.1


def parse_address(address: str | Sequence[str], cluster_id: str | None) -> tuple[str | None, list[str]]:
    """Splits `ID@HOST:PORT,HOST:PORT`, whole or in parts, into the id and the hosts. The id may also come by itself."""
    text = address if isinstance(address, str) else ",".join(address)
    items = [item.rpartition("@") for item in text.replace(",", " ").split()]
    ids = {given.lower() for given, at, _ in items if at} | (set() if cluster_id is None else {cluster_id.strip().lower()})
    hosts = [host for _, _, host in items if host]
    if not hosts or not all(re.fullmatch(HOST, host) and 0 < int(host.rpartition(":")[2]) < 65536 for host in hosts):
        raise ValueError(f"{address!r} is not an address of the form ID@HOST:PORT,HOST:PORT")
    if len(ids) > 1:
        raise ValueError(f"two clusters are named: {' and '.join(sorted(ids))}")
    return next(iter(ids), None), hosts


class Binding:
    """The one cluster that a client may talk to.

    With no id it keeps to the first cluster that it hears of, but does not name it, so only a trial serves it.
    """

    def __init__(self, cluster_id: str | None) -> None:
        if cluster_id is not None and not re.fullmatch("[0-9a-fA-F]{16}", cluster_id):
            raise ValueError(f"{cluster_id!r} is not the 16 hexadecimal digits that `rightlink init` printed")
        self.cluster_id = cluster_id and cluster_id.lower()
        self._caveat = () if cluster_id else (ADOPTED,)
        self._lock = threading.Lock()

    @property
    def metadata(self) -> tuple[tuple[str, str], ...]:
        """Goes with every call, so that a machine of another cluster refuses it."""
        return ((HEADER, self.cluster_id), *self._caveat) if self.cluster_id else ()

    def accepts(self, cluster_id: str) -> bool:
        """Binds to this cluster if it is the first, and says whether it is the one that is bound."""
        with self._lock:
            self.cluster_id = self.cluster_id or cluster_id
        return self.cluster_id == cluster_id

    async def compare(self, answers: Queue[tuple[str, str | None]], asked: int) -> None:
        """Binds to the cluster that so many machines name, each with its address. Raises `Invalid` if they name several."""
        named: dict[str, str] = {}
        agreeing, deadline = 0, None
        for silent in reversed(range(asked)):
            if (answer := await answers.take(deadline and max(0, deadline - time.monotonic()))) is None:
                break
            address, cluster_id = answer
            if cluster_id:
                named.setdefault(cluster_id, address)
                agreeing += 1
            if agreeing > silent:
                deadline = deadline or time.monotonic() + SHORT_WAIT_S
        if len(named) > 1:
            machines = " and ".join(f"{address} ({cluster_id})" for cluster_id, address in named.items())
            raise Invalid(
                f"{machines} are in different clusters. Nothing was changed. Give the addresses of one cluster, or say "
                "with `cluster_id` which is meant."
            )
        for cluster_id in named:
            self.accepts(cluster_id)
