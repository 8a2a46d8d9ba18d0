"""Noticing that a group has gone back in time. Each answer has a receipt, and a group refuses one that it lacks.

This client does not know which group will serve a key, nor which had it before. So it presents the receipts of the groups that
answered last, and of those that may have served it the same keys. If another group answers a read, and has changed its leader
since it gave its receipt, the read is made again with that.

A request has room for only some receipts. But keys that have left a group after a rollback are served with a later date than its
lost receipts have. So a read is also made again until all that may matter have been accepted with a date as late as its answer's.
"""

from __future__ import annotations

from collections import OrderedDict
from contextlib import suppress

# A receipt begins with its group and the hash of that group's history. With those equal, the greater is the later.
GROUP, TERM, RECOVERY = slice(0, 4), slice(0, 12), slice(20, 22)
DATE: slice = slice(4, 8)
# The highest bytes of the index, which are zero only in format 8.
TOP_OF_INDEX: slice = slice(12, 14)
RECEIPT_BYTES = 22
MAX_GROUPS = 4096
MAX_OF_A_GROUP = 3
GROUPS_PRESENTED = 3
MAX_PRESENTED_BYTES = 16 * RECEIPT_BYTES

# The least and the greatest of some keys.
Span = tuple[bytes, bytes]
ABOVE_ALL_KEYS = b"\xff" * 4096


def span_of(start: bytes, end: bytes) -> Span:
    """Takes the bounds as a request has them, where an empty `end` is the end of the key space."""
    return start, end or ABOVE_ALL_KEYS


class Receipts:
    """The latest receipt of each group, and any of its earlier leaders that it has yet to accept.

    It has no lock that a signal or a fork could leave held. Threads that race keep a receipt that is a moment older.
    """

    def __init__(self) -> None:
        # In both, the group that answered last is last.
        self._held: OrderedDict[bytes, list[bytes]] = OrderedDict()
        self._recent: list[bytes] = []
        self._of_latest_recovery = b""
        # Encloses all the keys that each group has served.
        self._spans: dict[bytes, Span] = {}
        # No rollback up to this date has lost the group's receipts.
        self._checked_through: dict[bytes, bytes] = {}

    def to_present(self, keys: Span | None = None) -> bytes:
        """Returns the receipts for a request about these keys."""
        groups = recent = self._recent
        if keys and len(self._held) > len(recent):
            near = {group for group, (low, high) in dict(self._spans).items() if low <= keys[1] and keys[0] <= high}
            if near := near.difference(recent):
                latest_first = [group for group in list(self._held)[::-1] if group in near]
                groups = recent + sorted(latest_first, key=lambda group: self._checked_through.get(group, b""))
        return self.of_groups(groups)

    def of_groups(self, groups: list[bytes]) -> bytes:
        """Returns as many of these groups' receipts as one request takes."""
        held = b"".join([each for group in groups for each in self._held.get(group, [])])
        return (self._of_latest_recovery + held)[:MAX_PRESENTED_BYTES]

    def holds(self, receipt: bytes) -> bool:
        return receipt in self._held.get(receipt[GROUP], [])

    def owed(self, receipt: bytes, presented: bytes) -> bytes:
        """Returns nothing if a read that came with this receipt can be believed, or else what to present in its repeat."""
        held = self._held.get(receipt[GROUP], [])
        unchecked = [each[TERM] for each in held if each[TERM] != receipt[TERM]]
        if not unchecked or set(unchecked) <= {each[TERM] for each in split(presented)}:
            return b""
        return self._of_latest_recovery + b"".join(held)

    def overdue(self, given: bytes, presented: bytes, keys: Span | None) -> list[bytes]:
        """Notes that an answer with the `given` receipts has accepted those `presented`.

        Returns the other groups that may have served these keys, and lost that in a rollback before they gave them away.
        """
        if not given or not keys:
            return []
        answered = split(given)
        date, checked = max(map(date_of, answered)), self._checked_through
        behind = [group for group, through in dict(checked).items() if through < date]
        shown = {each[TERM] for each in split(presented) + answered} if behind else set()
        left = []
        for group in behind:
            if all(each[TERM] in shown for each in self._held.get(group, [])):
                checked[group] = date
            elif (span := self._spans.get(group)) and span[0] <= keys[1] and keys[0] <= span[1]:
                left.append(group)
        return left

    def keep(self, receipt: bytes, presented: bytes, keys: Span | None = None) -> None:
        """Keeps the receipt of an answer about these keys, in the place of those that its group has just accepted."""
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
        if not any(each[TERM] == receipt[TERM] for each in self._held.get(group, [])):
            self._checked_through[group] = min(map(date_of, [*unchecked, receipt]))
        self._held[group] = [*unchecked, receipt]
        if keys:
            low, high = self._spans.setdefault(group, keys)
            if keys[0] < low or high < keys[1]:
                self._spans[group] = (min(low, keys[0]), max(high, keys[1]))
        if self._recent[-1:] != [group]:
            self._recent = [*(each for each in self._recent if each != group), group][-GROUPS_PRESENTED:]
            with suppress(KeyError):  # Another thread has just evicted it.
                self._held.move_to_end(group)
            if len(self._held) > MAX_GROUPS:
                stalest, _ = self._held.popitem(last=False)
                self._spans.pop(stalest, None)
                self._checked_through.pop(stalest, None)


def date_of(receipt: bytes) -> bytes:
    """A receipt of format 8 has more of its hash in that place, and is older than every date."""
    return receipt[DATE] if any(receipt[TOP_OF_INDEX]) else bytes(4)


def split(receipts: bytes) -> list[bytes]:
    return [receipts[start : start + RECEIPT_BYTES] for start in range(0, len(receipts), RECEIPT_BYTES)]
