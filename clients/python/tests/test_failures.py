"""Machines die and freeze under the package's calls."""

import itertools
import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from cluster import PATIENCE_S, Cluster, insist, until
from grpc import StatusCode
from plain import REFUSED, failure, plain
from taps import Taps

from rightlink import Client, Key, OutcomeUnknown, Refused


def test_a_retry_through_another_machine_does_not_undo_a_newer_write(cluster: Cluster) -> None:
    """Rule 8: the first put loses its answer, a second is acknowledged, the leaf splits, the first comes again."""
    key, first = Key(1, 500, "P"), b"the first value"
    proxies = [cluster.start_proxy() for _ in range(2)]
    taps, other = Taps(proxies, bait=first), cluster.client()
    with Client(taps.addresses, timeout=PATIENCE_S) as client, ThreadPoolExecutor() as threads:
        put = threads.submit(client.put, key, first)
        until("the first put is applied", lambda: other.get(key) == first)
        other.put(key, b"the second value")
        other.put_many({Key(1, time, "neighbour"): b"" for time in range(1000)})
        until("the leaf has split", lambda: cluster.json("check")["leaves"] > 10)
        assert taps.caught is not None and not put.done()
        cluster.proxies[proxies[taps.caught]].kill()
        taps.release()
        put.result()
    assert len(taps.sightings) > 1, "the put was sent to a second machine"
    assert other.get(key) == b"the second value"


def test_no_write_is_lost_or_repeated_while_machines_die_and_freeze(cluster: Cluster) -> None:
    """Each record is overwritten as soon as it shows. One that was applied again would go back to its first value."""
    stop, depots = threading.Event(), range(1, 7)
    written: dict[int, list[Key]] = {depot: [] for depot in depots}
    writers = {depot: cluster.client() for depot in depots}

    def work(depot: int) -> None:
        overwriter, times = cluster.client(), itertools.count()
        with ThreadPoolExecutor(1) as thread:
            while not stop.is_set():
                keys = [Key(depot, next(times), "P") for _ in range(20)]
                write, shown = thread.submit(insist, writers[depot], dict.fromkeys(keys, b"first")), False
                while not shown:
                    was_acknowledged = write.done() and write.result() is None
                    with suppress(Refused):
                        shown = all(overwriter.get_many(keys))
                        assert shown or not was_acknowledged, "an acknowledged write is missing"
                insist(overwriter, dict.fromkeys(keys, b"second"))
                write.result()
                written[depot] += keys

    with ThreadPoolExecutor(len(depots)) as threads:
        workers = [threads.submit(work, depot) for depot in depots]

        def await_progress() -> None:
            before = {depot: len(keys) for depot, keys in written.items()}
            for depot, worker in zip(depots, workers):
                until("every depot wrote some more", lambda: len(written[depot]) >= before[depot] + 100 or worker.done())

        try:
            await_progress()
            for depot, freezes in zip(depots, itertools.cycle([False, True])):
                victim = cluster.leader_of(Key(depot, 1 << 40))
                if freezes:
                    cluster.send_signal(victim, signal.SIGSTOP)
                    await_progress()
                    cluster.send_signal(victim, signal.SIGCONT)
                else:
                    cluster.kill_one(victim)
                await_progress()
                cluster.heal()
        finally:
            stop.set()
        for worker in workers:
            worker.result()
    assert list(cluster.client().scan()) == [(key, b"second") for depot in depots for key in written[depot]]


@pytest.mark.parametrize("reverse, fault", [(False, signal.SIGKILL), (True, signal.SIGSTOP)])
def test_a_scan_carries_on_through_another_machine(cluster: Cluster, reverse: bool, fault: signal.Signals) -> None:
    client = cluster.client()
    records = {Key(1, time, "P"): os.urandom(65_536) for time in range(600)}
    insist(client, records)
    scan = client.scan(reverse=reverse, limit=590)
    rows = list(itertools.islice(scan, 10))
    cluster.send_signal(cluster.leader_of(Key(1, 300)), fault)
    assert rows + list(scan) == sorted(records.items(), reverse=reverse)[:590]


def test_without_a_majority_calls_are_refused_and_a_scan_keeps_its_place(cluster: Cluster) -> None:
    client, key = cluster.client(), Key(2, 1, "refused")
    records = {Key(1, time, "P"): bytes(65_536) for time in range(600)}
    insist(client, records)
    survivor = cluster.leader_of(min(records))
    caller = plain(cluster.addresses[survivor])
    scan, pages, deadline = client.scan(), caller.call("Scan"), caller.deadline(key)
    rows, last_page = [next(scan)], next(pages)
    for node in {0, 1, 2} - {survivor}:
        cluster.kill_one(node)

    with pytest.raises(Refused):
        rows.extend(scan)
    arrived = [last_page]
    code, trailers = failure(lambda: arrived.extend(pages))
    cut_off = REFUSED | {"rightlink-cause": "MAY_BE_CUT_OFF"}
    stopped_at = trailers.pop("rightlink-cursor-bin")
    assert (code, trailers) == (StatusCode.UNAVAILABLE, cut_off)
    # Empty pages are not sent, so it may have stopped beyond the last page's cursor, but not beyond a record.
    assert stopped_at >= arrived[-1].cursor
    assert [row.key for page in arrived for row in page.rows] == [each for each in records if each < stopped_at]
    assert failure(lambda: caller.call("Put", key=key, deadline=deadline)) == (StatusCode.UNAVAILABLE, cut_off)
    with pytest.raises(Refused, match="Nothing was changed"):
        Client(cluster.addresses, timeout=5).put(key, b"")

    cluster.heal()
    assert rows + list(scan) == list(records.items())


def test_a_write_is_unknown_only_if_it_may_have_been_sent(cluster: Cluster) -> None:
    key, value = Key(1, 1, "P"), b"its answer is lost"
    taps = Taps([cluster.proxy], bait=value)
    with pytest.raises(OutcomeUnknown):
        Client(taps.addresses, timeout=8).put(key, value)
    until("it shows that the write was made", lambda: cluster.client().get(key) == value)

    for node in range(3):
        cluster.kill_one(node)
    with pytest.raises(Refused, match="no machine could be reached"):
        Client(cluster.addresses, timeout=1).put(key, value)


def test_a_call_leaves_a_frozen_machine_without_waiting_for_its_deadline(cluster: Cluster) -> None:
    client, key = Client(cluster.addresses, timeout=3 * PATIENCE_S), Key(1, 1, "P")
    client.put(key, b"value")
    cluster.send_signal(cluster.leader_of(key), signal.SIGSTOP)
    with ThreadPoolExecutor() as threads:
        assert threads.submit(client.get, key).result(PATIENCE_S) == b"value"
