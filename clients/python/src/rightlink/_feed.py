"""The change feed, which outlasts the machine that it began on."""

from __future__ import annotations

import time
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

from . import store_pb2 as pb
from ._key import Key
from ._machines import Machine, Machines
from ._setbacks import CALL_ERRORS
from ._shield import ShieldedStream

Stream = Iterator[pb.ChangesResponse]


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


class Feed(Iterator[Update]):
    """Updates of one range. After an error it has skipped nothing, and iterating again tries from the same place."""

    def __init__(self, machines: Machines, request: pb.ChangesRequest, timeout: float) -> None:
        self._machines, self._request, self._timeout = machines, request, timeout
        self._latest = pb.ChangesResponse(cursor=request.cursor)
        # Dropping a stream cancels it, so a feed needs no closing.
        self._stream: Stream | None = None

    def __next__(self) -> Update:
        if self._latest.is_last:
            raise StopIteration
        # A stream that is interrupted may lose a response, so it is kept only once its response has been taken.
        stream, self._stream = self._stream, None
        response, stream = self._next_response(stream)
        # A large cursor does not come with every response.
        response.cursor = response.cursor or self._latest.cursor
        update = update_of(response)
        self._latest, self._stream = response, stream
        return update

    def _next_response(self, stream: Stream | None) -> tuple[pb.ChangesResponse, Stream]:
        if stream is not None:
            with suppress(*CALL_ERRORS, StopIteration):
                return next(stream), stream
        self._request.cursor = self._latest.cursor

        def begin(machine: Machine, _patience: float) -> tuple[pb.ChangesResponse, Stream]:
            # A new stream begins at the left again, so with a deadline it might never reach the last keys.
            # The channel's pings find a machine that has frozen.
            stream = machine.changes(self._request, None)
            return next(stream), ShieldedStream(stream)

        return self._machines.read(begin, time.monotonic() + self._timeout)


def update_of(response: pb.ChangesResponse) -> Update:
    held = response.held_back
    return Update(
        replaced=[range_of(keys) for keys in response.replaced],
        records=[(Key.of(row.key), row.value, row.revision) for row in response.rows],
        cursor=response.cursor,
        held_back={range_of(held.keys): held.reason} if response.HasField("held_back") else {},
    )


def range_of(keys: pb.KeyRange) -> KeyRange:
    return KeyRange(Key.of(keys.start), Key.of(keys.end) if keys.HasField("end") else None)
