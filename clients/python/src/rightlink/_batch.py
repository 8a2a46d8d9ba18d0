"""Carrying out lookups, puts and deletes. One alone is a batch of one.

A batch is built in place and sent as it is. Every look at one of its operations makes a Python object, which costs more
than to send it, so the usual path makes few passes over a batch.
"""

import time
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from operator import attrgetter
from typing import NamedTuple

from . import store_pb2 as pb
from ._errors import Error
from ._machine import Machine
from ._machines import Machines, Trouble
from ._receipts import Receipts, Span
from ._setbacks import CallFailed, Setbacks, TooLarge

# A machine works on 2,000 of one caller's operations at once. A full pipeline has as many again waiting there.
MAX_OPERATIONS = 1000
MAX_BYTES = 1 << 18
# A batch of lookups should bring no more than this. That is a quarter of what one response can hold.
RESPONSE_BYTES = 3 << 18
# What an operation and its result take on the link, besides the key and the value.
FRAMING_BYTES = 32
PIPELINE_DEPTH = 4
# One write cannot be divided. If a larger one gets no answer, a ping may have waited behind it and ended the connection.
SLOW_WRITE_BYTES = 8192
# In this last share of its time, a write that has been refused is not sent again, since the answer might come too late.
SHARE_FOR_ANSWER = 0.25

# The operations of one batch are all of one kind.
Batch = pb.BatchRequest


class Outcomes(NamedTuple):
    """What became of a batch's operations, by their places. Where there is an error, the result means nothing."""

    results: list[pb.OperationResult]
    errors: dict[int, Error]

    def all_results(self) -> list[pb.OperationResult]:
        """Returns the results, or raises the first error."""
        if self.errors:
            raise self.errors[min(self.errors)]
        return self.results

    def places_of(self, kind: type[Error]) -> list[int]:
        return sorted(place for place, error in self.errors.items() if isinstance(error, kind))

    def replace(self, places: list[int], later: "Outcomes") -> None:
        """Takes the outcomes of the operations at these places from a batch in which they were sent again."""
        for place, result in zip(places, later.results, strict=True):
            self.results[place] = result
            del self.errors[place]
        self.errors.update((places[place], error) for place, error in later.errors.items())


def puts_of(keys: list[bytes], values: list[bytes], most_bytes: Callable[[], int]) -> Iterator[Batch]:
    """Yields batches of puts. Each is built when it is asked for, and so while earlier ones are under way."""
    # All are checked before any is sent, or one record's TypeError would hide what became of the earlier ones.
    for kind in {*map(type, keys), *map(type, values)}:
        if not issubclass(kind, bytes):
            raise TypeError(f"a key or a value must be bytes, not {kind.__name__}. Nothing was changed.")
    batch, count, room = Batch(), 0, most_bytes()
    add = batch.operations.add
    for key, value in zip(keys, values, strict=True):
        size = len(key) + len(value) + FRAMING_BYTES
        # So a record that is too large for any request goes alone, and takes no others down with it.
        if count == MAX_OPERATIONS or (count and size > room):
            yield batch
            batch, count, room = Batch(), 0, most_bytes()
            add = batch.operations.add
        put = add().put
        put.key, put.value = key, value
        count, room = count + 1, room - size
    if count:
        yield batch


def lookups_of(keys: Iterable[bytes]) -> Batch:
    batch = Batch()
    add = batch.operations.add
    for key in keys:
        add().get.key = key or required(key)
    return batch


def required(data: bytes | None) -> bytes:
    """Rejects `None`, which protobuf would take for empty bytes."""
    if data is None:
        raise TypeError("a key or a value must be bytes, not None. Nothing was changed.")
    return data


def part_of(batch: Batch, places: Sequence[int]) -> Batch:
    """Returns the operations at these places, which must be in order."""
    if len(places) == len(batch.operations):
        return batch
    return Batch(operations=[batch.operations[place] for place in places])


async def perform(machines: Machines, batch: Batch, deadline: float) -> Outcomes:
    """Writes must have their ids, since those that fail are sent again, to other machines."""
    outcomes = Outcomes([pb.OperationResult()] * len(batch.operations), {})
    pending = list(range(len(batch.operations)))
    troubled: dict[int, Setbacks] = {}

    def setbacks_of(place: int) -> Setbacks:
        return troubled.setdefault(place, Setbacks(writes=not batch.operations[place].HasField("get")))

    trouble, owner = Trouble(), b""
    kind = batch.operations[0].WhichOneof("request") if pending else "get"
    last_call = deadline - (deadline - time.monotonic()) * SHARE_FOR_ANSWER
    if kind != "get":
        machines.doubt_if_quiet()

    async def attempt(machine: Machine, patience: float, is_retry: bool) -> bool:
        nonlocal pending, owner
        # Under a certificate with other write ids, a write that has been applied would be applied again.
        if is_retry and machine.owner_of_ids != owner and any(troubled[place].in_doubt for place in pending):
            return True
        owner = machine.owner_of_ids
        if is_retry and kind != "get" and time.monotonic() >= last_call:
            outcomes.errors.update({place: troubled[place].error(trouble.text) for place in pending if not troubled[place].in_doubt})
            if not (pending := [place for place in pending if troubled[place].in_doubt]):
                return True
        part = part_of(batch, pending)
        is_slow = is_retry and len(pending) == 1 and troubled[pending[0]].in_doubt and part.ByteSize() > SLOW_WRITE_BYTES
        if kind != "get":
            # After a restart or a leap of the cluster's clock, only a new stamp gives a deadline that is accepted.
            if is_retry and (lapsed := [place for place in pending if troubled[place].has_lapsed]):
                with suppress(CallFailed):
                    key = attrgetter(f"{kind}.key")(batch.operations[lapsed[0]])
                    await machines.ask_for_stamp(key, machine, patience, is_slow=is_slow)
                if (patience := min(patience, deadline - time.monotonic())) <= 0:
                    return True
            part.deadline.CopyFrom(machines.clock.deadline(deadline))
            part.deadline.is_first_attempt = not is_retry or not any(troubled[place].in_doubt for place in pending)
        results = await ask_with_receipts(machine, part, machines.receipts, patience, is_slow=is_slow)
        if is_retry and not any(result.HasField("failure") for result in results):
            machines.budget.refund()
        asked, pending, causes = pending, [], set()
        for place, result in zip(asked, results, strict=True):
            if not result.HasField("failure"):
                outcomes.results[place] = result
                continue
            (setbacks := setbacks_of(place)).note(result.failure, has_tried_all=trouble.has_tried_all)
            causes.add(result.failure.cause)
            if setbacks.is_hopeless:
                outcomes.errors[place] = setbacks.error(trouble.text)
            else:
                pending.append(place)
        trouble.is_range_down = pb.RANGE_DOWN in causes
        return not pending

    async def attempt_or_redate(machine: Machine, patience: float, is_retry: bool) -> bool:
        """A machine that only wants a deadline by a stamp of its own is no reason to move to another.

        The budget is not charged, since all the writes on a new connection may lapse at once in a healthy cluster. That adds
        little to an overload: a write lapses in a queue only after `last_call`, and is then sent again only if it is in doubt.
        """
        if await attempt(machine, patience, is_retry):
            return True
        has_lapsed = all(troubled[place].has_lapsed for place in pending)
        patience = min(patience, deadline - time.monotonic())
        return has_lapsed and patience > 0 and await attempt(machine, patience, True)

    await machines.retry(attempt_or_redate, deadline, trouble)
    for place in pending:
        outcomes.errors[place] = setbacks_of(place).error(trouble.text)
    return outcomes


async def shrink_if_too_large(send: Callable[[Batch], Awaitable[Outcomes]], batch: Batch, modest: int) -> Outcomes:
    """Sends the batch. What a machine refuses for the batch's size is sent again, at most `modest` operations at a time."""
    outcomes = await send(batch)
    if len(batch.operations) > modest:
        refused = outcomes.places_of(TooLarge)
        for start in range(0, len(refused), modest):
            places = refused[start : start + modest]
            outcomes.replace(places, await send(part_of(batch, places)))
    return outcomes


def overdue_groups(batch: Batch, results: list[pb.OperationResult], receipts: Receipts, keys: Span | None) -> list[bytes]:
    """Returns the groups with whose receipts a batch of lookups must be made again."""
    # Lookups that have receipts of their own are repeats, whose first answers have passed this test.
    if not keys or batch.operations[0].get.receipts:
        return []
    overdue = receipts.overdue(b"".join({result.receipt for result in results}), batch.receipts, keys)
    return overdue if batch.operations[0].HasField("get") else []


async def ask_with_receipts(
    machine: Machine, batch: Batch, receipts: Receipts, patience: float, *, is_slow: bool = False
) -> list[pb.OperationResult]:
    """Keeps the receipts of the answers, and repeats the lookups whose groups must first be shown an earlier one."""
    # A batch has operations of one kind.
    keys = list(map(attrgetter(f"{batch.operations[0].WhichOneof('request')}.key"), batch.operations)) if batch.operations else []
    span = (min(keys), max(keys)) if keys else None
    deadline, batch.receipts = time.monotonic() + patience, receipts.to_present(span)
    try:
        results = list((await machine.call(machine.slow_batch if is_slow else machine.batch, batch, patience)).results)
        while overdue := overdue_groups(batch, results, receipts, span):
            batch.receipts = receipts.of_groups(overdue)
            results = list((await machine.call(machine.batch, batch, deadline - time.monotonic())).results)
    except CallFailed as failed:
        return [pb.OperationResult(failure=failed.failure)] * len(batch.operations)
    repeats: dict[int, pb.Operation] = {}
    # The operations of a batch get few different receipts.
    kept = {b""}
    for place, receipt in enumerate(map(attrgetter("receipt"), results)):
        if receipt in kept:
            continue
        operation = batch.operations[place]
        presented = operation.get.receipts or batch.receipts
        if operation.HasField("get") and (owed := receipts.owed(receipt, presented)):
            repeats[place] = pb.Operation(get=pb.GetRequest(key=operation.get.key, receipts=owed))
        else:
            receipts.keep(receipt, presented, span)
            kept.add(receipt)
    if repeats:
        repeated = await ask_with_receipts(machine, Batch(operations=repeats.values()), receipts, deadline - time.monotonic())
        for place, result in zip(repeats, repeated, strict=True):
            results[place] = result
    return results
