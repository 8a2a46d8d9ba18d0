"""The client for asyncio. It shares its rules with the blocking one, so these test its own way of calling and waiting."""

import asyncio
import gc
import os
import signal
from contextlib import suppress
from time import sleep

import pytest
from cluster import PATIENCE_S, Cluster, insist, until
from taps import Taps
from wiretap import Fate, Wiretap, for_value

from rightlink import AsyncClient, Client, ConditionFailed, Denied, Incomplete, Invalid, Key, OutcomeUnknown, Refused, Selection


def client_of(cluster: Cluster) -> AsyncClient:
    return AsyncClient(cluster.addresses, timeout=PATIENCE_S)


def test_both_clients_have_the_same_calls() -> None:
    blocking, awaited = ({name for name in dir(kind) if not name.startswith("_")} for kind in (Client, AsyncClient))
    assert blocking == awaited


def test_a_client_needs_a_running_loop(shared: Cluster) -> None:
    with pytest.raises(RuntimeError, match="inside the event loop"):
        client_of(shared)


def test_the_calls_give_the_answers_and_errors_of_the_blocking_client(shared: Cluster, client: Client) -> None:
    records = {Key(1, time, "P"): os.urandom(200) for time in range(3000)}
    key, depot = Key(2, 1, "P"), Selection(depots=[1])

    async def main() -> None:
        async with client_of(shared) as own:
            await own.put_many(records)
            assert await own.get_many([key, *records]) == [None, *records.values()]
            assert await asyncio.gather(*map(own.get, list(records)[:300])) == list(records.values())[:300]
            assert [row async for row in own.scan(Key(1), Key(2))] == list(records.items())
            assert [row async for row in own.export(depot)] == list(records.items())
            assert {row[0]: row[1] async for update in own.changes(Key(1), Key(2)) for row in update.records} == records
            assert await own.count(depot) == len(records)
            assert await own.count_by_hour(depot) == client.count_by_hour(depot)

            revision = await own.put(key, b"claimed", if_absent=True)
            assert await own.lookup(key) == client.lookup(key) == (b"claimed", revision)
            with pytest.raises(ConditionFailed):
                await own.put(key, b"again", if_absent=True)
            await own.delete(key, if_revision=revision)
            with pytest.raises(Invalid, match="index"):
                await own.where("P")
            with pytest.raises(Invalid):
                await anext(own.scan(bytes(5000)))
            with pytest.raises(Incomplete) as raised:
                await own.put_many({**records, key: bytes(70_000)})
            assert list(raised.value.failures) == [key] and await own.get(key) is None
            await own.delete_many(list(records)[:1000])
            await own.delete_range(Key(1, 2000), Key(2))
            assert [row async for row in own.scan(Key(1), Key(2))] == list(records.items())[1000:2000]

    asyncio.run(main())


def test_a_certificate_is_presented_and_its_role_holds() -> None:
    async def main(cluster: Cluster) -> None:
        tls = cluster.issue("gate", "scanner:17")
        async with AsyncClient(cluster.addresses, timeout=PATIENCE_S, tls=tls, cluster_id=cluster.needed_id) as own:
            await own.put(Key(17, 1, "P"), b"")
            with pytest.raises(Denied):
                await own.put(Key(18, 1, "P"), b"")

    with Cluster(1) as cluster:
        cluster.secure()
        asyncio.run(main(cluster))


def test_a_write_that_loses_its_machine_takes_effect_once(cluster: Cluster) -> None:
    key, first = Key(1, 1, "P"), b"the first value"
    proxies = [cluster.start_proxy() for _ in range(2)]
    taps, other = Taps(proxies, bait=first), cluster.client()

    async def main() -> None:
        async with AsyncClient(taps.addresses, timeout=PATIENCE_S) as own:
            put = asyncio.create_task(own.put(key, first))
            await asyncio.to_thread(until, "the first put is applied", lambda: other.get(key) == first)
            other.put(key, b"the second value")
            assert taps.caught is not None and not put.done()
            cluster.proxies[proxies[taps.caught]].kill()
            taps.release()
            await put

    asyncio.run(main())
    assert len(taps.sightings) > 1 and other.get(key) == b"the second value"


def test_a_scan_keeps_its_place_through_cancellations_and_a_frozen_machine(cluster: Cluster) -> None:
    records = {Key(1, time, "P"): os.urandom(65_536) for time in range(200)}
    insist(cluster.client(), records)

    async def main() -> None:
        async with client_of(cluster) as own:
            scan, cancelled = own.scan(), 0
            rows = [await anext(scan)]
            cluster.send_signal(cluster.leader_of(max(records)), signal.SIGSTOP)
            with suppress(StopAsyncIteration):
                while True:
                    step = asyncio.ensure_future(anext(scan))
                    for _ in range(len(rows) % 8):
                        await asyncio.sleep(0)
                    cancelled += step.cancel()
                    with suppress(asyncio.CancelledError):
                        rows.append(await step)
                    rows.append(await anext(scan))
            assert rows == list(records.items()) and cancelled

    asyncio.run(main())


def test_the_next_write_shuts_out_those_that_were_cancelled(shared: Cluster) -> None:
    records, tap = {Key(3, time, "P"): b"cancelled" for time in range(3000)}, Wiretap(shared.proxy)
    tap.fate_of = for_value(b"cancelled", Fate.HOLD)

    async def main() -> None:
        async with AsyncClient(tap.address, timeout=PATIENCE_S) as own:
            many = asyncio.create_task(own.put_many(records))
            await asyncio.to_thread(until, "several puts are on their way", lambda: len(tap.writes) > 10)
            many.cancel()
            with pytest.raises(asyncio.CancelledError):
                await many
            await own.put(key := Key(3, 0, "P"), b"next")
            assert (id := tap.writes[-1].write_id).settled_below == id.number > 10
            assert all(answer.HasField("failure") for answer in tap.deliver_held())
            assert [row async for row in own.scan(Key(3), Key(4))] == [(key, b"next")]

    asyncio.run(main())


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_a_write_shuts_out_one_whose_cancelled_task_has_yet_to_run(shared: Cluster, is_wrapped: bool) -> None:
    """Bug 828. Before Python 3.12, `wait_for` has a task of its own, which hears of the cancellation a turn later."""
    key, tap = Key(11, int(is_wrapped), "P"), Wiretap(shared.proxy)
    tap.fate_of = for_value(b"cancelled", Fate.HOLD)

    async def main() -> None:
        async with AsyncClient(tap.address, timeout=PATIENCE_S) as own:
            put = own.put(key, b"cancelled")
            task = asyncio.create_task(asyncio.wait_for(put, PATIENCE_S) if is_wrapped else put)
            await asyncio.to_thread(until, "the put is on its way", lambda: tap.writes)
            # This gives the client's own thread the time to send the next put before the cancelled task has run.
            asyncio.get_running_loop().call_soon(sleep, 0.1)
            task.cancel()
            await own.put(key, b"next")
            assert (id := tap.writes[-1].write_id).settled_below == id.number
            tap.deliver_held()
            assert await own.get(key) == b"next"

    asyncio.run(main())


def test_thousands_of_calls_are_served_at_once_and_cancelled_ones_leave_nothing(shared: Cluster) -> None:
    async def main() -> None:
        async with client_of(shared) as own:
            for steps in range(6):
                tasks = [asyncio.create_task(own.get(b"absent")) for _ in range(500)]
                for _ in range(steps):
                    await asyncio.sleep(0)
                for task in tasks:
                    task.cancel()
                await asyncio.wait(tasks)
            assert not any(await asyncio.gather(*(own.get(b"absent") for _ in range(10_000))))
            assert not own._waiter._waiting

    asyncio.run(main())


def test_a_client_that_is_dropped_or_closed_gives_back_its_thread_and_files(shared: Cluster) -> None:
    def held() -> list[int]:
        gc.collect()
        return [len(os.listdir(f"/proc/self/{kind}")) for kind in ("task", "fd")]

    async def main() -> None:
        before, closed = held(), [shared.client() for _ in range(20)]
        for client in closed:
            assert client.get(b"absent") is await client_of(shared).get(b"absent") is None
            client.close()
        until("they are given back", lambda: all(now <= then for now, then in zip(held(), before, strict=True)))

    asyncio.run(main())


def test_a_closed_client_ends_its_thread_although_a_view_and_an_iterator_are_left(shared: Cluster) -> None:
    """Bug 842."""
    before = set(os.listdir("/proc/self/task"))
    with shared.client() as own:
        view, scan = own.table("default"), own.scan()
        assert (started := set(os.listdir("/proc/self/task")) - before)
    until("its thread has ended", lambda: started.isdisjoint(os.listdir("/proc/self/task")))
    for call in (lambda: next(scan), lambda: view.get(b"k"), lambda: view.put(b"k", b"v"), lambda: view.put_many({b"k": b"v"})):
        with pytest.raises(Refused, match="closed"):
            call()


def test_two_tasks_cannot_wait_for_one_iterator() -> None:
    async def main() -> None:
        async with AsyncClient("127.0.0.1:1", timeout=PATIENCE_S) as own:
            first = asyncio.ensure_future(anext(feed := own.changes()))
            await asyncio.sleep(0)
            with pytest.raises(RuntimeError, match="already waiting"):
                await anext(feed)
        with pytest.raises(Refused, match="closed"):
            await first

    asyncio.run(main())


def test_closing_ends_other_tasks_calls_with_errors_and_cancels_none(shared: Cluster, client: Client) -> None:
    key, value = Key(4, 1, "P"), b"its answer is held back"

    async def follow(own: AsyncClient) -> None:
        async for _ in own.changes(Key(4), Key(5), follow=True):
            pass

    async def main() -> None:
        async with AsyncClient(Taps([shared.proxy], bait=value).addresses, timeout=PATIENCE_S) as own:
            feed, put = asyncio.create_task(follow(own)), asyncio.create_task(own.put(key, value))
            await asyncio.to_thread(until, "the put is applied", lambda: client.get(key) == value)
        with pytest.raises(OutcomeUnknown):
            await put
        with pytest.raises(Refused):
            await feed
        with pytest.raises(Refused, match="the client is closed"):
            await own.put(key, b"too late")

    asyncio.run(main())
