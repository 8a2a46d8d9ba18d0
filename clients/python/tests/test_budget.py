"""How often the client tries again, with machines that are only pretended."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from rightlink._binding import Binding
from rightlink._blocking_io import BlockingIo, run
from rightlink._budget import RESERVE, TRICKLE_S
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


def test_a_wait_ends_though_its_time_is_up_before_it_begins() -> None:
    waiter = threading.Thread(target=lambda: [run(BlockingIo().queue().take(1e-9)) for _ in range(200_000)], daemon=True)
    waiter.start()
    waiter.join(120)
    assert not waiter.is_alive()
