"""The key of a parcel scan."""

from __future__ import annotations

from collections.abc import Callable
from datetime import date, datetime, timedelta, timezone

from . import _native
from ._arguments import whole

EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
MICROSECOND = timedelta(microseconds=1)
DEPOT_END, TIME_END = 4, 12


class Key(bytes):
    """A depot, a time and a parcel, as the very bytes that the store holds. So keys sort as their fields do.

    The time is a datetime with a zone, or whole microseconds since 1970. `Key(17)` and `Key(17, noon)` are bounds
    for scans: each lies just before the keys that begin so. A bound's time may also be a date, for its midnight in UTC.
    """

    __slots__ = ()

    def __new__(cls, depot: int, time: date | int | None = None, parcel: str | bytes = b"") -> Key:
        if not 0 <= (depot := whole("a depot", depot)) < 1 << 32:
            raise ValueError(f"{depot} is not a depot: give a number from 0 to 4294967295")
        if parcel and (time is None or type(time) is date):
            raise ValueError("a key with a parcel needs a time")
        when = b"" if time is None else bound_micros_of(time).to_bytes(8, "big")
        key = cls.of(depot.to_bytes(4, "big") + when + (parcel.encode() if isinstance(parcel, str) else parcel))
        if parcel and _native.is_text(key):
            raise ValueError(f"depot {depot} and the time {time} spell text. Give the time in microseconds since 1970")
        return key

    @classmethod
    def of(cls, stored: bytes) -> Key:
        """The store takes any bytes for a key. Asking text or a short one for a field that it lacks is a ValueError."""
        return bytes.__new__(cls, stored if type(stored) is bytes else memoryview(stored))

    @classmethod
    def parse(cls, text: str) -> Key:
        """Reads DEPOT/TIME/PARCEL, or text without a slash, as the `rightlink` program does. It undoes `str`."""
        return cls.of(_native.parse_key(text))

    @classmethod
    def parse_bound(cls, text: str) -> Key:
        """Reads what the program takes as `--from`: a key, DEPOT, DEPOT/DATE or DEPOT/TIME."""
        return cls.of(_native.parse_bound(text))

    @property
    def depot(self) -> int:
        return self._number(0, DEPOT_END)

    @property
    def micros(self) -> int:
        return self._number(DEPOT_END, TIME_END)

    @property
    def time(self) -> datetime:
        return EPOCH + self.micros * MICROSECOND

    @property
    def parcel(self) -> str:
        """Bytes that are not UTF-8 are shown as escapes. `key[12:]` has them as they are."""
        self._refuse_text()
        return self[TIME_END:].decode(errors="backslashreplace")

    def _number(self, start: int, end: int) -> int:
        if len(self) < end:
            raise ValueError(f"{bytes(self)!r} is too short to be a parcel scan's key")
        self._refuse_text()
        return int.from_bytes(self[start:end], "big")

    def _refuse_text(self) -> None:
        # A depot alone may spell text, as a bound.
        if len(self) > DEPOT_END and _native.is_text(self):
            raise ValueError(f"{bytes(self)!r} is text, and not a parcel scan's key")

    def __str__(self) -> str:
        """Text that the `rightlink` program reads as these very bytes, both as a key and as a bound.

        That is DEPOT/TIME/PARCEL for a scan's key, and otherwise plain text with escapes.
        """
        return _native.show_key(self)

    def __repr__(self) -> str:
        return f"<Key {_native.show_bound(self)}>"

    def __reduce__(self) -> tuple[Callable[[bytes], Key], tuple[bytes]]:
        return Key.of, (bytes(self),)


class _KeyOfBytes(Key):
    """A key from a table of bytes. It is never shown as DEPOT/TIME/PARCEL, which is plain text there."""

    __slots__ = ()

    def __str__(self) -> str:
        return _native.show_bytes(self).replace("/", r"\x2f")

    def __reduce__(self) -> tuple[Callable[[bytes], Key], tuple[bytes]]:
        return _KeyOfBytes.of, (bytes(self),)


def bound_micros_of(time: date | int) -> int:
    """Returns the time of a bound, which may also be a date alone. That stands for its midnight in UTC."""
    if isinstance(time, datetime):
        return micros_of(time)
    if isinstance(time, date):
        return micros_of(datetime(time.year, time.month, time.day, tzinfo=timezone.utc))
    return micros_of(whole("a time that is no datetime or date counts microseconds, and", time))


def micros_of(time: datetime | int) -> int:
    if isinstance(time, datetime) and time.utcoffset() is None:
        raise ValueError(f"{time} has no time zone, so it would be another key in every depot")
    micros = (time - EPOCH) // MICROSECOND if isinstance(time, datetime) else time
    if not 0 <= micros < 1 << 64:
        raise ValueError(f"{time} cannot be part of a key: times begin in 1970 and have 64 bits")
    return micros
