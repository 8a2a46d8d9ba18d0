"""Lookup by parcel."""

from __future__ import annotations

from collections.abc import Iterable
from datetime import datetime, timedelta
from typing import NamedTuple

from ._errors import Invalid
from ._handle import Handle
from ._key import EPOCH, MICROSECOND, Key
from ._native import fault_of_parcel

MILLISECOND = timedelta(milliseconds=1)


class _Fields(NamedTuple):
    scans: list[tuple[Key, bytes]]
    # Why some may be missing.
    gap: str | None
    # With a gap, the time before which all that was written is there, if one is known.
    complete_until: datetime | None


class Whereabouts(_Fields):
    """A parcel's scans, oldest first.

    If `gap` is None, none is missing that was acknowledged before the call, or before its `max_staleness`.
    """

    # If the call allowed any: no scan is missing that was acknowledged longer than this before it. With a gap, it may be unknown.
    staleness: timedelta | None = None


async def where(client: Handle, parcel: str | bytes, *, max_staleness: timedelta | None = None) -> Whereabouts:
    """Returns the parcel's scans at all depots. The cluster's parcel index must be on.

    It waits up to the timeout for an answer that lacks nothing, and then returns what it has, with a `gap`.
    With `max_staleness` the answer may lack the scans of so long before. That is cheaper, and needs no other range to be up.
    """
    if fault := fault_of_parcel(_id(parcel)):
        raise Invalid(f"{fault}. Nothing was changed.")
    [found] = await where_many(client, [parcel], max_staleness=max_staleness)
    return found


async def where_many(
    client: Handle, parcels: Iterable[str | bytes], *, max_staleness: timedelta | None = None
) -> list[Whereabouts]:
    """Does what `where` does for many parcels side by side, and returns their answers in the same order.

    An id that is empty or too long fails only itself: its answer has no scans, and its `gap` says why.
    """
    if isinstance(parcels, str | bytes):
        raise TypeError("give several parcels, or call `where` for one")
    if max_staleness is not None and not isinstance(max_staleness, timedelta):
        raise TypeError("max_staleness must be a timedelta")
    if max_staleness is not None and max_staleness < MILLISECOND:
        raise ValueError("max_staleness must be at least a millisecond")
    ids = [(parcel, fault_of_parcel(parcel)) for parcel in map(_id, parcels)]
    call = client._core.where_many([parcel for parcel, fault in ids if not fault], max_staleness // MILLISECOND if max_staleness else 0)
    answers = iter(await client._finish(call))
    return [Whereabouts([], fault, None) if fault else _whereabouts(*next(answers)) for _, fault in ids]


def _id(parcel: str | bytes) -> bytes:
    if isinstance(parcel, Key):
        raise TypeError("give a parcel, such as `key.parcel`, and not a whole key")
    return parcel.encode() if isinstance(parcel, str) else parcel


def _whereabouts(scans: list[tuple[Key, bytes]], gap: tuple[str, int | None] | None, staleness_ms: int | None) -> Whereabouts:
    reason, complete_until = gap or (None, None)
    found = Whereabouts(scans, reason, EPOCH + complete_until * MICROSECOND if complete_until else None)
    found.staleness = None if staleness_ms is None else staleness_ms * MILLISECOND
    return found
