"""An address leads to a machine of another cluster."""

import shutil

import grpc
import pytest
from cluster import PATIENCE_S, Cluster
from plain import REFUSED, failure, plain

from rightlink import Client, Invalid, Key, Refused
from rightlink import store_pb2 as pb

KEY = Key(1, 1, "P")


def test_a_client_does_not_follow_its_address_into_another_cluster() -> None:
    with Cluster(1) as cluster:
        cluster.up()
        client = Client(cluster.addresses, timeout=3)
        client.put(KEY, b"old")
        assert client.cluster_id == cluster.json("status")["cluster"]
        cluster.kill_one(0)
        shutil.rmtree(cluster.dir / "node-0")
        cluster.local("up")

        with pytest.raises(Refused, match=f", not {client.cluster_id}"):
            client.put(KEY, b"astray")
        with pytest.raises(Refused, match=f", not {client.cluster_id}"):
            list(client.scan())
        assert list(cluster.client().scan()) == []


def test_a_call_that_runs_out_of_time_does_not_hide_what_a_machine_said(shared: Cluster) -> None:
    with pytest.raises(Refused, match=", not 0123456789abcdef"):
        Client(shared.addresses[0], timeout=3, cluster_id="0123456789abcdef").get(KEY)


def test_addresses_of_two_clusters_are_invalid_unless_the_id_says_which_is_meant() -> None:
    with Cluster(1) as meant, Cluster(1) as other:
        meant.up()
        other.up()
        addresses, cluster_id = other.addresses + meant.addresses, meant.json("status")["cluster"]
        with pytest.raises(Invalid, match="different clusters"):
            Client(addresses, timeout=PATIENCE_S).put(KEY, b"astray")
        for time in range(8):
            Client(addresses, timeout=PATIENCE_S, cluster_id=cluster_id).put(Key(1, time, "P"), b"")
            assert Client(f"{cluster_id}@{', '.join(addresses)}", timeout=PATIENCE_S).get(Key(1, time, "P")) == b""
        assert (len(list(meant.client().scan())), list(other.client().scan())) == (8, [])


def test_plain_grpc_is_told_its_cluster_and_may_name_it(shared: Cluster) -> None:
    cluster_id, caller = shared.json("status")["cluster"], plain(shared.addresses[0])
    method = "/rightlink.store.v1.Store/Put"
    put = caller.channel.unary_unary(method, pb.PutRequest.SerializeToString, pb.PutResponse.FromString)

    def put_in(named: str) -> grpc.Call:
        request = pb.PutRequest(key=KEY, value=named.encode(), deadline=caller.deadline(KEY))
        return put.with_call(request, PATIENCE_S, (("rightlink-cluster-id", named),))[1]

    assert dict(put_in(cluster_id).initial_metadata())["rightlink-cluster-id"] == cluster_id
    assert failure(lambda: put_in("0123456789abcdef")) == (grpc.StatusCode.FAILED_PRECONDITION, REFUSED)
    assert failure(lambda: put_in("12")) == (grpc.StatusCode.INVALID_ARGUMENT, REFUSED)
    assert shared.client().get(KEY) == cluster_id.encode()
