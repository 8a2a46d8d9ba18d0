"""The change feed, which outlasts the machine that it began on."""

from __future__ import annotations

import random
import time
from typing import NamedTuple

from . import store_pb2 as pb
from ._batch import lookups_of, perform
from ._blocking_io import run
from ._checks import ReceiptCheck
from ._handle import Handle
from ._key import DEPOT_END, Key
from ._machine import Machine, Responses
from ._machines import Machines
from ._pages import Paged
from ._receipts import span_of

# A machine holds keys back once it has tried to read them for this long, or for the timeout if that is less.
HOLD_BACK_AFTER_S = 5.0
# So many of the ranges that are held back are asked about elsewhere. Their first values fit one response.
RANGES_DOUBTED = 48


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
        self._machines = machines
        self._latest = pb.ChangesResponse(cursor=request.cursor)
        self._unreturned: Update | None = None
        # Dropping a stream cancels it, so a feed needs no closing.
        self._stream: Responses[pb.ChangesResponse] | None = None
        # What that stream has held back, and no other machine has been asked about.
        self._held_back: dict[KeyRange, str] = {}
        self._is_asking = False
        # A machine that has held back keys which another serves.
        self._outdone: Machine | None = None
        self._left: set[str] = set()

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
        stream = None if stream and stream.machine is self._outdone else stream
        response, stream = await self._check.read_on(stream, self._begin, self._timeout, may_go_back=True)
        # A large cursor does not come with every response.
        response.cursor = response.cursor or self._latest.cursor
        update = update_of(response)
        self._held_back |= update.held_back
        if self._request.follow:
            self._doubt_in_background(stream.machine)
        else:
            # A feed that ends reports what is held back in its last update, unless another machine can read some of that.
            if response.is_last and self._held_back and stream.machine.address not in self._left:
                self._left.add(stream.machine.address)
                response.is_last = not await self._is_outdone(stream.machine, list(self._held_back))
            update = update._replace(held_back=self._held_back if response.is_last else {})
        self._unreturned, self._latest, self._stream = update, response, stream

    def _doubt_in_background(self, machine: Machine) -> None:
        """The keys that are served must not wait for the other machines' opinions."""

        async def ask(ranges: list[KeyRange]) -> None:
            self._is_asking = True
            try:
                if await self._is_outdone(machine, ranges):
                    self._outdone = machine
            finally:
                self._is_asking = False

        if self._held_back and not self._is_asking:
            ranges, self._held_back = list(self._held_back), {}
            self._machines.io.spawn(ask(ranges))

    async def _is_outdone(self, machine: Machine, ranges: list[KeyRange]) -> bool:
        """Looks up the ranges' first keys as any call would, and returns whether that led to another machine that serves one."""
        # A role that is confined to depots may look up only a key that names one.
        keys = [keys.start.ljust(DEPOT_END, b"\0") for keys in random.sample(ranges, min(len(ranges), RANGES_DOUBTED))]
        _, errors = await perform(self._machines, lookups_of(keys), time.monotonic() + self._timeout)
        return len(errors) < len(keys) and self._machines.current.address != machine.address

    def _begin(self, machine: Machine, _patience: float) -> Responses[pb.ChangesResponse]:
        self._request.cursor = self._latest.cursor
        self._request.receipts = self._check.present(span_of(self._request.start, self._request.end))
        self._held_back, self._outdone = {}, None
        return machine.stream(machine.changes, self._request, min(self._timeout, HOLD_BACK_AFTER_S))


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
