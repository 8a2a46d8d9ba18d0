"""Scans of any length, which outlast the machine that they began on."""

from __future__ import annotations

import time
from contextlib import suppress

from . import store_pb2 as pb
from ._arguments import whole
from ._handle import Handle
from ._io import Stream
from ._machine import Machine
from ._machines import Machines
from ._pages import Rows
from ._receipts import GROUP, span_of
from ._setbacks import CallFailed

Pages = Stream[pb.ScanResponse]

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


def scan(
    client: Handle, start: bytes = b"", end: bytes | None = None, *, reverse: bool = False, limit: int | None = None
) -> Scan:
    """The keys from `start` up to but not including `end`, in order, with their values.

    Each comes at most once, and none is missed that was acknowledged before the scan began. It is no snapshot.
    """
    limit = None if limit is None else whole("a limit", limit)
    request = pb.ScanRequest(start=start, end=end, reverse=reverse, limit=limit)
    return Scan(client._machines, None if limit == 0 else request, client._timeout)


class Scan(Rows[pb.ScanRequest]):
    """Keys and their values. After an error it has skipped nothing, and iterating again tries from the same place."""

    def __init__(self, machines: Machines, request: pb.ScanRequest | None, timeout: float) -> None:
        self._machines, self._timeout = machines, timeout
        self._place = ((), 0, request)
        # Dropping a stream cancels it, so a scan that is left half read needs no closing.
        self._stream: Pages | None = None
        self._portion = Portion(timeout)

    async def _fetch_page(self) -> None:
        _, _, rest = self._place
        assert rest is not None
        # A stream that is interrupted may lose a page, so it is kept only once its page has been taken.
        stream, self._stream = self._stream, None
        page, stream = await self._next_page(stream, rest)
        self._portion.note(page)
        self._place = (page.rows, 0, after(page, rest))
        self._stream = stream

    async def _next_page(self, stream: Pages | None, rest: pb.ScanRequest) -> tuple[pb.ScanResponse, Pages]:
        # Every stream has a deadline, or a frozen machine would hold us for ever. So a long scan takes several,
        # and that one broke after some pages is no failure yet. Nor is its end taken for the end of the range.
        receipts, keys = self._machines.receipts, span_of(rest.start, rest.end)
        if stream is not None:
            with suppress(CallFailed):
                # A page whose group has yet to accept an earlier receipt is read again, by a new stream.
                page = await stream.read()
                if page is not None and not receipts.owed(page.receipt, b"") and not receipts.overdue(page.receipt, b"", keys):
                    receipts.keep(page.receipt, b"", keys)
                    return page, stream

        async def begin(machine: Machine, patience: float) -> tuple[pb.ScanResponse, Pages]:
            deadline, rest.receipts = time.monotonic() + patience, receipts.to_present(keys)
            was_empty = False
            while True:
                rest.max_bytes = self._portion.begin()
                stream = machine.stream(machine.scan, rest, deadline - time.monotonic())
                # A machine may answer a scan of an empty range with no page at all. Damage can hide a page too, so we ask twice.
                if (first := await stream.read()) is None and machine.sends_checksums and not was_empty:
                    was_empty = True
                    continue
                page = first or pb.ScanResponse()
                owed = receipts.owed(page.receipt, rest.receipts)
                if overdue := receipts.overdue(page.receipt, rest.receipts, keys):
                    owed = receipts.of_groups([page.receipt[GROUP], *overdue])
                if not owed:
                    receipts.keep(page.receipt, rest.receipts, keys)
                    return page, stream
                rest.receipts = owed

        return await self._machines.read(begin, time.monotonic() + self._timeout)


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
