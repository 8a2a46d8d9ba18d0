"""The retry budget: a token bucket that keeps retries from adding much to an overload."""

import threading
import time

from ._io import Io, Queue

RESERVE = 10.0
EARNED_PER_CALL = 0.1
# An empty budget still allows one retry in this time, so that a client with no new calls is not stuck.
TRICKLE_S = 0.05


class RetryBudget:
    """All the calls of one client share it. A retry that succeeds earns two tokens, so a failover is not held up."""

    def __init__(self, io: Io) -> None:
        self._lock = threading.RLock()
        # Each item wakes one call, which then looks for a token.
        self._wakeups: Queue[bool] = io.queue()
        self._tokens = RESERVE
        self._next_trickle = 0.0

    def earn(self) -> None:
        """Credits a new call."""
        self._add(EARNED_PER_CALL)

    def refund(self) -> None:
        self._add(2)

    async def spend(self, deadline: float) -> bool:
        """Waits until it can pay for one retry. Returns false if the deadline comes first."""
        while (now := time.monotonic()) < deadline:
            with self._lock:
                if self._tokens >= 1:
                    self._tokens -= 1
                    return True
                if now >= self._next_trickle:
                    self._next_trickle = now + TRICKLE_S
                    return True
            await self._wakeups.take(min(self._next_trickle, deadline) - now)
        return False

    def _add(self, tokens: float) -> None:
        with self._lock:
            self._tokens = min(self._tokens + tokens, RESERVE)
            for _ in range(int(self._tokens) - self._wakeups.qsize()):
                self._wakeups.put_nowait(True)
