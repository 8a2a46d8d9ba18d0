"""The feed, counts, exports and lookups by parcel over gRPC, which the package itself does not speak."""

import signal
from collections import Counter
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any
from zlib import crc32

import grpc
import pytest
from cluster import PATIENCE_S, Cluster, insist
from grpc import StatusCode
from grpc_health.v1.health_pb2 import HealthCheckRequest
from plain import REFUSED, Plain, failure, plain, refused_as

from rightlink import Client, Key
from rightlink import store_pb2 as pb

HOUR = 3_600_000_000
MIDNIGHT = 1_798_848_000_000_000
CHECKSUM_TAG = b"\xfd\x7f"


def rows_of(pages: Iterable[Any]) -> list[tuple[bytes, bytes]]:
    return [(row.key, row.value) for page in pages for row in page.rows]


def apply(updates: Iterable[Any], copy: dict[bytes, bytes]) -> bytes:
    for update in updates:
        assert not update.HasField("held_back")
        for keys in update.replaced:
            for key in [key for key in copy if keys.start <= key and (not keys.HasField("end") or key < keys.end)]:
                del copy[key]
        copy.update(rows_of([update]))
    assert update.is_last
    return bytes(update.cursor)


def test_a_reader_ends_with_an_exact_copy_through_any_machine(shared: Cluster, client: Client, cluster: Cluster) -> None:
    client.put_many({Key(1, time, "P"): b"x" * 1000 for time in range(100, 1100)})
    first, second, third = map(plain, shared.addresses)
    keys: dict[str, Any] = {"start": Key(1), "end": Key(2)}
    copy: dict[bytes, bytes] = {}
    cursor = apply(first.call("Changes", **keys), copy)
    revision = client.put(Key(1, 5, "late"), b"late")
    rows = [row for update in second.call("Changes", **keys, cursor=cursor) for row in update.rows]
    assert rows == [pb.ChangedRow(key=Key(1, 5, "late"), value=b"late", revision=revision)]
    client.delete(Key(1, 500, "P"))
    client.delete_range(Key(1, 700), Key(1, 900))
    assert [key for update in first.call("Changes", **keys, cursor=cursor) for key in update.deleted] == [Key(1, 500, "P")]
    apply(third.call("Changes", **keys, cursor=cursor), copy)
    assert len(copy) == 800 and copy == dict(client.scan(Key(1), Key(2)))

    for damaged in cursor[:-1], bytes(15 << 20):
        with pytest.raises(grpc.RpcError, match="the cursor is damaged"):
            list(first.call("Changes", **keys, cursor=damaged))
    elsewhere = plain(cluster.addresses[0])
    assert failure(lambda: list(elsewhere.call("Changes", **keys, cursor=cursor)))[1] == refused_as("STALE_CURSOR")


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_follower_outlasts_the_leader_behind_its_gateway(cluster: Cluster, fault: signal.Signals) -> None:
    leader = cluster.leader_of(Key(1))
    updates = plain(cluster.addresses[leader - 1]).call("Changes", follow=True)
    rows = (row for update in updates for row in update.rows)
    with cluster.client() as client:
        for time in range(10, 0, -1):
            if time == 5:
                cluster.send_signal(leader, fault)
            revision = client.put(Key(1, time, "P"), b"v")
            assert next(rows) == pb.ChangedRow(key=Key(1, time, "P"), value=b"v", revision=revision)
    updates.cancel()


def test_counts_and_exports_agree_and_go_on_from_a_cursor(cluster: Cluster) -> None:
    times = [MIDNIGHT + minutes * HOUR // 60 for minutes in range(-60, 120)]
    records = {Key(depot, time, "P"): b"x" * 20_000 for depot in (0, 2, 70_000) for time in times}
    with cluster.client() as client:
        insist(client, {**records, Key.of(b"plain"): b""})
    caller, other, _ = map(plain, cluster.addresses)

    def count(by: str, **selection: Any) -> Counter[tuple[int, ...]]:
        counts = Counter[tuple[int, ...]]()
        for each in (each for response in caller.call("Count", by=by, selection=selection) for each in response.counts):
            counts[tuple(getattr(each, name) for name in ("depot", "hour") if each.HasField(name))] += each.records
        return counts

    assert count("TOTAL") == {(): 541}
    assert count("DEPOT") == {(0,): 180, (2,): 180, (70_000,): 180, (): 1}
    assert count("TOTAL", start=Key(0, MIDNIGHT), end=Key(2)) == {(): 120}
    by_hour = count("HOUR", depots="2,3", since=MIDNIGHT, until=MIDNIGHT + HOUR * 3 // 2)
    assert by_hour == {(2, MIDNIGHT): 60, (2, MIDNIGHT + HOUR): 30}

    expected = [(key, value) for key, value in records.items() if key.micros >= MIDNIGHT]
    pages = [page for page in caller.call("Export", selection={"since": MIDNIGHT}) if not page.is_opening]
    assert rows_of(pages) == expected
    assert [page.HasField("cursor") for page in pages] == [True] * (len(pages) - 1) + [False]
    half = pages[: len(pages) // 2]
    rest = other.call("Export", selection={"since": MIDNIGHT, "start": half[-1].cursor})
    assert rows_of([*half, *rest]) == expected


def test_a_parcel_is_found_at_every_depot_oldest_first(cluster: Cluster) -> None:
    scans, caller = [(Key(200 - time, time, "1Z9"), b"%d" % time) for time in range(150)], plain(cluster.addresses[0])
    with cluster.client() as client:
        insist(client, {**dict(scans), Key(1, 0, "1Z8"): b"other"})
    assert failure(lambda: caller.call("Where", parcel=b"1Z9")) == (StatusCode.INVALID_ARGUMENT, REFUSED)
    cluster.run("set", "parcel-index", "on")
    for max_bytes in 0, 20:
        pages = [caller.call("Where", parcel=b"1Z9", max_bytes=max_bytes)]
        while pages[-1].HasField("cursor"):
            pages.append(caller.call("Where", parcel=b"1Z9", max_bytes=max_bytes, cursor=pages[-1].cursor))
        assert rows_of(pages) == scans and not any(page.HasField("gap") for page in pages)
        assert not max_bytes or all(sum(len(row.value) for row in page.rows) <= max_bytes for page in pages)
    assert not caller.call("Where", parcel=b"1Z").rows

    lookups = [{"parcel": b"1Z9"}, {"parcel": b""}, {"parcel": b"1Z8"}, {"parcel": b"1Z8", "max_staleness_ms": 60_000}]
    first, empty, whole, stale = caller.call("WhereMany", lookups=lookups).results
    assert empty.HasField("failure") and not whole.response.HasField("staleness_ms")
    assert rows_of([whole.response]) == rows_of([stale.response]) == [(Key(1, 0, "1Z8"), b"other")]
    assert stale.response.HasField("staleness_ms") and stale.response.staleness_ms <= 60_000
    second = caller.call("Where", parcel=b"1Z9", cursor=first.response.cursor, proof=first.response.proof)
    assert first.response.proof and rows_of([first.response, second]) == scans[:128]
    assert failure(lambda: caller.call("WhereMany", lookups=lookups * 251)) == (StatusCode.INVALID_ARGUMENT, REFUSED)


def test_every_kind_of_read_gives_receipts_and_checks_them(cluster: Cluster) -> None:
    key = Key(17, MIDNIGHT, "1Z9")
    reads: list[Callable[[Plain, bytes], list[bytes]]] = [
        lambda caller, seen: [caller.call("Where", parcel=b"1Z9", receipts=seen).receipts],
        lambda caller, seen: [page.receipt for page in caller.call("Scan", receipts=seen)],
        lambda caller, seen: [page.receipts for page in caller.call("Export", receipts=seen)],
        lambda caller, seen: [page.receipts for page in caller.call("Count", receipts=seen)],
        lambda caller, seen: [page.receipts for page in caller.call("Changes", receipts=seen)],
    ]
    cluster.run("set", "parcel-index", "on")
    with cluster.rolled_back_afterwards():
        caller = plain(cluster.addresses[0])
        earlier = caller.call("Get", key=key).receipt
        written = caller.call("Put", key=key, value=b"belt 4").receipt
        given = [b"".join(read(caller, earlier)) for read in reads]

    caller = plain(cluster.addresses[1])
    for read, seen in zip(reads, given, strict=True):
        assert failure(partial(read, caller, written))[0] == StatusCode.DATA_LOSS
        assert failure(partial(caller.call, "Get", key=key, receipts=seen))[0] == StatusCode.DATA_LOSS
    assert failure(lambda: caller.call("Put", key=key, receipts=written)) == (StatusCode.DATA_LOSS, REFUSED)
    cluster.run("set", "parcel-index", "off")


def test_a_caller_that_sends_checksums_gets_them_and_its_damaged_write_is_not_made(shared: Cluster, client: Client) -> None:
    """The package of 49cb1986 is such a caller."""
    caller, key = plain(shared.addresses[0]), Key(3, 0, "P")
    check: Any = caller.channel.unary_unary("/grpc.health.v1.Health/Check", HealthCheckRequest.SerializeToString)
    assert "rightlink-checksums" in dict(check.with_call(HealthCheckRequest(), PATIENCE_S)[1].initial_metadata())

    def call(method: str, request: Any, damage: Callable[[bytes], bytes] = bytes) -> list[bytes]:
        send: Any = caller.channel.unary_stream(f"/rightlink.store.v1.Store/{method}")
        data, checksum = request.SerializeToString(), 0
        responses = list(send(CHECKSUM_TAG + crc32(data).to_bytes(4, "little") + damage(data), PATIENCE_S))
        for response in responses:
            checksum = crc32(response[6:], checksum)
            assert response[:6] == CHECKSUM_TAG + checksum.to_bytes(4, "little")
        return responses

    put = pb.PutRequest(key=key, value=b"dock 4", deadline=caller.deadline(key))
    assert failure(lambda: call("Put", put, lambda data: data.replace(b"dock 4", b"dock 5")))[0] == StatusCode.UNAVAILABLE
    assert client.get(key) is None
    call("Put", put)
    records = {Key(3, time, "P"): bytes(60_000) for time in range(1, 40)}
    client.put_many(records)
    pages = call("Scan", pb.ScanRequest(start=Key(3), end=Key(4)))
    assert len(pages) > 1 and dict(rows_of(map(pb.ScanResponse.FromString, pages))) == {key: b"dock 4", **records}
