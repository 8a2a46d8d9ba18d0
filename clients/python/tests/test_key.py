import pickle
from datetime import datetime, timedelta, timezone

import pytest

from rightlink import Key

EIGHT = datetime(2027, 1, 1, 8, 0, 0, 1, tzinfo=timezone.utc)


def test_a_key_is_the_bytes_that_the_store_holds() -> None:
    assert bytes(Key(17, 258, "a/b")) == b"\0\0\0\x11\0\0\0\0\0\0\x01\x02a/b"
    key = Key(17, EIGHT.astimezone(timezone(timedelta(hours=1))), "1Z9")
    assert (key.depot, key.time, key.micros, key.parcel) == (17, EIGHT, 1_798_790_400_000_001, "1Z9")
    assert pickle.loads(pickle.dumps(key)).depot == 17


def test_bounds_sort_before_the_keys_that_begin_with_them() -> None:
    keys = [Key(2), Key(2, 255), Key(2, 255, "a"), Key(2, 256), Key(256)]
    assert sorted(keys) == keys


def test_any_key_can_be_shown() -> None:
    keys = [Key(17), Key(17, 0), Key(17, EIGHT, b"\xff"), Key(17, 1 << 63, "P"), Key.of(b"k")]
    texts = ["17", "17/1970-01-01T00:00:00Z", r"17/2027-01-01T08:00:00.000001Z/\xff", f"17/{1 << 63}/P", "k"]
    assert list(map(repr, keys)) == [f"<Key {text}>" for text in texts]
    assert list(map(str, keys)) == [r"\x00\x00\x00\x11", r"\x00\x00\x00\x11" + 8 * r"\x00", *texts[2:]]


@pytest.mark.parametrize("depot, time", [(-1, 0), (1 << 32, 0), (1, -1), (1, None), (1, datetime(2027, 1, 1))])
def test_what_cannot_be_a_key_is_an_error(depot: int, time: datetime | int | None) -> None:
    with pytest.raises(ValueError):
        Key(depot, time, "P")
