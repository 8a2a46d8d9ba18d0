"""The package, on a cluster that is well."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from typing import Any

import pytest
from cluster import Cluster

from rightlink import Client, Expired, Incomplete, Invalid, Key


def test_an_empty_value_is_not_a_missing_one(client: Client) -> None:
    key = Key(1, 1, "P")
    client.put(key, b"")
    assert client.get(key) == b""
    client.delete(key)
    assert client.get(key) is None


def test_python_and_the_program_mean_the_same_by_a_key(shared: Cluster, client: Client) -> None:
    key = Key(2, datetime.now(timezone.utc), "1Z9é")
    client.put(key, b"belt 4")
    assert shared.run("get", key) == "belt 4\n"
    shared.run("put", "2/1970-01-01T00:00:01Z/1ZA", "belt 2")
    assert list(client.scan(Key(2), Key(3))) == [(Key(2, 1_000_000, "1ZA"), b"belt 2"), (key, b"belt 4")]


def test_the_program_reads_an_awkward_key_back_from_its_text(shared: Cluster, client: Client) -> None:
    parcels = [rb"a\x41", b"\0\n\xff'", "\u0085/".encode()]
    last_second = datetime(9999, 12, 31, 23, 59, 59, tzinfo=timezone.utc)
    keys = [Key(7, 1, parcel) for parcel in parcels] + [Key(7, last_second, "P"), Key(7, 1 << 63, "P"), Key(7, 500_000, "P")]
    texts = [b"k", b"a/b", b"-x", b"17", b"user", b"twelve bytes", b"fleet/van1/position"]
    for key in keys + [Key.of(text) for text in texts]:
        client.put(key, key.hex().encode())
        assert shared.run("get", key) == key.hex() + "\n"
        assert shared.run("scan", "--from", key, "--limit", 1).split("\t")[0] == str(key)


def test_none_is_not_taken_for_an_empty_key_or_value(client: Client) -> None:
    nothing: Any = None
    first_batch = {Key(8, time, "P"): b"" for time in range(1500)}
    misuses: list[Callable[[], object]] = [
        lambda: client.put(nothing, b"value"),
        lambda: client.put(Key(8, 1, "P"), nothing),
        lambda: client.delete(nothing),
        lambda: client.get(nothing),
        lambda: client.put_many({**first_batch, Key(8, 1500, "P"): nothing}),
    ]
    for misuse in misuses:
        with pytest.raises(TypeError, match="Nothing was changed"):
            misuse()
    assert (client.get(b""), list(client.scan(Key(8), Key(9)))) == (None, [])


@pytest.mark.parametrize("reverse", [False, True])
def test_a_scan_crosses_pages_and_keeps_to_its_bounds_and_limit(client: Client, reverse: bool) -> None:
    records = {Key(3, time, "P"): b"%400d" % time for time in range(3000)}
    client.put_many(records)
    expected = sorted(records.items(), reverse=reverse)[1:-1]
    for limit in [None, 0, 1, 1500, 5000]:
        assert list(client.scan(Key(3, 1), Key(3, 2999), reverse=reverse, limit=limit)) == expected[:limit]
    assert list(client.scan(Key(3, 5), Key(3, 5), reverse=reverse)) == []


def test_large_values_are_found_after_many_small_ones(client: Client) -> None:
    records = {Key(41, time, "P"): os.urandom(65_536 if time >= 4500 else time % 3) for time in range(4650)}
    client.put_many(records)
    assert client.get_many(records) == list(records.values())


def test_batches_larger_than_a_call_are_split(client: Client) -> None:
    records = {Key(4, time, "P"): os.urandom(65_536) for time in range(100)}
    client.put_many(records)
    assert client.get_many([*records, Key(4, 100, "P")]) == [*records.values(), None]


def test_what_is_too_large_is_invalid_and_spoils_nothing_else(client: Client) -> None:
    for size in [65_537, 5 << 20]:
        with pytest.raises(Invalid, match="limit.*Nothing was changed"):
            client.put(Key(5, 1, "P"), bytes(size))
    too_long = Key(5, 1, bytes(2000))
    with pytest.raises(Incomplete) as raised:
        client.put_many({too_long: b"", Key(5, 2, "P"): b"kept"})
    assert {key: type(error) for key, error in raised.value.failures.items()} == {too_long: Invalid}
    assert list(client.scan(Key(5), Key(6))) == [(Key(5, 2, "P"), b"kept")]


def test_threads_share_a_client(client: Client) -> None:
    keys = [Key(6, time, "P") for time in range(500)]
    with ThreadPoolExecutor(16) as threads:
        list(threads.map(client.put, keys, keys))
    assert client.get_many(keys) == keys


def test_many_keys_or_a_range_are_deleted_and_their_neighbours_stay(client: Client) -> None:
    records = {Key(9, time, "P"): b"v" for time in range(5000)}
    keys, too_long = list(records), Key(9, 1, bytes(2000))
    client.put_many(records)
    client.delete_many(iter([*keys[1:2000], keys[1], Key(9, 0, "absent")]))
    client.delete_range(Key(9, 2001), Key(9, 4999))
    assert [key for key, _ in client.scan(Key(9), Key(10))] == [keys[0], keys[2000], keys[4999]]

    client.delete_many([])
    client.delete_range(keys[0], keys[0])
    client.delete_range(Key(10), Key(9))
    with pytest.raises(Incomplete) as raised:
        client.delete_many([too_long, keys[2000]])
    assert {key: type(error) for key, error in raised.value.failures.items()} == {too_long: Invalid}
    assert [key for key, _ in client.scan(Key(9), Key(10))] == [keys[0], keys[4999]]


def test_a_scan_that_is_older_than_the_retention_is_refused(cluster: Cluster) -> None:
    cluster.run("set", "retention", "30d", "--depots", 1, "--yes")
    old, new = Key(1, datetime(2000, 1, 1, tzinfo=timezone.utc), "P"), Key(1, datetime.now(timezone.utc), "P")
    with cluster.client() as client:
        with pytest.raises(Expired, match="retention of 30d"):
            client.put(old, b"belt 4")
        with pytest.raises(Incomplete) as incomplete:
            client.put_many({old: b"belt 4", new: b"belt 2"})
        assert {key: type(error) for key, error in incomplete.value.failures.items()} == {old: Expired}
        assert list(client.scan(Key(1), Key(2))) == [(new, b"belt 2")]
