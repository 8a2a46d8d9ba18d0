"""Lookup by parcel."""

from __future__ import annotations

import time
from datetime import datetime
from typing import NamedTuple

from . import store_pb2 as pb
from ._batch import required
from ._checks import ReceiptCheck
from ._errors import Invalid, Refused, RolledBack
from ._handle import Handle
from ._key import EPOCH, MICROSECOND, Key
from ._machines import Machine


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
    machines, timeout = client._machines, client._timeout
    scans: list[tuple[Key, bytes]] = []
    gaps: list[pb.Gap] = []
    request = pb.WhereRequest(parcel=parcel.encode() if isinstance(parcel, str) else required(parcel))
    deadline = time.monotonic() + timeout

    async def call(machine: Machine, patience: float) -> pb.WhereResponse:
        check, until = ReceiptCheck(machines), time.monotonic() + patience
        while True:
            request.receipts = check.present(None)
            page: pb.WhereResponse = await machine.call(machine.where, request, until - time.monotonic())
            keys = [row.key for row in page.rows]
            if check.believes(page.receipts, (min(keys), max(keys)) if keys else None):
                return page

    while True:
        # A machine waits for a whole answer only as long as one call's patience.
        page = await machines.read(call, time.monotonic() + timeout)
        while page.HasField("gap") and time.monotonic() < deadline:
            try:
                page = await machines.read(call, deadline)
            except (Invalid, RolledBack):
                raise
            except Refused:
                break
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
