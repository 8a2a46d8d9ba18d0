"""An argument of a plausible wrong type is taken rightly or refused."""

from datetime import timedelta

import pytest

from rightlink import Client, Incomplete, Invalid, Key, Selection

KEY = Key(1, 1, "P")
SLIPS = """
Key("17") | Key(17.5) | Key(True) | Key(17, 1798790400.5) | Key(17, "2027-01-01") | Key(17, True) | Key(17, 1, 123)
Key(17, 1, None) | Key.of(17) | Key.of([17, 1]) | Key.of("17")
client.get("17") | client.get(0) | client.get(None) | client.get_many(KEY) | client.get_many([KEY, None])
client.put(KEY, "text") | client.put(KEY, 5) | client.put(KEY, None) | client.put(KEY, b"", if_revision=True)
client.put(KEY, b"", if_revision=1.8e18) | client.delete(KEY, if_revision=False) | client.delete(None)
client.delete_many(KEY) | client.delete_many([KEY, None]) | client.delete_range(KEY, None) | client.delete_range(17, 18)
Key.parse(KEY) | Key.parse_bound(17) | client.put_many([(KEY, b"")]) | client.put_many({KEY: b"", b"k": "text"})
client.scan(17, 18) | client.scan("17") | client.scan(limit=False) | client.scan(limit="5") | client.scan(reverse="no")
client.changes(17) | client.changes(cursor="text") | client.where(123) | client.where(KEY) | client.where(None)
client.count([]) | client.count(0) | client.count([17]) | client.count(Key(17)) | client.export(range(0))
client.count_by_depot({}) | client.count(Selection(17)) | client.count(Selection(since=1798790400.5))
client.count(Selection(until="2027-01-01")) | client.count(Selection(until=False)) | client.count(Selection(since=timedelta(1)))
Selection(depots=[True, False]) | Client("127.0.0.1:1", timeout=None) | Client("127.0.0.1:1", timeout=timedelta(1))
Client("127.0.0.1:1", cluster_id=17) | Client([("127.0.0.1", 1)])
"""


@pytest.mark.parametrize("slip", [slip for line in SLIPS.strip().splitlines() for slip in line.split(" | ")])
def test_a_wrong_type_is_refused(client: Client, slip: str) -> None:
    with pytest.raises(TypeError):
        eval(slip, {"client": client, "KEY": KEY} | {kind.__name__: kind for kind in [Client, Key, Selection, timedelta]})
    assert client.get(KEY) is None


@pytest.mark.parametrize("timeout", [0, -1, float("nan")])
def test_a_timeout_in_which_nothing_could_be_done_is_refused(timeout: float) -> None:
    with pytest.raises(ValueError, match="timeout"):
        Client("127.0.0.1:1", timeout=timeout)


def test_another_librarys_integers_are_taken() -> None:
    class Seventeen:
        def __index__(self) -> int:
            return 17

    assert Key(Seventeen(), Seventeen(), "P") == Key(17, 17, "P")  # type: ignore[arg-type]


@pytest.mark.parametrize("bad", [{Key(2, 5000, "P"): bytes(5_000_000)}, {Key(2, 5000, bytes(5_000_000)): b""}])
def test_a_huge_record_fails_alone(client: Client, bad: dict[Key, bytes]) -> None:
    before, after = ({Key(2, time, "P"): b"sound" for time in range(first, first + 900)} for first in (0, 6000))
    with pytest.raises(Incomplete) as raised:
        client.put_many(before | bad | after)
    assert [(key in bad, type(error)) for key, error in raised.value.failures.items()] == [(True, Invalid)]
    assert dict(client.scan(Key(2), Key(3))) == before | after
