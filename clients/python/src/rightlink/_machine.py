"""The connections to one machine or proxy."""

from __future__ import annotations

import threading
import time
from collections.abc import Callable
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

PING_TIMEOUT_MS = 750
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
    # Otherwise all the channels of a process to one machine would share one connection, and its room for calls.
    ("grpc.use_local_subchannel_pool", 1),
    # A feed's cursor may have 15 MiB.
    ("grpc.max_receive_message_length", 32 << 20),
]

# Begins a call of the store's, given its request and how many seconds it may take.
Method = Callable[[Any, float], Any]


class Channel:
    """One connection, and the calls that are open on it. It is dialled when it is first used."""

    def __init__(self, address: str, credentials: list[bytes], io: Io) -> None:
        if credentials:
            self.grpc = io.channels.secure_channel(address, grpc.ssl_channel_credentials(*credentials), CHANNEL_OPTIONS)
        else:
            self.grpc = io.channels.insecure_channel(address, CHANNEL_OPTIONS)
        self.calls: set[object] = set()

        def method(kind: Any, name: str) -> Any:
            request, response = getattr(pb, f"{name}Request"), getattr(pb, f"{name}Response")
            encode = request.SerializeToString if credentials else _checksum.encode
            return kind(f"/rightlink.store.v1.Store/{name}", encode, partial(_checksum.Unchecked, response))

        self.methods = {name: method(self.grpc.unary_unary, name) for name in ["Batch", "GetStamp", "Where"]}
        self.methods |= {name: method(self.grpc.unary_stream, name) for name in ["Scan", "Changes", "Count", "Export"]}
        self.methods["Check"] = self.grpc.unary_unary(
            "/grpc.health.v1.Health/Check", HealthCheckRequest.SerializeToString, HealthCheckResponse.FromString
        )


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
        self._channels = [Channel(address, credentials, io)]
        # Only gRPC's own threads or the event loop take it, so no signal's handler can leave it held.
        self._lock = threading.Lock()

        def method(name: str, request: Any, patience: float) -> Any:
            return self._begin(name, lambda call: call(request, timeout=patience, metadata=binding.metadata))

        def long_method(name: str, request: Any, patience: float) -> Any:
            """The stream has no deadline. The machine applies the patience to each page that it reads."""
            metadata = (*binding.metadata, ("rightlink-page-timeout", f"{max(1, int(patience * 1000))}m"))
            return self._begin(name, lambda call: call(request, metadata=metadata))

        self.batch: Method = partial(method, "Batch")
        self.scan: Method = partial(method, "Scan")
        self.stamp, self.where = partial(method, "GetStamp"), partial(method, "Where")
        self.changes, self.count, self.export = (partial(long_method, name) for name in ["Changes", "Count", "Export"])

    def trusts_too_much(self) -> bool:
        """Returns whether its connections would accept a certificate of an authority that has been retired since."""
        return self._files.lacks_an_authority_of(self.credentials)

    async def call(self, method: Method, request: Any, patience: float) -> Any:
        answer = await self._io.call(self.address, partial(method, request, patience))
        self.answered_at = time.monotonic()
        return _checksum.Decoder(needs_checksums=self.sends_checksums).decode(answer)

    def stream(self, method: Method, request: Any, patience: float) -> Responses[Any]:
        return Responses(self, self._io.stream(self.address, partial(method, request, patience)))

    async def check_health(self, patience: float) -> tuple[bool, str | None]:
        """Returns whether the machine is serving, and its cluster, unless it is in none."""
        begin = partial(self._begin, "Check")
        health, headers = await self._io.call_with_headers(self.address, begin, HealthCheckRequest(), patience)
        self.sends_checksums = _checksum.HEADER in headers and not self.credentials
        return health.status == HealthCheckResponse.SERVING, headers.get(HEADER)

    async def close(self) -> None:
        self._is_closed = True
        for channel in self._channels:
            await self._io.close(channel.grpc)

    def _begin(self, name: str, start: Callable[[Any], Any]) -> Any:
        """Gives `start` the named method of a channel that has room. On a full one, the call would wait inside gRPC."""
        place, call = object(), None
        with self._lock:
            channel = next((each for each in self._channels if len(each.calls) < CALLS_AT_ONCE or self._is_closed), None)
            if channel is None:
                self._channels.append(channel := Channel(self.address, self.credentials, self._io))
            channel.calls.add(place)
        try:
            call = start(channel.methods[name])
            return call
        finally:
            self._io.when_over(call, partial(channel.calls.discard, place))
