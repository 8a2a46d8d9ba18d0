"""Fitting batches and pages to the link.

A ping waits behind all that is under way on its connection, and gRPC drops the connection if that takes too long.
"""

from __future__ import annotations

import time

FIRST_BYTES = 2048
# What is under way should take this much longer than the quickest call has.
QUEUE_S = 0.25


class Pace:
    """How many bytes one call may carry in one direction. That doubles while full calls are quick, and shrinks with a slow one."""

    def __init__(self, most_bytes: int) -> None:
        self.size, self.most_bytes = FIRST_BYTES, most_bytes
        self._quickest_s = QUEUE_S

    def note(self, size: int, began: float, round_trip_s: float) -> None:
        """Notes the end of a call that carried so many bytes. Give the round trip if the link is long, and otherwise zero."""
        took = max(time.monotonic() - began, 1e-6)
        # If even the smallest call is slow, it is the cluster that is, and smaller batches would only add to its work.
        self._quickest_s = took if self.size == FIRST_BYTES and size < 2 * FIRST_BYTES else min(self._quickest_s, took)
        growth = min(2.0, max(QUEUE_S + self._quickest_s, 2 * round_trip_s) / took)
        fitting = min(max(int(size * growth), FIRST_BYTES), self.most_bytes)
        self.size = max(self.size, fitting) if growth == 2.0 else fitting
