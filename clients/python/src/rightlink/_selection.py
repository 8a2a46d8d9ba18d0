"""Counts and exports. The timeout is for each page that they read. With `consistent`, one opens a snapshot for itself."""

from __future__ import annotations

from collections.abc import Iterable
from datetime import date, datetime
from typing import TYPE_CHECKING, Any, NamedTuple

from ._handle import Handle
from ._key import EPOCH, MICROSECOND, bound_micros_of
from ._records import Scan

if TYPE_CHECKING:
    from ._native import _Selected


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


def selected(selection: Selection | None) -> _Selected:
    """Returns the selection as the Rust client takes it."""
    selection = Selection() if selection is None else selection
    if not isinstance(selection, Selection):
        raise TypeError(f"give a Selection, such as Selection(depots=[17]), and not {selection!r}")
    depots = None if selection.depots is None else ",".join(map(str, selection.depots))
    since, until = (None if when is None else bound_micros_of(when) for when in (selection.since, selection.until))
    return selection.start, selection.end, depots, since, until


def export(client: Handle, selection: Selection | None = None, *, consistent: bool = False) -> Scan:
    """Returns the selected keys in order, with their values, as `scan` does. Several ranges are read at once.

    With `consistent`, they are all as of one moment.
    """
    return Scan(client._core.export(selected(selection), consistent))


async def count(client: Handle, selection: Selection | None = None, *, consistent: bool = False) -> int:
    """Returns how many records an export would find. The machines count them, and send no rows.

    With `consistent`, they are all counted as of one moment.
    """
    return sum(records for _, _, records in await client._finish(client._core.count(selected(selection), "total", consistent)))


async def count_by_depot(client: Handle, selection: Selection | None = None, *, consistent: bool = False) -> dict[int | None, int]:
    """Counts each depot that has records. Keys that are no parcel scan's are counted under `None`."""
    return {depot: records for depot, _, records in await client._finish(client._core.count(selected(selection), "depot", consistent))}


async def count_by_hour(client: Handle, selection: Selection | None = None, *, consistent: bool = False) -> dict[tuple[int, datetime] | None, int]:
    """Counts each depot in each hour, which is named by its beginning, by the times in the keys."""
    return {
        None if depot is None or hour is None else (depot, EPOCH + hour * MICROSECOND): records
        for depot, hour, records in await client._finish(client._core.count(selected(selection), "hour", consistent))
    }
