"""Which machine to ask. Any can serve any key, so a client keeps to one until that one fails it."""

from __future__ import annotations

import random
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from . import store_pb2 as pb
from ._binding import Binding
from ._budget import RetryBudget
from ._clock import Clock
from ._credentials import Credentials
from ._io import Io, Queue
from ._machine import Machine, Responses
from ._receipts import Receipts
from ._setbacks import CallFailed, Setbacks

T = TypeVar("T")

# A machine takes under two seconds to refuse a dead range, and is told to give up a little before we do.
FIRST_PATIENCE_S = 2.5
PROBE_PATIENCE_S = 1.0
# Over a long link, either is longer by so many round trips, for a dial, a stamp or TCP's slow start.
ROUND_TRIPS = 6
# A machine that has answered nothing for this long is probed again before it is sent a write.
QUIET_S = 2.0
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.005, 0.25


class Trouble:
    """What one call has met with so far."""

    def __init__(self) -> None:
        # Why it could not ask a machine.
        self.text = "the time ran out before any was asked."
        self._was_said = False
        self.has_tried_all = False
        # Its latest attempt failed only for a range that is down, which is no fault of the machine's.
        self.is_range_down = False

    def note(self, text: str, *, was_said: bool) -> None:
        # What a machine said tells more than a silence, which the call's own deadline may have caused.
        if was_said or not self._was_said:
            self.text, self._was_said = text, was_said


Begin = Callable[[Machine, float], Responses[T]]
Attempt = Callable[[Machine, float, bool], Awaitable[bool]]


class Machines:
    def __init__(self, addresses: Sequence[str], tls: Path | None, binding: Binding, io: Io) -> None:
        self._credentials, self.binding, self.io = Credentials(tls), binding, io
        self._all = io.shielded(lambda: [Machine(address, self._credentials, binding, io) for address in addresses])
        # So that clients which were given the same list spread over it, and so do those of a machine that dies.
        random.shuffle(self._all)
        self._current = 0
        self.budget = RetryBudget(io)
        # Retries for ranges that are down have their own, so that they keep no others waiting.
        self._outage_budget = RetryBudget(io)
        self.receipts = Receipts()
        self.clock = Clock()
        self._is_closed = False

    def doubt_if_quiet(self) -> None:
        """A machine may have died while the client was idle, and a write that was sent to it could never be refused."""
        machine = self._all[self._current]
        if time.monotonic() - machine.answered_at > QUIET_S:
            machine.is_trusted = False

    async def retry(self, attempt: Attempt, deadline: float, trouble: Trouble) -> None:
        """Calls `attempt` with whom to ask, how long to wait and whether it is a retry, until it returns true or time is up.

        It tries each machine in turn. A retry is paid for from a budget, unless it seeks the second opinion on a range that is
        down. The attempt refunds that if it succeeds.
        """
        self.budget.earn()
        is_retry = is_done = has_second_opinion = False
        debt: RetryBudget | None = None
        tried: set[int] = set()
        pause, patience, probe_patience = FIRST_PAUSE_S, FIRST_PATIENCE_S, PROBE_PATIENCE_S

        async def try_next() -> None:
            nonlocal is_retry, is_done, has_second_opinion, debt, patience, probe_patience
            began = time.monotonic()
            if self.binding.cluster_id is None and len(self._all) > 1:
                await self._compare_clusters(min(probe_patience, (deadline - began) / 2))
            place = self._next_place(tried)
            trouble.has_tried_all |= len(tried) == len(self._all)
            # A machine that was trusted long ago may have died since.
            needs_probe = is_retry or place != self._current
            machine = await self._renewed(place)
            needs_probe |= not machine.is_trusted
            on_the_way = ROUND_TRIPS * machine.long_round_trip_s
            if not needs_probe or await self._probe(machine, min(probe_patience + on_the_way, deadline - time.monotonic()), trouble):
                trouble.is_range_down = False
                is_done = await attempt(machine, min(patience + on_the_way, deadline - time.monotonic()), is_retry)
                is_retry, debt = True, self.budget
                if trouble.is_range_down:
                    debt, has_second_opinion = self._outage_budget if has_second_opinion else None, True
                    return
                if is_done:
                    if needs_probe:
                        self._current = place
                    return
            self.leave(machine)
            # Perhaps the network is slow, and not the machines.
            if time.monotonic() - began >= probe_patience:
                patience, probe_patience = patience * 1.5, probe_patience * 1.5

        while time.monotonic() < deadline:
            if self._is_closed:
                trouble.note("the client is closed.", was_said=True)
                return
            await self.io.in_turn(try_next, deadline, is_retry)
            if is_done:
                return
            await self.io.sleep(max(0, min(random.uniform(pause / 2, pause), deadline - time.monotonic())))
            pause = min(2 * pause, LONGEST_PAUSE_S)
            if debt is not None and not await debt.spend(deadline):
                return
            debt = None

    @property
    def current(self) -> Machine:
        return self._all[self._current]

    def keep_to(self, machine: Machine) -> None:
        self._current = next(place for place, each in enumerate(self._all) if each.address == machine.address)

    def leave(self, machine: Machine) -> None:
        """Has later calls begin at the next machine, unless another call has moved them on already."""
        machine.is_trusted = False
        if self._all[place := self._current] is machine:
            self._current = place = (place + 1) % len(self._all)
            self._all[place].is_trusted = False

    def _next_place(self, tried: set[int]) -> int:
        """Returns the first place from the current one on that a call has not tried in this round, and notes it."""
        if len(tried) == len(self._all):
            tried.clear()
        place = self._current
        while place in tried:
            place = (place + 1) % len(self._all)
        tried.add(place)
        return place

    async def read(self, call: Callable[[Machine, float], Awaitable[T]], deadline: float) -> T:
        """Makes a call that changes nothing, as often as it takes."""
        setbacks, trouble = Setbacks(writes=False), Trouble()
        answers: list[T] = []

        async def attempt(machine: Machine, patience: float, is_retry: bool) -> bool:
            try:
                answers.append(await call(machine, patience))
            except CallFailed as failed:
                setbacks.note(failed.failure, has_tried_all=trouble.has_tried_all)
                trouble.is_range_down = failed.failure.cause == pb.RANGE_DOWN
                return setbacks.is_hopeless
            if is_retry:
                self.budget.refund()
            return True

        await self.retry(attempt, deadline, trouble)
        if not answers:
            raise setbacks.error(trouble.text)
        return answers.pop()

    async def ask_for_stamp(self, key: bytes, machine: Machine, patience: float, *, is_slow: bool = False) -> int:
        method = machine.slow_stamp if is_slow else machine.stamp
        reading: pb.GetStampResponse = await machine.call(method, pb.GetStampRequest(key=key), patience)
        self.clock.hear(reading)
        return reading.stamp

    async def read_on(
        self, stream: Responses[T] | None, begin: Begin[T], timeout: float, *, may_go_back: bool = False
    ) -> tuple[T, Responses[T]]:
        """Returns a stream's next response, or failing that the first of a new stream, together with the stream that gave it.

        If a new stream `may_go_back`, it could come to the same failure again and again, so a final one is raised at once.
        """
        if stream is not None:
            try:
                if (response := await stream.read()) is not None:
                    return response, stream
            except CallFailed as failed:
                (setbacks := Setbacks(writes=False)).note(failed.failure)
                if may_go_back and setbacks.is_hopeless:
                    raise setbacks.error("") from None
                if failed.failure.cause != pb.RANGE_DOWN:
                    self.leave(stream.machine)

        async def call(machine: Machine, patience: float) -> tuple[T, Responses[T]]:
            if (response := await (stream := begin(machine, patience)).read(timeout)) is None:
                raise CallFailed(pb.Failure(message=f"{machine.address} ended a stream before its first response."))
            return response, stream

        return await self.read(call, time.monotonic() + timeout)

    def _dial(self, address: str) -> Machine:
        return self.io.shielded(partial(Machine, address, self._credentials, self.binding, self.io))

    async def _renewed(self, place: int) -> Machine:
        """Returns the machine, with new connections if the credentials have changed.

        Connections that work are kept until their certificate expires, unless an authority is no longer trusted.
        """
        old = self._all[place]
        is_due = old.trusts_too_much() if old.is_trusted else self._credentials.current(max_age_s=0) != old.credentials
        if is_due and not self._is_closed:
            new = self._dial(old.address)
            # Another thread may have been quicker.
            if self._all[place] is old:
                self._all[place] = new
            await old.close()
        return self._all[place]

    async def _compare_clusters(self, patience: float) -> None:
        """If the addresses spanned two clusters, it would be luck which one the client kept to."""
        answers: Queue[tuple[str, str | None]] = self.io.queue()

        async def ask(machine: Machine) -> None:
            theirs = None
            try:
                with suppress(CallFailed):
                    _, theirs = await machine.check_health(patience)
            finally:
                answers.put_nowait((machine.address, theirs))

        # Channels of their own, so that no connection is left open to the machines that the client does not use.
        machines = [self._dial(machine.address) for machine in self._all]
        try:
            for machine in machines:
                self.io.spawn(ask(machine))
            await self.binding.compare(answers, len(machines))
        finally:
            for machine in machines:
                await machine.close()

    async def _probe(self, machine: Machine, patience: float, trouble: Trouble) -> bool:
        """gRPC does not say whether a failed call was ever sent, so a write to a dead machine would be left in doubt."""
        began = time.monotonic()
        try:
            is_serving, theirs = await machine.check_health(patience)
            if not is_serving or theirs is None:
                trouble.note(f"{machine.address} is not serving.", was_said=True)
            # So the client is bound before its first real call, and every one of those names the cluster.
            elif self.binding.accepts(theirs):
                machine.is_trusted = True
                return True
            else:
                trouble.note(f"{machine.address} is in cluster {theirs}, not {self.binding.cluster_id}.", was_said=True)
        except CallFailed as failed:
            trouble.note(failed.failure.message, was_said=failed.failure.refused)
        finally:
            machine.measure_link_if_slow(began)
        return False

    async def close(self) -> None:
        self._is_closed = True
        for machine in self._all:
            await machine.close()
