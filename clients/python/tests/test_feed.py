"""The change feed."""

import signal
from collections.abc import Iterable
from datetime import datetime, timedelta, timezone

import pytest
from cluster import Cluster, rightlink

from rightlink import Client, Invalid, Key, StaleCursor, Update


def apply(updates: Iterable[Update], copy: dict[Key, bytes]) -> bytes:
    for update in updates:
        assert not update.held_back
        for key in [key for key in copy if any(keys.covers(key) for keys in update.replaced)]:
            del copy[key]
        copy.update((key, value) for key, value, _ in update.records)
    return update.cursor


def test_a_reader_ends_with_an_exact_copy(client: Client, cluster: Cluster) -> None:
    client.put_many({Key(1, time, "P"): b"x" * 1000 for time in range(100, 1100)})
    copy: dict[Key, bytes] = {}
    cursor = apply(client.changes(Key(1), Key(2)), copy)
    revision = client.put(Key(1, 5, "late"), b"late")
    updates = list(client.changes(Key(1), Key(2), cursor=cursor))
    assert [record for update in updates for record in update.records] == [(Key(1, 5, "late"), b"late", revision)]
    client.delete(Key(1, 500, "P"))
    apply(client.changes(Key(1), Key(2), cursor=cursor), copy)
    assert len(copy) == 1000
    assert copy == dict(client.scan(Key(1), Key(2)))
    with pytest.raises(Invalid, match="damaged"):
        next(client.changes(Key(1), Key(2), cursor=cursor[:-1]))
    with cluster.client() as other, pytest.raises(StaleCursor):
        next(other.changes(Key(1), Key(2), cursor=cursor))


def test_a_reader_that_dies_after_emptying_a_range_is_sent_it_again(cluster: Cluster) -> None:
    with cluster.client() as client:
        client.put_many({Key(1, time, "P"): b"v" for time in range(10)})
        copy: dict[Key, bytes] = {}
        before = stored = apply(client.changes(Key(1), Key(2)), copy)
        client.delete(Key(1, 5, "P"))
        assert [key for update in client.changes(Key(1), Key(2), cursor=stored) for key in update.deleted] == [Key(1, 5, "P")]
        # After a range delete, and more deletes than a group keeps notes of, a leader has only the leaf to go by.
        client.delete_many(Key(2, time, "P" * 1000) for time in range(3000))
        rightlink("delete", "--from", "1", "--to", "1/2", "--yes", *cluster.reach())
        for update in client.changes(Key(1), Key(2), cursor=stored):
            if update.records:
                break
            stored = update.cursor
        assert len(update.records) == 7
        assert stored != before, "the cursor claims records that the reader is about to drop"
        apply([update._replace(records=[])], copy)
        apply(client.changes(Key(1), Key(2), cursor=stored), copy)
        assert copy == dict(client.scan(Key(1), Key(2)))


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_follower_outlasts_its_machine(cluster: Cluster, fault: signal.Signals) -> None:
    with cluster.client() as client:
        records = (record for update in client.changes(follow=True) for record in update.records)
        for time in range(10, 0, -1):
            if time == 5:
                cluster.send_signal(cluster.leader_of(Key(1)), fault)
            revision = client.put(Key(1, time, "P"), b"v")
            assert next(records) == (Key(1, time, "P"), b"v", revision)


def test_a_feed_of_some_depots_begins_now_and_says_up_to_when_it_is_complete(client: Client) -> None:
    client.put_many({Key(depot, 1, "P"): b"old" for depot in (1, 2, 3)})
    *_, first = client.changes(depots=[1, 3], from_now=True)
    assert not first.records
    client.put_many({Key(depot, 2, "P"): b"new" for depot in (1, 2, 3)})
    written = datetime.now(timezone.utc)
    updates = list(client.changes(depots=[1, 3], cursor=first.cursor, from_now=True))
    assert sorted(key for update in updates for key, _, _ in update.records) == [Key(1, 2, "P"), Key(3, 2, "P")]
    complete_to = updates[-1].complete_to
    assert complete_to is not None and written - timedelta(seconds=1) <= complete_to <= datetime.now(timezone.utc)
    with pytest.raises(Invalid, match="another range"):
        list(client.changes(depots=[1], cursor=first.cursor))
