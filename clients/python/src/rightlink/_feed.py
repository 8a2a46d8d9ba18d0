"""The change feed."""

from __future__ import annotations

from collections.abc import Iterable
from datetime import datetime
from typing import NamedTuple

from ._handle import Handle
from ._key import EPOCH, MICROSECOND, Key
from ._native import Items
from ._selection import Selection, selected


class KeyRange(NamedTuple):
    """The keys from `start` up to but not including `end`, which is None for the end of the key space."""

    start: Key
    end: Key | None

    def covers(self, key: bytes) -> bool:
        return self.start <= key and (self.end is None or key < self.end)


class Changes(NamedTuple):
    replaced: list[KeyRange]
    # Each has a key, a value and a revision.
    records: list[tuple[Key, bytes, int]]
    cursor: bytes
    # The keys that could not be read, with the reason. The cursor stays where it was for them.
    held_back: dict[KeyRange, str]


class Update(Changes):
    """Some changes. Empty the `replaced` ranges in your copy, store the `records`, and then keep the `cursor`."""

    _complete_micros: int | None = None

    @property
    def complete_to(self) -> datetime | None:
        """A time by this computer's clock. The updates up to this one have every change that was acknowledged before it.

        It is None until each key has been asked about, and stands still while some are held back.
        """
        return None if self._complete_micros is None else EPOCH + self._complete_micros * MICROSECOND

    @property
    def deleted(self) -> list[Key]:
        """The keys that have been deleted one by one. Each is also among `replaced`, as a range of its own."""
        stored = {key for key, _, _ in self.records}
        return [start for start, end in self.replaced if end == start + b"\0" and start not in stored]


class Feed(Items[Update]):
    """Updates of one range. After an error it has skipped nothing, and iterating again tries from the same place."""


def changes(
    client: Handle,
    start: bytes = b"",
    end: bytes | None = None,
    *,
    depots: Iterable[int] | None = None,
    cursor: bytes | None = None,
    from_now: bool = False,
    follow: bool = False,
) -> Feed:
    """Returns the latest state of every key in the range, and in the `depots`, that was written or deleted after `cursor`.

    Without a cursor, every record comes, or with `from_now` only the changes from the first update on.
    With `follow` the feed never ends, and some updates are empty.
    """
    return Feed(client._core.changes(selected(Selection(start, end, depots)), cursor, follow, from_now))
