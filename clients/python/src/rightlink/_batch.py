"""Carrying out lookups, puts and deletes. One alone is a batch of one."""

import time
from collections.abc import Iterable, Iterator, Sequence
from functools import partial

from . import store_pb2 as pb
from ._errors import Error
from ._machines import Machine, Machines, Trouble
from ._receipts import Receipts
from ._setbacks import CALL_ERRORS, Setbacks, failure_of
from ._shield import shielded

MAX_OPERATIONS = 1000
MAX_BYTES = 1 << 20

Outcome = pb.OperationResult | Error


def split(operations: Iterable[pb.Operation]) -> Iterator[list[pb.Operation]]:
    """Into batches that a machine takes."""
    batch: list[pb.Operation] = []
    size = 0
    for operation in operations:
        if batch and (len(batch) == MAX_OPERATIONS or size + operation.ByteSize() > MAX_BYTES):
            yield batch
            batch, size = [], 0
        batch.append(operation)
        size += operation.ByteSize()
    if batch:
        yield batch


def perform(machines: Machines, batch: Sequence[pb.Operation], deadline: float) -> list[Outcome]:
    """Writes must have their ids, since those that fail are sent again, to other machines."""
    outcomes: list[Outcome] = [pb.OperationResult()] * len(batch)
    pending = {place: Setbacks(writes=not operation.HasField("get")) for place, operation in enumerate(batch)}
    trouble, owner = Trouble(), b""
    for retries, (machine, patience) in enumerate(machines.attempts(deadline, trouble)):
        # Under a certificate with other write ids, a write that has been applied would be applied again.
        if machine.owner_of_ids != owner and any(setbacks.in_doubt for setbacks in pending.values()):
            break
        owner = machine.owner_of_ids
        results = ask_with_receipts(machine, [batch[place] for place in pending], machines.receipts, patience)
        if retries and not any(result.HasField("failure") for result in results):
            machines.budget.refund()
        for (place, setbacks), result in zip(list(pending.items()), results, strict=True):
            if not result.HasField("failure"):
                outcomes[place] = result
                del pending[place]
                continue
            setbacks.note(result.failure)
            if setbacks.is_hopeless:
                outcomes[place] = pending.pop(place).error(trouble.text)
        if not pending:
            break
    for place, setbacks in pending.items():
        outcomes[place] = setbacks.error(trouble.text)
    return outcomes


def ask_with_receipts(
    machine: Machine, operations: list[pb.Operation], receipts: Receipts, patience: float
) -> list[pb.OperationResult]:
    """Keeps the receipts of the answers, and repeats the lookups whose groups must first be shown an earlier one."""
    deadline, shared = time.monotonic() + patience, receipts.to_present()
    results = list(ask(machine, pb.BatchRequest(operations=operations, receipts=shared), patience))
    repeats: dict[int, pb.Operation] = {}
    # Most operations of a batch get the same receipt as the one before.
    kept = b""
    for place, (operation, result) in enumerate(zip(operations, results, strict=True)):
        if (receipt := result.receipt) == kept:
            continue
        presented = operation.get.receipts or shared
        if operation.HasField("get") and (owed := receipts.owed(receipt, presented)):
            repeats[place] = pb.Operation(get=pb.GetRequest(key=operation.get.key, receipts=owed))
        else:
            receipts.keep(kept := receipt, presented)
    if repeats:
        repeated = ask_with_receipts(machine, list(repeats.values()), receipts, deadline - time.monotonic())
        for place, result in zip(repeats, repeated, strict=True):
            results[place] = result
    return results


def ask(machine: Machine, request: pb.BatchRequest, patience: float) -> Sequence[pb.OperationResult]:
    try:
        return shielded(partial(machine.batch, request, patience)).results
    except CALL_ERRORS as error:
        return [pb.OperationResult(failure=failure_of(error, machine.address))] * len(request.operations)
