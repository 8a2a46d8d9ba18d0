"""Noticing that a group has gone back in time. Each answer has a receipt, and a group refuses one that it lacks.

This client does not know which group will serve a key. So it presents the receipts of the groups that answered last. If
another group answers a read, and has changed its leader since it gave its receipt, the read is made again with that.
"""

from __future__ import annotations

from collections import OrderedDict
from contextlib import suppress

# A receipt begins with its group and the hash of that group's history. With those equal, the greater is the later.
GROUP, TERM, RECOVERY = slice(0, 4), slice(0, 12), slice(20, 22)
RECEIPT_BYTES = 22
MAX_GROUPS = 4096
MAX_OF_A_GROUP = 3
GROUPS_PRESENTED = 3


class Receipts:
    """The latest receipt of each group, and any of its earlier leaders that it has yet to accept.

    It has no lock that a signal or a fork could leave held. Threads that race keep a receipt that is a moment older.
    """

    def __init__(self) -> None:
        # In both, the group that answered last is last.
        self._held: OrderedDict[bytes, list[bytes]] = OrderedDict()
        self._recent: list[bytes] = []
        self._of_latest_recovery = b""

    def to_present(self) -> bytes:
        """Returns the receipts for a request whose group is not known."""
        return self._of_latest_recovery + b"".join([each for group in self._recent for each in self._held.get(group, [])])

    def owed(self, receipt: bytes, presented: bytes) -> bytes:
        """Returns nothing if a read that came with this receipt can be believed, or else what to present in its repeat."""
        held = self._held.get(receipt[GROUP], [])
        unchecked = [each[TERM] for each in held if each[TERM] != receipt[TERM]]
        if not unchecked or set(unchecked) <= {each[TERM] for each in split(presented)}:
            return b""
        return self._of_latest_recovery + b"".join(held)

    def keep(self, receipt: bytes, presented: bytes) -> None:
        """Keeps the receipt of an answer, in the place of those that its group has just accepted."""
        if not receipt:
            return
        if receipt[RECOVERY] > (self._of_latest_recovery[RECOVERY] or b"\0\0"):
            self._of_latest_recovery = receipt
        group, unchecked = receipt[GROUP], []
        for each in self._held.get(group, []):
            if each[TERM] == receipt[TERM]:
                receipt = max(receipt, each)
            elif not any(shown[TERM] == each[TERM] and shown >= each for shown in split(presented)):
                unchecked.append(each)
        if len(unchecked) == MAX_OF_A_GROUP:
            del unchecked[1]
        self._held[group] = [*unchecked, receipt]
        if self._recent[-1:] != [group]:
            self._recent = [*(each for each in self._recent if each != group), group][-GROUPS_PRESENTED:]
            with suppress(KeyError):  # Another thread has just evicted it.
                self._held.move_to_end(group)
            if len(self._held) > MAX_GROUPS:
                self._held.popitem(last=False)


def split(receipts: bytes) -> list[bytes]:
    return [receipts[start : start + RECEIPT_BYTES] for start in range(0, len(receipts), RECEIPT_BYTES)]
