"""Which machine to ask. Any can serve any key, so a client keeps to one until that one fails it."""

from __future__ import annotations

import random
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import grpc
from grpc_health.v1.health_pb2 import HealthCheckRequest, HealthCheckResponse

from . import store_pb2 as pb
from ._setbacks import Setbacks, failure_of

T = TypeVar("T")

# A machine takes under two seconds to refuse a dead range, and is told to give up a little before we do.
FIRST_PATIENCE_S = 2.5
PROBE_PATIENCE_S = 1.0
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.005, 0.25
CHANNEL_OPTIONS = [
    # By default gRPC waits up to two minutes before it dials a machine again.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # What a scan has read ahead is thrown away with its stream, so that should stay little.
    ("grpc.http2.bdp_probe", 0),
    ("grpc.http2.lookahead_bytes", 1 << 20),
]


def read_credentials(tls: Path | None) -> list[bytes]:
    return [(tls / name).read_bytes() for name in ["ca.pem", "key.pem", "cert.pem"]] if tls else []


class Machine:
    def __init__(self, address: str, credentials: list[bytes]) -> None:
        self.address, self.credentials = address, credentials
        self.is_trusted = False
        # A channel dials only when it is first used.
        if credentials:
            self.channel = grpc.secure_channel(address, grpc.ssl_channel_credentials(*credentials), CHANNEL_OPTIONS)
        else:
            self.channel = grpc.insecure_channel(address, CHANNEL_OPTIONS)
        store, unary, stream = "/rightlink.store.v1.Store", self.channel.unary_unary, self.channel.unary_stream
        self.batch = unary(f"{store}/Batch", pb.BatchRequest.SerializeToString, pb.BatchResponse.FromString)
        self.stamp = unary(f"{store}/GetStamp", pb.GetStampRequest.SerializeToString, pb.GetStampResponse.FromString)
        self.scan = stream(f"{store}/Scan", pb.ScanRequest.SerializeToString, pb.ScanResponse.FromString)
        self.health = unary(
            "/grpc.health.v1.Health/Check", HealthCheckRequest.SerializeToString, HealthCheckResponse.FromString
        )


class Machines:
    def __init__(self, addresses: Sequence[str], tls: Path | None) -> None:
        self._tls, credentials = tls, read_credentials(tls)
        self._all = [Machine(address, credentials) for address in addresses]
        # So that clients which were given the same list spread over it, and so do those of a machine that dies.
        random.shuffle(self._all)
        self._current = 0
        self.trouble = "the time ran out before any was asked."

    def attempts(self, deadline: float) -> Iterator[tuple[Machine, float]]:
        """Whom to ask, and how long to wait. To take the next pair is to say that this machine failed."""
        pause, patience, probe_patience = FIRST_PAUSE_S, FIRST_PATIENCE_S, PROBE_PATIENCE_S
        while (now := time.monotonic()) < deadline:
            place = self._current
            machine = self._renewed(place)
            if machine.is_trusted or self._probe(machine, min(probe_patience, deadline - now)):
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
        setbacks = Setbacks(writes=False)
        for machine, patience in self.attempts(deadline):
            try:
                return call(machine, patience)
            except grpc.RpcError as error:
                setbacks.note(failure_of(error, machine.address))
                if setbacks.is_hopeless:
                    break
        raise setbacks.error(self.trouble)

    def _renewed(self, place: int) -> Machine:
        """A connection ends when its certificate expires. By then there should be a new one in its files."""
        machine = self._all[place]
        if not machine.is_trusted:
            with suppress(OSError):  # They are being replaced just now.
                if (credentials := read_credentials(self._tls)) != machine.credentials:
                    machine = self._all[place] = Machine(machine.address, credentials)
        return machine

    def _probe(self, machine: Machine, patience: float) -> bool:
        """gRPC does not say whether a failed call was ever sent, so a write to a dead machine would be left in doubt."""
        try:
            machine.is_trusted = machine.health(HealthCheckRequest(), patience).status == HealthCheckResponse.SERVING
            trouble = f"{machine.address} is not serving."
        except grpc.RpcError as error:
            trouble = failure_of(error, machine.address).message
        if not machine.is_trusted:
            self.trouble = trouble
        return machine.is_trusted

    def close(self) -> None:
        for machine in self._all:
            machine.channel.close()
