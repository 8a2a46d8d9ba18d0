"""The gRPC service, as any language meets it."""

import threading
from collections.abc import Iterator
from typing import Any

import grpc
import pytest
from cluster import PATIENCE_S, Cluster
from google.protobuf.descriptor_pb2 import FileDescriptorProto
from grpc import StatusCode
from grpc_health.v1.health_pb2 import HealthCheckRequest, HealthCheckResponse
from grpc_health.v1.health_pb2_grpc import HealthStub
from grpc_reflection.v1alpha.reflection_pb2 import ServerReflectionRequest
from grpc_reflection.v1alpha.reflection_pb2_grpc import ServerReflectionStub
from plain import REFUSED, failure, plain

from rightlink import Client, Key
from rightlink import store_pb2 as pb

SERVICE = "rightlink.store.v1.Store"


def test_a_simple_caller_needs_no_ids_and_may_use_any_machine(shared: Cluster) -> None:
    addresses = [node["grpc"] for node in shared.json("status")["nodes"]]
    first, second, third = map(plain, addresses)
    first.call("Put", key=b"simple", value=b"v")
    assert second.call("Get", key=b"simple").value == b"v"
    assert [row.value for page in third.call("Scan", start=b"simple") for row in page.rows] == [b"v"]
    third.call("Delete", key=b"simple")
    assert not first.call("Get", key=b"simple").HasField("value")


def test_an_id_applies_once_through_any_machine(shared: Cluster) -> None:
    first, second, third = map(plain, shared.addresses)
    key = Key(1, 1, "P")
    id = pb.WriteId(session=7, number=1, stamp=first.call("GetStamp", key=key).stamp, settled_below=1)
    first.call("Put", key=key, value=b"1", id=id)
    second.call("Put", key=key, value=b"2")
    third.call("Put", key=key, value=b"1", id=id)
    assert first.call("Get", key=key).value == b"2"

    # Once it is settled, the group no longer knows what became of it.
    first.call("Delete", key=key, id=pb.WriteId(session=7, number=2, stamp=id.stamp, settled_below=2))
    late = failure(lambda: third.call("Put", key=key, value=b"1", id=id))
    assert late == (StatusCode.UNKNOWN, {"rightlink-outcome": "unknown", "rightlink-reason": "ID_TOO_OLD"})
    assert not first.call("Get", key=key).HasField("value")


@pytest.mark.parametrize("flaw", [{"session": 0}, {"number": 0}, {"stamp": 0}, {"settled_below": 2}])
def test_half_an_id_is_invalid(shared: Cluster, flaw: dict[str, int]) -> None:
    id = {"session": 8, "number": 1, "stamp": 1} | flaw
    caller = plain(shared.addresses[0])
    assert failure(lambda: caller.call("Put", key=b"k", id=id)) == (StatusCode.INVALID_ARGUMENT, REFUSED)


def test_each_operation_of_a_batch_has_its_own_result(shared: Cluster, client: Client) -> None:
    caller, large = plain(shared.addresses[0]), Key(2, 0, "P")
    client.put(large, bytes(65_536))
    operations: list[Any] = [{"put": {"key": Key(2, 1, "P")}}, {}, {"get": {"key": Key(2, 2, "P")}}]
    results = caller.call("Batch", operations=operations + [{"get": {"key": large}}] * 100, deadline=caller.deadline(large)).results
    codes = [result.failure.code for result in results]
    assert codes[:3] == [0, StatusCode.INVALID_ARGUMENT.value[0], 0]
    assert sorted(codes[3:]) == [0] * 48 + [StatusCode.RESOURCE_EXHAUSTED.value[0]] * 52
    assert client.get(Key(2, 1, "P")) == b""
    too_many = failure(lambda: caller.call("Batch", operations=operations * 334))
    assert too_many == (StatusCode.INVALID_ARGUMENT, REFUSED)


def test_a_request_beyond_the_limit_is_refused_before_its_end(shared: Cluster) -> None:
    def unending() -> Iterator[bytes]:
        yield pb.BatchRequest(operations=[pb.Operation()] * 2_200_000).SerializeToString()
        answered.wait()

    answered = threading.Event()
    batch: Any = plain(shared.addresses[0]).channel.stream_unary(f"/{SERVICE}/Batch")
    assert failure(lambda: batch(unending(), PATIENCE_S)) == (StatusCode.INVALID_ARGUMENT, REFUSED)
    answered.set()


def test_a_machine_does_not_read_far_ahead_of_a_slow_caller(shared: Cluster, client: Client) -> None:
    client.put_many({Key(3, time, "P"): bytes(65_536) for time in range(400)})
    pages = plain(shared.addresses[0]).call("Scan", start=Key(3), end=Key(4))
    next(pages)
    # Time enough to have read it all, since another scan through the same machine does.
    assert len(list(plain(shared.addresses[0]).call("Scan", start=Key(3), end=Key(4)))) >= 100
    client.put(Key(3, 400, "late"), b"")
    assert list(pages)[-1].rows[-1].key == Key(3, 400, "late")


def test_reflection_shows_the_schema_that_the_stubs_were_made_from(shared: Cluster) -> None:
    questions = [ServerReflectionRequest(list_services=""), ServerReflectionRequest(file_containing_symbol=SERVICE)]
    reflection: Any = ServerReflectionStub(grpc.insecure_channel(shared.addresses[0]))
    listing, found = reflection.ServerReflectionInfo(iter(questions), timeout=PATIENCE_S)
    assert {SERVICE, "grpc.health.v1.Health"} <= {each.name for each in listing.list_services_response.service}
    served = FileDescriptorProto.FromString(found.file_descriptor_response.file_descriptor_proto[0])
    served.ClearField("source_code_info")
    for message in served.message_type:
        for field in message.field:
            field.ClearField("json_name")
    assert served == FileDescriptorProto.FromString(pb.DESCRIPTOR.serialized_pb), "run clients/python/install-for-tests"


def test_a_machine_is_healthy_once_it_is_in_a_cluster() -> None:
    with Cluster(nodes=1) as cluster:
        cluster.start_waiting(0)
        health: Any = HealthStub(grpc.insecure_channel(cluster.addresses[0]))
        changes = health.Watch(HealthCheckRequest(), timeout=PATIENCE_S, wait_for_ready=True)
        assert next(changes).status == HealthCheckResponse.NOT_SERVING
        cluster.run("init")
        assert next(changes).status == HealthCheckResponse.SERVING
        assert health.Check(HealthCheckRequest(service=SERVICE)).status == HealthCheckResponse.SERVING
        assert failure(lambda: health.Check(HealthCheckRequest(service="other")))[0] == StatusCode.NOT_FOUND
