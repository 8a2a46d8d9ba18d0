"""The connections to one machine or proxy."""

from __future__ import annotations

import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, Generic, TypeVar

import grpc
from grpc_health.v1.health_pb2 import HealthCheckRequest, HealthCheckResponse

from . import _checksum
from . import store_pb2 as pb
from ._binding import HEADER, Binding
from ._certificate import owner_of_ids
from ._credentials import Credentials
from ._io import CALLS_AT_ONCE, Io, Stream
from ._setbacks import CallFailed

T = TypeVar("T")

# A link with a longer round trip than this is long. It gets channels of its own, since gRPC fixes a channel's timers when it is made.
LONG_LINK_S = 0.25
DIAL_TIMEOUT_MS, LONG_DIAL_TIMEOUT_MS = 2000, 10_000
PING_TIMEOUT_MS, LONG_PING_TIMEOUT_MS = 750, 10_000
# A link is measured by at most so many checks. Together they outlast a dial.
MEASURING_CHECKS, MEASURING_PATIENCE_S = 5, 2.5
CHANNEL_OPTIONS = [
    # By default gRPC waits up to two minutes before it dials a machine again.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # It looks the name up again only after a dial has timed out, and by default only every 30 s.
    ("grpc.dns_min_time_between_resolutions_ms", 250),
    # When a call has met a quarter of a second of silence, gRPC pings the machine. One that is only busy answers, and
    # keeps the call. One that does not answer in time loses its connection, and its calls move to another.
    ("grpc.keepalive_time_ms", 250),
    ("grpc.http2.max_pings_without_data", 0),
    # What a scan has read ahead is thrown away with its stream, so that should stay little.
    ("grpc.http2.bdp_probe", 0),
    ("grpc.http2.lookahead_bytes", 1 << 20),
    # Otherwise a thread of gRPC's own serves each stream, and no fork could wait for that.
    ("SingleThreadedUnaryStream", 1),
    # Otherwise all the channels of a process to one machine would share one connection, and its room for calls.
    ("grpc.use_local_subchannel_pool", 1),
    # A feed's cursor may have 15 MiB.
    ("grpc.max_receive_message_length", 32 << 20),
]

# Begins a call of the store's, given its request and how many seconds it may take.
Method = Callable[[Any, float], Any]


class Channel:
    """One connection, and the calls that are open on it. It is dialled when it is first used."""

    def __init__(self, address: str, credentials: list[bytes], io: Io, *, is_long: bool = False) -> None:
        self.is_long, ping_timeout = is_long, LONG_PING_TIMEOUT_MS if is_long else PING_TIMEOUT_MS
        options = [
            *CHANNEL_OPTIONS,
            ("grpc.min_reconnect_backoff_ms", LONG_DIAL_TIMEOUT_MS if is_long else DIAL_TIMEOUT_MS),
            ("grpc.keepalive_timeout_ms", ping_timeout),
            ("grpc.http2.ping_timeout_ms", ping_timeout),
        ]
        if credentials:
            self.grpc = io.channels.secure_channel(address, grpc.ssl_channel_credentials(*credentials), options)
        else:
            self.grpc = io.channels.insecure_channel(address, options)
        self.calls: set[object] = set()

        def method(kind: Any, name: str) -> Any:
            request, response = getattr(pb, f"{name}Request"), getattr(pb, f"{name}Response")
            encode = request.SerializeToString if credentials else _checksum.encode
            return kind(f"/rightlink.store.v1.Store/{name}", encode, partial(_checksum.Unchecked, response))

        self.methods = {name: method(self.grpc.unary_unary, name) for name in ["Batch", "GetStamp", "Where"]}
        self.methods |= {name: method(self.grpc.unary_stream, name) for name in ["Scan", "Changes", "Count", "Export"]}
        check = ("/grpc.health.v1.Health/Check", HealthCheckRequest.SerializeToString, HealthCheckResponse.FromString)
        # The two are the same on the wire, but only a stream can be cancelled.
        self.methods |= {"Check": self.grpc.unary_unary(*check), "CheckAsStream": self.grpc.unary_stream(*check)}


class Responses(Generic[T]):
    """A machine's stream, without its opening."""

    def __init__(self, machine: Machine, stream: Stream[_checksum.Unchecked]) -> None:
        self.machine, self._stream, self._has_begun = machine, stream, False
        self._decoder = _checksum.Decoder(needs_checksums=machine.sends_checksums)

    async def read(self, timeout: float | None = None) -> T | None:
        """Does as `Stream.read`, but applies the timeout only until the stream has begun.

        From then on the machine limits each page, and pings show that it is alive. A slow link may take any time.
        """
        while True:
            unchecked = await self._stream.read(None if self._has_begun else timeout)
            response: T | None = None if unchecked is None else self._decoder.decode(unchecked)
            self._has_begun = True
            if self.machine.trusts_too_much():
                raise CallFailed(pb.Failure(message=f"{self.machine.address} was dialled under a retired authority."))
            if not getattr(response, "is_opening", False):
                return response


class Machine:
    def __init__(self, address: str, files: Credentials, binding: Binding, io: Io) -> None:
        self.address, self._files, self._io = address, files, io
        self.credentials = credentials = files.current()
        self.owner_of_ids = owner_of_ids(credentials[-1]) if credentials else b""
        self.is_trusted = self.sends_checksums = self._is_closed = False
        self.answered_at = 0.0
        # It is zero unless the link has been measured, and is long.
        self.long_round_trip_s = 0.0
        self._measures_until = 0.0
        self._channels = [Channel(address, credentials, io)]
        # Only gRPC's own threads or the event loop take it, so no signal's handler can leave it held.
        self._lock = threading.Lock()

        def method(name: str, request: Any, patience: float, *, is_long: bool = False) -> Any:
            return self._begin(name, lambda call: call(request, timeout=patience, metadata=binding.metadata), is_long=is_long)

        def long_method(name: str, request: Any, patience: float) -> Any:
            """The stream has no deadline. The machine applies the patience to each page that it reads."""
            metadata = (*binding.metadata, ("rightlink-page-timeout", f"{max(1, int(patience * 1000))}m"))
            return self._begin(name, lambda call: call(request, metadata=metadata))

        self.batch: Method = partial(method, "Batch")
        # Their connection waits long for the answer to a ping.
        self.slow_batch, self.slow_stamp = (partial(method, name, is_long=True) for name in ["Batch", "GetStamp"])
        self.scan: Method = partial(method, "Scan")
        self.stamp, self.where = partial(method, "GetStamp"), partial(method, "Where")
        self.changes, self.count, self.export = (partial(long_method, name) for name in ["Changes", "Count", "Export"])

    def trusts_too_much(self) -> bool:
        """Returns whether its connections would accept a certificate of an authority that has been retired since."""
        return self._files.lacks_an_authority_of(self.credentials)

    async def call(self, method: Method, request: Any, patience: float) -> Any:
        began = time.monotonic()
        answer = await self._io.call(self.address, partial(method, request, patience))
        self.answered_at = time.monotonic()
        self._note_round_trip(min(self.long_round_trip_s, self.answered_at - began))
        return _checksum.Decoder(needs_checksums=self.sends_checksums).decode(answer)

    def stream(self, method: Method, request: Any, patience: float) -> Responses[Any]:
        return Responses(self, self._io.stream(self.address, partial(method, request, patience)))

    async def check_health(self, patience: float) -> tuple[bool, str | None]:
        """Returns whether the machine is serving, and its cluster, unless it is in none."""
        began = time.monotonic()
        health, headers = await self._io.call_with_headers(self.address, partial(self._begin, "Check"), HealthCheckRequest(), patience)
        self._note_round_trip(min(self.long_round_trip_s, time.monotonic() - began))
        self.sends_checksums = _checksum.HEADER in headers and not self.credentials
        return health.status == HealthCheckResponse.SERVING, headers.get(HEADER)

    def measure_link_if_slow(self, began: float) -> None:
        """Finds out in the background whether a check that `began` then was slow because of the link."""
        now = time.monotonic()
        if now - began > LONG_LINK_S and now >= self._measures_until and not self.long_round_trip_s:
            self._measures_until = now + MEASURING_CHECKS * MEASURING_PATIENCE_S
            self._io.spawn(self._measure_link())

    async def _measure_link(self) -> None:
        """The first answer may have waited for the dial or for a paused machine, so the second corrects it."""
        answers = 0
        begin = partial(self._begin, "CheckAsStream", lambda call: call(HealthCheckRequest(), timeout=MEASURING_PATIENCE_S), is_long=True)
        for _ in range(MEASURING_CHECKS):
            began, took = time.monotonic(), 0.0
            with suppress(CallFailed):
                await self._io.await_first(self.address, begin)
                answers, took = answers + 1, time.monotonic() - began
            self._note_round_trip(took)
            if answers == 2 or (not took and time.monotonic() - began < LONG_LINK_S):
                break
        self._measures_until = 0.0

    def _note_round_trip(self, seconds: float) -> None:
        self.long_round_trip_s = seconds if seconds > LONG_LINK_S else 0.0

    async def close(self) -> None:
        self._is_closed = True
        for channel in self._channels:
            await self._io.close(channel.grpc)

    def _begin(self, name: str, start: Callable[[Any], Any], *, is_long: bool = False) -> Any:
        """Gives `start` the named method of a channel that has room. On a full one, the call would wait inside gRPC."""
        place, call = object(), None
        is_long |= self.long_round_trip_s > 0
        with self._lock:
            suitable = (each for each in self._channels if each.is_long == is_long or self._is_closed)
            channel = next((each for each in suitable if len(each.calls) < CALLS_AT_ONCE or self._is_closed), None)
            if channel is None:
                self._channels.append(channel := Channel(self.address, self.credentials, self._io, is_long=is_long))
            channel.calls.add(place)
        try:
            call = start(channel.methods[name])
            return call
        finally:
            self._io.when_over(call, partial(channel.calls.discard, place))
