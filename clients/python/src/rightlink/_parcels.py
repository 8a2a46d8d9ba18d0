"""Lookup by parcel."""

from __future__ import annotations

import time
from datetime import datetime
from typing import NamedTuple

from . import store_pb2 as pb
from ._batch import PIPELINE_DEPTH, required
from ._checks import ReceiptCheck
from ._errors import Refused
from ._handle import Handle
from ._key import EPOCH, MICROSECOND, Key
from ._machine import Machine
from ._setbacks import CallFailed


class Whereabouts(NamedTuple):
    """A parcel's scans, oldest first. If `gap` is None, none is missing that was acknowledged before the call."""

    scans: list[tuple[Key, bytes]]
    # Why some may be missing.
    gap: str | None
    # With a gap, the time before which all that was written is there, if one is known.
    complete_until: datetime | None


async def where(client: Handle, parcel: str | bytes) -> Whereabouts:
    """Returns the parcel's scans at all depots. The cluster's parcel index must be on.

    It waits up to the timeout for an answer that lacks nothing, and then returns what it has, with a `gap`.
    """
    if isinstance(parcel, Key):
        raise TypeError("give a parcel, such as `key.parcel`, and not a whole key")
    machines, timeout = client._machines, client._timeout
    scans: list[tuple[Key, bytes]] = []
    gaps: list[pb.Gap] = []
    request = pb.WhereRequest(parcel=parcel.encode() if isinstance(parcel, str) else required(parcel))
    deadline = time.monotonic() + timeout

    async def call(machine: Machine, patience: float) -> pb.WhereResponse:
        check, until = ReceiptCheck(machines), time.monotonic() + patience
        while True:
            # A page travels alone, so it may have the room of a whole pipeline.
            request.receipts, request.max_bytes = check.present(None), PIPELINE_DEPTH * client._download.size
            began = time.monotonic()
            page: pb.WhereResponse = await machine.call(machine.where, request, until - time.monotonic())
            client._download.note(page.ByteSize() // PIPELINE_DEPTH, began, client._machines.current.long_round_trip_s)
            keys = [row.key for row in page.rows]
            if check.believes(page.receipts, (min(keys), max(keys)) if keys else None):
                return page

    async def read_page() -> pb.WhereResponse:
        """A gap may be the machine's own, so each is asked in turn. The one that gave the most is asked for further pages."""
        partial: list[tuple[pb.WhereResponse, Machine]] = []

        async def call_for_whole(machine: Machine, patience: float) -> pb.WhereResponse:
            if (page := await call(machine, patience)).HasField("gap"):
                partial[:] = [max([(page, machine), *partial], key=lambda each: len(each[0].rows))]
                raise CallFailed(pb.Failure(message=page.gap.reason, refused=True, cause=pb.BUSY))
            return page

        if not gaps and time.monotonic() < deadline:
            try:
                return await machines.read(call_for_whole, deadline)
            except Refused as refusal:
                if type(refusal) is not Refused or not (partial or request.cursor):
                    raise
        if partial:
            machines.keep_to(partial[0][1])
            return partial[0][0]
        request.accepts_gap = True
        return await machines.read(call, time.monotonic() + timeout)

    while True:
        page = await read_page()
        scans += ((Key.of(row.key), row.value) for row in page.rows)
        if page.HasField("gap"):
            gaps.append(page.gap)
        if not page.HasField("cursor"):
            break
        request.cursor = page.cursor
    if not gaps:
        return Whereabouts(scans, None, None)
    gap = min(gaps, key=lambda gap: gap.complete_until)
    return Whereabouts(scans, gap.reason, EPOCH + gap.complete_until * MICROSECOND if gap.complete_until else None)
