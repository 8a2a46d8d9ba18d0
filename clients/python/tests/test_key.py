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
    undated = r"\x00\x00\x00\x11\x80" + 7 * r"\x00" + "P"
    texts = ["17", "17/1970-01-01T00:00:00Z", r"17/2027-01-01T08:00:00.000001Z/\xff", undated, "k"]
    assert list(map(repr, keys)) == [f"<Key {text}>" for text in texts]
    assert list(map(str, keys)) == [r"\x00\x00\x00\x11", r"\x00\x00\x00\x11" + 8 * r"\x00", *texts[2:]]


@pytest.mark.parametrize("depot, time", [(-1, 0), (1 << 32, 0), (1, -1), (1, None), (1, datetime(2027, 1, 1))])
def test_what_cannot_be_a_key_is_an_error(depot: int, time: datetime | int | None) -> None:
    with pytest.raises(ValueError):
        Key(depot, time, "P")


def test_text_is_not_taken_for_a_scan() -> None:
    key = Key.of(b"fleet/van1/position")
    assert (str(key), repr(key)) == (r"fleet\x2fvan1\x2fposition", r"<Key fleet\x2fvan1\x2fposition>")
    for field in ["depot", "time", "micros", "parcel"]:
        with pytest.raises(ValueError, match="is text"):
            getattr(key, field)
    depot, micros = int.from_bytes(key[:4], "big"), int.from_bytes(key[4:12], "big")
    with pytest.raises(ValueError, match="spell text"):
        Key(depot, micros, "osition")
    assert Key(depot).depot == Key(depot, EIGHT, "P").depot == depot


def test_a_key_is_read_back_from_its_text() -> None:
    assert Key.parse("17/2027-01-01T09:00:00.000001+01:00/1Z9") == Key(17, EIGHT, "1Z9")
    assert (Key.parse("17"), Key.parse_bound("17")) == (b"17", Key(17))
    assert Key.parse_bound("17/2027-01-01") == Key(17, EIGHT.date())
    for key in [Key(17), Key(17, 0), Key(17, EIGHT, b"\xff/"), Key(17, 1 << 63, "P"), Key.of(b"a/b"), Key.of(b"17"), Key.of(b"")]:
        assert Key.parse(str(key)) == Key.parse_bound(str(key)) == key and type(Key.parse(str(key))) is Key
    for text in ["17/noon/P", "17/2027-01-01T08:00:00Z", "fleet/van1/position"]:
        with pytest.raises(ValueError, match="is not a"):
            Key.parse(text)
