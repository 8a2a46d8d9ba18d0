"""Counts and exports, which outlast the machine that they began on.

One response may take many pages of reading, so the timeout is for each of those.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable
from datetime import date, datetime
from typing import Any, NamedTuple

from . import store_pb2 as pb
from ._checks import ReceiptCheck
from ._handle import Handle
from ._key import EPOCH, MICROSECOND, bound_micros_of
from ._machine import Machine, Responses
from ._machines import Machines
from ._pages import Rows
from ._receipts import span_of


class Conditions(NamedTuple):
    start: bytes = b""
    end: bytes | None = None
    depots: Iterable[int] | None = None
    since: date | int | None = None
    until: date | int | None = None


class Selection(Conditions):
    """The records that meet all the conditions that are given.

    Those are the keys from `start` up to but not including `end`, the `depots`, and at each depot the times from `since` up to
    but not including `until`. A time is a datetime with a zone, a date in UTC, or microseconds since 1970.
    """

    __slots__ = ()

    def __new__(
        cls,
        start: bytes = b"",
        end: bytes | None = None,
        depots: Iterable[int] | None = None,
        since: date | int | None = None,
        until: date | int | None = None,
    ) -> Selection:
        return super().__new__(cls, start, end, None if depots is None else numbers_of(depots), since, until)

    @classmethod
    def _make(cls, iterable: Iterable[Any]) -> Selection:  # type: ignore[override, unused-ignore]
        """`_replace` calls this, which would otherwise go round `__new__`."""
        return cls(*iterable)


def numbers_of(depots: Iterable[int]) -> tuple[int, ...]:
    """Reads the depots once, since an iterator has nothing left for a second use."""
    if isinstance(depots, (str, bytes, bytearray)):
        raise TypeError(f"depots must be numbers, such as [17], and not the text {depots!r}")
    given = tuple(depots)
    if any(isinstance(depot, bool) or int(depot) != float(depot) for depot in given):
        raise TypeError("depots must be whole numbers")
    return tuple(map(int, given))


def message_of(selection: Selection | None) -> pb.Selection | None:
    """Returns the selection as the machines take it, or `None` if it has no depots."""
    selection = Selection() if selection is None else selection
    if not isinstance(selection, Selection):
        raise TypeError(f"give a Selection, such as Selection(depots=[17]), and not {selection!r}")
    depots = None if selection.depots is None else ",".join(str(int(depot)) for depot in selection.depots)
    if depots == "":
        return None
    since, until = (None if when is None else bound_micros_of(when) for when in (selection.since, selection.until))
    return pb.Selection(start=selection.start, end=selection.end, depots=depots, since=since, until=until)


def export(client: Handle, selection: Selection | None = None) -> Export:
    """Returns the selected keys in order, with their values, as `scan` does. Several ranges are read at once."""
    return Export(client._machines, message_of(selection), client._timeout)


class Export(Rows[pb.Selection]):
    def __init__(self, machines: Machines, selection: pb.Selection | None, timeout: float) -> None:
        self._check, self._timeout = ReceiptCheck(machines), timeout
        self._place = ((), 0, selection)
        self._stream: Responses[pb.ExportResponse] | None = None

    async def _fetch_page(self) -> None:
        stream, self._stream = self._stream, None
        page, stream = await self._check.read_on(stream, self._begin, self._timeout)
        _, _, asked = self._place
        assert asked is not None
        rest = pb.Selection()
        rest.CopyFrom(asked)
        rest.start = page.cursor
        self._place, self._stream = (page.rows, 0, rest if page.HasField("cursor") else None), stream

    def _begin(self, machine: Machine, patience: float) -> Responses[pb.ExportResponse]:
        _, _, rest = self._place
        assert rest is not None
        receipts = self._check.present(span_of(rest.start, rest.end))
        return machine.stream(machine.export, pb.ExportRequest(selection=rest, receipts=receipts), patience)


async def count(client: Handle, selection: Selection | None = None) -> int:
    """Returns how many records an export would find. The machines count them, and send no rows."""
    return sum(count.records for count in await _counts(client, selection, pb.CountRequest.TOTAL))


async def count_by_depot(client: Handle, selection: Selection | None = None) -> dict[int | None, int]:
    """Counts each depot that has records. Keys that are no parcel scan's are counted under `None`."""
    counts: Counter[int | None] = Counter()
    for count in await _counts(client, selection, pb.CountRequest.DEPOT):
        counts[count.depot if count.HasField("depot") else None] += count.records
    return dict(counts)


async def count_by_hour(client: Handle, selection: Selection | None = None) -> dict[tuple[int, datetime] | None, int]:
    """Counts each depot in each hour, which is named by its beginning, by the times in the keys."""
    counts: Counter[tuple[int, datetime] | None] = Counter()
    for count in await _counts(client, selection, pb.CountRequest.HOUR):
        counts[(count.depot, EPOCH + count.hour * MICROSECOND) if count.HasField("depot") else None] += count.records
    return dict(counts)


async def _counts(client: Handle, selection: Selection | None, by: pb.CountRequest.By) -> list[pb.Count]:
    check, rest, stream = ReceiptCheck(client._machines), message_of(selection), None
    counts: list[pb.Count] = []

    def begin(machine: Machine, patience: float) -> Responses[pb.CountResponse]:
        assert rest is not None
        receipts = check.present(span_of(rest.start, rest.end))
        return machine.stream(machine.count, pb.CountRequest(selection=rest, by=by, receipts=receipts), patience)

    while rest is not None:
        response, stream = await check.read_on(stream, begin, client._timeout)
        counts += response.counts
        if not response.HasField("cursor"):
            break
        rest.start = response.cursor
    return counts
