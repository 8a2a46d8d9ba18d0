"""How often the client tries again, with machines that are only pretended."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import grpc
import pytest

from rightlink import Refused
from rightlink import store_pb2 as pb
from rightlink._batch import Outcomes, perform, puts_of
from rightlink._binding import Binding
from rightlink._blocking_io import BlockingIo, run
from rightlink._budget import RESERVE, TRICKLE_S, RetryBudget
from rightlink._machine import Machine
from rightlink._machines import Machines, Trouble


def test_threads_that_all_keep_failing_share_one_small_budget(monkeypatch: pytest.MonkeyPatch) -> None:
    made: list[None] = []

    async def answer(*_: object) -> bool:
        return True

    async def fail(*_: object) -> bool:
        made.append(None)
        return False

    monkeypatch.setattr(Machines, "_probe", answer)
    machines, calls, seconds = Machines(["127.0.0.1:1"], None, Binding(None), BlockingIo()), 50, 1
    deadline = time.monotonic() + seconds
    with ThreadPoolExecutor(calls) as threads:
        list(threads.map(lambda _: run(machines.retry(fail, deadline, Trouble())), range(calls)))
    attempts = len(made)
    assert calls < attempts <= 1.1 * calls + RESERVE + seconds / TRICKLE_S + 1


def put_with_an_empty_budget(monkeypatch: pytest.MonkeyPatch, lapses: int) -> tuple[Outcomes, list[int]]:
    """Returns what became of a put whose first attempts lapse, and the run that each attempt's deadline named."""
    runs: list[int] = []
    lapse = pb.Failure(code=grpc.StatusCode.DEADLINE_EXCEEDED.value[0], message="lapsed", refused=True)

    async def answer(*_: object) -> bool:
        return True

    async def deny(*_: object) -> bool:
        return False

    async def serve(machine: Machine, method: Any, request: Any, patience: float) -> Any:
        assert patience <= deadline - answered_at[-1]
        if isinstance(request, pb.GetStampRequest):
            return pb.GetStampResponse(stamp=1, run=7)
        runs.append(request.deadline.run)
        answered_at.append(time.monotonic())
        return pb.BatchResponse(results=[pb.OperationResult(failure=lapse if len(runs) <= lapses else None)])

    monkeypatch.setattr(Machines, "_probe", answer)
    monkeypatch.setattr(RetryBudget, "spend", deny)
    monkeypatch.setattr(Machine, "call", serve)
    # Then only the call's deadline limits an attempt.
    monkeypatch.setattr("rightlink._machines.FIRST_PATIENCE_S", 7200)
    machines, answered_at = Machines(["127.0.0.1:1"], None, Binding(None), BlockingIo()), [time.monotonic()]
    deadline = time.monotonic() + 3600
    [batch] = puts_of([b"key"], [b"value"], lambda: 1000)
    return run(perform(machines, batch, deadline)), runs


def test_a_write_that_only_needs_a_new_stamp_does_not_wait_for_the_budget(monkeypatch: pytest.MonkeyPatch) -> None:
    outcomes, runs = put_with_an_empty_budget(monkeypatch, lapses=1)
    assert (outcomes.errors, runs) == ({}, [0, 7])


def test_a_write_that_lapses_again_waits_for_the_budget(monkeypatch: pytest.MonkeyPatch) -> None:
    outcomes, runs = put_with_an_empty_budget(monkeypatch, lapses=2)
    assert (outcomes.places_of(Refused), runs) == ([0], [0, 7])


def test_a_wait_ends_though_its_time_is_up_before_it_begins() -> None:
    waiter = threading.Thread(target=lambda: [run(BlockingIo().queue().take(1e-9)) for _ in range(200_000)], daemon=True)
    waiter.start()
    waiter.join(120)
    assert not waiter.is_alive()
