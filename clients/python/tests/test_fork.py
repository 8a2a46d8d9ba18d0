"""A forked child works, under a session of its own, and leaves its parent's calls alone."""

import asyncio
import gc
import multiprocessing
import shutil
import subprocess
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster import PATIENCE_S, Cluster, insist, until
from wiretap import Fate, Wiretap, for_value, value_of

from rightlink import AsyncClient, Client, Invalid, Key, RolledBack

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")


def exit_code_of(work: Callable[[], object]) -> int | None:
    child = multiprocessing.get_context("fork").Process(target=work)
    child.start()
    child.join(PATIENCE_S)
    child.kill()
    return child.exitcode


def test_workers_are_served_beside_their_parents_calls_and_open_scan(shared: Cluster, client: Client) -> None:
    records = {Key(1, micros, "p"): b"x" * 60_000 for micros in range(60)}
    client.put_many(records)
    scan, stop = client.scan(), threading.Event()
    key, value = next(scan)

    def read() -> None:
        while not stop.is_set():
            assert client.get(key) == value

    def work() -> None:
        with shared.client() as own:
            assert own.get(key) == client.get(key) == value
        with pytest.raises(Invalid, match="across a fork"):
            list(scan)
        client.close()
        gc.collect()

    with ThreadPoolExecutor() as pool:
        readers = [pool.submit(read) for _ in range(4)]
        codes = [exit_code_of(work) for _ in range(8)]
        stop.set()
    assert codes == [0] * 8 and [reader.exception() for reader in readers] == [None] * 4
    assert dict([(key, value), *scan]) == records


# Only after Python's own fork can a child start threads.
@pytest.mark.parametrize("fork, each", [("os.fork", "ThreadPoolExecutor(8).map"), ("ctypes.PyDLL(None).fork", "map")])
def test_no_thread_of_a_child_repeats_its_parents_ids(shared: Cluster, fork: str, each: str) -> None:
    tap = Wiretap(shared.proxy)
    program = f"""
import ctypes, os
from concurrent.futures import ThreadPoolExecutor
from rightlink import Client, Key
client, keys = Client({tap.address!r}, timeout={PATIENCE_S}), [Key(2, micros, "p") for micros in range(8)]
client.put_many(dict.fromkeys(keys, b"parent"))
if (child := {fork}()) == 0:
    list({each}(client.put, keys, [b"child"] * 8))
    os._exit(0)
os.waitpid(child, 0)
client.put(keys[0], b"parent")
assert client.get_many(keys) == [b"parent"] + [b"child"] * 7
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=PATIENCE_S)
    parents, childs = ({write.write_id.session for write in tap.writes if value_of(write) == who} for who in (b"parent", b"child"))
    assert len(parents) == len(childs) == 1 and parents != childs


def test_a_fork_neither_waits_for_a_call_nor_disturbs_it(shared: Cluster) -> None:
    tap, key = Wiretap(shared.proxy), Key(3, 1, "p")
    tap.fate_of = for_value(b"parent", Fate.HOLD)
    with Client(tap.address, timeout=PATIENCE_S) as client, ThreadPoolExecutor() as threads:
        put = threads.submit(client.put, key, b"parent")
        until("the put is on its way", lambda: tap.writes)
        assert exit_code_of(lambda: client.put(key, b"child")) == 0
        assert client.get(key) == b"child" and not put.done()
        tap.fate_of = lambda _: Fate.PASS
        put.result()
        assert client.get(key) == b"parent"


def test_an_async_client_serves_its_parent_across_a_fork_and_refuses_the_child(shared: Cluster) -> None:
    async def main() -> None:
        def work() -> None:
            with pytest.raises(Invalid, match="across a fork"):
                client.get(b"absent").send(None)

        async with AsyncClient(shared.addresses, timeout=PATIENCE_S) as client:
            lookups = asyncio.gather(*(client.get(b"absent") for _ in range(100)))
            await asyncio.sleep(0)
            assert exit_code_of(work) == 0
            assert await lookups == [None] * 100

    asyncio.run(main())


def test_a_child_looks_up_a_name_although_its_parent_was_making_its_first_lookup(shared: Cluster) -> None:
    """That is when the C library holds its locks longest. If forks did not wait for lookups, one run in about 25 would fail."""
    named = ",".join(shared.addresses).replace("127.0.0.1", "localhost")
    program = f"""
import asyncio, os, sys, time
from rightlink import AsyncClient, Client
def work():
    try:
        Client({named!r}, timeout={PATIENCE_S}).get(b"key")
        os._exit(0)
    finally:
        os._exit(1)
async def main():
    (call := AsyncClient({named!r}).get(b"key")).send(None)
    time.sleep(float(sys.argv[1]))
    children = [os.fork() or work() for _ in range(3)]
    os._exit(any([os.waitpid(child, 0)[1] for child in children]))
asyncio.run(main())
"""
    for run in range(100):
        subprocess.run([sys.executable, "-W", "ignore", "-c", program, str(run % 20 * 50e-6)], check=True)


def test_a_child_knows_the_machines_that_its_parent_has_learnt(cluster: Cluster) -> None:
    """Bug 783."""
    with Client(cluster.addresses[0]) as client:
        insist(client, {Key(1, 1, "p"): b"parent"})
        cluster.kill_one(0)
        assert exit_code_of(lambda: insist(client, {Key(1, 1, "p"): b"child"})) == 0


def test_a_child_is_refused_what_has_been_rolled_back_since_its_parent_wrote(cluster: Cluster) -> None:
    """Bug 783."""
    with cluster.client() as client:
        with cluster.rolled_back_afterwards():
            insist(client, {Key(1, 1, "p"): b"lost"})

        def read() -> None:
            with pytest.raises(RolledBack):
                client.get(Key(1, 1, "p"))

        assert exit_code_of(read) == 0


def test_a_child_has_the_certificate_whose_files_it_cannot_read(tmp_path: Path) -> None:
    """Bug 783."""
    with Cluster() as cluster:
        cluster.secure()
        shutil.copytree(str(cluster.tls), tmp_path / "tls")
        with Client(cluster.addresses, tls=tmp_path / "tls", cluster_id=cluster.id) as client:
            shutil.rmtree(tmp_path / "tls")
            assert exit_code_of(lambda: insist(client, {Key(1, 1, "p"): b"child"})) == 0
