"""The change feed."""

from __future__ import annotations

from typing import NamedTuple

from ._handle import Handle
from ._key import Key
from ._native import Items


class KeyRange(NamedTuple):
    """The keys from `start` up to but not including `end`, which is None for the end of the key space."""

    start: Key
    end: Key | None

    def covers(self, key: bytes) -> bool:
        return self.start <= key and (self.end is None or key < self.end)


class Update(NamedTuple):
    """Some changes. Empty the `replaced` ranges in your copy, store the `records`, and then keep the `cursor`."""

    replaced: list[KeyRange]
    # Each has a key, a value and a revision.
    records: list[tuple[Key, bytes, int]]
    cursor: bytes
    # The keys that could not be read, with the reason. The cursor stays where it was for them.
    held_back: dict[KeyRange, str]

    @property
    def deleted(self) -> list[Key]:
        """The keys that have been deleted one by one. Each is also among `replaced`, as a range of its own."""
        stored = {key for key, _, _ in self.records}
        return [start for start, end in self.replaced if end == start + b"\0" and start not in stored]


class Feed(Items[Update]):
    """Updates of one range. After an error it has skipped nothing, and iterating again tries from the same place."""


def changes(
    client: Handle, start: bytes = b"", end: bytes | None = None, *, cursor: bytes | None = None, follow: bool = False
) -> Feed:
    """Returns the latest state of every key in the range that was written or deleted after `cursor`.

    Without a cursor, every record comes. With `follow` the feed never ends, and some updates are empty.
    """
    return Feed(client._core.changes(start, end, cursor, follow))
