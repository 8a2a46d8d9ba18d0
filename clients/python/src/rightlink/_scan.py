"""Scans of any length, which outlast the machine that they began on."""

from __future__ import annotations

import time
from collections import deque
from collections.abc import Iterator

import grpc

from . import store_pb2 as pb
from ._key import Key
from ._machines import Machine, Machines


class Scan(Iterator[tuple[Key, bytes]]):
    """Keys and their values. After an error it has skipped nothing, and iterating again tries from the same place."""

    def __init__(self, machines: Machines, request: pb.ScanRequest | None, timeout: float) -> None:
        self._machines, self._timeout = machines, timeout
        self._rest = request
        self._rows: deque[pb.Row] = deque()
        # Dropping a stream cancels it, so a scan that is left half read needs no closing.
        self._stream: Iterator[pb.ScanResponse] | None = None

    def __next__(self) -> tuple[Key, bytes]:
        while not self._rows:
            if self._rest is None:
                raise StopIteration
            page = self._next_page(self._rest)
            self._rows.extend(page.rows)
            self._rest = after(page, self._rest)
        row = self._rows.popleft()
        return Key.of(row.key), row.value

    def _next_page(self, rest: pb.ScanRequest) -> pb.ScanResponse:
        # Every stream has a deadline, or a frozen machine would hold us for ever. So a long scan takes several,
        # and that one broke after some pages is no failure yet.
        if self._stream is not None:
            try:
                return next(self._stream, pb.ScanResponse())
            except grpc.RpcError:
                self._stream = None

        def begin(machine: Machine, patience: float) -> pb.ScanResponse:
            stream = machine.scan(rest, patience)
            page = next(stream, pb.ScanResponse())
            self._stream = stream
            return page

        return self._machines.read(begin, time.monotonic() + self._timeout)


def after(page: pb.ScanResponse, request: pb.ScanRequest) -> pb.ScanRequest | None:
    """What is left to read."""
    if not page.HasField("cursor") or 0 < request.limit <= len(page.rows):
        return None
    if request.reverse:
        request.end = page.cursor
    else:
        request.start = page.cursor
    request.limit = request.limit and request.limit - len(page.rows)
    return request
