"""Every client meets every fault of cases.txt with every call, and the records must then agree with what it has said.

A client joins with a *driver*, and a line in `DRIVERS`. That is a program which is given the cluster's address and a timeout in
seconds, and any certificate's directory in RIGHTLINK_TLS and table in RIGHTLINK_TABLE. It keeps one client, reads `CALL HEX_KEY VALUE`, and
answers each with a line that begins with one of the table's endings. After `done` comes the value that a read has found, and after
any other ending whatever explains it. A `scan` is of that key alone, and a `put_many` has that one record. A
`consistent_export` opens a snapshot of the key, reads it there, and releases the snapshot. An `atomic` puts the key, and checks
that the key with `-left` added has no record.
"""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import datetime, timezone
from functools import partial
from itertools import product
from pathlib import Path

import pytest
from cluster import PATIENCE_S, PROGRAM, Cluster, insist, until
from wiretap import Fate, Wiretap, in_turn

from rightlink import Key, Refused

HERE = Path(__file__).parent
DRIVERS = {
    "rust": [PROGRAM.parent / "examples/driver"],
    "python": [sys.executable, HERE / "driver.py", "blocking"],
    "asyncio": [sys.executable, HERE / "driver.py", "asyncio"],
}
(_, *CALLS), *ROWS = (line.split() for line in (HERE / "cases.txt").read_text().splitlines() if line and line[0] != "#")
READS = {"get", "scan", "consistent_export"}
# It stands in for the default table, which takes no atomic writes.
ATOMIC_TABLE = "moves"
# The timeout of the calls that must run out of time.
SHORT_S = 4
# A client doubts a connection that has been idle for less than this, and a leader has missed its followers.
QUIET_S = 3


class Caller:
    """One client's process, which makes one call on a key of its own."""

    def __init__(self, number, client, call):
        self.client, self.call, self.tap = client, call, None
        # In a table of bytes, the slash ends its partition.
        self.key = Key(17, datetime.now(timezone.utc), f"p/{number}")
        # What the key has, unless the call changes that. Whoever else writes it sets `overwritten`.
        self.before, self.overwritten = None if call == "put_if_absent" else b"old", None

    def start(self, stack, address, timeout_s, tls, table):
        command, env = [*DRIVERS[self.client], address, str(timeout_s)], os.environ | ({"RIGHTLINK_TLS": str(tls)} if tls else {})
        env |= {} if table == "default" else {"RIGHTLINK_TABLE": table}
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=env)
        stack.enter_context(self._process)
        stack.callback(self._process.kill)

    def ask(self, call, key):
        print(call, key.hex(), "new", file=self._process.stdin, flush=True)
        return self._process.stdout.readline().split()

    def may_have(self, ending):
        """Returns the values that the key may have after a call that has ended so."""
        after = self.before if self.call in READS else None if self.call == "delete" else b"new"
        return {self.overwritten} if self.overwritten else {"done": {after}, "unknown": {self.before, after}}.get(ending, {self.before})


class Stage:
    """A cluster and its callers. A fault is a generator of this, which yields once while they make their calls."""

    def __init__(self, cluster, stack):
        self.cluster, self._stack, self.table = cluster, stack, "default"
        cluster.run("table", "create", ATOMIC_TABLE, "--key", "timed", "--atomic")
        self.callers = [Caller(number, *pair) for number, pair in enumerate(product(DRIVERS, CALLS))]

    def table_of(self, caller: Caller) -> str:
        return ATOMIC_TABLE if (caller.call, self.table) == ("atomic", "default") else self.table

    def store(self):
        with self.cluster.client() as client:
            for table in {self.table_of(caller) for caller in self.callers}:
                insist(client.table(table), {it.key: it.before for it in self.callers if it.before and self.table_of(it) == table})

    def create_table(self) -> None:
        self.table = "loads"
        self.cluster.run("table", "create", self.table, "--key", "bytes", "--atomic")

    def connect(self, hosts=None, *, timeout_s=PATIENCE_S, tls=None, taps=False, proof=None):
        """Stores the records and starts the callers. Each has read its own key, or `proof`, when this returns."""
        self.store()
        for caller in self.callers:
            caller.tap = Wiretap(self.cluster.proxy) if taps else None
            given = [caller.tap.address] if taps else hosts or self.cluster.addresses
            caller.start(self._stack, f"{self.cluster.id}@{','.join(given)}", timeout_s, tls, self.table_of(caller))
        for caller in self.callers:
            until("a caller is served", lambda caller=caller: caller.ask("get", proof or caller.key)[0] == "done")

    def kill_all(self):
        for node in range(3):
            self.cluster.kill_one(node)


FAULTS: dict[str, Callable[[Stage], Iterator[None]]] = {}


def fault(function):
    FAULTS[function.__name__.replace("_", "-")] = function
    return function


@fault
def none(stage):
    stage.connect()
    yield


@fault
def leader_killed(stage):
    stage.connect()
    stage.cluster.kill_one(stage.cluster.leader_of(stage.callers[0].key))
    yield


@fault
def leader_frozen(stage):
    stage.connect()
    stage.cluster.send_signal(leader := stage.cluster.leader_of(stage.callers[0].key), signal.SIGSTOP)
    yield
    stage.cluster.send_signal(leader, signal.SIGCONT)


@fault
def all_restarting(stage):
    stage.connect()
    stage.kill_all()
    with ThreadPoolExecutor() as threads:
        healing = threads.submit(stage.cluster.heal)
        yield
    healing.result()


def proxy_struck(stage, how):
    """The callers use the first proxy, since the way to the second opens only later."""
    first, second = stage.cluster.start_proxy(), Wiretap(stage.cluster.start_proxy())
    second.is_open = False
    stage.connect([first, second.address])
    second.is_open = True
    stage.cluster.proxies[first].send_signal(how)
    yield


FAULTS |= {"proxy-killed": partial(proxy_struck, how=signal.SIGKILL), "proxy-frozen": partial(proxy_struck, how=signal.SIGSTOP)}


@fault
def recovered(stage):
    stage.connect()
    stage.cluster.lose_two_disks_and_recover()
    stage.cluster.heal()
    stage.store()
    yield


@fault
def answer_lost(stage):
    stage.connect(taps=True)
    with stage.cluster.client() as other:

        def overwrite(caller, _):
            if not caller.overwritten:
                caller.overwritten = b"overwritten"
                insist(other.table(stage.table_of(caller)), {caller.key: caller.overwritten})

        for caller in stage.callers:
            caller.tap.fate_of, caller.tap.after_write = in_turn(Fate.HANG_UP), partial(overwrite, caller)
        yield
    assert all(len(caller.tap.writes) > 1 for caller in stage.callers if caller.call not in READS)


@fault
def always_busy(stage):
    """A client stops retrying as long before its deadline as two of its slowest answers took. The relay's first are slow, so
    that a pause of this computer's leaves no last attempt unanswered."""
    stage.connect(taps=True, timeout_s=2 * SHORT_S)
    slow_until = time.monotonic() + 1

    def refuse(_):
        time.sleep(max(0, slow_until - time.monotonic()))
        return Fate.REFUSE

    for caller in stage.callers:
        caller.tap.fate_of = refuse
    yield


@fault
def busy_at_first(stage):
    stage.connect(taps=True)
    for caller in stage.callers:
        caller.tap.fate_of = in_turn(*[Fate.REFUSE] * 3)
    yield


def writes_meet(stage, fate, restarts=False):
    stage.connect(taps=True, timeout_s=SHORT_S)
    for caller in stage.callers:
        caller.tap.fate_of = lambda _: fate
    began = time.monotonic()
    yield
    if fate is not Fate.HOLD:
        return
    time.sleep(max(0, began + SHORT_S - time.monotonic()))
    if restarts:
        stage.kill_all()
        stage.cluster.heal()
    with stage.cluster.client() as client:
        for caller in stage.callers:
            other = client.table(stage.table_of(caller))
            # A late `put_if_absent` could do harm only where there is no record.
            caller.overwritten = caller.before and b"overwritten"
            insist(other, {caller.key: caller.overwritten}) if caller.overwritten else other.delete(caller.key)
            answers = caller.tap.deliver_held()
            assert (bool(answers), other.get(caller.key)) == (caller.call not in READS, caller.overwritten)


FAULTS |= {
    "answers-never-come": partial(writes_meet, fate=Fate.MUTE),
    "writes-held": partial(writes_meet, fate=Fate.HOLD),
    "writes-held-over-a-restart": partial(writes_meet, fate=Fate.HOLD, restarts=True),
}


@fault
def majority_killed(stage):
    stage.connect()
    for node in (0, 1):
        stage.cluster.kill_one(node)
    # Until a leader has missed its followers, a write to it is rightly unknown.
    with stage.cluster.client() as client, pytest.raises(Refused):
        until("the range is refused", lambda: client.get(b"absent"))
    time.sleep(QUIET_S)
    yield
    stage.cluster.heal()


@fault
def all_killed(stage):
    stage.connect(timeout_s=SHORT_S)
    stage.kill_all()
    time.sleep(QUIET_S)
    yield
    stage.cluster.heal()


@fault
def all_frozen_while_idle(stage):
    stage.connect(timeout_s=SHORT_S)
    for node in range(3):
        stage.cluster.send_signal(node, signal.SIGSTOP)
    time.sleep(QUIET_S)
    yield
    for node in range(3):
        stage.cluster.send_signal(node, signal.SIGCONT)


@fault
def another_cluster(stage):
    stage.connect(taps=True, timeout_s=SHORT_S)
    with Cluster(1) as other:
        other.up()
        for caller in stage.callers:
            caller.tap.upstream = other.addresses[0]
        stage.cluster.proxies[stage.cluster.proxy].kill()
        time.sleep(QUIET_S)
        yield
        assert other.run("count") == "0\n"


@fault
def rolled_back(stage):
    stage.store()
    with stage.cluster.rolled_back_afterwards():
        stage.connect()
    yield


@fault
def role_of_a_reader(stage):
    stage.connect(tls=stage.cluster.issue("planner", "reader"))
    yield


@fault
def key_too_long(stage):
    stage.connect()
    keys = [caller.key for caller in stage.callers]
    for caller in stage.callers:
        caller.key = Key.of(caller.key + b"x" * 2000)
    yield
    for caller, key in zip(stage.callers, keys, strict=True):
        caller.key = key


@fault
def key_expired(stage):
    stage.cluster.run("set", "retention", "30d", "--depots", 17, "--yes")
    stage.cluster.run("table", "set", ATOMIC_TABLE, "--retention", "30d", "--yes")
    for caller in stage.callers:
        caller.key, caller.before = Key(17, datetime(2000, 1, 1, tzinfo=timezone.utc), caller.key.parcel), None
    stage.connect()
    yield


@fault
def key_taken(stage):
    for caller in stage.callers:
        caller.before = b"old"
    stage.connect()
    yield


@fault
def table_over_a_restart(stage: Stage) -> Iterator[None]:
    stage.create_table()
    yield from all_restarting(stage)
    assert stage.cluster.run("count") == "0\n"


@fault
def table_behind_a_proxy(stage: Stage) -> Iterator[None]:
    stage.create_table()
    yield from busy_at_first(stage)
    assert stage.cluster.run("count") == "0\n"


@fault
def table_made_again(stage: Stage) -> Iterator[None]:
    stage.create_table()
    stage.connect()
    stage.cluster.run("table", "drop", stage.table, "--yes")
    stage.create_table()
    stage.store()
    yield


@fault
def role_of_other_keys(stage: Stage) -> Iterator[None]:
    stage.create_table()
    stage.connect(tls=stage.cluster.issue("loader", "app:loads/own*=write"), proof=b"own")
    yield


@pytest.mark.parametrize("row", ROWS, ids=lambda row: row[0])
def test_every_call_of_every_client_ends_as_the_table_says(row):
    name, *endings = row
    expected = dict(zip(CALLS, endings, strict=True))
    with Cluster() as cluster, ExitStack() as stack:
        cluster.secure() if name.startswith("role") else cluster.up()
        stage = Stage(cluster, stack)
        next(steps := FAULTS[name](stage))
        with ThreadPoolExecutor(len(stage.callers)) as threads:
            answers = list(threads.map(lambda caller: caller.ask(caller.call, caller.key), stage.callers))
        wrong = {}
        for caller, answer in zip(stage.callers, answers, strict=True):
            found = [caller.before.decode()] if caller.before and caller.call in READS else []
            if answer[:1] != [expected[caller.call]] or (answer[0] == "done" and answer[1:] != found):
                wrong[caller.client, caller.call] = " ".join(answer)
        assert not wrong

        next(steps, None)
        with cluster.client() as client:
            for caller in stage.callers:
                table = client.table(stage.table_of(caller))
                assert table.get(caller.key) in caller.may_have(expected[caller.call]), (caller.client, caller.call)
