"""The calls that read and write records by their keys."""

from __future__ import annotations

import time
from collections.abc import Iterable, Iterator, Mapping
from functools import partial
from itertools import chain, islice
from operator import attrgetter
from typing import NamedTuple, TypeVar

from . import _batch
from . import store_pb2 as pb
from ._arguments import whole
from ._batch import FRAMING_BYTES, Batch, Outcomes, lookups_of, required
from ._errors import ConditionFailed, Error, Incomplete, Invalid, Refused
from ._handle import Handle
from ._key import Key
from ._setbacks import Outdated

AnyKey = TypeVar("AnyKey", bound=bytes)

# So many of the largest values fit one response.
LOOKUPS_AT_ONCE = 48
# Until a call has seen a value, it takes each to be this large.
FIRST_LOOKUP_BYTES = 512
# Puts that a machine had no memory for are sent again, so many at a time.
MODEST_PUTS = 125


class Entry(NamedTuple):
    """A key's value, with the revision of the write that stored it."""

    value: bytes
    revision: int


class NoStamp(Exception):
    """Every key of a batch was refused before anything was written, each for the reason in `refusals`."""

    def __init__(self, refusals: dict[int, Error]) -> None:
        self.refusals = refusals


async def get(client: Handle, key: bytes) -> bytes | None:
    """The value of the latest write that was acknowledged before this call, or of a later one."""
    return values_of(await _read(client, lookups_of([key])))[0]


async def lookup(client: Handle, key: bytes) -> Entry | None:
    """Reads a record as `get` does, together with its revision. The cluster must be in format 8."""
    [result] = (await _read(client, lookups_of([key]))).all_results()
    if not result.HasField("value"):
        return None
    if not result.revision:
        raise Invalid("records have revisions only after `rightlink upgrade finalize`, and through upgraded proxies")
    return Entry(result.value, result.revision)


async def put(client: Handle, key: bytes, value: bytes, *, if_absent: bool = False, if_revision: int | None = None) -> int:
    """Returns the record's new revision once it is on two disks. That is 0 until the cluster is in format 8.

    With `if_absent` the key must have no record, and with `if_revision` its record must have that revision.
    Otherwise this raises `ConditionFailed`, and changes nothing.
    """
    if if_absent and if_revision is not None:
        raise TypeError("give `if_absent` or `if_revision`, not both. Nothing was changed.")
    if if_absent or if_revision is not None:
        condition = pb.Condition(absent=True) if if_absent else pb.Condition(revision=whole("a revision", if_revision))
        request = pb.PutIfRequest(key=required(key), value=required(value), condition=condition)
        return await _write_if(client, pb.Operation(put_if=request), condition)
    put = pb.PutRequest(key=required(key), value=required(value), wants_revision=True)
    return (await _write_one(client, pb.Operation(put=put))).revision


async def delete(client: Handle, key: bytes, *, if_revision: int | None = None) -> None:
    """Succeeds whether or not the key was there. With `if_revision` it raises `ConditionFailed` as `put` does."""
    if if_revision is None:
        await _write_one(client, pb.Operation(delete=pb.DeleteRequest(key=required(key))))
    else:
        request = pb.DeleteIfRequest(key=required(key), condition=pb.Condition(revision=whole("a revision", if_revision)))
        await _write_if(client, pb.Operation(delete_if=request), request.condition)


async def get_many(client: Handle, keys: Iterable[bytes]) -> list[bytes | None]:
    """The values in the order of the keys."""
    unread, largest = iter(keys), 1

    async def read(some: list[bytes]) -> list[bytes | None]:
        nonlocal largest
        began = time.monotonic()
        found = values_of(await _batch.shrink_if_too_large(partial(_read, client), lookups_of(some), LOOKUPS_AT_ONCE))
        largest = max(largest, max(map(len, filter(None, found)), default=0) + len(some[0]) + FRAMING_BYTES)
        client._download.note(len(some) * largest, began, client._machines.current.long_round_trip_s)
        return found

    def later_keys() -> Iterator[list[bytes]]:
        while some := list(islice(unread, min(_batch.MAX_OPERATIONS, max(1, client._download.size // largest)))):
            yield some

    # The first batch goes alone, and shows how large the values are.
    first = list(islice(unread, min(LOOKUPS_AT_ONCE, client._download.size // FIRST_LOOKUP_BYTES)))
    values = await read(first) if first else []
    return values + list(chain(*await client._machines.io.pipeline(map(read, later_keys()), _batch.PIPELINE_DEPTH)))


async def put_many(client: Handle, records: Mapping[AnyKey, bytes]) -> None:
    """Much faster than one at a time, but not atomic: `Incomplete` names the writes that failed."""
    pace, is_unserved = client._upload, False

    async def write(batch: Batch) -> list[tuple[Key, Error]]:
        nonlocal is_unserved
        began, size = time.monotonic(), batch.ByteSize() + len(batch.operations) * FRAMING_BYTES
        _, errors = await _batch.shrink_if_too_large(partial(_write, client), batch, MODEST_PUTS)
        # A refusal takes as long for a small batch as for a large one, and says nothing of the link.
        is_unserved = any(type(error) is Refused for error in errors.values())
        if not is_unserved:
            pace.note(size, began, client._machines.current.long_round_trip_s)
        return [(Key.of(batch.operations[place].put.key), errors[place]) for place in sorted(errors)]

    if not hasattr(records, "values"):
        raise TypeError(f"records must map keys to values, so give `dict(records)` and not a {type(records).__name__}")
    batches = _batch.puts_of(list(records), list(records.values()), lambda: pace.most_bytes if is_unserved else pace.size)
    if failures := dict(chain(*await client._machines.io.pipeline(map(write, batches), _batch.PIPELINE_DEPTH))):
        raise Incomplete(failures)


def values_of(outcomes: Outcomes) -> list[bytes | None]:
    return [result.value or (b"" if result.HasField("value") else None) for result in outcomes.all_results()]


async def _read(client: Handle, batch: Batch) -> Outcomes:
    return await _batch.perform(client._machines, batch, time.monotonic() + client._timeout)


async def _write_if(client: Handle, operation: pb.Operation, condition: pb.Condition) -> int:
    result = await _write_one(client, operation)
    if not result.written:
        finding = "a record" if condition.absent else f"no record with revision {condition.revision}"
        raise ConditionFailed(f"the key has {finding}. Nothing was changed.")
    return result.revision


async def _write_one(client: Handle, operation: pb.Operation) -> pb.OperationResult:
    return (await _write(client, Batch(operations=[operation]))).all_results()[0]


async def _write(client: Handle, batch: Batch) -> Outcomes:
    deadline = time.monotonic() + client._timeout
    outcomes = await _write_with_new_ids(client, batch, deadline)
    # A recovery from a lost majority outdates every stamp. Writes that were refused for that are sent as new ones.
    while time.monotonic() < deadline and (places := outcomes.places_of(Outdated)):
        outcomes.replace(places, await _write_with_new_ids(client, _batch.part_of(batch, places), deadline))
    return outcomes


async def _write_with_new_ids(client: Handle, batch: Batch, deadline: float) -> Outcomes:
    writes, kind = batch.operations, batch.operations[0].WhichOneof("request")
    try:
        stamp = await client._session.stamp(lambda: _fetch_stamp(client, list(map(attrgetter(f"{kind}.key"), writes)), deadline))
    except NoStamp as failure:
        return Outcomes([pb.OperationResult()] * len(writes), failure.refusals)
    ids = map(attrgetter(f"{kind}.id"), writes)
    outcomes = await client._session.identify(ids, len(writes), stamp, lambda: _batch.perform(client._machines, batch, deadline))
    if outcomes.errors:
        client._session.doubt_stamp()
    return outcomes


async def _fetch_stamp(client: Handle, keys: list[bytes], deadline: float) -> int:
    """A stamp is fetched by way of a key, whose range must be served. Raises `NoStamp` if none of these will do."""
    refusals: dict[int, Error] = {}
    place: int | None = 0
    while place is not None:
        try:
            return await client._machines.read(partial(client._machines.ask_for_stamp, keys[place]), deadline)
        except Refused as refusal:
            refusals[place] = refusal
        if place == 0 and len(keys) > 1:
            # One batch of lookups finds the keys that are served, however many others come before them.
            _, errors = await _batch.perform(client._machines, lookups_of(keys[1:]), deadline)
            refusals |= {place + 1: error for place, error in errors.items()}
        place = next((place for place in range(len(keys)) if place not in refusals), None)
    raise NoStamp(refusals)
