"""The handle that applications hold."""

from __future__ import annotations

import time
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import datetime
from itertools import islice
from pathlib import Path
from typing import NamedTuple, TypeVar

from . import _batch, _parcels
from . import store_pb2 as pb
from ._batch import required
from ._binding import Binding, parse_address
from ._errors import ConditionFailed, Error, Incomplete, Invalid, Refused
from ._feed import Feed
from ._key import EPOCH, MICROSECOND, Key
from ._machines import Machine, Machines
from ._scan import Scan
from ._selection import Selection, responses
from ._session import Session
from ._setbacks import Outdated

AnyKey = TypeVar("AnyKey", bound=bytes)

# Groups remember a write's id for ten minutes, and its stamp may be two minutes old.
MAX_TIMEOUT_S = 8 * 60
RESPONSE_BYTES = 3 << 20
# So many of the largest values fit one response.
LOOKUPS_AT_ONCE = 48


class Entry(NamedTuple):
    """A key's value, with the revision of the write that stored it."""

    value: bytes
    revision: int


class NoStamp(Exception):
    """Every key of a batch was refused before anything was written, each for the reason in `refusals`."""

    def __init__(self, refusals: list[Error]) -> None:
        self.refusals = refusals


class Client:
    """A client of one cluster, which threads may share. A key is a `Key` or any other bytes.

    `addresses` is the cluster's address as `rightlink init` printed it, ID@HOST:PORT,HOST:PORT, whole or as a list. The id
    may be given as `cluster_id` instead. Machines of any other cluster refuse the client's calls, and only a cluster on
    loopback without TLS serves a client that has no id.

    When one machine fails, calls go on through another, and a write still takes effect at most once. `timeout` is in
    seconds, for each call, batch or page of a scan, retries included. `tls` is a directory from `rightlink cert issue`,
    with ca.pem, cert.pem and key.pem.
    """

    def __init__(
        self,
        addresses: str | Sequence[str],
        *,
        timeout: float = 10,
        tls: str | Path | None = None,
        cluster_id: str | None = None,
    ) -> None:
        cluster_id, hosts = parse_address(addresses, cluster_id)
        self._machines = Machines(hosts, Path(tls) if tls else None, Binding(cluster_id))
        self._session = Session()
        self._timeout = min(timeout, MAX_TIMEOUT_S)

    @property
    def cluster_id(self) -> str | None:
        """The cluster that this client keeps to. Unless it was given, it is `None` until a machine has answered."""
        return self._machines.binding.cluster_id

    def get(self, key: bytes) -> bytes | None:
        """The value of the latest write that was acknowledged before this call, or of a later one."""
        return self.get_many([key])[0]

    def lookup(self, key: bytes) -> Entry | None:
        """Reads a record as `get` does, together with its revision. The cluster must be in format 8."""
        result = result_of(*self._read([lookup_of(key)]))
        if not result.HasField("value"):
            return None
        if not result.revision:
            raise Invalid("records have revisions only after `rightlink upgrade finalize`, and through upgraded proxies")
        return Entry(result.value, result.revision)

    def put(self, key: bytes, value: bytes, *, if_absent: bool = False, if_revision: int | None = None) -> int:
        """Returns the record's new revision once it is on two disks. That is 0 until the cluster is in format 8.

        With `if_absent` the key must have no record, and with `if_revision` its record must have that revision.
        Otherwise this raises `ConditionFailed`, and changes nothing.
        """
        if if_absent and if_revision is not None:
            raise TypeError("give `if_absent` or `if_revision`, not both. Nothing was changed.")
        if if_absent or if_revision is not None:
            condition = pb.Condition(absent=True) if if_absent else pb.Condition(revision=if_revision)
            request = pb.PutIfRequest(key=required(key), value=required(value), condition=condition)
            return self._write_if(pb.Operation(put_if=request), condition)
        put = pb.PutRequest(key=required(key), value=required(value), wants_revision=True)
        return result_of(*self._write([pb.Operation(put=put)])).revision

    def delete(self, key: bytes, *, if_revision: int | None = None) -> None:
        """Succeeds whether or not the key was there. With `if_revision` it raises `ConditionFailed` as `put` does."""
        if if_revision is None:
            result_of(*self._write([pb.Operation(delete=pb.DeleteRequest(key=required(key)))]))
        else:
            request = pb.DeleteIfRequest(key=required(key), condition=pb.Condition(revision=if_revision))
            self._write_if(pb.Operation(delete_if=request), request.condition)

    def scan(
        self, start: bytes = b"", end: bytes | None = None, *, reverse: bool = False, limit: int | None = None
    ) -> Scan:
        """The keys from `start` up to but not including `end`, in order, with their values.

        Each comes at most once, and none is missed that was acknowledged before the scan began. It is no snapshot.
        """
        request = pb.ScanRequest(start=start, end=end, reverse=reverse, limit=limit)
        return Scan(self._machines, None if limit == 0 else request, self._timeout)

    def changes(
        self, start: bytes = b"", end: bytes | None = None, *, cursor: bytes | None = None, follow: bool = False
    ) -> Feed:
        """Returns the latest state of every key in the range that was written or deleted after `cursor`.

        Without a cursor, every record comes. With `follow` the feed never ends, and some updates are empty.
        """
        request = pb.ChangesRequest(start=start, end=end, cursor=cursor, follow=follow)
        return Feed(self._machines, request, self._timeout)

    def where(self, parcel: str | bytes) -> _parcels.Whereabouts:
        """Returns the parcel's scans at all depots. The cluster's parcel index must be on.

        It waits up to the timeout for an answer that lacks nothing, and then returns what it has, with a `gap`.
        """
        return _parcels.find(self._machines, parcel.encode() if isinstance(parcel, str) else required(parcel), self._timeout)

    def export(self, selection: Selection | None = None) -> Iterator[tuple[Key, bytes]]:
        """Yields the selected keys in order, with their values, as `scan` does. Several ranges are read at once."""

        def call(machine: Machine, rest: pb.Selection, receipts: bytes) -> Iterator[pb.ExportResponse]:
            return machine.export(pb.ExportRequest(selection=rest, receipts=receipts), None)

        for response in responses(self._machines, selection or Selection(), call, self._timeout):
            for row in response.rows:
                yield Key.of(row.key), row.value

    def count(self, selection: Selection | None = None) -> int:
        """Returns how many records an export would find. The machines count them, and send no rows."""
        return sum(count.records for count in self._counts(selection, pb.CountRequest.TOTAL))

    def count_by_depot(self, selection: Selection | None = None) -> dict[int | None, int]:
        """Counts each depot that has records. Keys that are no parcel scan's are counted under `None`."""
        counts: Counter[int | None] = Counter()
        for count in self._counts(selection, pb.CountRequest.DEPOT):
            counts[count.depot if count.HasField("depot") else None] += count.records
        return dict(counts)

    def count_by_hour(self, selection: Selection | None = None) -> dict[tuple[int, datetime] | None, int]:
        """Does the same for each depot and the beginning of each hour, by the times in the keys."""
        counts: Counter[tuple[int, datetime] | None] = Counter()
        for count in self._counts(selection, pb.CountRequest.HOUR):
            counts[(count.depot, EPOCH + count.hour * MICROSECOND) if count.HasField("depot") else None] += count.records
        return dict(counts)

    def _counts(self, selection: Selection | None, by: pb.CountRequest.By) -> Iterator[pb.Count]:
        def call(machine: Machine, rest: pb.Selection, receipts: bytes) -> Iterator[pb.CountResponse]:
            return machine.count(pb.CountRequest(selection=rest, by=by, receipts=receipts), None)

        for response in responses(self._machines, selection or Selection(), call, self._timeout):
            yield from response.counts

    def get_many(self, keys: Iterable[bytes]) -> list[bytes | None]:
        """The values in the order of the keys."""
        lookups, largest, count = map(lookup_of, keys), 1, LOOKUPS_AT_ONCE
        values: list[bytes | None] = []
        while batch := list(islice(lookups, count)):
            found = list(map(value_of, _batch.shrink_if_too_large(self._read, batch, LOOKUPS_AT_ONCE)))
            values += found
            # The next batch is as large as one response can be, if no value is larger than those so far.
            largest = max(largest, max(map(len, filter(None, found)), default=0))
            count = min(_batch.MAX_OPERATIONS, RESPONSE_BYTES // largest)
        return values

    def put_many(self, records: Mapping[AnyKey, bytes]) -> None:
        """Much faster than one at a time, but not atomic: `Incomplete` names the writes that failed."""
        failures: dict[Key, Error] = {}
        # All are checked before any is sent, or one record's TypeError would hide what became of the earlier ones.
        for request in _batch.puts_of(records.items()):
            batch = list(request.operations)
            outcomes = _batch.shrink_if_too_large(self._write, batch, _batch.OPERATIONS_A_CALL)
            for operation, outcome in zip(batch, outcomes):
                if isinstance(outcome, Error):
                    failures[Key.of(operation.put.key)] = outcome
        if failures:
            raise Incomplete(failures)

    def _read(self, batch: list[pb.Operation]) -> list[_batch.Outcome]:
        return _batch.perform(self._machines, batch, time.monotonic() + self._timeout)

    def _write_if(self, operation: pb.Operation, condition: pb.Condition) -> int:
        result = result_of(*self._write([operation]))
        if not result.written:
            finding = "a record" if condition.absent else f"no record with revision {condition.revision}"
            raise ConditionFailed(f"the key has {finding}. Nothing was changed.")
        return result.revision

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
        writes = [getattr(operation, str(operation.WhichOneof("request"))) for operation in batch]
        try:
            stamp = self._session.stamp(lambda: self._fetch_stamp([write.key for write in writes], deadline))
        except NoStamp as failure:
            return list(failure.refusals)
        ids = [write.id for write in writes]
        outcomes = self._session.identify(ids, stamp, lambda: _batch.perform(self._machines, batch, deadline))
        if any(isinstance(outcome, Error) for outcome in outcomes):
            self._session.doubt_stamp()
        return outcomes

    def _fetch_stamp(self, keys: list[bytes], deadline: float) -> int:
        """A stamp is fetched by way of a key, whose range must be served. Raises `NoStamp` if none of these will do."""
        refusals: dict[int, Error] = {}
        place: int | None = 0
        while place is not None:
            request = pb.GetStampRequest(key=keys[place])
            try:
                return self._machines.read(lambda machine, patience: machine.stamp(request, patience), deadline).stamp
            except Refused as refusal:
                refusals[place] = refusal
            if place == 0 and len(keys) > 1:
                # One batch of lookups finds the keys that are served, however many others come before them.
                lookups = _batch.perform(self._machines, [lookup_of(key) for key in keys[1:]], deadline)
                refusals |= {place: outcome for place, outcome in enumerate(lookups, 1) if isinstance(outcome, Error)}
            place = next((place for place in range(len(keys)) if place not in refusals), None)
        raise NoStamp([refusals[place] for place in range(len(keys))])

    def close(self) -> None:
        """Ends other threads' calls too. A write that was sent and not yet answered raises `OutcomeUnknown`."""
        self._machines.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def result_of(outcome: _batch.Outcome) -> pb.OperationResult:
    if isinstance(outcome, Error):
        raise outcome
    return outcome


def value_of(outcome: _batch.Outcome) -> bytes | None:
    result = result_of(outcome)
    return result.value if result.HasField("value") else None


def lookup_of(key: bytes) -> pb.Operation:
    operation = pb.Operation()
    operation.get.key = required(key)
    return operation
