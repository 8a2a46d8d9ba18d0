"""A call is interrupted by a signal's handler, or by another thread that closes the client."""

import gc
import itertools
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from types import FrameType
from typing import Any

import pytest
from cluster import PATIENCE_S, Cluster, until
from sessions import identify
from taps import Taps

from rightlink import Client, Invalid, Key, OutcomeUnknown, Refused, _blocking_io, _pages, _scan
from rightlink import store_pb2 as pb
from rightlink._session import Session

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


class Interruption(BaseException):
    """Stands for whatever a signal's handler raises."""


def records_of(depot: int) -> dict[Key, bytes]:
    """Returns enough records for several pages."""
    return {Key(depot, time, "P"): bytes(60_000) for time in range(20)}


@pytest.mark.parametrize("fault", ["a page is lost in an interruption", "the stream ends early"])
def test_a_scan_is_complete_only_when_its_pages_say_so(client: Client, fault: str) -> None:
    records = records_of(1)
    client.put_many(records)

    def spoil(stream: Iterator[pb.ScanResponse]) -> Iterator[pb.ScanResponse]:
        yield next(stream, pb.ScanResponse())
        if next(stream, None) and "interruption" in fault:
            raise Interruption

    for machine in client._machines._all:
        machine.scan = lambda rest, patience, scan=machine.scan: spoil(scan(rest, patience))  # type: ignore[misc]
    scan, rows = client.scan(Key(1), Key(2)), []
    for _ in records:
        with suppress(Interruption):
            for row in scan:
                rows.append(row)
    assert [key for key, _ in rows] == list(records)


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_a_scan_keeps_its_place_wherever_it_is_interrupted(client: Client) -> None:
    """Python runs a signal's handler as a function begins. Each such moment of a scan is tried in turn."""
    records = records_of(2)
    client.put_many(records)
    moment = calls = 0

    def interrupt(frame: FrameType, *_: Any) -> None:
        nonlocal calls
        if frame.f_back and frame.f_back.f_code.co_filename in (_scan.__file__, _pages.__file__, _blocking_io.__file__):
            calls += 1
            if calls == moment:
                raise Interruption

    while moment <= calls:
        moment, calls = moment + 1, 0
        scan, rows = client.scan(Key(2), Key(3), limit=18), []
        sys.settrace(interrupt)
        with suppress(Interruption):
            for row in scan:
                rows.append(row)
        sys.settrace(None)
        assert [key for key, _ in rows + list(scan)] == list(records)[:18], f"interrupted at call {moment}"
    assert moment > 18


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_a_client_serves_every_thread_wherever_its_first_calls_were_interrupted(shared: Cluster) -> None:
    """The start of every function counts here, in whichever library it is."""
    key = Key(4, 1, "P")
    calls_left = 0

    def interrupt(*_: Any) -> None:
        nonlocal calls_left
        calls_left -= 1
        if calls_left == 0:
            raise Interruption

    def use(client: Client, scans: list[object]) -> None:
        client.put(key, b"value")
        scans.append(list(client.scan(Key(4), Key(5))))

    for moment in itertools.count(1):
        client, calls_left = shared.client(), moment
        scans: list[object] = []
        with suppress(Interruption):
            sys.settrace(interrupt)
            use(client, [])
            sys.settrace(None)
        sys.settrace(None)
        other = threading.Thread(target=use, args=(client, scans), daemon=True)
        other.start()
        other.join(PATIENCE_S)
        assert scans == [[(key, b"value")]], f"interrupted at call {moment}"
        client.close()
        if calls_left > 0:
            break
    assert moment > 20


def test_closing_a_client_leaves_a_write_in_flight_unknown_and_refuses_later_calls(shared: Cluster) -> None:
    key, value = Key(3, 1, "P"), b"its answer is held back"
    client = Client(Taps(shared.addresses, bait=value).addresses, timeout=PATIENCE_S)
    with ThreadPoolExecutor() as threads, shared.client() as reader:
        put = threads.submit(client.put, key, value)
        until("the put is applied", lambda: reader.get(key) == value)
        client.close()
        with pytest.raises(OutcomeUnknown):
            put.result()
    with pytest.raises(Refused, match="the client is closed"):
        client.put(key, b"too late")


def interruptions_of(work: Callable[[], object], fewest_moments: int = 20) -> Iterator[Interruption]:
    """Does `work` again and again, and interrupts it where each function begins and each built-in one returns."""
    moments_left = 0

    def interrupt(frame: FrameType, event: str, _: Any) -> None:
        nonlocal moments_left
        # Python 3.10 skips a coroutine's `finally` if this hook raises as it resumes, which no signal's handler can cause.
        if sys.version_info < (3, 11) and event == "call" and frame.f_lasti >= 0:
            return
        if event in ("call", "c_return"):
            moments_left -= 1
            if moments_left == 0:
                raise Interruption

    for moment in itertools.count(1):
        moments_left = moment
        try:
            sys.setprofile(interrupt)
            work()
            sys.setprofile(None)
        except Interruption as interruption:
            yield interruption
        if moments_left > 0:
            assert moment > fewest_moments
            return


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_the_next_write_shuts_out_one_that_was_interrupted_anywhere(client: Client) -> None:
    key = Key(5, 1, "P")
    ids: list[pb.WriteId] = []

    def note(request: pb.BatchRequest) -> pb.BatchRequest:
        ids.extend(operation.put.id for operation in request.operations if operation.put.value == b"next")
        return request

    for machine in client._machines._all:
        machine.batch = lambda request, patience, batch=machine.batch: batch(note(request), patience)  # type: ignore[misc]
    client.put(key, b"first")
    for _ in interruptions_of(lambda: client.put(key, b"interrupted")):
        client.put(key, b"next")
        assert ids[-1].settled_below == ids[-1].number
        assert client.get(key) == b"next"


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_any_thread_can_collect_what_an_interrupted_failure_leaves(client: Client) -> None:
    """A stream's error has a lock, which its finalizer takes on whichever thread the garbage collector runs."""

    def fail() -> None:
        with pytest.raises(Invalid):
            next(client.scan(bytes(5000)))

    fail()
    gc.disable()
    try:
        assert sum(1 for _ in interruptions_of(fail))
        collector = threading.Thread(target=gc.collect, daemon=True)
        collector.start()
        collector.join(PATIENCE_S)
    finally:
        gc.enable()
    assert not collector.is_alive()


def test_a_program_ends_although_a_finalizer_closes_a_client_with_a_scan_open(shared: Cluster, client: Client) -> None:
    client.put_many(records_of(6))
    program = f"""
from rightlink import Client, Key
def rows():
    with Client({shared.addresses!r}) as client:
        yield from client.scan(Key(6), Key(7))
half_read = rows()
next(half_read)
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=PATIENCE_S)


def test_an_interrupted_write_does_not_settle_that_of_another_thread() -> None:
    session = Session()
    numbers = session._numbers
    others: dict[int, bool] = {}

    class ContendedLock:
        """As soon as it is released, another thread takes the next number, for a write that stays in flight."""

        def __enter__(self) -> None:
            pass

        def __exit__(self, *_: object) -> None:
            # Operators call nothing, so they are not interrupted.
            numbers.unsettled |= {numbers.next}
            others[numbers.next] = True
            numbers.next += 1

    numbers.lock = ContendedLock()  # type: ignore[assignment]
    assert sum(1 for _ in interruptions_of(lambda: identify(session, pb.WriteId(), list), fewest_moments=5))
    assert others and numbers.unsettled == set(others)
