"""Scans of any length, which outlast the machine that they began on."""

from __future__ import annotations

import time
from collections.abc import Iterator, Sequence
from contextlib import suppress

import grpc

from . import store_pb2 as pb
from ._key import Key
from ._machines import Machine, Machines
from ._shield import ShieldedStream

Stream = Iterator[pb.ScanResponse]

FIRST_STREAM_BYTES = 16 * 1024
MIN_STREAM_BYTES = 4096
# A stream should take this share of the timeout, and may be so many times as large as the one before.
STREAM_SHARE, MAX_GROWTH = 1 / 8, 16


class Portion:
    """Decides how much one stream may bring. A machine reads ahead as far as buffers allow, and the next stream would wait
    behind all that an expired one has left in them. So each asks only for what the link carries in good time."""

    def __init__(self, timeout: float) -> None:
        self._seconds = STREAM_SHARE * timeout
        self._size, self._received, self._began = FIRST_STREAM_BYTES, 0, 0.0

    def begin(self) -> int:
        """Returns the size of a new stream. If that brings nothing, the next one is small again."""
        size, self._size = self._size, min(self._size, FIRST_STREAM_BYTES)
        self._received, self._began = 0, time.monotonic()
        return size

    def note(self, page: pb.ScanResponse) -> None:
        self._received += page.ByteSize()
        growth = self._seconds / max(time.monotonic() - self._began, 1e-6)
        self._size = max(MIN_STREAM_BYTES, int(self._received * min(growth, MAX_GROWTH)))


class Scan(Iterator[tuple[Key, bytes]]):
    """Keys and their values. After an error it has skipped nothing, and iterating again tries from the same place.

    That holds for an exception from a signal handler too, which can strike between any two calls. So the scan's place
    is one value, which a single assignment replaces.
    """

    def __init__(self, machines: Machines, request: pb.ScanRequest | None, timeout: float) -> None:
        self._machines, self._timeout = machines, timeout
        # The rows of the latest page, how many of them have been returned, and the request for what follows them.
        self._place: tuple[Sequence[pb.Row], int, pb.ScanRequest | None] = ((), 0, request)
        # Dropping a stream cancels it, so a scan that is left half read needs no closing.
        self._stream: Stream | None = None
        self._portion = Portion(timeout)

    def __next__(self) -> tuple[Key, bytes]:
        while True:
            rows, returned, rest = self._place
            if returned < len(rows):
                record = Key.of(rows[returned].key), rows[returned].value
                self._place = (rows, returned + 1, rest)
                return record
            if rest is None:
                raise StopIteration
            # A stream that is interrupted may lose a page, so it is kept only once its page has been taken.
            stream, self._stream = self._stream, None
            page, stream = self._next_page(stream, rest)
            self._portion.note(page)
            self._place = (page.rows, 0, after(page, rest))
            self._stream = stream

    def _next_page(self, stream: Stream | None, rest: pb.ScanRequest) -> tuple[pb.ScanResponse, Stream]:
        # Every stream has a deadline, or a frozen machine would hold us for ever. So a long scan takes several,
        # and that one broke after some pages is no failure yet. Nor is its end taken for the end of the range.
        receipts = self._machines.receipts
        if stream is not None:
            with suppress(grpc.RpcError, StopIteration):
                # A page whose group has yet to accept an earlier receipt is read again, by a new stream.
                if not receipts.owed((page := next(stream)).receipt, b""):
                    receipts.keep(page.receipt, b"")
                    return page, stream

        def begin(machine: Machine, patience: float) -> tuple[pb.ScanResponse, Stream]:
            deadline, rest.receipts = time.monotonic() + patience, receipts.to_present()
            while True:
                rest.max_bytes = self._portion.begin()
                stream = machine.scan(rest, deadline - time.monotonic())
                # A machine may answer a scan of an empty range with no page at all.
                page = next(stream, pb.ScanResponse())
                if not (owed := receipts.owed(page.receipt, rest.receipts)):
                    receipts.keep(page.receipt, rest.receipts)
                    return page, ShieldedStream(stream)
                rest.receipts = owed

        return self._machines.read(begin, time.monotonic() + self._timeout)


def after(page: pb.ScanResponse, request: pb.ScanRequest) -> pb.ScanRequest | None:
    """Returns a new request for what is left to read."""
    if not page.HasField("cursor") or 0 < request.limit <= len(page.rows):
        return None
    rest = pb.ScanRequest()
    rest.CopyFrom(request)
    if rest.reverse:
        rest.end = page.cursor
    else:
        rest.start = page.cursor
    rest.limit = rest.limit and rest.limit - len(page.rows)
    return rest
