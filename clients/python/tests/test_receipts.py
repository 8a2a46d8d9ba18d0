"""A caller that has seen a write is refused by a group which has lost it, although every gateway has forgotten it too."""

from collections.abc import Callable
from contextlib import ExitStack

import pytest
from cluster import Cluster
from grpc import StatusCode
from plain import REFUSED, failure, plain

from rightlink import Client, Key, RolledBack


def test_callers_that_saw_a_write_are_refused_after_a_rollback(cluster: Cluster) -> None:
    cluster.run("put", "k", "old")
    with cluster.client() as client:
        with cluster.rolled_back_afterwards():
            client.put(b"lost", b"new")
            seen = plain(cluster.addresses[0]).call("Get", key=b"lost").receipt

        with pytest.raises(RolledBack):
            client.put(b"k", b"later")
        reads: list[Callable[[], object]] = [lambda: client.get(b"lost"), lambda: list(client.scan(b"l", b"m"))]
        for read in reads:
            with pytest.raises(RolledBack):
                read()

    caller = plain(cluster.addresses[1])
    assert failure(lambda: caller.call("Get", key=b"k", receipts=seen)) == (StatusCode.DATA_LOSS, REFUSED)
    assert failure(lambda: caller.call("Get", key=b"k", receipts=seen[1:])) == (StatusCode.INVALID_ARGUMENT, REFUSED)
    assert caller.call("Get", key=b"k").value == b"old"


def test_every_kind_of_read_gives_receipts_and_checks_them(cluster: Cluster) -> None:
    key = Key(17, 1_790_000_000_000_000, "1Z9")
    reads: list[Callable[[Client], object]] = [
        lambda client: client.where("1Z9").scans,
        lambda client: list(client.export()),
        lambda client: client.count(),
        lambda client: [record for update in client.changes() for record in update.records],
    ]
    cluster.run("set", "parcel-index", "on")
    with ExitStack() as clients:
        writers, readers = ([clients.enter_context(cluster.client()) for _ in reads] for _ in range(2))
        with cluster.rolled_back_afterwards():
            for read, writer, reader in zip(reads, writers, readers, strict=True):
                writer.put(key, b"belt 4")
                assert read(reader)

        for read, writer, reader in zip(reads, writers, readers, strict=True):
            with pytest.raises(RolledBack):
                read(writer)
            with pytest.raises(RolledBack):
                reader.get(key)
    cluster.run("set", "parcel-index", "off")
