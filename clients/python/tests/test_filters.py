"""Filters, through every interface but those of Go and Java, and beside tables, snapshots, proxies, backups and moves."""

import json
from pathlib import Path
from typing import Any

import grpc
import pytest
from cluster import Cluster, insist, until
from plain import failure, plain

from rightlink import Client, Denied, Invalid, Key, Refused, Selection

MICROS = 1_798_761_600_000_000
FILTER = 'parcel ^= 1Z and .belt = 4 and .state != "out"'


def scan_of(number: int) -> tuple[Key, bytes]:
    fields = {"belt": number % 50, "state": "out" if number % 3 == 0 else "in", "note": "x" * 200}
    key = Key(1 + number // 3000, MICROS + number * 10**6, f"{'JD' if number % 7 == 0 else '1Z'}{number}")
    return key, b"no JSON" if number % 11 == 0 else json.dumps(fields).encode()


RECORDS = dict(map(scan_of, range(6000)))
MATCHES = [scan_of(number) for number in range(4, 6000, 50) if number % 3 and number % 7 and number % 11]


def expect_matches(client: Client) -> None:
    assert list(client.scan(filter=FILTER)) == list(client.export(filter=FILTER)) == MATCHES
    assert list(client.scan(filter=FILTER, limit=40)) == MATCHES[:40]
    assert list(client.scan(filter=FILTER, reverse=True, limit=3, keys_only=True)) == [(key, b"") for key, _ in MATCHES[:-4:-1]]
    # So many tests end each page early.
    laborious = ".belt >= 0 and " * 13 + FILTER
    assert list(client.scan(filter=laborious, reverse=True))[::-1] == list(client.export(filter=laborious)) == MATCHES
    assert list(client.export(keys_only=True)) == [(key, b"") for key in RECORDS]
    assert client.count(filter=FILTER) == len(MATCHES) and client.count(filter=".belt > 49") == 0
    late = [key for key, _ in MATCHES if key.micros >= MICROS + 2000 * 10**6]
    assert client.count_by_depot(Selection(since=late[0].micros), filter=FILTER) == {depot: sum(key.depot == depot for key in late) for depot in (1, 2)}


def test_a_filter_finds_the_same_in_a_table_at_a_snapshot_behind_a_proxy_and_after_moves(cluster: Cluster) -> None:
    cluster.run("table", "create", "temps", "--key", "timed")
    with cluster.client() as client, Client(cluster.proxy, timeout=120) as proxied:
        for table in client, client.table("temps"):
            insist(table, RECORDS)
            expect_matches(table)
        expect_matches(proxied)
        # Beyond some number of extents, counts and exports ask whole groups.
        groups, keys = cluster.json("status")["groups"], list(RECORDS)
        for place in range(24):
            cluster.move_leaf(keys[place * 240], 1 + place % groups)
        expect_matches(client)
        then = client.at(client.open_snapshot())
        client.put_many({key: b'{"belt":4,"state":"in"}' for key in keys[:100]})
        client.delete_range(Key(2), Key(3))
        expect_matches(then)
        assert client.export(filter=FILTER, consistent=True).to_arrow().num_rows == client.count(filter=FILTER) != len(MATCHES)


def test_the_program_and_grpc_find_the_same_and_so_does_a_backup(cluster: Cluster, tmp_path: Path) -> None:
    with cluster.client() as client:
        insist(client, RECORDS)
    cluster.run("backup", tmp_path / "backup")
    flags = ["--filter", "parcel^=1Z", "--filter", '.belt=4 and .state!="out"']
    for source in [], ["--backup", tmp_path / "backup"]:
        assert cluster.run("scan", *flags, *source).splitlines() == [f"{key}\t{value.decode()}" for key, value in MATCHES]
        assert cluster.run("scan", *flags, *source, "--keys-only", "--limit", 50).splitlines() == [str(key) for key, _ in MATCHES[:50]]
    assert cluster.run("count", *flags, "--consistent") == f"{len(MATCHES)}\n"
    caller: Any = plain(cluster.addresses[0])
    pages = caller.call("FilteredExport", filter=FILTER, export={})
    assert [(row.key, row.value) for page in pages for row in page.rows] == MATCHES
    parts = caller.call("FilteredCount", filter=FILTER)
    assert sum(count.records for part in parts for count in part.counts) == len(MATCHES)
    assert failure(lambda: list(caller.call("FilteredCount", filter="belt = 4")))[0] == grpc.StatusCode.INVALID_ARGUMENT


def test_a_filter_that_is_bad_or_beyond_the_role_is_refused() -> None:
    with Cluster() as cluster:
        cluster.secure()
        cluster.run("table", "create", "loads", "--key", "bytes")
        with cluster.client() as client, Client(cluster.addresses, tls=cluster.issue("analyst", "reader:2"), cluster_id=cluster.id) as reader:
            insist(client, RECORDS)
            assert reader.count(Selection(depots=[2]), filter=FILTER) == sum(key.depot == 2 for key, _ in MATCHES)
            with pytest.raises(Denied):
                list(reader.scan(Key(1), Key(2), filter=FILTER))
            with pytest.raises(Invalid, match="double quotes, true, false or null at `in`"):
                client.count(filter=".state = in")
            with pytest.raises(Invalid, match="have no parcel"):
                list(client.table("loads").scan(filter="parcel ^= 1Z"))
        # `import` would take the missing values for empty ones.
        for flags in ["--keys-only", "--csv"], ["--keys-only", "--json"], ["--filter", ""], ["--filter", '.a="', "--filter", '"']:
            with pytest.raises(RuntimeError, match="exited with 2"):
                cluster.run("scan", *flags)
