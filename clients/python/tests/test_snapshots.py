"""Snapshots, through both clients and over gRPC."""

import asyncio
import multiprocessing
from datetime import timedelta
from typing import Any

import pytest
from cluster import PATIENCE_S, Cluster, until
from grpc import StatusCode
from plain import REFUSED, failure, plain, refused_as

from rightlink import AsyncClient, Client, Invalid, Key, Refused, Selection, SnapshotGap, SnapshotTooOld
from rightlink import store_pb2 as pb

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")


def stored(client: Client, depot: int, value: bytes = b"old", count: int = 300) -> dict[Key, bytes]:
    client.put_many(records := {Key(depot, time, "P"): value for time in range(count)})
    return records


def test_a_view_reads_what_was_there_and_does_not_write(client: Client) -> None:
    records, depot = stored(client, 1), Selection(depots=[1])
    snapshot = client.open_snapshot(Key(1), Key(2), keep=timedelta(minutes=5))
    assert snapshot.gaps == []
    assert client.put(Key(1, 0, "P"), b"new") > snapshot.revision
    client.delete_range(Key(1, 100), Key(2))
    with client.at(snapshot.id) as then:
        assert list(then.scan(Key(1), Key(2))) == list(then.export(depot)) == list(records.items())
        assert then.get_many([Key(1, 0, "P"), Key(1, 200, "P"), Key(1, 300, "P")]) == [b"old", b"old", None]
        assert (then.count(depot), client.count(depot)) == (300, 100)
        for misuse in lambda: then.put(Key(1, 0, "P"), b"v"), lambda: then.count(depot, consistent=True), lambda: then.where("P"):
            with pytest.raises(Invalid, match="at a snapshot"):
                misuse()
        with pytest.raises((SnapshotGap, SnapshotTooOld)):
            then.get(Key(2, 0, "P"))
    assert client.keep_snapshot(snapshot, 600), "closing the view leaves the client and the snapshot open"
    assert [client.release_snapshot(snapshot), client.release_snapshot(snapshot.id)] == [True, False]
    with pytest.raises(SnapshotTooOld):
        client.at(snapshot).get(Key(1, 0, "P"))


def test_bad_arguments_are_refused(client: Client) -> None:
    with pytest.raises(ValueError, match="16 hexadecimal digits"):
        client.at("yesterday")
    with pytest.raises(ValueError, match="cannot be kept"):
        client.open_snapshot(keep=-1)
    with pytest.raises(Invalid, match="some time"):
        client.open_snapshot(keep=0)


def test_a_view_outlasts_a_fork_but_not_its_client(shared: Cluster) -> None:
    with shared.client() as client:
        stored(client, 3)
        then = client.at(snapshot := client.open_snapshot())
        client.delete(Key(3, 0, "P"))

        def read() -> None:
            assert then.get(Key(3, 0, "P")) == b"old"

        (child := multiprocessing.get_context("fork").Process(target=read)).start()
        child.join(PATIENCE_S)
        assert child.exitcode == 0
        client.release_snapshot(snapshot)
    with pytest.raises(Refused, match="closed"):
        read()


def test_a_consistent_export_is_of_one_moment_and_leaves_no_snapshot(cluster: Cluster) -> None:
    # It is more than an export reads ahead.
    value = b"x" * 60_000

    async def export(writer: Client) -> list[tuple[Key, bytes]]:
        async with AsyncClient(cluster.addresses, timeout=PATIENCE_S) as client:
            rows: list[tuple[Key, bytes]] = []
            async for row in client.export(consistent=True):
                if not rows:
                    assert len(cluster.run("snapshot", "list", "--json").splitlines()) == 1
                    writer.delete_range(Key(1), Key(2))
                rows.append(row)
            assert await client.count(consistent=True) == 0
            return rows

    with cluster.client() as client:
        records = stored(client, 1, value, 600)
        assert asyncio.run(export(client)) == list(records.items())
        assert cluster.run("snapshot", "list") == ""
        stored(client, 1, value, 600)
        next(client.export(consistent=True))
        until("an export that is dropped releases its snapshot", lambda: cluster.run("snapshot", "list") == "")


def test_a_client_that_is_closed_releases_the_snapshot_of_an_unfinished_export(cluster: Cluster) -> None:
    with cluster.client() as client:
        stored(client, 1)
        next(unfinished := client.export(consistent=True))
    until("the snapshot is released", lambda: cluster.run("snapshot", "list") == "")
    del unfinished


def test_a_feed_is_refused_at_a_snapshot(client: Client) -> None:
    snapshot = client.open_snapshot(Key(9), Key(10), keep=60)
    with pytest.raises(Invalid, match="reads the present"):
        list(client.at(snapshot).changes(Key(9), Key(10)))


def test_grpc_opens_a_snapshot_and_reads_at_it_through_any_machine(shared: Cluster, client: Client) -> None:
    records, now = stored(client, 5), plain(shared.addresses[0])
    keys: dict[str, Any] = {"start": Key(5), "end": Key(6)}
    opened = now.call("OpenSnapshot", keys=pb.KeyRange(**keys), keep_seconds=600)
    client.delete_range(Key(5, 100), Key(6))
    then, selection = plain(shared.proxy).at(opened.id), pb.Selection(**keys)
    for pages in then.call("Scan", **keys), then.call("Export", selection=selection):
        assert {row.key: row.value for page in pages for row in page.rows} == records
    assert then.call("Get", key=Key(5, 200, "P")).value == b"old"
    for caller, is_consistent, expected in (then, False, 300), (now, True, 100):
        pages = caller.call("Count", selection=selection, consistent=is_consistent)
        assert sum(count.records for page in pages for count in page.counts) == expected
    assert failure(lambda: then.call("Put", key=Key(5, 0, "P"), value=b"new")) == (StatusCode.INVALID_ARGUMENT, REFUSED)
    assert failure(lambda: now.at("yesterday").call("Get", key=b"k")) == (StatusCode.INVALID_ARGUMENT, REFUSED)
    assert [now.call("KeepSnapshot", id=opened.id).was_open for _ in range(2)] == [True, False]
    assert failure(lambda: then.call("Get", key=Key(5, 0, "P"))) == (StatusCode.INVALID_ARGUMENT, refused_as("SNAPSHOT_TOO_OLD"))


def test_a_released_snapshot_is_not_open_in_a_group_that_has_given_its_keys_away(cluster: Cluster) -> None:
    with cluster.client() as client:
        [key] = stored(client, 1, count=1)
        snapshot, home = client.open_snapshot(key, key + b"\0"), cluster.json("locate", key)["group"]
        cluster.move_leaf(key, 1 + home % cluster.json("status")["groups"])
        assert client.at(snapshot).get(key) == b"old"
        assert [client.release_snapshot(snapshot), client.keep_snapshot(snapshot.id, 60), client.release_snapshot(snapshot.id)] == [True, False, False]
