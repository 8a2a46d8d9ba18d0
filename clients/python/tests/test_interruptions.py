"""A call is interrupted by a signal's handler, or by another thread that closes the client."""

import ctypes
import itertools
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from types import FrameType
from typing import Any

import pytest
from cluster import PATIENCE_S, Cluster, until
from taps import Taps
from wiretap import Fate, Wiretap, for_value, value_of

from rightlink import Client, Incomplete, Key, OutcomeUnknown, Refused, Selection

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


class Interruption(BaseException):
    """Stands for whatever a signal's handler raises."""


def records_of(depot: int) -> dict[Key, bytes]:
    """Returns enough records for several pages."""
    return {Key(depot, micros, "P"): bytes(60_000) for micros in range(20)}


@contextmanager
def interrupting_every(seconds: float, may_strike: Callable[[], object]) -> Iterator[None]:
    def interrupt(*_: Any) -> None:
        if may_strike():
            raise Interruption

    before = signal.signal(signal.SIGALRM, interrupt)
    signal.setitimer(signal.ITIMER_REAL, seconds, seconds)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, before)


@pytest.mark.parametrize("kind", ["scan", "export", "changes"])
def test_an_iterator_keeps_its_place_when_a_signal_ends_its_wait(shared: Cluster, client: Client, kind: str) -> None:
    records, proxy = records_of(1), shared.proxies[shared.proxy]
    client.put_many(records)
    own, items, armed = Client(shared.proxy, timeout=PATIENCE_S), list[Any](), list[bool]()
    iterator = own.export(Selection(depots=[1])) if kind == "export" else getattr(own, kind)(Key(1), Key(2))
    # The others read ahead, and might then have nothing to wait for.
    items.extend(itertools.islice(iterator, kind == "scan"))
    proxy.send_signal(signal.SIGSTOP)
    with interrupting_every(0.05, lambda: armed and armed.pop()):
        for _ in range(3):
            with suppress(Interruption):
                armed.append(True)
                items.extend(iterator)
    proxy.send_signal(signal.SIGCONT)
    items.extend(iterator)
    rows = [record for update in items for record in update.records] if kind == "changes" else items
    assert sorted(row[0] for row in rows) == list(records) and not armed


@pytest.mark.parametrize("kind", ["scan", "changes"])
def test_an_iterator_keeps_its_place_wherever_it_is_interrupted(client: Client, kind: str) -> None:
    """Python runs a signal's handler as a function begins or a built-in one returns. Each such moment is tried in turn."""
    records = records_of(2)
    client.put_many(records)
    made, items = list[Iterator[Any]](), list[Any]()

    def read() -> None:
        made.clear()
        items.clear()
        made.append(getattr(client, kind)(Key(2), Key(3)))
        items.extend(made[0])

    checked = 0
    for _ in interruptions_of(read, fewest_moments=5):
        if made and items:
            items.extend(made[0])
            rows = [record for update in items for record in update.records] if kind == "changes" else items
            assert sorted(row[0] for row in rows) == list(records)
            checked += 1
    assert checked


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
    assert moment > 5


def test_a_signal_ends_a_loop_in_c_over_pages_that_come_quickly(client: Client) -> None:
    client.put_many({Key(9, micros, "P"): bytes(60_000) for micros in range(200)})
    scan, rows = client.scan(Key(9), Key(10)), list[object]()
    with pytest.raises(Interruption), interrupting_every(PATIENCE_S, lambda: True):
        # This runs no Python code, which would look for signals itself.
        rows.extend(itertools.chain(map(getattr(ctypes.CDLL(None), "raise"), [signal.SIGALRM.value]), scan))
    assert len(rows) < 10


def test_closing_a_client_leaves_a_write_in_flight_unknown_and_refuses_later_calls(shared: Cluster) -> None:
    key, value = Key(3, 1, "P"), b"its answer is held back"
    client = Client(Taps([shared.proxy], bait=value).addresses, timeout=PATIENCE_S)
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


def test_the_next_write_shuts_out_one_that_was_interrupted_anywhere(shared: Cluster) -> None:
    key, tap = Key(5, 1, "P"), Wiretap(shared.proxy)
    with Client(tap.address, timeout=PATIENCE_S) as client:
        client.put(key, b"first")
        for _ in interruptions_of(lambda: client.put(key, b"interrupted"), fewest_moments=5):
            client.put(key, b"next")
            assert (id := tap.writes[-1].write_id).settled_below == id.number
            assert client.get(key) == b"next"


def test_a_signal_ends_a_write_which_the_next_shuts_out_and_that_of_another_thread_goes_on(shared: Cluster) -> None:
    key, others_key, tap = Key(7, 1, "P"), Key(7, 2, "P"), Wiretap(shared.proxy)

    def interrupt_put(client: Client) -> None:
        tap.writes.clear()
        armed = [True]
        with pytest.raises(Interruption):
            with interrupting_every(0.01, lambda: b"interrupted" in map(value_of, tap.writes) and armed and armed.pop()):
                client.put(key, b"interrupted")

    with Client(tap.address, timeout=PATIENCE_S) as client, ThreadPoolExecutor() as threads:
        tap.fate_of = for_value(b"interrupted", Fate.HOLD)
        interrupt_put(client)
        client.put(key, b"next")
        assert {answer.HasField("failure") for answer in tap.deliver_held()} == {True}
        assert client.get(key) == b"next"

        tap.fate_of = lambda write: Fate.PASS if value_of(write) == b"next" else Fate.HOLD
        other = threads.submit(client.put, others_key, b"patient")
        until("the other put is on its way", lambda: value_of(tap.writes[-1]) == b"patient")
        interrupt_put(client)
        # Bug 772. Until the other put has ended, no id can shut the interrupted one out, so only other keys are written.
        following = threads.submit(client.put, key, b"next")
        client.put(Key(7, 3, "P"), b"next")
        assert not wait([following], timeout=0.3).done
        tap.fate_of = lambda _: Fate.PASS
        assert other.result() and following.result()
        tap.deliver_held()
        assert client.get_many([key, others_key]) == [b"next", b"patient"]


def test_a_signals_handler_writes_the_key_of_the_call_that_it_has_interrupted(shared: Cluster) -> None:
    """Bug 866."""
    key, tap = Key(7, 4, "P"), Wiretap(shared.proxy)
    tap.fate_of, armed = for_value(b"interrupted", Fate.HOLD), [True]

    def put_last() -> int:
        tap.fate_of = lambda _: Fate.PASS
        return client.put(key, b"last")

    with Client(tap.address, timeout=PATIENCE_S) as client:
        with pytest.raises(Interruption), interrupting_every(0.01, lambda: tap.writes and armed and armed.pop() and put_last()):
            client.put(key, b"interrupted")
        tap.deliver_held()
        assert client.get(key) == b"last"


def test_closing_a_client_tells_what_became_of_each_of_many_writes(shared: Cluster, client: Client) -> None:
    records, tap = {Key(8, micros, "P"): b"v" for micros in range(5000)}, Wiretap(shared.proxy)
    tap.fate_of = lambda write: Fate.PASS if write.write_id.number <= 10 else Fate.MUTE
    own = Client(tap.address, timeout=PATIENCE_S)
    with ThreadPoolExecutor() as threads:
        many = threads.submit(own.put_many, records)
        until("some puts are unanswered", lambda: client.count(Selection(depots=[8])) > 20)
        own.close()
        assert isinstance(error := many.exception(), Incomplete)
    stored = dict(client.scan(Key(8), Key(9)))
    refused = {key for key, each in error.failures.items() if isinstance(each, Refused)}
    assert refused and not refused & stored.keys() and records.keys() - error.failures.keys() <= stored.keys()


def test_ctrl_c_ends_a_program_whose_calls_would_wait_for_long() -> None:
    program = """
import threading
from rightlink import Client
client = Client("127.0.0.1:1", timeout=480)
for _ in range(4):
    threading.Thread(target=client.get, args=[b"key"], daemon=True).start()
try:
    print(flush=True)
    client.put_many({b"key": b"value"})
except KeyboardInterrupt:
    print("interrupted")
"""
    pipes: dict[str, Any] = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    handling = "import signal; signal.signal(signal.SIGINT, signal.default_int_handler)"
    with subprocess.Popen([sys.executable, "-c", handling + program], **pipes) as child:
        assert child.stdout and child.stdout.readline()
        time.sleep(0.2)
        child.send_signal(signal.SIGINT)
        assert child.communicate(timeout=PATIENCE_S) == ("interrupted\n", "") and child.returncode == 0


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
