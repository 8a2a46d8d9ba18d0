"""Atomic writes, from Python and over plain gRPC."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import grpc
import pytest
from cluster import Cluster
from plain import plain

from rightlink import Client, ConditionFailed, Invalid, Step
from rightlink import store_pb2 as pb


@pytest.fixture(scope="module", autouse=True)
def table(shared: Cluster) -> None:
    shared.run("table", "create", "loads", "--key", "bytes", "--atomic")


def test_a_parcel_that_workers_race_to_move_is_on_one_truck(client: Client) -> None:
    loads = client.table("loads")
    loads.put(b"1/truck-0/1Z9", b"0")

    def move(truck: int) -> int:
        moves = 0
        for _ in range(50):
            [(key, _)] = loads.scan(b"1/", b"10")
            with suppress(ConditionFailed):
                if (entry := loads.lookup(key)) and key != (target := b"1/truck-%d/1Z9" % truck):
                    count = b"%d" % (int(entry.value) + 1)
                    loads.atomic([Step.delete(key, if_revision=entry.revision), Step.put(target, count, if_absent=True)])
                    moves += 1
        return moves

    with ThreadPoolExecutor() as pool:
        moves = sum(pool.map(move, range(4)))
    assert moves >= 3 and [int(value) for _, value in loads.scan(b"1/", b"10")] == [moves]


def test_a_failed_condition_names_its_key_and_bad_steps_change_nothing(client: Client) -> None:
    loads = client.table("loads")
    revision = loads.atomic(Step.put(b"2/%d" % number, b"v") for number in range(1000))
    assert loads.lookup(b"2/999") == (b"v", revision)
    with pytest.raises(ConditionFailed, match="has a record") as raised:
        loads.atomic([Step.check(b"2/7", if_absent=True), Step.delete(b"2/1", if_revision=revision)])
    assert raised.value.key == b"2/7"
    for bad in (Step.delete(b"3/1"), Step.delete(b"2/1"), Step.check(b"2/2")):
        with pytest.raises(Invalid):
            loads.atomic([Step.delete(b"2/1"), bad])
    with pytest.raises(Invalid, match="--atomic"):
        client.atomic([Step.delete(b"2/1")])
    with pytest.raises(TypeError):
        Step.put(b"2/1", None)  # type: ignore[arg-type]
    assert loads.get(b"2/1") == b"v"


def test_over_grpc_a_retry_gets_the_first_answer_and_a_step_without_a_condition_needs_a_deadline(shared: Cluster) -> None:
    first, second, third = (plain(address).table("loads") for address in shared.addresses)
    absent, stamp = pb.Condition(absent=True), first.call("GetStamp", key=b"4/a").stamp
    steps = [pb.Step(key=b"4/b", put=b"", condition=absent), pb.Step(key=b"4/a", check=True, condition=absent)]
    ids = [pb.WriteId(session=7, number=number, stamp=stamp, settled_below=1) for number in (1, 2)]
    won, lost = (first.call("Atomic", steps=steps, id=id) for id in ids)
    assert (won.written, won.revision) == (True, second.call("Get", key=b"4/b").revision)

    clearing = [pb.Step(key=b"4/b", delete=True), steps[1]]
    with pytest.raises(grpc.RpcError, match="deadline"):
        second.call("Atomic", steps=clearing)
    assert second.call("Atomic", steps=clearing, deadline=second.deadline(b"4/b")).written
    again = [third.call("Atomic", steps=steps, id=id) for id in ids]
    expected = [(True, won.revision, b""), (False, 0, b"4/b")]
    assert [(it.written, it.revision, it.failed_key) for it in (won, lost, *again)] == expected * 2

    for bad, complaint in [
        ([pb.Step(key=b"4/b", condition=absent)], "a step needs"),
        ([pb.Step(key=b"4/b", put=b"v", condition=pb.Condition())], "the condition needs"),
        ([steps[0], pb.Step(key=b"5/b", put=b"v", condition=absent)], "partition"),
        ([pb.Step()] * 1001, "1001 steps"),
    ]:
        with pytest.raises(grpc.RpcError, match=complaint):
            first.call("Atomic", steps=bad)
    assert not first.call("Get", key=b"4/b").HasField("value")
