"""Snapshots."""

from __future__ import annotations

from datetime import timedelta
from typing import NamedTuple, TypeVar

from ._feed import KeyRange
from ._handle import Handle
from ._key import Key

H = TypeVar("H", bound=Handle)


class Snapshot(NamedTuple):
    """Names the records as they were at one moment. Other processes and `rightlink scan --snapshot` can use its `id`."""

    id: str
    # It has the writes with at most this revision.
    revision: int
    keys: KeyRange
    # These keys were down when it was opened, and can never be read at it.
    gaps: list[KeyRange]


def range_of(start: bytes, end: bytes | None) -> KeyRange:
    return KeyRange(Key.of(start), None if end is None else Key.of(end))


def seconds_of(keep: float | timedelta) -> float:
    return keep.total_seconds() if isinstance(keep, timedelta) else float(keep)


async def open_snapshot(client: Handle, start: bytes = b"", end: bytes | None = None, *, keep: float | timedelta = 3600) -> Snapshot:
    """Opens a snapshot of these keys, which lasts for `keep` seconds unless it is released. No write waits for it.

    It has every write that was acknowledged before this call, and none that begins after it.
    """
    name, revision, gaps = await client._finish(client._core.open_snapshot((start, end), seconds_of(keep)))
    return Snapshot(name, revision, range_of(start, end), [range_of(*gap) for gap in gaps])


async def keep_snapshot(client: Handle, snapshot: Snapshot | str, keep: float | timedelta) -> bool:
    """Keeps the snapshot for so many seconds from now on. Returns False if it is no longer open.

    That holds for all of the snapshot, whichever table this client is for. After `OutcomeUnknown` it may hold for only a part, so call it again.
    """
    name, keys = (snapshot.id, snapshot.keys) if isinstance(snapshot, Snapshot) else (snapshot, (b"", None))
    return await client._finish(client._core.keep_snapshot(name, keys, seconds_of(keep)))


async def release_snapshot(client: Handle, snapshot: Snapshot | str) -> bool:
    """Frees the room that the snapshot's history takes. Returns False if it was no longer open."""
    return await keep_snapshot(client, snapshot, 0)


def at(client: H, snapshot: Snapshot | str) -> H:
    """Returns a view of this client whose lookups, scans, counts and exports read at the snapshot, and which refuses writes and feeds.

    They give the same answers every time, or raise `SnapshotTooOld` or `SnapshotGap`. The view need not be closed.
    """
    return client._with_core(client._core.at(snapshot.id if isinstance(snapshot, Snapshot) else snapshot))
