"""A caller that has seen a write is refused by a group which has lost it, although every gateway has forgotten it too."""

import os
import shutil
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import pytest
from cluster import Cluster
from grpc import StatusCode
from plain import REFUSED, failure, plain

from rightlink import Client, Key, RolledBack
from rightlink._receipts import MAX_GROUPS, Receipts, Span, split


def receipt(group: int, term: int, index: int, recovery: int = 0) -> bytes:
    return b"".join(n.to_bytes(size, "big") for n, size in [(group, 4), (term, 8), (index, 8), (recovery, 2)])


def test_callers_that_saw_a_write_are_refused_after_a_rollback(cluster: Cluster, tmp_path: Path) -> None:
    nodes, cluster_id = range(3), cluster.json("status")["cluster"]
    cluster.run("put", "k", "old")
    for node in nodes:
        cluster.kill_one(node)
    shutil.copytree(cluster.dir, tmp_path, dirs_exist_ok=True)
    cluster.heal()
    with cluster.client() as client:
        client.put(b"lost", b"new")
        seen = plain(cluster.addresses[0]).call("Get", key=b"lost").receipt
        for node in nodes:
            cluster.kill_one(node)
            shutil.rmtree(cluster.dir / f"node-{node}")
        shutil.copytree(tmp_path, cluster.dir, dirs_exist_ok=True)
        for mark in Path(f"/dev/shm/rightlink-{os.geteuid()}").glob(f"{cluster_id}-*.mark"):
            mark.unlink()
        cluster.heal()

        with pytest.raises(RolledBack):
            client.put(b"k", b"later")
        reads: list[Callable[[], object]] = [lambda: client.get(b"lost"), lambda: list(client.scan(b"l", b"m"))]
        for read in reads:
            # Once other groups have answered, this one's receipt is presented only after its answer has raised a doubt.
            for group in range(100, 110):
                client._machines.receipts.keep(receipt(group, 1, 1), b"")
            with pytest.raises(RolledBack):
                read()

    caller = plain(cluster.addresses[1])
    assert failure(lambda: caller.call("Get", key=b"k", receipts=seen)) == (StatusCode.DATA_LOSS, REFUSED)
    assert failure(lambda: caller.call("Get", key=b"k", receipts=seen[1:])) == (StatusCode.INVALID_ARGUMENT, REFUSED)
    assert caller.call("Get", key=b"k").value == b"old"


def test_every_kind_of_read_gives_receipts_and_checks_them(cluster: Cluster, tmp_path: Path) -> None:
    nodes, cluster_id, key = range(3), cluster.json("status")["cluster"], Key(17, 1_790_000_000_000_000, "1Z9")
    reads: list[Callable[[Client], object]] = [
        lambda client: client.where("1Z9").scans,
        lambda client: list(client.export()),
        lambda client: client.count(),
        lambda client: [record for update in client.changes() for record in update.records],
    ]
    cluster.run("set", "parcel-index", "on")
    for node in nodes:
        cluster.kill_one(node)
    shutil.copytree(cluster.dir, tmp_path, dirs_exist_ok=True)
    cluster.heal()
    with ExitStack() as clients:
        writers, readers = ([clients.enter_context(cluster.client()) for _ in reads] for _ in range(2))
        for read, writer, reader in zip(reads, writers, readers, strict=True):
            writer.put(key, b"belt 4")
            assert read(reader)
        for node in nodes:
            cluster.kill_one(node)
            shutil.rmtree(cluster.dir / f"node-{node}")
        shutil.copytree(tmp_path, cluster.dir, dirs_exist_ok=True)
        for mark in Path(f"/dev/shm/rightlink-{os.geteuid()}").glob(f"{cluster_id}-*.mark"):
            mark.unlink()
        cluster.heal()

        for read, writer, reader in zip(reads, writers, readers, strict=True):
            # Only a doubt makes it present the receipt that matters.
            for group in range(100, 120):
                writer._machines.receipts.keep(receipt(group, 1, 1), b"", (b"", b"\xff"))
            with pytest.raises(RolledBack):
                read(writer)
            with pytest.raises(RolledBack):
                reader.get(key)
    cluster.run("set", "parcel-index", "off")


def test_a_groups_receipt_is_presented_for_its_former_keys_however_many_others_have_answered() -> None:
    receipts, seen = Receipts(), receipt(1, 9, 50)
    receipts.keep(seen, b"", (b"k", b"k"))
    for group in range(2, 100):
        receipts.keep(receipt(group, 1, 1), b"", (b"other", b"other"))
    assert seen in receipts.to_present((b"k", b"k")) and seen not in receipts.to_present((b"other", b"other"))


@pytest.mark.parametrize("read", [lambda it: it.get(b"k"), lambda it: list(it.scan(b"k", b"l")), lambda it: it.count()])
def test_a_read_presents_the_receipts_of_any_number_of_former_groups_once_for_each_date(
    client: Client, monkeypatch: pytest.MonkeyPatch, read: Callable[[Client], object]
) -> None:
    receipts, overdue, presented = client._machines.receipts, Receipts.overdue, list[bytes]()

    def with_later_date(self: Receipts, given: bytes, shown: bytes, keys: Span | None) -> list[bytes]:
        """Dates the answers as those of a group that has taken keys after a rollback."""
        presented.append(shown)
        return overdue(self, b"".join(each[:4] + b"\xff" * 4 + each[8:] for each in split(given)), shown, keys)

    client.put(b"k", b"v")
    formers = {receipt(group, 1, 1) for group in range(100, 160)}
    for former in formers:
        receipts.keep(former, b"", (b"a", b"z"))
    monkeypatch.setattr(Receipts, "overdue", with_later_date)
    assert read(client) and formers <= set(split(b"".join(presented)))
    presented.clear()
    assert read(client) and len(set(presented) - {b""}) == 1
    client.delete(b"k")


def test_a_receipt_of_format_8_is_behind_every_date() -> None:
    receipts, keys, undated = Receipts(), (b"a", b"z"), receipt(1, 2**64 - 7, 5)
    receipts.keep(undated, b"", keys)
    assert receipts.overdue(receipt(2, 2**64 - 9, 5), undated, keys) == []
    assert receipts.overdue(receipt(2, 101 << 32, 1 << 48), b"", keys) == [undated[:4]]


def test_an_earlier_leaders_receipt_is_kept_until_its_group_has_accepted_it() -> None:
    receipts, old, new = Receipts(), receipt(1, 9, 50), receipt(1, 2, 60)
    receipts.keep(old, b"")
    receipts.keep(receipt(1, 9, 40), b"")
    assert (receipts.owed(new, b""), receipts.owed(new, old)) == (old, b"")
    receipts.keep(new, b"")
    assert receipts.to_present() == old + new
    receipts.keep(new, old + new)
    assert receipts.to_present() == new


def test_the_stalest_group_is_forgotten_but_not_the_latest_recovery() -> None:
    receipts, told = Receipts(), receipt(0, 1, 1, recovery=3)
    receipts.keep(told, b"")
    for group in range(1, MAX_GROUPS + 1):
        receipts.keep(receipt(group, 1, 1), b"")
    assert not receipts.owed(receipt(0, 2, 2), b"") and receipts.owed(receipt(1, 2, 2), b"")
    assert receipts.to_present().startswith(told)
