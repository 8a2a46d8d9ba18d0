"""Feeds, counts and exports neither hang nor crowd each other out. Their failover is in the table of tests/known-issues/fixed."""

import asyncio
import signal
from collections.abc import Callable

import pytest
from cluster import PATIENCE_S, Cluster

from rightlink import AsyncClient, Client, Invalid, Key, Refused

FEEDS = range(250)


def test_hundreds_of_feeds_are_all_served(shared: Cluster) -> None:
    def blocking(client: Client) -> None:
        feeds = [client.changes(Key(depot), Key(depot + 1), follow=True) for depot in FEEDS]
        assert all(next(feed).cursor for feed in feeds) and client.get(b"absent") is None

    async def awaited(client: AsyncClient) -> None:
        feeds = [client.changes(Key(depot), Key(depot + 1), follow=True) for depot in FEEDS]
        assert all([(await anext(feed)).cursor for feed in feeds]) and await client.get(b"absent") is None

    async def main() -> None:
        with shared.client() as client:
            await asyncio.wait_for(asyncio.to_thread(blocking, client), PATIENCE_S)
        async with AsyncClient(shared.addresses, timeout=PATIENCE_S) as other:
            await asyncio.wait_for(awaited(other), PATIENCE_S)

    asyncio.run(main())


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_read_that_nobody_answers_is_refused_and_an_iterator_goes_on_afterwards(fault: signal.Signals) -> None:
    records = {Key(1, micros, "P"): b"v" for micros in range(100)}
    with Cluster(1) as cluster:
        cluster.up()
        cluster.client().put_many(records)
        with Client(cluster.addresses, timeout=3) as client:
            export, feed, follower = client.export(), client.changes(), client.changes(follow=True)
            cluster.kill_one(0) if fault == signal.SIGKILL else cluster.send_signal(0, fault)
            reads: list[Callable[[], object]] = [client.count, export.__next__, feed.__next__, follower.__next__]
            for read in reads:
                with pytest.raises(Refused):
                    read()
            cluster.heal() if fault == signal.SIGKILL else cluster.send_signal(0, signal.SIGCONT)
            assert {key: value for update in feed for key, value, _ in update.records} == dict(export) == records


def test_a_feed_raises_a_lasting_failure_each_time(client: Client) -> None:
    feed = client.changes(cursor=bytes(15 << 20))
    for _ in range(2):
        with pytest.raises(Invalid, match="the cursor is damaged"):
            next(feed)
