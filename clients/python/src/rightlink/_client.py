"""The handle that applications hold."""

from __future__ import annotations

import time
from collections.abc import Iterable, Mapping, Sequence
from itertools import islice
from pathlib import Path
from typing import TypeVar

from . import _batch
from . import store_pb2 as pb
from ._binding import Binding
from ._errors import Error, Incomplete, Refused
from ._key import Key
from ._machines import Machines
from ._scan import Scan
from ._session import Session
from ._setbacks import Outdated

AnyKey = TypeVar("AnyKey", bound=bytes)

# Groups remember a write's id for ten minutes, and its stamp may be two minutes old.
MAX_TIMEOUT_S = 8 * 60
# So many of the largest values fit one response.
LOOKUPS_AT_ONCE = 48


class Client:
    """A client of one cluster, which threads may share. A key is a `Key` or any other bytes.

    `addresses` are some of the machines, each as HOST:PORT, in a list or between commas. When one fails, calls go on
    through another, and a write still takes effect at most once. `timeout` is in seconds, for each call, batch or page
    of a scan, retries included. `tls` is a directory from `rightlink cert issue`, with ca.pem, cert.pem and key.pem.

    The client keeps to one cluster for life: the one whose id is `cluster_id`, as `rightlink status` prints it, or else
    the one that it first reaches. Machines of any other refuse its calls.
    """

    def __init__(
        self,
        addresses: str | Sequence[str],
        *,
        timeout: float = 10,
        tls: str | Path | None = None,
        cluster_id: str | None = None,
    ) -> None:
        addresses = addresses.split(",") if isinstance(addresses, str) else addresses
        if not addresses or not all(address.rpartition(":")[2].isdigit() for address in addresses):
            raise ValueError(f"{addresses} are not addresses of the form HOST:PORT")
        addresses = [address.strip() for address in addresses]
        self._machines = Machines(addresses, Path(tls) if tls else None, Binding(cluster_id))
        self._session = Session()
        self._timeout = min(timeout, MAX_TIMEOUT_S)

    @property
    def cluster_id(self) -> str | None:
        """The cluster that this client keeps to. Unless it was given, it is `None` until a machine has answered."""
        return self._machines.binding.cluster_id

    def get(self, key: bytes) -> bytes | None:
        """The value of the latest write that was acknowledged before this call, or of a later one."""
        return self.get_many([key])[0]

    def put(self, key: bytes, value: bytes) -> None:
        """Returns once the record is on two disks."""
        value_of(*self._write([pb.Operation(put=pb.PutRequest(key=key, value=value))]))

    def delete(self, key: bytes) -> None:
        """Succeeds whether or not the key was there."""
        value_of(*self._write([pb.Operation(delete=pb.DeleteRequest(key=key))]))

    def scan(
        self, start: bytes = b"", end: bytes | None = None, *, reverse: bool = False, limit: int | None = None
    ) -> Scan:
        """The keys from `start` up to but not including `end`, in order, with their values.

        Each comes at most once, and none is missed that was acknowledged before the scan began. It is no snapshot.
        """
        request = pb.ScanRequest(start=start, end=end, reverse=reverse, limit=limit)
        return Scan(self._machines, None if limit == 0 else request, self._timeout)

    def get_many(self, keys: Iterable[bytes]) -> list[bytes | None]:
        """The values in the order of the keys."""
        lookups = (pb.Operation(get=pb.GetRequest(key=key)) for key in keys)
        values: list[bytes | None] = []
        while batch := list(islice(lookups, LOOKUPS_AT_ONCE)):
            values += map(value_of, _batch.perform(self._machines, batch, time.monotonic() + self._timeout))
        return values

    def put_many(self, records: Mapping[AnyKey, bytes]) -> None:
        """Much faster than one at a time, but not atomic: `Incomplete` names the writes that failed."""
        failures: dict[Key, Error] = {}
        for batch in _batch.split(pb.Operation(put=pb.PutRequest(key=k, value=v)) for k, v in records.items()):
            for operation, outcome in zip(batch, self._write(batch)):
                if isinstance(outcome, Error):
                    failures[Key.of(operation.put.key)] = outcome
        if failures:
            raise Incomplete(failures)

    def _write(self, batch: list[pb.Operation]) -> list[_batch.Outcome]:
        deadline = time.monotonic() + self._timeout
        outcomes = self._write_with_new_ids(batch, deadline)
        # A recovery from a lost majority outdates every stamp. Writes that were refused for that are sent as new ones.
        while time.monotonic() < deadline and (
            places := [place for place, outcome in enumerate(outcomes) if isinstance(outcome, Outdated)]
        ):
            for place, outcome in zip(places, self._write_with_new_ids([batch[place] for place in places], deadline)):
                outcomes[place] = outcome
        return outcomes

    def _write_with_new_ids(self, batch: list[pb.Operation], deadline: float) -> list[_batch.Outcome]:
        writes = [operation.put if operation.HasField("put") else operation.delete for operation in batch]
        outcomes: list[_batch.Outcome] = []
        # A stamp is fetched by way of a key. If that is refused, so is its write, but the next may fare better.
        for first, write in enumerate(writes):
            try:
                stamp = self._session.stamp(lambda: self._fetch_stamp(write.key, deadline))
            except Refused as refusal:
                outcomes.append(refusal)
                continue
            with self._session.identify([write.id for write in writes[first:]], stamp):
                outcomes += _batch.perform(self._machines, batch[first:], deadline)
            break
        if any(outcomes):
            self._session.doubt_stamp()
        return outcomes

    def _fetch_stamp(self, key: bytes, deadline: float) -> int:
        request = pb.GetStampRequest(key=key)
        return self._machines.read(lambda machine, patience: machine.stamp(request, patience), deadline).stamp

    def close(self) -> None:
        self._machines.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def value_of(outcome: _batch.Outcome) -> bytes | None:
    if isinstance(outcome, Error):
        raise outcome
    return outcome
