"""Carrying out lookups, puts and deletes. One alone is a batch of one."""

import time
from collections.abc import Awaitable, Callable, Iterable, Sequence

from . import store_pb2 as pb
from ._errors import Error
from ._machines import Machine, Machines, Trouble
from ._receipts import Receipts
from ._setbacks import CallFailed, Setbacks, TooLarge

# A batch is one call. A machine works on 2,000 of one caller's operations at once, which is a full pipeline.
MAX_OPERATIONS = 500
MAX_BYTES = 1 << 19
PIPELINE_DEPTH = 4

Outcome = pb.OperationResult | Error


def puts_of(records: Iterable[tuple[bytes, bytes]]) -> list[pb.BatchRequest]:
    """Makes batches of puts. Each is built in place, which is several times as fast as an object for each put."""
    batches, room, count = [], 0, 0
    for key, value in records:
        size = len(required(key)) + len(required(value))
        if size >= room or count == MAX_OPERATIONS:
            batches.append(pb.BatchRequest())
            add, room, count = batches[-1].operations.add, MAX_BYTES, 0
        put = add().put
        put.key, put.value = key, value
        room, count = room - size, count + 1
    return batches


def required(data: bytes | None) -> bytes:
    """Rejects `None`, which protobuf would take for empty bytes."""
    if data is None:
        raise TypeError("a key or a value must be bytes, not None. Nothing was changed.")
    return data


async def perform(machines: Machines, batch: Sequence[pb.Operation], deadline: float) -> list[Outcome]:
    """Writes must have their ids, since those that fail are sent again, to other machines."""
    outcomes: list[Outcome] = [pb.OperationResult()] * len(batch)
    pending = list(range(len(batch)))
    troubled: dict[int, Setbacks] = {}

    def setbacks_of(place: int) -> Setbacks:
        return troubled.setdefault(place, Setbacks(writes=not batch[place].HasField("get")))

    trouble, owner = Trouble(), b""

    async def attempt(machine: Machine, patience: float, is_retry: bool) -> bool:
        nonlocal pending, owner
        # Under a certificate with other write ids, a write that has been applied would be applied again.
        if is_retry and machine.owner_of_ids != owner and any(troubled[place].in_doubt for place in pending):
            return True
        owner = machine.owner_of_ids
        results = await ask_with_receipts(machine, [batch[place] for place in pending], machines.receipts, patience)
        if is_retry and not any(result.HasField("failure") for result in results):
            machines.budget.refund()
        asked, pending = pending, []
        for place, result in zip(asked, results, strict=True):
            if not result.HasField("failure"):
                outcomes[place] = result
                continue
            (setbacks := setbacks_of(place)).note(result.failure)
            if setbacks.is_hopeless:
                outcomes[place] = setbacks.error(trouble.text)
            else:
                pending.append(place)
        return not pending

    await machines.retry(attempt, deadline, trouble)
    for place in pending:
        outcomes[place] = setbacks_of(place).error(trouble.text)
    return outcomes


async def shrink_if_too_large(
    send: Callable[[list[pb.Operation]], Awaitable[list[Outcome]]], batch: list[pb.Operation], modest: int
) -> list[Outcome]:
    """Sends the batch. What a machine refuses for the batch's size is sent again, at most `modest` operations at a time."""
    outcomes = await send(batch)
    if len(batch) > modest:
        refused = [place for place, outcome in enumerate(outcomes) if type(outcome) is TooLarge]
        for start in range(0, len(refused), modest):
            places = refused[start : start + modest]
            for place, outcome in zip(places, await send([batch[place] for place in places])):
                outcomes[place] = outcome
    return outcomes


async def ask_with_receipts(
    machine: Machine, operations: list[pb.Operation], receipts: Receipts, patience: float
) -> list[pb.OperationResult]:
    """Keeps the receipts of the answers, and repeats the lookups whose groups must first be shown an earlier one."""
    deadline, shared = time.monotonic() + patience, receipts.to_present()
    results = await ask(machine, operations, shared, patience)
    repeats: dict[int, pb.Operation] = {}
    # The operations of a batch get few different receipts.
    kept = {b""}
    for place, result in enumerate(results):
        if (receipt := result.receipt) in kept:
            continue
        operation = operations[place]
        presented = operation.get.receipts or shared
        if operation.HasField("get") and (owed := receipts.owed(receipt, presented)):
            repeats[place] = pb.Operation(get=pb.GetRequest(key=operation.get.key, receipts=owed))
        else:
            receipts.keep(receipt, presented)
            kept.add(receipt)
    if repeats:
        repeated = await ask_with_receipts(machine, list(repeats.values()), receipts, deadline - time.monotonic())
        for place, result in zip(repeats, repeated, strict=True):
            results[place] = result
    return results


async def ask(machine: Machine, operations: list[pb.Operation], receipts: bytes, patience: float) -> list[pb.OperationResult]:
    try:
        response = await machine.call(machine.batch, pb.BatchRequest(operations=operations, receipts=receipts), patience)
        return list(response.results)
    except CallFailed as failed:
        return [pb.OperationResult(failure=failed.failure)] * len(operations)
