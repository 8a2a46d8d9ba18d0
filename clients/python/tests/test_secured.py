"""A cluster with TLS. The gateway asks the store as a machine, so nothing but its own checks hold a caller back."""

import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import grpc
import pytest
from cluster import PATIENCE_S, Cluster, rightlink, until
from grpc import StatusCode
from plain import REFUSED, Plain, failure, plain, refused_as
from taps import LossyRelay

from rightlink import Client, Denied, Incomplete, Key, OutcomeUnknown, Refused
from rightlink import store_pb2 as pb

OWN, FOREIGN = Key(17, 1, "P"), Key(18, 1, "P")


@pytest.fixture(scope="module")
def secured() -> Iterator[Cluster]:
    with Cluster() as cluster:
        cluster.secure()
        cluster.client().put_many({OWN: b"own", FOREIGN: b"foreign"})
        yield cluster


def test_a_scanner_keeps_to_its_depots(secured: Cluster) -> None:
    tls = secured.issue("gate-4", "scanner:17")
    scanner = Client(secured.addresses, timeout=PATIENCE_S, tls=tls, cluster_id=secured.id)
    with pytest.raises(Incomplete) as raised:
        scanner.put_many({FOREIGN: b"changed", OWN: b"changed", Key(16, 1, "P"): b"changed"})
    assert [type(error) for error in raised.value.failures.values()] == [Denied, Denied]
    assert list(scanner.scan(Key(17), Key(18))) == [(OWN, b"changed")]
    with pytest.raises(Denied, match="gate-4"):
        next(scanner.scan(Key(17)))
    with pytest.raises(Denied):
        scanner.delete_range(Key(17), Key(19))
    assert secured.client().get(FOREIGN) == b"foreign"


@pytest.mark.parametrize(
    "role, method, fields",
    [
        ("scanner:17", "Get", {"key": FOREIGN}),
        ("scanner:17", "Put", {"key": FOREIGN}),
        ("scanner:17", "Delete", {"key": FOREIGN}),
        ("scanner:17", "Changes", {"start": Key(17), "end": Key(19)}),
        ("scanner:17", "Count", {"selection": {"depots": "17,19"}}),
        ("scanner:17", "Export", {"selection": {"since": 1}}),
        ("scanner:17", "Where", {"parcel": b"1Z9"}),
        ("scanner:17", "GetStamp", {"key": FOREIGN}),
        ("scanner:17", "Scan", {"start": Key(17), "end": Key(18) + b"\0"}),
        ("scanner:17", "Scan", {"end": Key(18), "reverse": True, "limit": 1}),
        ("reader", "Put", {"key": FOREIGN}),
        ("reader", "Delete", {"key": FOREIGN}),
    ],
)
def test_every_method_checks_the_role(secured: Cluster, role: str, method: str, fields: dict[str, Any]) -> None:
    caller = plain(secured.addresses[0], secured.issue("caller-" + "".join(filter(str.isalnum, role)), role), secured.id)
    denial = failure(lambda: list(caller.call(method, **fields)))
    assert denial == (StatusCode.PERMISSION_DENIED, REFUSED)
    assert secured.client().get(FOREIGN) == b"foreign"


def test_a_reader_cannot_hide_a_write_among_lookups(secured: Cluster) -> None:
    caller = plain(secured.addresses[0], secured.issue("planner", "reader"), secured.id)
    operations = [{"get": {"key": FOREIGN}}, {"delete": {"key": FOREIGN}}]
    found, denied = caller.call("Batch", operations=operations, deadline=caller.deadline(FOREIGN)).results
    assert (found.value, denied.failure.code) == (b"foreign", StatusCode.PERMISSION_DENIED.value[0])
    assert secured.client().get(FOREIGN) == b"foreign"


def test_an_id_holds_across_machines_but_not_across_identities(secured: Cluster) -> None:
    ann, bob, key = secured.issue("ann", "scanner:20"), secured.issue("bob", "scanner:20"), Key(20, 1, "P")
    stamp = plain(secured.addresses[0], ann, secured.id).call("GetStamp", key=key).stamp
    id = pb.WriteId(session=7, number=1, stamp=stamp, settled_below=1)
    for address, (tls, value) in zip(secured.addresses, [(ann, b"ann's"), (bob, b"bob's"), (ann, b"ann's")]):
        plain(address, tls, secured.id).call("Put", key=key, value=value, id=id)
    assert secured.client().get(key) == b"bob's"


def test_a_stranger_is_not_let_in(secured: Cluster, tmp_path: Path) -> None:
    assert secured.tls
    address, authority = secured.addresses[0], secured.tls / "ca.pem"
    rightlink("cert", "init", "--dir", tmp_path / "other")
    forged = Path(rightlink("cert", "issue", "eve", "--role", "admin", "--dir", tmp_path / "other").strip())
    shutil.copy(authority, forged)
    nameless = Plain(grpc.secure_channel(address, grpc.ssl_channel_credentials(authority.read_bytes())))
    for caller in [plain(address), nameless, plain(address, forged)]:
        assert failure(lambda: caller.call("Get", key=FOREIGN))[0] == StatusCode.UNAVAILABLE


def test_a_client_without_a_certificate_is_told_what_it_lacks(secured: Cluster) -> None:
    def is_told() -> bool:
        with pytest.raises(Refused) as raised:
            Client(secured.addresses, timeout=1).get(FOREIGN)
        return "this machine requires TLS" in str(raised.value)

    # On a busy machine the second may be over before any answer has come.
    until("a machine has answered", is_told)


def test_a_revoked_client_is_shut_out_until_its_files_are_replaced(secured: Cluster) -> None:
    tls = secured.issue("stolen", "reader")
    client = Client(secured.addresses, timeout=5, tls=tls, cluster_id=secured.id)
    assert client.get(FOREIGN) == b"foreign"
    secured.run("cert", "revoke", "stolen")
    with pytest.raises(Refused):
        until("it is shut out", lambda: client.get(FOREIGN) is None)
    shutil.copytree(secured.issue("successor", "reader"), tls, dirs_exist_ok=True)
    assert client.get(FOREIGN) == b"foreign"


def test_a_secured_client_outlasts_its_machine() -> None:
    with Cluster() as cluster:
        cluster.secure()
        client = cluster.client()
        client.put(OWN, b"before")
        cluster.kill_one(cluster.leader_of(OWN))
        client.put(OWN, b"after")
        assert client.get(OWN) == b"after"


@pytest.mark.parametrize("successor", ["gate", "gate-2"])
def test_a_write_in_doubt_is_sent_again_only_under_the_same_name(
    secured: Cluster, tmp_path: Path, successor: str
) -> None:
    """Each name has write ids of its own, so a retry under another would be a second write."""

    def install(name: str) -> None:
        shutil.copytree(secured.issue(name, "scanner:21"), tmp_path, dirs_exist_ok=True)

    failed = put_across_a_change(secured, Key(21, 1, successor), tmp_path, install, "gate", successor)
    assert failed is None if successor == "gate" else isinstance(failed, OutcomeUnknown)


@pytest.mark.parametrize(
    "before, after, is_confirmed",
    [
        ("scanner:22", "proxy:22", False),
        ("machine", "admin", False),
        ("proxy", "scanner:22", False),
        ("scanner:22", "admin", True),
        ("proxy:22", "machine", True),
        ("proxy:21-22", "proxy", True),
    ],
)
def test_a_write_in_doubt_is_not_sent_again_under_a_role_with_other_ids(
    secured: Cluster, tmp_path: Path, before: str, after: str, is_confirmed: bool
) -> None:
    """The ids of a proxy's or a machine's writes are taken as they come, and those of any other role belong to its name."""

    def install(role: str) -> None:
        host = ["--host", "127.0.0.1"] if role.startswith(("proxy", "machine")) else []
        # A copy of the authority does not know the name's earlier role.
        with tempfile.TemporaryDirectory() as authority:
            for file in "ca.pem", "ca-key.pem":
                shutil.copy(secured.dir / "certs" / file, authority)
            issued = rightlink("cert", "issue", "reissued", "--role", role, *host, "--dir", authority)
            shutil.copytree(issued.strip(), tmp_path, dirs_exist_ok=True)

    failed = put_across_a_change(secured, Key(22, 1, before), tmp_path, install, before, after)
    assert failed is None if is_confirmed else isinstance(failed, OutcomeUnknown)


def put_across_a_change(
    cluster: Cluster, key: Key, tls: Path, install: Callable[[str], object], before: str, after: str
) -> BaseException | None:
    """Loses a put's answer, overwrites its key and replaces the client's files. Returns how the put failed, if it did."""
    other, relay = cluster.client(), LossyRelay(cluster.proxy)
    install(before)
    client = Client(relay.address, timeout=PATIENCE_S, tls=tls, cluster_id=cluster.id)
    client.put(key, b"before")
    relay.lose_answers()
    with ThreadPoolExecutor() as pool:
        put = pool.submit(client.put, key, b"first")
        until("the put is stored", lambda: other.get(key) == b"first")
        other.put(key, b"second")
        install(after)
        # A client reads its files at most twice a second.
        time.sleep(1)
        relay.mend()
        failed = put.exception()
    assert other.get(key) == b"second", "the put was applied twice"
    client.put(key, b"after")
    return failed


def test_a_caller_that_was_given_no_id_is_refused(secured: Cluster) -> None:
    key = Key(17, 0, "astray")
    caller = plain(secured.addresses[0], secured.tls)
    assert failure(lambda: caller.call("Put", key=key, value=b"")) == (grpc.StatusCode.FAILED_PRECONDITION, refused_as("NAMES_NO_CLUSTER"))
    for addresses in [secured.addresses[:1], secured.addresses * 2]:
        with Client(addresses, timeout=PATIENCE_S, tls=secured.tls) as client:
            with pytest.raises(Refused, match="ID@HOST:PORT") as refusal:
                client.put(key, b"")
            assert str(secured.id) not in str(refusal.value)
    with Client(f"{secured.id}@{','.join(secured.addresses)}", timeout=PATIENCE_S, tls=secured.tls) as client:
        assert client.get(key) is None
