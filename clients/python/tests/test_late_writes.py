"""A write that was given up replaces no later one, and is never called refused if it may have been made."""

import json
import time
from functools import partial
from typing import Any

import grpc
import pytest
from cluster import Cluster, insist
from plain import REFUSED, Plain, failure, plain

from rightlink import Client, Key, OutcomeUnknown, Refused
from rightlink import store_pb2 as pb
from rightlink._machine import Machine
from rightlink._setbacks import CallFailed


def give_up_put(cluster: Cluster, key: Key) -> pb.BatchRequest:
    """Returns the request of a put that has timed out while the network kept it back."""
    held, call = [], Machine.call

    async def hold(machine: Machine, method: Any, request: Any, patience: float) -> Any:
        if not isinstance(request, pb.BatchRequest):
            return await call(machine, method, request, patience)
        held.append(pb.BatchRequest.FromString(request.SerializeToString()))
        raise CallFailed(pb.Failure(code=grpc.StatusCode.UNAVAILABLE.value[0], message="no answer"))

    with pytest.MonkeyPatch.context() as patch, cluster.client() as client:
        insist(client, {key: b"first"})
        patch.setattr(Machine, "call", hold)
        patch.setattr(client, "_timeout", 1.0)
        ends_at = time.monotonic() + 1.0
        with pytest.raises(OutcomeUnknown):
            client.put(key, b"given up")
        time.sleep(max(0, ends_at - time.monotonic()))
    return held[0]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_put_that_was_given_up_does_not_replace_a_later_one(cluster: Cluster, restarts: bool) -> None:
    key = Key(1, 1, "P")
    with cluster.client() as client:
        insist(client, {key: b"first"})
        late = give_up_put(cluster, key)
        if restarts:
            for node in range(3):
                cluster.kill_one(node)
            cluster.heal()
        insist(client, {key: b"confirmed"})
        fields = {field.name: value for field, value in late.ListFields()}
        [result] = plain(cluster.addresses[0]).call("Batch", **fields).results
        assert client.get(key) == b"confirmed"
        assert result.failure.refused


def test_a_plain_caller_names_its_deadline(shared: Cluster, client: Client) -> None:
    key, caller = Key(2, 1, "P"), plain(shared.addresses[0])
    now = caller.call("GetStamp", key=key)
    caller.call("Put", key=key, value=b"in time", deadline=pb.Deadline(not_after=now.stamp + 60_000, run=now.run))
    for lapsed in [pb.Deadline(not_after=0, run=now.run), pb.Deadline(not_after=now.stamp + 60_000, run=now.run ^ 1)]:
        assert failure(partial(caller.call, "Delete", key=key, deadline=lapsed)) == (grpc.StatusCode.DEADLINE_EXCEEDED, REFUSED)
    assert client.get(key) == b"in time"


def test_a_write_that_the_library_has_repeated_is_not_called_refused(shared: Cluster) -> None:
    policy = {"maxAttempts": 2, "initialBackoff": "0.01s", "maxBackoff": "1s", "backoffMultiplier": 2}
    method = {"name": [{}], "retryPolicy": {**policy, "retryableStatusCodes": ["INVALID_ARGUMENT"]}}
    options = [("grpc.service_config", json.dumps({"methodConfig": [method]}))]
    caller, too_long = Plain(grpc.insecure_channel(shared.addresses[0], options)), b"k" * 2000
    # The status stays, since it decides whether the library makes its further attempts.
    unknown = {"rightlink-outcome": "unknown"}
    assert failure(partial(caller.call, "Put", key=too_long)) == (grpc.StatusCode.INVALID_ARGUMENT, unknown)
    assert failure(partial(caller.call, "Get", key=too_long)) == (grpc.StatusCode.INVALID_ARGUMENT, REFUSED)


def test_a_refused_write_is_not_sent_again_too_late_to_be_answered(shared: Cluster) -> None:
    key, call = Key(3, 1, "P"), Machine.call

    async def refuse_late(machine: Machine, method: Any, request: Any, patience: float) -> Any:
        """It refuses when nine tenths of the time have passed, as a gateway does, but its answer takes 50 ms."""
        if not isinstance(request, pb.BatchRequest):
            return await call(machine, method, request, patience)
        time.sleep(max(0, min(needed := patience * 0.9 + 0.05, patience)))
        raise CallFailed(pb.Failure(code=grpc.StatusCode.UNAVAILABLE.value[0], message="busy", refused=needed < patience))

    with pytest.MonkeyPatch.context() as patch, shared.client() as client:
        insist(client, {key: b"first"})
        patch.setattr(Machine, "call", refuse_late)
        patch.setattr(client, "_timeout", 2.5)
        with pytest.raises(Refused):
            client.put(key, b"refused")
