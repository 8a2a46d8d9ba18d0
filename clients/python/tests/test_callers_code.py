"""A caller's data is read once, and neither its code nor the package's runs beneath the native module."""

import asyncio
import gc
import pickle
import subprocess
import sys
from collections import UserDict
from collections.abc import Iterator
from types import FrameType

import pytest
from cluster import PATIENCE_S, Cluster, rightlink

from rightlink import AsyncClient, Client, Invalid, Key, Selection

PAGE_BYTES = 256 << 10


def test_put_many_keeps_each_key_with_its_value_while_the_mapping_changes(client: Client) -> None:
    """Bug 773."""

    class Latest(UserDict[bytes, bytes]):
        def __iter__(self) -> Iterator[bytes]:
            yield from list(self.data)
            oldest = next(iter(self.data))
            self.data[oldest] = self.data.pop(oldest)

    records: dict[bytes, bytes] = {Key(1, n, "p"): b"%d" % n for n in range(5)}
    client.put_many(Latest(records))
    assert dict(client.scan(Key(1), Key(2))) == records


def test_no_python_code_runs_beneath_a_native_call(client: Client) -> None:
    """Bug 781. It would abort an interpreter that is ending."""
    keys, beneath = [Key(2, n, "p") for n in range(2000)], list[str]()
    feed = client.changes(Key(2), Key(3))
    natives = list[object]()

    def watch(frame: FrameType, event: str, function: object) -> None:
        is_native = function is next or type(getattr(function, "__self__", None)).__module__ == "rightlink._native"
        if event == "call" and natives:
            beneath.append(frame.f_code.co_name)
        elif event == "c_call" and is_native:
            natives.append(function)
        elif event in ("c_return", "c_exception") and is_native:
            natives.pop()

    def on_collection(*_: object) -> None:
        pass

    gc.callbacks.append(on_collection)
    sys.setprofile(watch)
    try:
        client.put_many(UserDict(dict.fromkeys(keys, b"")))
        client.get_many(key for key in keys)
        client.delete_many(key for key in keys[:10])
        update = next(feed)
    finally:
        sys.setprofile(None)
        gc.callbacks.remove(on_collection)
    assert update.records and beneath == [] and gc.isenabled()


ENDS_DURING_A_COLLECTION = """
import _thread, gc, sys, threading, time, rightlink

class Lingering:
    def __del__(self, sleep=time.sleep):
        sleep(0.5)

def watch(frame, event, function):
    global is_beneath
    if type(getattr(function, "__self__", None)).__module__ == "rightlink._native":
        is_beneath = event == "c_call"

def on_collection(*_):
    if is_beneath and threading.get_ident() != main:
        begun.append(True)
        time.sleep(0.2)

def work():
    sys.setprofile(watch)
    while True:
        client.count_by_depot(rightlink.Selection(depots=[5]))

client, main, begun, is_beneath = rightlink.Client(sys.argv[1]), threading.get_ident(), [], False
sys.modules["lingering"] = Lingering()
gc.callbacks.append(on_collection)
gc.set_threshold(1)
{start}
for _ in range(200):
    if not begun:
        time.sleep(0.01)
"""


@pytest.mark.parametrize("start", ["threading.Thread(target=work, daemon=True).start()", "_thread.start_new_thread(work, ())"])
def test_a_program_ends_while_a_daemon_thread_collects_beneath_a_native_call(shared: Cluster, start: str) -> None:
    """Bugs 833 and 840."""
    program = ENDS_DURING_A_COLLECTION.format(start=start)
    subprocess.run([sys.executable, "-c", program, shared.address], check=True, timeout=PATIENCE_S)


ENDS_AS_GARBAGE_PILES_UP = """
import gc, os, threading, time, rightlink

class Piled:
    def __del__(self, exit=os._exit):
        exit(7)

class Slow:
    def __del__(self):
        is_collecting.set()
        while gc.get_threshold()[0]:
            time.sleep(0.001)
        time.sleep(0.5)

def leave(garbage):
    garbage.itself = garbage

def work():
    leave(Slow())
    gc.collect()
    threading.Event().wait()

is_collecting = threading.Event()
threading.Thread(target=work, daemon=True).start()
is_collecting.wait()
leave(Piled())
"""


def test_an_exit_does_not_wait_for_the_finalizers_of_what_has_piled_up_behind_a_collection() -> None:
    """Bug 840. The interpreter alone would not run them either."""
    subprocess.run([sys.executable, "-c", ENDS_AS_GARBAGE_PILES_UP], check=True, timeout=PATIENCE_S)


def test_other_tasks_get_a_turn_for_each_page_of_an_export(shared: Cluster, client: Client) -> None:
    """Bug 782."""
    client.put_many({Key(3, n, "p"): b"x" * 60_000 for n in range(200)})

    async def longest_run() -> int:
        turns = []
        async with AsyncClient(shared.address) as own:
            loop, turn = asyncio.get_running_loop(), [0]
            async for _ in own.export(Selection(depots=[3])):
                turns.append(turn[0])
                loop.call_soon(turn.__setitem__, 0, len(turns))
        return max(map(turns.count, turns))

    assert asyncio.run(longest_run()) * 60_000 <= PAGE_BYTES + 60_000


def test_a_bad_id_fails_only_itself(shared: Cluster, client: Client) -> None:
    rightlink("set", "parcel-index", "on", "--cluster", shared.address)
    client.put(Key(4, 1, "good"), b"v")
    empty, good, long = client.where_many(["", "good", "x" * 2000])
    assert good == ([(Key(4, 1, "good"), b"v")], None, None) and "empty" in str(empty.gap) and "limit" in str(long.gap)
    with pytest.raises(Invalid, match="empty"):
        client.where("")


def test_the_command_reads_back_a_key_of_bytes_that_spells_a_scan(shared: Cluster, client: Client) -> None:
    """Bug 776."""
    rightlink("table", "create", "ids", "--key", "bytes", "--cluster", shared.address)
    table = client.table("ids")
    table.put_many({Key(17, 5, "p"): b"v", b"17/truck": b"v"})
    for key, _ in table.scan():
        assert rightlink("get", key, "--table", "ids", "--cluster", shared.address).strip() == "v"
        assert Key.parse(str(pickle.loads(pickle.dumps(key)))) == key
