"""The calls that read and write records by their keys."""

from __future__ import annotations

import time
from collections.abc import Iterable, Iterator, Mapping
from functools import partial
from itertools import islice
from typing import NamedTuple, TypeVar

from . import _batch
from . import store_pb2 as pb
from ._batch import required
from ._errors import ConditionFailed, Error, Incomplete, Invalid, Refused
from ._handle import Handle
from ._key import Key
from ._machines import Machine
from ._setbacks import Outdated

AnyKey = TypeVar("AnyKey", bound=bytes)

RESPONSE_BYTES = 3 << 20
# So many of the largest values fit one response.
LOOKUPS_AT_ONCE = 48
# Puts that a machine had no memory for are sent again, so many at a time.
MODEST_PUTS = 125


class Entry(NamedTuple):
    """A key's value, with the revision of the write that stored it."""

    value: bytes
    revision: int


class NoStamp(Exception):
    """Every key of a batch was refused before anything was written, each for the reason in `refusals`."""

    def __init__(self, refusals: list[Error]) -> None:
        self.refusals = refusals


async def get(client: Handle, key: bytes) -> bytes | None:
    """The value of the latest write that was acknowledged before this call, or of a later one."""
    return value_of(*await _read(client, [lookup_of(key)]))


async def lookup(client: Handle, key: bytes) -> Entry | None:
    """Reads a record as `get` does, together with its revision. The cluster must be in format 8."""
    result = result_of(*await _read(client, [lookup_of(key)]))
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
        condition = pb.Condition(absent=True) if if_absent else pb.Condition(revision=if_revision)
        request = pb.PutIfRequest(key=required(key), value=required(value), condition=condition)
        return await _write_if(client, pb.Operation(put_if=request), condition)
    put = pb.PutRequest(key=required(key), value=required(value), wants_revision=True)
    return result_of(*await _write(client, [pb.Operation(put=put)])).revision


async def delete(client: Handle, key: bytes, *, if_revision: int | None = None) -> None:
    """Succeeds whether or not the key was there. With `if_revision` it raises `ConditionFailed` as `put` does."""
    if if_revision is None:
        result_of(*await _write(client, [pb.Operation(delete=pb.DeleteRequest(key=required(key)))]))
    else:
        request = pb.DeleteIfRequest(key=required(key), condition=pb.Condition(revision=if_revision))
        await _write_if(client, pb.Operation(delete_if=request), request.condition)


async def get_many(client: Handle, keys: Iterable[bytes]) -> list[bytes | None]:
    """The values in the order of the keys."""
    lookups, largest, count = map(lookup_of, keys), 1, LOOKUPS_AT_ONCE

    async def read(batch: list[pb.Operation]) -> list[bytes | None]:
        nonlocal largest, count
        found = list(map(value_of, await _batch.shrink_if_too_large(partial(_read, client), batch, LOOKUPS_AT_ONCE)))
        # A full pipeline brings as much as one response can hold, if no value is larger than those so far.
        largest = max(largest, max(map(len, filter(None, found)), default=0))
        count = min(_batch.MAX_OPERATIONS, RESPONSE_BYTES // _batch.PIPELINE_DEPTH // largest)
        return found

    def batches() -> Iterator[list[pb.Operation]]:
        while batch := list(islice(lookups, count)):
            yield batch

    parts = await client._machines.io.pipeline(map(read, batches()), _batch.PIPELINE_DEPTH)
    return [value for part in parts for value in part]


async def put_many(client: Handle, records: Mapping[AnyKey, bytes]) -> None:
    """Much faster than one at a time, but not atomic: `Incomplete` names the writes that failed."""

    async def write(request: pb.BatchRequest) -> list[tuple[Key, Error]]:
        batch = list(request.operations)
        outcomes = await _batch.shrink_if_too_large(partial(_write, client), batch, MODEST_PUTS)
        return [(Key.of(each.put.key), outcome) for each, outcome in zip(batch, outcomes, strict=True) if isinstance(outcome, Error)]

    # All are checked before any is sent, or one record's TypeError would hide what became of the earlier ones.
    parts = await client._machines.io.pipeline(map(write, _batch.puts_of(records.items())), _batch.PIPELINE_DEPTH)
    if any(parts):
        raise Incomplete({key: error for part in parts for key, error in part})


async def _read(client: Handle, batch: list[pb.Operation]) -> list[_batch.Outcome]:
    return await _batch.perform(client._machines, batch, time.monotonic() + client._timeout)


async def _write_if(client: Handle, operation: pb.Operation, condition: pb.Condition) -> int:
    result = result_of(*await _write(client, [operation]))
    if not result.written:
        finding = "a record" if condition.absent else f"no record with revision {condition.revision}"
        raise ConditionFailed(f"the key has {finding}. Nothing was changed.")
    return result.revision


async def _write(client: Handle, batch: list[pb.Operation]) -> list[_batch.Outcome]:
    deadline = time.monotonic() + client._timeout
    outcomes = await _write_with_new_ids(client, batch, deadline)
    # A recovery from a lost majority outdates every stamp. Writes that were refused for that are sent as new ones.
    while time.monotonic() < deadline and (
        places := [place for place, outcome in enumerate(outcomes) if isinstance(outcome, Outdated)]
    ):
        repeated = await _write_with_new_ids(client, [batch[place] for place in places], deadline)
        for place, outcome in zip(places, repeated, strict=True):
            outcomes[place] = outcome
    return outcomes


async def _write_with_new_ids(client: Handle, batch: list[pb.Operation], deadline: float) -> list[_batch.Outcome]:
    writes = [getattr(operation, str(operation.WhichOneof("request"))) for operation in batch]
    try:
        stamp = await client._session.stamp(lambda: _fetch_stamp(client, [write.key for write in writes], deadline))
    except NoStamp as failure:
        return list(failure.refusals)
    ids = [write.id for write in writes]
    outcomes = await client._session.identify(ids, stamp, lambda: _batch.perform(client._machines, batch, deadline))
    if any(isinstance(outcome, Error) for outcome in outcomes):
        client._session.doubt_stamp()
    return outcomes


async def _fetch_stamp(client: Handle, keys: list[bytes], deadline: float) -> int:
    """A stamp is fetched by way of a key, whose range must be served. Raises `NoStamp` if none of these will do."""
    refusals: dict[int, Error] = {}
    place: int | None = 0
    while place is not None:
        try:
            return await client._machines.read(partial(_ask_for_stamp, keys[place]), deadline)
        except Refused as refusal:
            refusals[place] = refusal
        if place == 0 and len(keys) > 1:
            # One batch of lookups finds the keys that are served, however many others come before them.
            lookups = await _batch.perform(client._machines, [lookup_of(key) for key in keys[1:]], deadline)
            refusals |= {place: outcome for place, outcome in enumerate(lookups, 1) if isinstance(outcome, Error)}
        place = next((place for place in range(len(keys)) if place not in refusals), None)
    raise NoStamp([refusals[place] for place in range(len(keys))])


async def _ask_for_stamp(key: bytes, machine: Machine, patience: float) -> int:
    response: pb.GetStampResponse = await machine.call(machine.stamp, pb.GetStampRequest(key=key), patience)
    return response.stamp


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
