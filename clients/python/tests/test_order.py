"""One client's writes of a key land in the order in which they began, whether or not it has heard of a cancellation (bug 839)."""

import asyncio
import sys
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from types import FrameType

import pytest
from cluster import PATIENCE_S, Cluster, until
from wiretap import Fate, Wiretap, for_value, value_of

from rightlink import AsyncClient, Client, Key, Refused

Write = Callable[[AsyncClient, Key], Awaitable[object]]
WRITES: list[Write] = [
    lambda own, key: own.put(key, b"cancelled"),
    lambda own, key: own.delete(key),
    lambda own, key: own.put_many({Key(20, time, "P"): b"cancelled" for time in range(500)} | {key: b"cancelled"}),
    lambda own, key: own.delete_range(Key(21), Key(22)),
]


async def beneath(layers: int, write: Callable[[], Awaitable[object]]) -> None:
    """Makes the write beneath so many tasks. Each passes a cancellation on in its next turn, as a `TaskGroup` does."""
    if layers == 0:
        await write()
        return
    task = asyncio.create_task(beneath(layers - 1, write))
    try:
        await asyncio.wait([task])
    finally:
        task.cancel()


async def finish_slowly(write: Awaitable[object]) -> None:
    """Awaits the write on an event loop whose every turn gives the cluster the time to answer."""
    loop = asyncio.get_running_loop()

    def dawdle() -> None:
        time.sleep(0.01)
        turns.append(loop.call_soon(dawdle))

    turns = [loop.call_soon(dawdle)]
    await write
    while len(asyncio.all_tasks()) > 1:
        await asyncio.sleep(0)
    turns[-1].cancel()


@pytest.mark.parametrize("layers", [2, 40])
@pytest.mark.parametrize("kind", range(len(WRITES)))
def test_a_write_that_has_begun_beneath_a_cancelled_task_does_not_replace_the_next(shared: Cluster, kind: int, layers: int) -> None:
    key, tap = Key(21, 100 * kind + layers, "P"), Wiretap(shared.proxy)
    tap.fate_of = lambda write: Fate.PASS if value_of(write) == b"next" else Fate.HOLD

    async def main() -> None:
        async with AsyncClient(tap.address, timeout=PATIENCE_S) as own:
            task = asyncio.create_task(beneath(layers, lambda: WRITES[kind](own, key)))
            while not tap.writes:
                await asyncio.sleep(0.001)
            task.cancel()
            await finish_slowly(own.put(key, b"next"))
            assert all((id := it.write_id).settled_below == id.number for it in tap.writes if value_of(it) == b"next")
            tap.deliver_held()
            assert await own.get(key) == b"next"

    asyncio.run(main())


@pytest.mark.parametrize("layers", [2, 5, 12])
def test_a_write_that_begins_while_its_cancellation_is_on_the_way_does_not_replace_the_next(shared: Cluster, layers: int) -> None:
    async def main() -> None:
        async with AsyncClient(shared.addresses, timeout=PATIENCE_S) as own:
            for started in range(1, layers + 1):
                await own.put(key := Key(22, 100 * layers + started, "P"), b"first")
                task = asyncio.create_task(beneath(layers, lambda: own.put(key, b"cancelled")))
                for _ in range(started):
                    await asyncio.sleep(0)
                task.cancel()
                await finish_slowly(own.put(key, b"next"))
                assert await own.get(key) == b"next", f"{started} tasks had started"

    asyncio.run(main())


def test_writes_of_a_key_get_their_revisions_in_order_although_some_in_between_are_cancelled(shared: Cluster) -> None:
    async def main() -> None:
        async with AsyncClient(shared.addresses, timeout=PATIENCE_S) as own:
            puts = [asyncio.create_task(own.put(Key(23, 1, "P"), b"%d" % n)) for n in range(61)]
            await asyncio.sleep(0)
            for put in puts[1::2]:
                put.cancel()
            revisions = await asyncio.gather(*puts[::2])
            assert revisions == sorted(set(revisions)) and await own.get(Key(23, 1, "P")) == b"60"

    asyncio.run(main())


def test_a_write_waits_for_another_threads_of_its_key_also_through_a_view_and_no_other_write_does(shared: Cluster) -> None:
    """Cancelling `asyncio.to_thread` leaves such a thread behind."""
    key, tap = Key(24, 1, "P"), Wiretap(shared.proxy)
    tap.fate_of = for_value(b"left behind", Fate.HOLD)
    with ThreadPoolExecutor() as threads, Client(tap.address, timeout=PATIENCE_S) as own:
        first = threads.submit(own.put, key, b"left behind")
        until("the put is on its way", lambda: tap.writes)
        second = threads.submit(own.table("default").put, key, b"next")
        own.put(Key(24, 2, "P"), b"another key")
        assert not wait([second], timeout=0.3).done
        tap.fate_of = lambda _: Fate.PASS
        assert first.result() < second.result()
        tap.deliver_held()
        assert own.get(key) == b"next"


def test_calls_of_one_write_wait_in_the_rust_client_which_sends_only_the_last_of_its_plain_puts(shared: Cluster) -> None:
    """Bug 868. There they also share the refusal of a range that is down."""
    key, tap = Key(25, 1, "P"), Wiretap(shared.proxy)
    tap.fate_of = for_value(b"0", Fate.HOLD)

    async def main() -> None:
        async with AsyncClient(tap.address, timeout=PATIENCE_S) as own:
            await own.get(key)
            puts = asyncio.gather(*[asyncio.create_task(own.put_many({key: b"%d" % n})) for n in range(50)])
            for _ in range(1000):
                await asyncio.sleep(0)
            tap.fate_of = lambda _: Fate.PASS
            await puts
            assert set(map(value_of, tap.writes)) == {b"0", b"1", b"49"} and await own.get(key) == b"49"

    asyncio.run(main())


def test_no_key_stays_blocked_after_a_signal_has_ended_the_count_of_turns(shared: Cluster) -> None:
    """Bug 867."""

    def interrupt(frame: FrameType, event: str, _: object) -> None:
        if event == "call" and frame.f_code.co_name == "_count_turn":
            raise KeyboardInterrupt

    async def connect() -> AsyncClient:
        return AsyncClient(shared.addresses, timeout=PATIENCE_S)

    with closing(asyncio.new_event_loop()) as loop:
        own, key = loop.run_until_complete(connect()), Key(26, 1, "P")
        first = loop.create_task(own.put(key, b"first"))
        sys.setprofile(interrupt)
        try:
            with pytest.raises(KeyboardInterrupt):
                loop.run_until_complete(first)
        finally:
            sys.setprofile(None)
        assert loop.run_until_complete(first) < loop.run_until_complete(own.put(key, b"next"))
        loop.run_until_complete(own.close())


def test_the_wait_for_earlier_writes_ends_with_the_timeout_or_with_the_client() -> None:
    async def main() -> None:
        async with AsyncClient("127.0.0.1:1", timeout=0.2) as own:
            earlier = own._core.put_many([(b"key", b"never ends"), (b"other key", b"")])
            assert earlier.poll(own._waiter._bell, 1 << 60) is None
            with pytest.raises(Refused, match="earlier writes of the same key"):
                await own.put(b"key", b"v")
            many = asyncio.create_task(own.put_many({b"key": b"v"}))
            await asyncio.sleep(0)
        with pytest.raises(Refused, match="closed"):
            await many

    asyncio.run(main())
