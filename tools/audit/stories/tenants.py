"""Tables that only a story writes. Each writer has keys of its own and lists every state of them, so that a copy can be dated."""

import itertools
import json
import random
import subprocess
import threading
from collections.abc import Iterator
from dataclasses import dataclass, field
from time import sleep

from rig import Rig, key, now

Records = dict[str, str]  # keys and values in hex
NEVER = 2**62
TABLES = {"trucks": "--key=bytes --atomic", "temps": "--key=timed --atomic", "notes": "--key=bytes"}
SERIES = 3001  # The recorded clients write elsewhere in the default table.


def create(r: Rig, table: str, flags: str) -> None:
    r.need(r.run("table", "create", table, *flags.split()).returncode == 0, f"the table {table} was not created")


def own_keys(table: str) -> list[str]:
    """The flags of a command for the writers' keys in this table."""
    return ["--hex", f"--table={table}"] + [f"--from={key(SERIES)}", f"--to={key(SERIES + 100)}"] * (table == "default")


def parse(lines: str) -> Records:
    return {line["key_hex"]: line["value_hex"] for line in map(json.loads, lines.splitlines())}


def as_lines(records: Records) -> str:
    return "".join(json.dumps({"key_hex": k, "value_hex": value}) + "\n" for k, value in records.items())


def scan(r: Rig, table: str, *flags: str) -> Records | None:
    done = r.run("scan", "--json", *own_keys(table), *flags, quiet=True)
    if done.returncode:
        r.say("scan", table, *flags, "->", done.returncode, done.stderr.strip()[-300:])
        return None
    r.counted["up/tenant ok"] += 1
    return parse(done.stdout)


@dataclass
class State:
    records: Records
    began: int
    ended: int = NEVER


@dataclass
class Writer:
    r: Rig
    table: str
    number: int
    size: int = 240
    states: list[State] = field(default_factory=lambda: [State({}, 0, 0)])

    def __post_init__(self) -> None:
        self.is_atomic, self.serials, start = "--atomic" in TABLES.get(self.table, ""), itertools.count(), now()
        if "bytes" in TABLES.get(self.table, ""):
            self.keys = [f"{self.number}/k{n:05}".encode().hex() for n in range(self.size)]
        else:
            self.keys = [key(SERIES + self.number, start + n, f"P{self.number}-{n}") for n in range(self.size)]

    def step(self) -> None:
        """Makes one write. Each may be repeated, since it gives the same state again."""
        records, value = dict(self.states[-1].records), f"{self.table}-{next(self.serials)}".encode().hex()
        chosen, draw, text = random.sample(self.keys, random.choice([2, 8, 40])), random.random(), ""
        if self.is_atomic:
            gone = chosen[: len(chosen) * 2 // 5]
            puts = dict.fromkeys(chosen[len(gone) :], value)
            steps = [{"delete": k} for k in gone] + [{"put": k, "value": value} for k in puts]
            words, text = ["atomic", "--hex"], "".join(json.dumps(step) + "\n" for step in steps)
        elif draw < 0.3:
            gone, puts = [], dict.fromkeys(chosen, value)
            words, text = ["import"], as_lines(puts)
        elif draw < 0.55:
            gone, puts, words = [], {chosen[0]: value}, ["put", "--hex", chosen[0], value]
        elif draw < 0.92:
            gone, puts, words = chosen[:1], {}, ["delete", "--hex", chosen[0]]
        else:
            gone, puts = self.keys[self.keys.index(chosen[0]) :][: len(chosen)], {}
            words = ["delete", "--hex", "--yes", f"--from={gone[0]}", f"--to={gone[-1]}00"]
        self.states.append(state := State({k: v for k, v in records.items() if k not in gone} | puts, now()))
        while (done := self.r.run(*words, f"--table={self.table}", input=text, quiet=True)).returncode:
            self.r.need(done.returncode > 2 and now() - state.began < 120_000_000, f"{words} is not served: {done.stderr}")
            sleep(0.2)
        state.ended = now()
        self.r.counted["put/tenant ok"] += 1

    def write(self, done: threading.Event) -> None:
        while not done.wait(0.1):
            self.step()

    def fault_of(self, found: Records, start: int, end: int, is_one_moment: bool = True) -> str:
        """Says why these are not its records as of some time between these two, if they are not."""
        own, states = {k: found[k] for k in self.keys if k in found}, list(self.states)
        first = max(n for n, state in enumerate(states) if state.ended < start or n == 0)
        possible = [state.records for state in states[first:] if state.began < end]
        if wrong := [k for k in self.keys if all(own.get(k) != records.get(k) for records in possible)]:
            return f"{self.table}: {wrong[0]} has {own.get(wrong[0])}, and not one of {[records.get(wrong[0]) for records in possible]}"
        if self.is_atomic and is_one_moment and own not in possible:
            return f"{self.table}: partition {self.number} has a part of an atomic write"
        return ""


def faults_of(writers: list[Writer], table: str, found: Records, start: int, end: int, is_one_moment: bool = True) -> Iterator[str]:
    own = [writer for writer in writers if writer.table == table]
    yield from filter(None, (writer.fault_of(found, start, end, is_one_moment) for writer in own))
    yield from (f"{table}: {k} is nobody's" for k in found.keys() - {k for writer in own for k in writer.keys})


def move_some(r: Rig, writers: list[Writer], moves: int, neighbours: int = 2) -> None:
    groups = [group["group"] for group in r.status()["group_details"]][1:]
    for writer in random.choices(writers, k=moves if groups else 0):
        r.faults["leaves are moved"] = r.faults.get("leaves are moved", 0) + 1
        words = [random.choice(writer.keys), f"--to={random.choice(groups)}", f"--neighbours={random.randint(0, neighbours)}"]
        r.run("move", "--hex", f"--table={writer.table}", *words, "--timeout=2s", quiet=True)


class Follower:
    """The copy of one table that the lines of `changes --deletes` make."""

    def __init__(self, r: Rig, table: str, name: str) -> None:
        self.r, self.table, self.name = r, table, name
        self.copy: Records = {}
        self.deletes = 0

    def catch_up(self) -> subprocess.CompletedProcess[str]:
        words = ["changes", "--json", "--deletes", f"--cursor={self.name}.cursor", *own_keys(self.table)]
        done: subprocess.CompletedProcess[str] = self.r.run(*words, quiet=True)
        for line in map(json.loads, done.stdout.splitlines()):
            if keys := line.get("replace"):
                self.copy = {k: v for k, v in self.copy.items() if not keys["from_hex"] <= k < (keys["to_hex"] or "g")}
            elif "delete" in line:
                self.copy.pop(line["key_hex"], None)
                self.deletes += 1
            else:
                self.copy[line["key_hex"]] = line["value_hex"]
        return done
