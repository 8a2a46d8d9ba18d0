"""A write that was given up replaces no later one, and is never called refused if it may have been made."""

import json
import time
from functools import partial

import grpc
import pytest
from cluster import Cluster, insist
from plain import REFUSED, Plain, failure, plain, refused_as
from wiretap import Fate, Wiretap, for_value

from rightlink import Client, Key, OutcomeUnknown, Refused
from rightlink import store_pb2 as pb


@pytest.mark.parametrize("restarts", [False, True])
def test_a_put_that_was_given_up_does_not_replace_a_later_one(cluster: Cluster, restarts: bool) -> None:
    key, tap = Key(1, 1, "P"), Wiretap(cluster.proxy)
    tap.fate_of = for_value(b"given up", Fate.HOLD)
    with cluster.client() as client, Client(tap.address, timeout=1) as hasty:
        insist(client, {key: b"first"})
        # On a busy computer, the second may be over before the put is sent.
        while not tap.writes:
            ends_at = time.monotonic() + 1
            with pytest.raises((OutcomeUnknown, Refused)) as raised:
                hasty.put(key, b"given up")
        assert raised.type is OutcomeUnknown
        time.sleep(max(0, ends_at - time.monotonic()))
        if restarts:
            for node in range(3):
                cluster.kill_one(node)
            cluster.heal()
        insist(client, {key: b"confirmed"})
        answers = tap.deliver_held()
        assert client.get(key) == b"confirmed"
        assert answers and all(answer.HasField("failure") for answer in answers)


def test_a_plain_caller_names_its_deadline(shared: Cluster, client: Client) -> None:
    key, caller = Key(2, 1, "P"), plain(shared.addresses[0])
    now = caller.call("GetStamp", key=key)
    caller.call("Put", key=key, value=b"in time", deadline=pb.Deadline(not_after=now.stamp + 60_000, run=now.run))
    # The lowest 16 bits only say which machine to ask. This is the run of another process there, as before a restart.
    another_run = now.run ^ 0x5555_5555_0000
    for lapsed in [pb.Deadline(not_after=0, run=now.run), pb.Deadline(not_after=now.stamp + 60_000, run=another_run)]:
        assert failure(partial(caller.call, "Delete", key=key, deadline=lapsed)) == (grpc.StatusCode.DEADLINE_EXCEEDED, refused_as("LAPSED"))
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
    def refuse_slowly(_: object) -> Fate:
        time.sleep(0.4 if tap.writes else 0.5)
        return Fate.REFUSE

    tap = Wiretap(shared.proxy)
    tap.fate_of = refuse_slowly
    with pytest.raises(Refused), Client(tap.address, timeout=10) as client:
        client.put(Key(3, 1, "P"), b"refused")
    assert len(tap.writes) > 1
