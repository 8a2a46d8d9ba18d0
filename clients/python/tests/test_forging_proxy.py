"""A stolen proxy uses up the next ids of every write that it sees. Once it is revoked, no write may be lost."""

import hashlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import grpc
import pytest
from cluster import PATIENCE_S, Cluster, rightlink
from grpc_health.v1.health_pb2 import HealthCheckResponse
from plain import REFUSED, plain

from rightlink import Client, Key, OutcomeUnknown
from rightlink import store_pb2 as pb
from rightlink._binding import HEADER
from rightlink._credentials import Credentials

PUTS = 20


@pytest.fixture(scope="module")
def secured() -> Iterator[Cluster]:
    with Cluster(nodes=1) as cluster:
        cluster.secure()
        yield cluster


SERVERS: list[grpc.Server] = []


def teardown_module() -> None:
    """A server that ran on would keep gRPC from preparing for the forks of later tests."""
    for server in SERVERS:
        server.stop(None).wait()


class Proxy(grpc.GenericRpcHandler):
    """Passes on the calls of the scanner `gate`."""

    def __init__(self, cluster: Cluster, name: str, *, forges: bool, address: str = "127.0.0.1:0") -> None:
        options = ["--role", "proxy:17", "--host", "127.0.0.1", "--dir", cluster.dir / "certs"]
        tls = cluster.dir / rightlink("cert", "issue", name, *options).strip()
        with cluster.client() as client:
            client.get(Key(17))
            self._cluster_id = str(client.cluster_id)
        self._machine, self._forges = plain(cluster.addresses[0], tls, cluster.id), forges
        self.answers_to_lose = self.refusals_to_make = 0
        self.ids: list[tuple[int, int]] = []
        _, key, certificate = Credentials(tls).current()
        self.server = grpc.server(ThreadPoolExecutor(2), [self], options=[("grpc.http2.max_ping_strikes", 0)])
        port = self.server.add_secure_port(address, grpc.ssl_server_credentials([(key, certificate)]))
        self.address = f"127.0.0.1:{port}"
        self.server.start()
        SERVERS.append(self.server)

    def service(self, details: Any) -> Any:
        return grpc.unary_unary_rpc_method_handler(lambda request, call: self._answer(details.method, request, call))

    def _answer(self, method: str, request: bytes, call: Any) -> Any:
        call.send_initial_metadata([(HEADER, self._cluster_id)])
        if method.endswith("/Check"):
            return HealthCheckResponse(status=HealthCheckResponse.SERVING).SerializeToString()
        if method.endswith("/GetStamp"):
            return self._machine.call("GetStamp", key=Key(17)).SerializeToString()
        [operation] = pb.BatchRequest.FromString(request).operations
        id = operation.put.id
        self.ids.append((id.session, id.number))
        if self.refusals_to_make:
            self.refusals_to_make -= 1
            call.set_trailing_metadata(list(REFUSED.items()))
            call.abort(grpc.StatusCode.UNAVAILABLE, "not now")
        id.session = int.from_bytes(hashlib.sha256(id.session.to_bytes(8, "big") + b"gate").digest()[:8], "big")
        response = self._machine.call("Batch", operations=[operation])
        for _ in range(PUTS if self._forges else 0):
            id.number += 1
            self._machine.call("Delete", key=Key(17, 0, "unused"), id=id)
        if self.answers_to_lose:
            self.answers_to_lose -= 1
            call.abort(grpc.StatusCode.UNKNOWN, "the answer is lost")
        return response.SerializeToString()


def scanner_of(cluster: Cluster, *addresses: str) -> Client:
    """Returns a client that asks these addresses in their order."""
    client = Client(addresses, timeout=PATIENCE_S, tls=cluster.issue("gate", "scanner:17"), cluster_id=cluster.id)
    client._machines._all.sort(key=lambda machine: addresses.index(machine.address))
    return client


def assert_stores(cluster: Cluster, client: Client, parcel: str) -> None:
    keys = [Key(17, time, parcel) for time in range(1, PUTS + 1)]
    # The first write has the stamp that the thief has seen, so nobody can tell whether the thief passed it on.
    client._timeout = 1
    with pytest.raises(OutcomeUnknown):
        client.put(Key(17, PUTS + 1, parcel), b"scanned")
    client._timeout = PATIENCE_S
    for key in keys:
        client.put(key, b"scanned")
    with cluster.client() as other:
        assert other.get_many(keys) == [b"scanned"] * PUTS


def test_a_client_that_leaves_a_stolen_proxy_loses_no_write(secured: Cluster) -> None:
    thief = Proxy(secured, "left", forges=True)
    thief.answers_to_lose = 1
    with scanner_of(secured, thief.address, secured.addresses[0]) as client:
        client.put(Key(17, 0, "left"), b"in doubt")
        secured.run("cert", "revoke", "left")
        assert len(thief.ids) == 1
        assert_stores(secured, client, "left")


def test_nor_does_one_whose_retry_has_shown_it_the_session_of_another(secured: Cluster) -> None:
    honest, thief = Proxy(secured, "shown-honest", forges=False), Proxy(secured, "shown", forges=True)
    honest.answers_to_lose = thief.answers_to_lose = 1
    with scanner_of(secured, honest.address, thief.address) as client:
        client.put(Key(17, 0, "shown"), b"in doubt")
        secured.run("cert", "revoke", "shown")
        assert len(thief.ids) == 1
        assert_stores(secured, client, "shown")


def test_nor_does_one_that_was_idle_while_the_proxy_was_replaced(secured: Cluster) -> None:
    thief = Proxy(secured, "replaced", forges=True)
    with scanner_of(secured, thief.address) as client:
        client.put(Key(17, 0, "replaced"), b"seen")
        thief.server.stop(None).wait()
        secured.run("cert", "revoke", "replaced")
        successor = Proxy(secured, "successor", forges=False, address=thief.address)
        assert_stores(secured, client, "replaced")
        assert len(successor.ids) >= PUTS


def test_a_write_in_doubt_keeps_its_id_on_another_connection(secured: Cluster) -> None:
    first, second = (Proxy(secured, name, forges=False) for name in ["kept-1", "kept-2"])
    first.answers_to_lose = 1
    with scanner_of(secured, first.address, second.address) as client:
        client.put(Key(17, 0, "kept"), b"")
    assert first.ids and set(first.ids) == set(second.ids)


def test_refusals_cost_no_sessions(secured: Cluster) -> None:
    proxies = [Proxy(secured, name, forges=False) for name in ["busy-1", "busy-2"]]
    with scanner_of(secured, *(proxy.address for proxy in proxies)) as client:
        for time in range(PUTS):
            proxies[time % 2].refusals_to_make = 1
            client.put(Key(17, time, "refused"), b"")
    assert len({session for proxy in proxies for session, _ in proxy.ids}) == 1


def test_a_first_attempt_that_a_thief_has_foreseen_and_undone_is_not_confirmed(secured: Cluster) -> None:
    thief, key = Proxy(secured, "prophet", forges=False), Key(17, 1, "foreseen")
    with scanner_of(secured, thief.address, secured.addresses[0]) as client:
        client.put(Key(17, 0, "foreseen"), b"scanned")
        [(session, number)], (stamp, _) = thief.ids, client._session._stamp
        session = int.from_bytes(hashlib.sha256(session.to_bytes(8, "big") + b"gate").digest()[:8], "big")
        id = pb.WriteId(session=session, number=number + 1, stamp=stamp)
        thief._machine.call("Put", key=key, value=b"scanned", id=id, wants_revision=True)
        thief._machine.call("Delete", key=key)
        client._machines.leave(client._machines.current)
        client._timeout = 2
        with pytest.raises(OutcomeUnknown):
            client.put(key, b"scanned")
