"""The change feed, which outlasts the machine that it began on."""

from __future__ import annotations

from typing import NamedTuple

from . import store_pb2 as pb
from ._blocking_io import run
from ._checks import ReceiptCheck
from ._handle import Handle
from ._io import Stream
from ._key import Key
from ._machines import Machine, Machines
from ._pages import Paged
from ._receipts import span_of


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


def changes(
    client: Handle, start: bytes = b"", end: bytes | None = None, *, cursor: bytes | None = None, follow: bool = False
) -> Feed:
    """Returns the latest state of every key in the range that was written or deleted after `cursor`.

    Without a cursor, every record comes. With `follow` the feed never ends, and some updates are empty.
    """
    request = pb.ChangesRequest(start=start, end=end, cursor=cursor, follow=follow)
    return Feed(client._machines, request, client._timeout)


class Feed(Paged[Update]):
    """Updates of one range. After an error it has skipped nothing, and iterating again tries from the same place."""

    def __init__(self, machines: Machines, request: pb.ChangesRequest, timeout: float) -> None:
        self._check, self._request, self._timeout = ReceiptCheck(machines), request, timeout
        self._latest = pb.ChangesResponse(cursor=request.cursor)
        self._unreturned: Update | None = None
        # Dropping a stream cancels it, so a feed needs no closing.
        self._stream: Stream[pb.ChangesResponse] | None = None

    def __next__(self) -> Update:
        if self._needs_page():
            run(self._fetch_page())
        if self._unreturned is None:
            raise StopIteration
        update, self._unreturned = self._unreturned, None
        return update

    def _needs_page(self) -> bool:
        return self._unreturned is None and not self._latest.is_last

    async def _fetch_page(self) -> None:
        # A stream that is interrupted may lose a response, so it is kept only once its response has been taken.
        stream, self._stream = self._stream, None
        response, stream = await self._check.read_on(stream, self._begin, self._timeout)
        # A large cursor does not come with every response.
        response.cursor = response.cursor or self._latest.cursor
        self._unreturned, self._latest, self._stream = update_of(response), response, stream

    def _begin(self, machine: Machine) -> Stream[pb.ChangesResponse]:
        self._request.cursor = self._latest.cursor
        self._request.receipts = self._check.present(span_of(self._request.start, self._request.end))
        # A new stream begins at the left again, so with a deadline it might never reach the last keys.
        # The channel's pings find a machine that has frozen.
        return machine.stream(machine.changes, self._request, None)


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
