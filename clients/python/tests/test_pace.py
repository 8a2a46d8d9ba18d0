"""The size of batches follows the link's rate, and not the cluster's latency."""

import time

import pytest

from rightlink._pace import Pace


@pytest.mark.parametrize("first_call_s", [0.001, 0.6])
def test_batches_reach_their_full_size_if_small_ones_are_as_slow(first_call_s: float) -> None:
    pace = Pace(1 << 20)
    for took in [first_call_s] + [0.6] * 30:
        pace.note(pace.size, time.monotonic() - took, 0)
    assert pace.size == pace.most_bytes
