"""Counts and exports, which outlast the machine that they began on."""

from __future__ import annotations

import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from datetime import date
from typing import NamedTuple, TypeVar

from . import store_pb2 as pb
from ._key import bound_micros_of
from ._machines import Machine, Machines
from ._setbacks import CALL_ERRORS
from ._shield import ShieldedStream

Response = TypeVar("Response", pb.CountResponse, pb.ExportResponse)
Call = Callable[[Machine, pb.Selection, bytes], Iterator[Response]]


class Selection(NamedTuple):
    """The records that meet all the conditions that are given.

    Those are the keys from `start` up to but not including `end`, the `depots`, and at each depot the times from `since` up to
    but not including `until`. A time is a datetime with a zone, a date in UTC, or microseconds since 1970.
    """

    start: bytes = b""
    end: bytes | None = None
    depots: Iterable[int] | None = None
    since: date | int | None = None
    until: date | int | None = None


def responses(machines: Machines, selection: Selection, call: Call[Response], timeout: float) -> Iterator[Response]:
    """Yields each response once, from as many streams as it takes."""
    depots = None if selection.depots is None else ",".join(str(int(depot)) for depot in selection.depots)
    if depots == "":
        return
    since, until = (None if when is None else bound_micros_of(when) for when in (selection.since, selection.until))
    rest = pb.Selection(start=selection.start, end=selection.end, depots=depots, since=since, until=until)

    def begin(machine: Machine, _patience: float) -> tuple[Response, Iterator[Response]]:
        # One response may take many pages of reading, so the stream has no deadline. Pings find a machine that has frozen.
        stream = call(machine, rest, machines.receipts.to_present())
        return next(stream), ShieldedStream(stream)

    while True:
        response, stream = machines.read(begin, time.monotonic() + timeout)
        with suppress(*CALL_ERRORS, StopIteration):
            while response.HasField("cursor"):
                rest.start = response.cursor
                yield response
                response = next(stream)
            yield response
            return
