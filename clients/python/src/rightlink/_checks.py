"""Receipts for the reads in whose answers several groups have a part: counts, exports, feeds and lookups by parcel."""

from __future__ import annotations

from typing import TypeVar

from . import store_pb2 as pb
from ._machine import Responses
from ._machines import Begin, Machines
from ._receipts import GROUP, Span, split

Response = TypeVar("Response", pb.CountResponse, pb.ExportResponse, pb.ChangesResponse)


class ReceiptCheck:
    """What one such read has presented, and which groups it has yet to show their earlier receipts."""

    def __init__(self, machines: Machines) -> None:
        self._machines, self._presented = machines, b""
        self._keys: Span | None = None
        self._doubted: list[bytes] = []

    def present(self, keys: Span | None) -> bytes:
        """Returns the receipts for a new call."""
        receipts, self._keys = self._machines.receipts, keys
        self._presented = receipts.of_groups(self._doubted) if self._doubted else receipts.to_present(keys)
        return self._presented

    def believes(self, given: bytes, keys: Span | None) -> bool:
        """Keeps the receipts of an answer about these keys. Returns false if it must be asked for again, in a new call."""
        receipts, self._doubted = self._machines.receipts, []
        # The client may have seen more of a term since a long stream began.
        presented = b"".join([each for each in split(self._presented) if receipts.holds(each)])
        overdue = receipts.overdue(given, self._presented, self._keys)
        for receipt in split(given):
            if receipts.owed(receipt, presented):
                self._doubted.append(receipt[GROUP])
            else:
                receipts.keep(receipt, presented, keys)
        self._doubted += [group for group in overdue if group not in self._doubted]
        return not self._doubted

    async def read_on(
        self, stream: Responses[Response] | None, begin: Begin[Response], timeout: float, *, may_go_back: bool = False
    ) -> tuple[Response, Responses[Response]]:
        """Does as `Machines.read_on`, and begins a new stream in place of one whose response is in doubt."""
        while True:
            response, stream = await self._machines.read_on(stream, begin, timeout, may_go_back=may_go_back)
            if self.believes(response.receipts, self._keys):
                return response, stream
            stream = None
