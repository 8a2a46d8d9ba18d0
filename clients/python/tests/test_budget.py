"""How often the client tries again, with machines that are only pretended."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from rightlink._binding import Binding
from rightlink._budget import RESERVE, TRICKLE_S
from rightlink._machines import Machines, Trouble


def test_threads_that_all_keep_failing_share_one_small_budget(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Machines, "_probe", lambda *_: True)
    machines, calls, seconds = Machines(["127.0.0.1:1"], None, Binding(None)), 50, 1
    deadline = time.monotonic() + seconds
    with ThreadPoolExecutor(calls) as threads:
        attempts = sum(threads.map(lambda _: len(list(machines.attempts(deadline, Trouble()))), range(calls)))
    assert calls < attempts <= 1.1 * calls + RESERVE + seconds / TRICKLE_S + 1
