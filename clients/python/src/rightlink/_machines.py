"""Which machine to ask. Any can serve any key, so a client keeps to one until that one fails it."""

from __future__ import annotations

import random
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import grpc
from grpc_health.v1.health_pb2 import HealthCheckRequest, HealthCheckResponse

from . import _checksum
from . import store_pb2 as pb
from ._binding import HEADER, Binding
from ._budget import RetryBudget
from ._certificate import owner_of_ids
from ._clock import Clock
from ._io import Io, Queue, Stream
from ._receipts import Receipts
from ._setbacks import CallFailed, Setbacks

T = TypeVar("T")

# A machine takes under two seconds to refuse a dead range, and is told to give up a little before we do.
FIRST_PATIENCE_S = 2.5
PROBE_PATIENCE_S = 1.0
PING_TIMEOUT_MS = 750
# A machine that has answered nothing for this long is probed again before it is sent a write.
QUIET_S = 2.0
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.005, 0.25
CHANNEL_OPTIONS = [
    # By default gRPC waits up to two minutes before it dials a machine again.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # This is its time for one dial, and it looks the name up again only after that. The defaults are 20 s and 30 s.
    ("grpc.min_reconnect_backoff_ms", 2000),
    ("grpc.dns_min_time_between_resolutions_ms", 250),
    # When a call has met a quarter of a second of silence, gRPC pings the machine. One that is only busy answers, and
    # keeps the call. One that does not answer in time loses its connection, and its calls move to another.
    ("grpc.keepalive_time_ms", 250),
    ("grpc.keepalive_timeout_ms", PING_TIMEOUT_MS),
    ("grpc.http2.ping_timeout_ms", PING_TIMEOUT_MS),
    ("grpc.http2.max_pings_without_data", 0),
    # What a scan has read ahead is thrown away with its stream, so that should stay little.
    ("grpc.http2.bdp_probe", 0),
    ("grpc.http2.lookahead_bytes", 1 << 20),
    # Otherwise a thread of gRPC's own serves each stream, and no fork could wait for that.
    ("SingleThreadedUnaryStream", 1),
]


def read_credentials(tls: Path | None) -> list[bytes]:
    return [(tls / name).read_bytes() for name in ["ca.pem", "key.pem", "cert.pem"]] if tls else []


class Trouble:
    """Why one call could not ask a machine."""

    def __init__(self) -> None:
        self.text = "the time ran out before any was asked."
        self._was_said = False

    def note(self, text: str, *, was_said: bool) -> None:
        # What a machine said tells more than a silence, which the call's own deadline may have caused.
        if was_said or not self._was_said:
            self.text, self._was_said = text, was_said


# Begins a call of the store's, given its request and how many seconds it may take.
Method = Callable[[Any, float | None], Any]


class Machine:
    def __init__(self, address: str, credentials: list[bytes], binding: Binding, io: Io) -> None:
        self.address, self.credentials, self._io = address, credentials, io
        self.owner_of_ids = owner_of_ids(credentials[-1]) if credentials else b""
        self.is_trusted = False
        self.answered_at = 0.0
        # A channel dials only when it is first used.
        if credentials:
            self.channel = io.channels.secure_channel(address, grpc.ssl_channel_credentials(*credentials), CHANNEL_OPTIONS)
        else:
            self.channel = io.channels.insecure_channel(address, CHANNEL_OPTIONS)
        unary, stream = self.channel.unary_unary, self.channel.unary_stream

        def method(kind: Any, name: str, request: Any, response: Any) -> Method:
            encode = request.SerializeToString if credentials else _checksum.encode
            call = kind(f"/rightlink.store.v1.Store/{name}", encode, partial(_checksum.decode, response))
            return lambda message, patience: call(message, timeout=patience, metadata=binding.metadata)

        self.batch = method(unary, "Batch", pb.BatchRequest, pb.BatchResponse)
        self.stamp = method(unary, "GetStamp", pb.GetStampRequest, pb.GetStampResponse)
        self.scan = method(stream, "Scan", pb.ScanRequest, pb.ScanResponse)
        self.changes = method(stream, "Changes", pb.ChangesRequest, pb.ChangesResponse)
        self.count = method(stream, "Count", pb.CountRequest, pb.CountResponse)
        self.export = method(stream, "Export", pb.ExportRequest, pb.ExportResponse)
        self.where = method(unary, "Where", pb.WhereRequest, pb.WhereResponse)
        self.health = unary(
            "/grpc.health.v1.Health/Check", HealthCheckRequest.SerializeToString, HealthCheckResponse.FromString
        )

    async def call(self, method: Method, request: Any, patience: float) -> Any:
        answer = await self._io.call(self.address, partial(method, request, patience))
        self.answered_at = time.monotonic()
        return _checksum.sound(answer)

    def stream(self, method: Method, request: Any, patience: float | None) -> Stream[Any]:
        return _checksum.SoundStream(self._io.stream(self.address, partial(method, request, patience)))

    async def check_health(self, patience: float) -> tuple[bool, str | None]:
        """Returns whether the machine is serving, and its cluster, unless it is in none."""
        health, headers = await self._io.call_with_headers(self.address, self.health, HealthCheckRequest(), patience)
        return health.status == HealthCheckResponse.SERVING, headers.get(HEADER)


Attempt = Callable[[Machine, float, bool], Awaitable[bool]]


class Machines:
    def __init__(self, addresses: Sequence[str], tls: Path | None, binding: Binding, io: Io) -> None:
        self._tls, self.binding, self.io, credentials = tls, binding, io, read_credentials(tls)
        self._all = io.shielded(lambda: [Machine(address, credentials, binding, io) for address in addresses])
        # So that clients which were given the same list spread over it, and so do those of a machine that dies.
        random.shuffle(self._all)
        self._current = 0
        self.budget = RetryBudget(io)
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

        Each retry is paid for from the retry budget. The attempt refunds that if it succeeds.
        """
        await self.io.in_turn(partial(self._retry, attempt, deadline, trouble), deadline)

    async def _retry(self, attempt: Attempt, deadline: float, trouble: Trouble) -> None:
        self.budget.earn()
        is_retry = False
        pause, patience, probe_patience = FIRST_PAUSE_S, FIRST_PATIENCE_S, PROBE_PATIENCE_S
        while (now := time.monotonic()) < deadline:
            if self._is_closed:
                trouble.note("the client is closed.", was_said=True)
                return
            if self.binding.cluster_id is None and len(self._all) > 1:
                await self._compare_clusters(min(probe_patience, (deadline - now) / 2))
            place = self._current
            machine = self._renewed(place)
            if machine.is_trusted or await self._probe(machine, min(probe_patience, deadline - time.monotonic()), trouble):
                if is_retry and not await self.budget.spend(deadline):
                    return
                if await attempt(machine, min(patience, deadline - time.monotonic()), is_retry):
                    return
                is_retry = True
            # Another call may have moved on already.
            machine.is_trusted = False
            if self._current == place:
                self._current = (place + 1) % len(self._all)
            # Perhaps the network is slow, and not the machines.
            if time.monotonic() - now >= probe_patience:
                patience, probe_patience = patience * 1.5, probe_patience * 1.5
            await self.io.sleep(max(0, min(random.uniform(pause / 2, pause), deadline - time.monotonic())))
            pause = min(2 * pause, LONGEST_PAUSE_S)

    async def read(self, call: Callable[[Machine, float], Awaitable[T]], deadline: float) -> T:
        """Makes a call that changes nothing, as often as it takes."""
        setbacks, trouble = Setbacks(writes=False), Trouble()
        answers: list[T] = []

        async def attempt(machine: Machine, patience: float, is_retry: bool) -> bool:
            try:
                answers.append(await call(machine, patience))
            except CallFailed as failed:
                setbacks.note(failed.failure)
                return setbacks.is_hopeless
            if is_retry:
                self.budget.refund()
            return True

        await self.retry(attempt, deadline, trouble)
        if not answers:
            raise setbacks.error(trouble.text)
        return answers.pop()

    async def ask_for_stamp(self, key: bytes, machine: Machine, patience: float) -> int:
        reading: pb.GetStampResponse = await machine.call(machine.stamp, pb.GetStampRequest(key=key), patience)
        self.clock.hear(reading)
        return reading.stamp

    async def read_on(
        self, stream: Stream[T] | None, begin: Callable[[Machine], Stream[T]], timeout: float
    ) -> tuple[T, Stream[T]]:
        """Returns a stream's next response, or failing that the first of a new stream, together with the stream that gave it."""
        if stream is not None:
            with suppress(CallFailed):
                if (response := await stream.read()) is not None:
                    return response, stream

        async def call(machine: Machine, _patience: float) -> tuple[T, Stream[T]]:
            if (response := await (stream := begin(machine)).read()) is None:
                raise CallFailed(pb.Failure(message=f"{machine.address} ended a stream before its first response."))
            return response, stream

        return await self.read(call, time.monotonic() + timeout)

    def _dial(self, address: str, credentials: list[bytes]) -> Machine:
        return self.io.shielded(partial(Machine, address, credentials, self.binding, self.io))

    def _renewed(self, place: int) -> Machine:
        """A connection ends when its certificate expires. By then there should be a new one in its files."""
        machine = self._all[place]
        if not machine.is_trusted:
            with suppress(OSError):  # They are being replaced just now.
                if (credentials := read_credentials(self._tls)) != machine.credentials:
                    machine = self._all[place] = self._dial(machine.address, credentials)
        return machine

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
        machines = [self._dial(machine.address, machine.credentials) for machine in self._all]
        try:
            for machine in machines:
                self.io.spawn(ask(machine))
            await self.binding.compare(answers, len(machines))
        finally:
            for machine in machines:
                await self.io.close(machine.channel)

    async def _probe(self, machine: Machine, patience: float, trouble: Trouble) -> bool:
        """gRPC does not say whether a failed call was ever sent, so a write to a dead machine would be left in doubt."""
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
        return False

    async def close(self) -> None:
        self._is_closed = True
        for machine in self._all:
            await self.io.close(machine.channel)
