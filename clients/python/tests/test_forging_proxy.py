"""A stolen proxy uses up the next ids of every write that it sees. Once it is revoked, no write may be lost."""

import hashlib
from collections.abc import Iterator
from contextlib import nullcontext, suppress

import pytest
from cluster import PATIENCE_S, Cluster
from plain import plain
from wiretap import Fate, Wiretap, in_turn

from rightlink import Client, Key, OutcomeUnknown
from rightlink import rightlink_pb2 as wire
from rightlink import store_pb2 as pb

PUTS = 20


@pytest.fixture(scope="module")
def secured() -> Iterator[Cluster]:
    with Cluster(nodes=1) as cluster:
        cluster.secure()
        yield cluster


class Proxy(Wiretap):
    """A real proxy of the scanner `gate`, and whoever has its certificate."""

    def __init__(self, cluster: Cluster, name: str, *, forges: bool, port: int = 0) -> None:
        tls = cluster.issue(name, "proxy:17", "--host", "127.0.0.1")
        super().__init__(cluster.start_proxy(tls), serving_as=tls, calling_as=cluster.issue("gate", "scanner:17"), port=port)
        self.machine = plain(cluster.addresses[0], tls, cluster.id)
        if forges:
            self.after_write = self._forge

    @property
    def ids(self) -> set[tuple[int, int]]:
        return {(write.write_id.session, write.write_id.number) for write in self.writes}

    def _forge(self, write: wire.Request) -> None:
        for ahead in range(1, PUTS + 1):
            self.machine.call("Delete", key=Key(17, 0, "unused"), id=id_after(write, ahead))


def id_after(write: wire.Request, ahead: int) -> pb.WriteId:
    """Returns the id under which a proxy would pass on one of the scanner's next writes."""
    id = write.write_id
    session = int.from_bytes(hashlib.sha256(id.session.to_bytes(8, "big") + b"gate").digest()[:8], "big")
    return pb.WriteId(session=session, number=id.number + ahead, stamp=id.stamp)


def way_to_machine(cluster: Cluster) -> Wiretap:
    return Wiretap(cluster.addresses[0], serving_as=cluster.dir / "certs/node-0", calling_as=cluster.issue("gate", "scanner:17"))


def scanner_of(cluster: Cluster, *ways: Wiretap) -> Client:
    """Returns a client that can take only the first way, and only the next once that has hung up on a write."""

    def hang_up(way: Wiretap, successor: Wiretap) -> None:
        fate_of = way.fate_of

        def pass_on(write: wire.Request) -> Fate:
            if (fate := fate_of(write)) is Fate.HANG_UP:
                way.is_open, successor.is_open = False, True
            return fate

        way.fate_of, successor.is_open = pass_on, False

    for way, successor in zip(ways, ways[1:]):
        hang_up(way, successor)
    tls = cluster.issue("gate", "scanner:17")
    return Client([way.address for way in ways], timeout=PATIENCE_S, tls=tls, cluster_id=cluster.id)


def assert_stores(cluster: Cluster, client: Client, parcel: str) -> None:
    keys, confirmed = [Key(17, time, parcel) for time in range(1, PUTS + 2)], []
    # The first write may have the stamp that the thief has seen, and then nobody can tell whether the thief passed it on.
    for key in keys:
        with suppress(OutcomeUnknown) if key == keys[0] else nullcontext():
            client.put(key, b"scanned")
            confirmed.append(key)
    with cluster.client() as other:
        assert other.get_many(confirmed) == [b"scanned"] * len(confirmed)


def test_a_client_that_leaves_a_stolen_proxy_loses_no_write(secured: Cluster) -> None:
    thief = Proxy(secured, "left", forges=True)
    thief.fate_of = in_turn(Fate.HANG_UP)
    with scanner_of(secured, thief, way_to_machine(secured)) as client:
        client.put(Key(17, 0, "left"), b"in doubt")
        secured.run("cert", "revoke", "left")
        assert len(thief.ids) == 1
        assert_stores(secured, client, "left")


def test_nor_does_one_whose_retry_has_shown_it_the_session_of_another(secured: Cluster) -> None:
    honest, thief = Proxy(secured, "shown-honest", forges=False), Proxy(secured, "shown", forges=True)
    honest.fate_of, thief.fate_of = in_turn(Fate.HANG_UP), in_turn(Fate.HANG_UP)
    with scanner_of(secured, honest, thief, Proxy(secured, "shown-last", forges=False)) as client:
        client.put(Key(17, 0, "shown"), b"in doubt")
        secured.run("cert", "revoke", "shown")
        assert len(thief.ids) == 1
        assert_stores(secured, client, "shown")


def test_nor_does_one_that_was_idle_while_the_proxy_was_replaced(secured: Cluster) -> None:
    thief = Proxy(secured, "replaced", forges=True)
    with scanner_of(secured, thief) as client:
        client.put(Key(17, 0, "replaced"), b"seen")
        thief.close()
        secured.run("cert", "revoke", "replaced")
        successor = Proxy(secured, "successor", forges=False, port=thief.port)
        assert_stores(secured, client, "replaced")
        assert len(successor.ids) >= PUTS


def test_a_write_in_doubt_keeps_its_id_on_another_connection(secured: Cluster) -> None:
    first, second = (Proxy(secured, name, forges=False) for name in ["kept-1", "kept-2"])
    first.fate_of = in_turn(Fate.HANG_UP)
    with scanner_of(secured, first, second) as client:
        client.put(Key(17, 0, "kept"), b"")
    assert first.ids and first.ids == second.ids


def test_refusals_cost_no_sessions(secured: Cluster) -> None:
    proxies = [Proxy(secured, name, forges=False) for name in ["busy-1", "busy-2"]]
    with scanner_of(secured, *proxies) as client:
        proxies[1].is_open = True
        for time in range(PUTS):
            for proxy in proxies:
                proxy.fate_of = in_turn(Fate.REFUSE)
            client.put(Key(17, time, "refused"), b"")
    assert len({session for proxy in proxies for session, _ in proxy.ids}) == 1


def test_a_first_attempt_that_a_thief_has_foreseen_and_undone_is_not_confirmed(secured: Cluster) -> None:
    thief, key = Proxy(secured, "prophet", forges=False), Key(17, 1, "foreseen")

    def foresee(write: wire.Request) -> Fate:
        """Makes the very write first, as if it had guessed its id, and deletes its record."""
        thief.machine.call("Put", key=key, value=b"scanned", id=id_after(write, 0), wants_revision=True)
        thief.machine.call("Delete", key=key)
        return Fate.PASS

    honest = Proxy(secured, "prophet-honest", forges=False)
    honest.fate_of = foresee
    with scanner_of(secured, honest) as client, pytest.raises(OutcomeUnknown):
        client.put(key, b"scanned")
