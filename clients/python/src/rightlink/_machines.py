"""Which machine to ask. Any can serve any key, so a client keeps to one until that one fails it."""

from __future__ import annotations

import random
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import grpc
from grpc_health.v1.health_pb2 import HealthCheckRequest, HealthCheckResponse

from . import store_pb2 as pb
from ._binding import Binding, cluster_of
from ._budget import RetryBudget
from ._certificate import owner_of_ids
from ._fork import is_spoilt
from ._receipts import Receipts
from ._setbacks import CALL_ERRORS, Setbacks, failure_of
from ._shield import shielded

T = TypeVar("T")

# A machine takes under two seconds to refuse a dead range, and is told to give up a little before we do.
FIRST_PATIENCE_S = 2.5
PROBE_PATIENCE_S = 1.0
PING_TIMEOUT_MS = 750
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


class Machine:
    def __init__(self, address: str, credentials: list[bytes], binding: Binding) -> None:
        self.address, self.credentials = address, credentials
        self.owner_of_ids = owner_of_ids(credentials[-1]) if credentials else b""
        self.is_trusted = False
        # A channel dials only when it is first used.
        if credentials:
            self.channel = grpc.secure_channel(address, grpc.ssl_channel_credentials(*credentials), CHANNEL_OPTIONS)
        else:
            self.channel = grpc.insecure_channel(address, CHANNEL_OPTIONS)
        unary, stream = self.channel.unary_unary, self.channel.unary_stream

        def method(kind: Any, name: str, request: Any, response: Any) -> Callable[[Any, float | None], Any]:
            call = kind(f"/rightlink.store.v1.Store/{name}", request.SerializeToString, response.FromString)
            return lambda message, patience: call(message, patience, binding.metadata)

        self.batch: Callable[[pb.BatchRequest, float], pb.BatchResponse]
        self.stamp: Callable[[pb.GetStampRequest, float], pb.GetStampResponse]
        self.scan: Callable[[pb.ScanRequest, float], Iterator[pb.ScanResponse]]
        self.changes: Callable[[pb.ChangesRequest, None], Iterator[pb.ChangesResponse]]
        self.count: Callable[[pb.CountRequest, None], Iterator[pb.CountResponse]]
        self.export: Callable[[pb.ExportRequest, None], Iterator[pb.ExportResponse]]
        self.where: Callable[[pb.WhereRequest, float], pb.WhereResponse]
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


class Machines:
    def __init__(self, addresses: Sequence[str], tls: Path | None, binding: Binding) -> None:
        self._tls, self.binding, credentials = tls, binding, read_credentials(tls)
        self._all = shielded(lambda: [Machine(address, credentials, binding) for address in addresses])
        # So that clients which were given the same list spread over it, and so do those of a machine that dies.
        random.shuffle(self._all)
        self._current = 0
        self.budget = RetryBudget()
        self.receipts = Receipts()
        self._is_closed = False

    def attempts(self, deadline: float, trouble: Trouble) -> Iterator[tuple[Machine, float]]:
        """Whom to ask, and how long to wait. To take the next pair is to say that this machine failed.

        Each pair but the first is paid for from the retry budget. The caller refunds that if the retry succeeds.
        """
        self.budget.earn()
        is_retry = False
        pause, patience, probe_patience = FIRST_PAUSE_S, FIRST_PATIENCE_S, PROBE_PATIENCE_S
        while (now := time.monotonic()) < deadline:
            if self._is_closed:
                trouble.note("the client is closed.", was_said=True)
                return
            if self.binding.cluster_id is None and len(self._all) > 1:
                shielded(lambda: self._compare_clusters(min(probe_patience, (deadline - now) / 2)))
            place = self._current
            machine = self._renewed(place)
            if machine.is_trusted or self._probe(machine, min(probe_patience, deadline - time.monotonic()), trouble):
                if is_retry and not self.budget.spend(deadline):
                    return
                is_retry = True
                yield machine, min(patience, deadline - time.monotonic())
            # Another thread may have moved on already.
            machine.is_trusted = False
            if self._current == place:
                self._current = (place + 1) % len(self._all)
            # Perhaps the network is slow, and not the machines.
            if time.monotonic() - now >= probe_patience:
                patience, probe_patience = patience * 1.5, probe_patience * 1.5
            time.sleep(max(0, min(random.uniform(pause / 2, pause), deadline - time.monotonic())))
            pause = min(2 * pause, LONGEST_PAUSE_S)

    def read(self, call: Callable[[Machine, float], T], deadline: float) -> T:
        """Makes a call that changes nothing, as often as it takes."""
        setbacks, trouble = Setbacks(writes=False), Trouble()
        for retries, (machine, patience) in enumerate(self.attempts(deadline, trouble)):
            try:
                answer = shielded(partial(call, machine, patience))
            except CALL_ERRORS as error:
                # The error of a stream is the stream itself, so to read it is to call gRPC.
                setbacks.note(shielded(partial(failure_of, error, machine.address)))
                if setbacks.is_hopeless:
                    break
            else:
                if retries:
                    self.budget.refund()
                return answer
        raise setbacks.error(trouble.text)

    def _renewed(self, place: int) -> Machine:
        """A connection ends when its certificate expires. By then there should be a new one in its files."""
        machine = self._all[place]
        if not machine.is_trusted:
            with suppress(OSError):  # They are being replaced just now.
                if (credentials := read_credentials(self._tls)) != machine.credentials:
                    machine = self._all[place] = shielded(partial(Machine, machine.address, credentials, self.binding))
        return machine

    def _compare_clusters(self, patience: float) -> None:
        """If the addresses spanned two clusters, it would be luck which one the client kept to."""
        # Channels of their own, so that no connection is left open to the machines that the client does not use.
        machines = [Machine(machine.address, machine.credentials, self.binding) for machine in self._all]
        try:
            self.binding.compare({m.address: m.health.future(HealthCheckRequest(), patience) for m in machines})
        finally:
            for machine in machines:
                machine.channel.close()

    def _probe(self, machine: Machine, patience: float, trouble: Trouble) -> bool:
        """gRPC does not say whether a failed call was ever sent, so a write to a dead machine would be left in doubt."""

        def ask() -> str | None:
            health, call = machine.health.with_call(HealthCheckRequest(), patience)
            return cluster_of(call) if health.status == HealthCheckResponse.SERVING else None

        try:
            if (theirs := shielded(ask)) is None:
                trouble.note(f"{machine.address} is not serving.", was_said=True)
            # So the client is bound before its first real call, and every one of those names the cluster.
            elif self.binding.accepts(theirs):
                machine.is_trusted = True
                return True
            else:
                trouble.note(f"{machine.address} is in cluster {theirs}, not {self.binding.cluster_id}.", was_said=True)
        except CALL_ERRORS as error:
            failure = failure_of(error, machine.address)
            trouble.note(failure.message, was_said=failure.refused)
        return False

    def close(self) -> None:
        self._is_closed = True
        # A channel would wait for its other threads, which will not run again. The process's end closes the sockets.
        if sys.is_finalizing() or is_spoilt():
            return
        for machine in self._all:
            shielded(machine.channel.close)
