"""A client whose writes name no deadline, as those of earlier releases do not."""

import time
from collections.abc import Iterator
from typing import Any

import grpc
import pytest
from cluster import Cluster, insist
from grpc_health.v1.health_pb2 import HealthCheckRequest
from plain import Plain, plain

from rightlink import Client, Key
from rightlink import store_pb2 as pb
from rightlink._machine import Machine
from rightlink._machines import Machines
from rightlink._setbacks import CallFailed

QUIET_S = 3
ABORTED = grpc.StatusCode.ABORTED.value[0]


@pytest.fixture(autouse=True)
def codes(monkeypatch: pytest.MonkeyPatch) -> list[int]:
    """Makes the client such a one, and returns the list of its writes' status codes."""
    call, codes = Machine.call, list[int]()

    async def undated(machine: Machine, method: Any, request: Any, patience: float) -> Any:
        if not isinstance(request, pb.BatchRequest) or not request.HasField("deadline"):
            return await call(machine, method, request, patience)
        request.ClearField("deadline")
        response = await call(machine, method, request, patience)
        codes.extend(result.failure.code for result in response.results)
        return response

    monkeypatch.setattr(Machine, "call", undated)
    monkeypatch.setattr(Machines, "doubt_if_quiet", lambda _: None)
    return codes


@pytest.fixture(params=["plain", "secured"])
def lone(request: pytest.FixtureRequest) -> Iterator[Cluster]:
    with Cluster(1) as cluster:
        cluster.secure() if request.param == "secured" else cluster.up()
        yield cluster


def test_a_write_that_may_have_been_held_up_is_refused_and_then_sent_anew(lone: Cluster, codes: list[int]) -> None:
    with lone.client() as client:
        insist(client, {Key(1): b"first"})
        time.sleep(QUIET_S)
        codes.clear()
        client.put(Key(1), b"second")
        assert (codes[0], client.get(Key(1))) == (ABORTED, b"second")


def test_the_retry_of_a_write_in_doubt_is_not_refused(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    insist(client, {Key(2): b"first"})
    call = Machine.call

    async def lose(*_: Any) -> Any:
        monkeypatch.setattr(Machine, "call", call)
        time.sleep(QUIET_S)
        raise CallFailed(pb.Failure(code=grpc.StatusCode.UNAVAILABLE.value[0], message="no answer"))

    # The last retry comes back to a connection that has been idle.
    for value in [b"a", b"b", b"c"]:
        monkeypatch.setattr(Machine, "call", lose)
        client.put(Key(2), value)
        assert client.get(Key(2)) == value


def test_a_plain_callers_batch_is_served_after_a_quiet_spell(shared: Cluster, client: Client) -> None:
    insist(client, {Key(3): b"first"})
    caller = plain(shared.addresses[0])
    id = pb.WriteId(session=3, number=1, stamp=caller.call("GetStamp", key=Key(3)).stamp)
    time.sleep(2 * QUIET_S)
    [result] = caller.call("Batch", 3 * QUIET_S, operations=[pb.Operation(put=pb.PutRequest(key=Key(3), id=id))]).results
    assert not result.HasField("failure")


def test_behind_a_balancer_the_client_is_known_by_its_health_check(shared: Cluster, client: Client) -> None:
    insist(client, {Key(4): b"first"})
    # This leaves out the setting of gRPC's own, which a balancer does not send either.
    caller = Plain(grpc.insecure_channel(shared.addresses[0], [("grpc.http2.true_binary", 0)]))
    caller.channel.unary_unary("/grpc.health.v1.Health/Check", HealthCheckRequest.SerializeToString)(HealthCheckRequest())
    id = pb.WriteId(session=4, number=1, stamp=caller.call("GetStamp", key=Key(4)).stamp)
    time.sleep(2 * QUIET_S)
    [result] = caller.call("Batch", 3 * QUIET_S, operations=[pb.Operation(put=pb.PutRequest(key=Key(4), id=id))]).results
    assert result.failure.code == ABORTED
