"""A forked child works, or says why it cannot."""

import gc
import multiprocessing
import socket
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import PATIENCE_S, Cluster

from rightlink import Client, Invalid, Key, Refused
from rightlink._fork import between_forks, require_unspoilt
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


def test_a_fork_does_not_wait_for_the_measuring_of_a_hung_machines_link() -> None:
    with socket.create_server(("127.0.0.1", 0)) as hung, Client(f"127.0.0.1:{hung.getsockname()[1]}", timeout=0.5) as client:
        with pytest.raises(Refused):
            client.get(b"key")
        waits = []
        for _ in range(3):
            time.sleep(0.3)
            began = time.monotonic()
            assert exit_code_of(require_unspoilt) == 0
            waits.append(time.monotonic() - began)
        assert min(waits) < 1


def test_a_call_may_end_while_the_garbage_collector_interrupts_a_look_at_the_calls() -> None:
    class Call:
        """Lasts until it is collected."""

        def __init__(self) -> None:
            self.cycle, self.steps = self, (steps := threading.Barrier(2))
            self.thread = threading.Thread(target=between_forks, args=[lambda: [steps.wait(), steps.wait()]], daemon=True)
            self.thread.start()
            steps.wait()

        def __del__(self) -> None:
            self.steps.wait()
            self.thread.join()

    thresholds = gc.get_threshold()
    try:
        for allocations in range(5):
            gc.collect()
            gc.set_threshold(0)
            for _ in range(50):
                Call()
            # Python would otherwise reuse a dictionary, and not collect.
            held: list[object] = [{} for _ in range(100)]
            gc.set_threshold(gc.get_count()[0] + allocations)
            require_unspoilt()
            held.clear()
    finally:
        gc.set_threshold(*thresholds)
        gc.collect()
