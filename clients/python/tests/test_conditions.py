"""Revisions and conditional writes, from Python and over plain gRPC."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import grpc
import pytest
from cluster import Cluster
from plain import plain

from rightlink import Client, ConditionFailed, Invalid, Key
from rightlink import store_pb2 as pb


def test_each_parcel_is_claimed_once(shared: Cluster, client: Client) -> None:
    keys = [Key(1, time, "P") for time in range(100)]

    def claim(worker: bytes) -> list[tuple[Key, bytes, int]]:
        won = []
        with shared.client() as own:
            for key in keys:
                with suppress(ConditionFailed):
                    won.append((key, worker, own.put(key, worker, if_absent=True)))
        return won

    with ThreadPoolExecutor() as pool:
        claims = sorted(won for share in pool.map(claim, [b"ann", b"bob", b""]) for won in share)
    assert [key for key, _, _ in claims] == keys
    assert [client.lookup(key) for key in keys] == [(worker, revision) for _, worker, revision in claims]


def test_a_revision_serves_once(client: Client) -> None:
    key = Key(2, 1, "P")
    first = client.put(key, b"1")
    second = client.put(key, b"2", if_revision=first)
    with pytest.raises(ConditionFailed):
        client.delete(key, if_revision=first)
    with pytest.raises(Invalid):
        client.put(key, b"3", if_revision=0)
    client.delete(key, if_revision=second)
    assert client.lookup(key) is None
    assert first < second < client.put(key, b"1")


def test_a_retry_gets_the_first_answer_through_any_machine(shared: Cluster) -> None:
    first, second, third = map(plain, shared.addresses)
    key, absent = Key(3, 1, "P"), pb.Condition(absent=True)
    stamp = first.call("GetStamp", key=key).stamp
    ids = [pb.WriteId(session=7, number=number, stamp=stamp, settled_below=1) for number in (1, 2)]
    won, lost = (first.call("PutIf", key=key, value=b"v", condition=absent, id=id) for id in ids)
    assert won.written and not lost.written
    assert second.call("DeleteIf", key=key, condition=pb.Condition(revision=won.revision)).written
    again = [third.call("PutIf", key=key, value=b"v", condition=absent, id=id) for id in ids]
    assert [(answer.written, answer.revision) for answer in again] == [(True, won.revision), (False, 0)]
    with pytest.raises(grpc.RpcError, match="the condition needs"):
        first.call("PutIf", key=key, value=b"v")
    assert not first.call("Get", key=key).HasField("value")


def test_the_simple_way_of_the_protocols_page_needs_no_id_and_can_be_repeated_anywhere(shared: Cluster, client: Client) -> None:
    key = Key(91, 1, "1Z9")
    answers = [plain(host).call("PutIf", key=key, value=b"belt 4", condition={"absent": True}) for host in shared.addresses]
    assert ([answer.written for answer in answers], client.get(key)) == ([True, False, False], b"belt 4")
