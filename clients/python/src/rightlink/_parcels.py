"""Lookup by parcel."""

from __future__ import annotations

from datetime import datetime
from typing import NamedTuple

from ._handle import Handle
from ._key import EPOCH, MICROSECOND, Key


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
    scans, gap = await client._finish(client._core.where_is(parcel.encode() if isinstance(parcel, str) else parcel))
    reason, complete_until = gap or (None, None)
    return Whereabouts(scans, reason, EPOCH + complete_until * MICROSECOND if complete_until else None)
