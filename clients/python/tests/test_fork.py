"""A forked child works, or says why it cannot."""

import multiprocessing
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import PATIENCE_S, Cluster

from rightlink import Client, Invalid, Key
from rightlink._shield import shielded

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")


def exit_code_of(work: Callable[[], None]) -> int | None:
    child = multiprocessing.get_context("fork").Process(target=work)
    child.start()
    child.join(PATIENCE_S)
    child.kill()
    return child.exitcode


def test_workers_are_served_beside_their_parents_calls_and_open_scan(
    shared: Cluster, client: Client, capfd: pytest.CaptureFixture[str]
) -> None:
    records = {Key(1, micros, "p"): b"x" * 60_000 for micros in range(60)}
    client.put_many(records)
    scan, stop = client.scan(), threading.Event()
    key, value = next(scan)

    def read() -> None:
        while not stop.is_set():
            assert client.get(key) == value

    def work() -> None:
        with shared.client() as own:
            assert own.get(key) == value

    with ThreadPoolExecutor() as pool:
        readers = [pool.submit(read) for _ in range(4)]
        codes = [exit_code_of(work) for _ in range(8)]
        stop.set()
    assert codes == [0] * 8 and [reader.exception() for reader in readers] == [None] * 4
    assert dict([(key, value), *scan]) == records
    # A crash is rare, but gRPC says this at every fork that could cause one.
    assert "skipping fork() handlers" not in capfd.readouterr().err


def test_a_child_is_refused_if_a_call_outlasted_the_wait_for_it(shared: Cluster, client: Client) -> None:
    begun, end = threading.Event(), threading.Event()

    def hang() -> None:
        begun.set()
        end.wait()

    def work() -> None:
        with pytest.raises(Invalid, match="fork.*spawn"):
            shared.client()
        with pytest.raises(Invalid, match="fork.*spawn"):
            client.put(b"key", b"value")
        client.close()

    threading.Thread(target=shielded, args=[hang]).start()
    begun.wait()
    code = exit_code_of(work)
    end.set()
    assert code == 0 and client.get(b"key") is None
