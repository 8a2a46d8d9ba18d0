"""Tables, atomic writes, snapshots, the feed, backups, rewinds and purges meet each other while machines fail and leaves move."""

import glob
import os
import random
import re
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from time import sleep

from rig import Rig, now

from .steps import SINGLE, advice, anyone, jolt, join, power_cut, story
from .tenants import SERIES, TABLES, Follower, Records, State, Writer, as_lines, create, faults_of, move_some, own_keys, scan

ALL = [*TABLES, "default"]


@dataclass
class Snapshot:
    id: str
    start: int
    end: int
    seen: dict[str, Records] = field(default_factory=dict)


@dataclass
class Point:
    start: int
    end: int
    is_one_moment: bool
    at: str


class Onlookers:
    """What reads the writers' tables, each in a thread of its own."""

    def __init__(self, r: Rig, writers: list[Writer]) -> None:
        self.r, self.writers = r, writers
        self.tables = sorted({writer.table for writer in writers})
        self.snapshots: list[Snapshot] = []
        self.points: list[Point] = []
        self.followers = [Follower(r, table, table) for table in self.tables]

    def judge(self, ids: str, what: str, table: str, found: Records, start: int, end: int, is_one_moment: bool = True) -> None:
        faults = list(faults_of(self.writers, table, found, start, end, is_one_moment))
        self.r.expect(ids, not faults, what, faults[:2])

    def read_at(self, snapshot: Snapshot, table: str) -> bool:
        found = scan(self.r, table, f"--snapshot={snapshot.id}", *random.choice([[], ["--reverse"], ["--limit=100000"]]))
        if found is None:
            return False
        self.judge("D140 D142", "a snapshot has the records of its moment", table, found, snapshot.start, snapshot.end)
        self.r.expect("D140", found == snapshot.seen.setdefault(table, found), "a snapshot gives the same answers", table)
        count = self.r.run("count", f"--snapshot={snapshot.id}", *own_keys(table), quiet=True)
        self.r.expect("D140 D130", count.returncode or int(count.stdout) == len(found), "a count at a snapshot agrees", (count.stdout, len(found)))
        k = random.choice([k for writer in self.writers if writer.table == table for k in writer.keys])
        got = self.r.run("get", "--hex", k, f"--table={table}", f"--snapshot={snapshot.id}", quiet=True)
        self.r.expect("D140", got.returncode > 2 or got.stdout.strip() == found.get(k, ""), "a lookup at a snapshot agrees", (k, got.stdout))
        return True

    def take_snapshots(self) -> None:
        start, done = now(), self.r.run("snapshot", "--keep=30m")
        if done.stdout.strip():
            self.snapshots.append(Snapshot(done.stdout.strip(), start, now()))
        for snapshot in self.snapshots[-1:] + random.sample(self.snapshots, min(2, len(self.snapshots))):
            self.read_at(snapshot, random.choice(self.tables))
        if len(self.snapshots) > 8:
            self.r.run("snapshot", "release", self.snapshots.pop(random.randrange(2, 8)).id)
        start, table = now(), random.choice(self.tables)
        if (found := scan(self.r, table, "--consistent")) is not None:
            self.judge("D140 D142", "a consistent scan has the records of one moment", table, found, start, now())

    def follow(self) -> None:
        start, follower = now(), random.choice(self.followers)
        if follower.catch_up().returncode == 0:
            self.judge("D121 D143", "a feed's copy is exact", follower.table, follower.copy, start, now(), is_one_moment=False)

    def back_up(self) -> None:
        start, done = now(), self.r.run("backup", "chain", "--incremental")
        self.r.expect("D127", done.returncode != 2, "a backup can be continued", done.stderr[-300:])
        end = now()
        if done.returncode == 0 and (times := re.search(r"none from after (\S+)\.", done.stdout)):
            self.points.append(Point(start, end, "one moment" in done.stdout, times[1]))
        sleep(5)  # `restore --at` is given whole seconds.

    def beside(self, faults: Callable[[], object]) -> None:
        def repeat(look: Callable[[], None]) -> None:
            while not done.wait(0.5):
                look()

        done = threading.Event()
        with ThreadPoolExecutor(len(self.writers) + 3) as pool:
            threads = [pool.submit(writer.write, done) for writer in self.writers]
            threads += [pool.submit(repeat, look) for look in (self.take_snapshots, self.follow, self.back_up)]
            try:
                faults()
            finally:
                done.set()
            for thread in threads:
                thread.result()

    def conclude(self) -> None:
        r = self.r
        r.settle()
        for follower in self.followers:
            r.expect("D121 D143", follower.catch_up().returncode == 0 and follower.deletes, "a healed cluster's feed names deleted keys", follower.table)
            self.judge("D121 D143", "a feed's copy is exact", follower.table, follower.copy, now(), now())
            self.judge("D138 D142 B18", "a table has what was written", follower.table, scan(r, follower.table) or {}, now(), now())
        readable = [snapshot for snapshot in self.snapshots if all([self.read_at(snapshot, table) for table in self.tables])]
        r.expect("D140", len(readable) > len(self.snapshots) / 2, "snapshots outlast faults", f"{len(readable)} of {len(self.snapshots)}")
        self.back_up()
        for table in self.tables if readable else ():
            self.rewind(readable[0], table)

    def rewind(self, snapshot: Snapshot, table: str) -> None:
        r, then, present = self.r, snapshot.seen[table], scan(self.r, table) or {}
        done = r.run("rewind", snapshot.id, "--yes", *own_keys(table))
        r.expect("D141", done.returncode == 0 and scan(r, table) == then | present, "a rewind adds what was deleted, and no more", done.stderr[-300:])
        done = r.run("rewind", snapshot.id, "--yes", f"--revert-writes={table}.json", *own_keys(table))
        r.expect("D141", done.returncode == 0 and scan(r, table) == then, "a rewind that reverts writes gives the snapshot", done.stderr[-300:])
        done = r.run("import", f"{table}.json", f"--table={table}")
        r.expect("D141", scan(r, table) == then | present, "its file has what it reverted", done.stderr[-300:])

    def restore_points(self, most: int) -> None:
        """Restores some points into another cluster, whose tables get other numbers."""
        r = self.r
        r.kill(*r.members)
        r.found(range(10, 13), leaf=8)
        r.need(any(point.is_one_moment for point in self.points), "no increment was read at a snapshot")
        r.notes.append(f"{sum(point.is_one_moment for point in self.points)} of {len(self.points)} points are of one moment")
        for point in random.sample(self.points[:-1], min(most - 1, len(self.points) - 1)) + self.points[-1:]:
            for table in self.tables:
                keys = ["--merge", f"--from={SERIES}", f"--to={SERIES + 100}"] * (table == "default")
                done = r.run("restore", "chain", f"--at={point.at}", f"--table={table}", *keys, *["--partial"] * (not point.is_one_moment))
                r.expect("D144", done.returncode == 0, "a table is restored", done.stderr[-300:])
                self.judge("D127 D144", "a point has the records of its moment", table, scan(r, table) or {}, point.start, point.end, point.is_one_moment)
                r.run(*(["delete", *own_keys(table)] if table == "default" else ["table", "drop", table]), "--yes")


def try_the_judge(r: Rig) -> None:
    writer = Writer(r, "trucks", 0)
    one, other = writer.keys[:2]
    writer.states += [State({one: "01", other: "01"}, 10, 20), State({one: "02", other: "02"}, 30, 40)]
    forged = [({one: "01", other: "02"}, 25, 45), ({one: "01", other: "01"}, 45, 50), ({one: "02", other: "02"}, 21, 29), ({"00": "00"}, 1, 2)]
    r.need(all(list(faults_of([writer], "trucks", *copy)) for copy in forged), "the judge misses a forged fault")


@story(240, volatile=True)
def tenants(r: Rig) -> None:
    def replace_disk() -> None:
        r.fault("disk replaced", wiped := anyone(r))
        r.kill(wiped), r.wipe(wiped), r.start(wiped)

    def faults() -> None:
        for step in random.sample([lambda: power_cut(r), lambda: join(r, 5), replace_disk, lambda: power_cut(r, share=0.5)], 4):
            for _ in range(3):
                move_some(r, writers, 6), jolt(r, kinds=SINGLE, i=anyone(r)), r.settle()
            move_some(r, writers, 6), step(), r.settle(), sleep(3)

    try_the_judge(r)
    r.found(range(5), leaf=8)
    for table, flags in TABLES.items():
        create(r, table, flags)
    r.need(r.run("set", "parcel-index", "on").returncode == 0, "the index was not turned on")
    r.load("-past=20", "-pause=20ms", ways="native hasty grpc".split())
    writers = [Writer(r, table, number) for table in ALL for number in range(2)]
    onlookers = Onlookers(r, writers)
    onlookers.beside(faults)
    onlookers.conclude()
    r.read_all()
    onlookers.restore_points(5)


@story(200)
def scattered_tenants(r: Rig) -> None:
    """A table has more extents than a feed asks about one by one, and they go on moving."""

    def faults() -> None:
        for _ in range(10):
            move_some(r, writers, 25, neighbours=1), jolt(r, i=anyone(r)), r.settle()

    r.found(range(4), leaf=4)
    for table in ("trucks", "notes"):
        create(r, table, TABLES[table])
    writers = [Writer(r, "notes", number, size=1000) for number in range(4)]
    for writer in writers:
        records = dict.fromkeys(writer.keys, "00")
        r.need(r.run("import", "--table=notes", input=as_lines(records)).returncode == 0, "the import failed")
        writer.states = [State(records, 0, 0)]
    while r.counter("handoffs") < 400:
        move_some(r, writers, 100, neighbours=0)
    writers += [Writer(r, "trucks", 0)]
    onlookers = Onlookers(r, writers)
    onlookers.beside(faults)
    onlookers.conclude()
    r.notes.append(f"the feed's cursor has {os.path.getsize('notes.cursor'):,} bytes")
    onlookers.restore_points(3)


@story(30)
def table_made_again(r: Rig) -> None:
    r.found(range(3))
    create(r, "notes", TABLES["notes"])
    records = {f"{n:04}": "01" for n in range(100)}
    r.need(r.run("import", "--table=notes", input=as_lines(records)).returncode == 0, "the import failed")
    r.need(r.run("backup", "copy").returncode == 0, "the backup failed")
    snapshot, follower = r.run("snapshot").stdout.strip(), Follower(r, "notes", "notes")
    r.need(scan(r, "notes", f"--snapshot={snapshot}") == records and follower.catch_up().returncode == 0, "the table cannot be read")
    r.run("table", "drop", "notes", "--yes")
    r.expect("D144", r.run("restore", "copy", "--table=notes").returncode == 0 and scan(r, "notes") == records, "a dropped table is restored")
    r.expect("D138 D122", follower.catch_up().returncode == 2, "the cursor of a dropped table is refused")
    found = scan(r, "notes", f"--snapshot={snapshot}")
    r.expect("D140", found in (records, None), "a snapshot gives the same answers or none", found)
    r.run("rewind", snapshot, "--table=notes", "--revert-writes=saved.json", "--yes")
    r.expect("D141", scan(r, "notes") == records, "a rewind keeps the records that the table had at the snapshot")


@story(90)
def tenants_after_a_loss(r: Rig) -> None:
    """A survivor has missed some writes, which only the backup then has."""

    def write(steps: int) -> None:
        with ThreadPoolExecutor(len(writers)) as pool:
            list(pool.map(lambda writer: [writer.step() for _ in range(steps)], writers))

    def judge() -> list[str]:
        return [fault for table in ALL for fault in faults_of(writers, table, scan(r, table) or {}, now(), now())]

    r.found(range(7), leaf=8)
    for table, flags in TABLES.items():
        create(r, table, flags)
    writers = [Writer(r, table, number, size=120) for table in ALL for number in range(3)]
    write(10), move_some(r, writers, 40), r.settle()
    r.need(r.run("backup", "chain", "--incremental").returncode == 0, "the backup failed")
    snapshot, then = r.run("snapshot").stdout.strip(), {table: scan(r, table) for table in ALL}
    survivor, *lost = random.sample(r.groups()[0], 3)
    r.fault("one member misses writes, and the others are lost", survivor, lost)
    r.kill(survivor), write(10)
    r.need(r.run("backup", "chain", "--incremental").returncode == 0, "the increment failed")
    r.kill(*lost), r.start(survivor), sleep(8)
    for _ in range(4):
        for command in advice(r):
            r.run(*command.split())
        sleep(3)
    r.members -= set(lost)
    r.need(r.wait(lambda: all(scan(r, table) is not None for table in ALL), 60), "the recovery did not end")
    for table in ALL:
        found = scan(r, table) or {}
        for writer in [writer for writer in writers if writer.table == table and writer.is_atomic]:
            r.expect("D142 D54", not (fault := writer.fault_of(found, 0, now())), "a recovery leaves no part of an atomic write", fault)
        r.expect("D140", scan(r, table, f"--snapshot={snapshot}") in (then[table], None), "a snapshot is right or too old after a recovery", table)
    r.need(judge(), "nothing was lost")
    for flags in random.choice([[[]], [[f"--table={table}"] for table in ALL]]):
        done = r.run("restore", "chain", "--merge", *flags)
        if done.returncode == 1:
            done = r.run("restore", "chain", "--merge", "--doubtful=replace", *flags)
        r.expect("D69 D144", done.returncode == 0, "the merge ends", done.stderr[-300:])
    r.expect("D69 D144", not (faults := judge()), "a merge brings back each table's lost writes and deletes", faults[:3])
    write(3)
    r.expect("D55 D142", not (faults := judge()), "the tables take writes again", faults[:3])


def files_with(r: Rig, value: bytes) -> list[str]:
    paths = [path for i in r.members for path in glob.glob(f"n{i}/**/*", recursive=True) + glob.glob(f"home{i}/.local/**/*", recursive=True)]
    found = []
    for path in filter(os.path.isfile, paths):
        with open(path, "rb") as file:
            found += [path] * (value[8:40] in file.read())
    return found


@story(120, volatile=True)
def purges(r: Rig) -> None:
    """Each value is random, so that compression leaves its bytes as they are."""

    def put(table: str, k: str) -> bytes:
        value = random.randbytes(200)
        while r.run("put", "--hex", f"--table={table}", k, value.hex(), quiet=True).returncode:
            r.settle()
        return value

    def disturb(some: list[Writer]) -> None:
        if some:
            move_some(r, some, 10), jolt(r, i=anyone(r), seconds=0.5), move_some(r, some, 10)

    r.found(range(5), leaf=8)
    for table, flags in TABLES.items():
        create(r, table, flags)
    r.need(r.run("set", "parcel-index", "on").returncode == 0, "the index was not turned on")
    r.load("-pause=20ms", ways="native grpc".split())
    writers = [Writer(r, table, 0, size=60) for table in ALL]
    for writer in writers:
        r.run("import", f"--table={writer.table}", input=as_lines({k: random.randbytes(100).hex() for k in writer.keys}))
    for writer, is_disturbed in zip(random.sample(writers, 4), (False, True, True, True), strict=True):
        table, k = writer.table, random.choice(writer.keys)
        values, snapshots = [], {}
        for _ in range(3):
            values.append(put(table, k))
            if (opened := r.run("snapshot")).returncode == 0:
                snapshots[opened.stdout.strip()] = scan(r, table)
            move_some(r, [writer], 5), jolt(r, kinds=["stop", "kill"], i=anyone(r)), r.settle()
        if random.random() < 0.5:
            r.run("delete", "--yes", *own_keys(table), *[f"--from={writer.keys[0]}"] * (table != "default"))
        r.need(all(files_with(r, value) for value in values), "a value cannot be found before its purge")
        with ThreadPoolExecutor(1) as pool:
            disturbance = pool.submit(disturb, [writer] * is_disturbed)
            code = r.run("delete", "--purge", "--hex", k, f"--table={table}", "--yes", "--wait=2m").returncode
            disturbance.result()
        r.settle()
        code = code and r.run("delete", "--purge", "--hex", k, f"--table={table}", "--yes", "--wait=2m").returncode
        r.expect("D145", code == 0, "a purge ends in a healthy cluster", code)
        r.expect("D145", not (left := [path for value in values for path in files_with(r, value)]), "no file has a purged value", left)
        power_cut(r), r.settle()
        r.expect("D145", not (left := [path for value in values for path in files_with(r, value)]), "nor after a power cut", left)
        for snapshot, then in snapshots.items():
            got = r.run("get", "--hex", k, f"--table={table}", f"--snapshot={snapshot}")
            r.expect("D140 D145", got.returncode == 3, "an earlier snapshot is too old for a purged key", got.stdout)
            for other in random.sample(writer.keys, 8):
                got = r.run("get", "--hex", other, f"--table={table}", f"--snapshot={snapshot}", quiet=True)
                r.expect("D140", got.returncode == 3 or got.stdout.strip() == (then or {}).get(other), "and right or too old for the others", other)
            r.run("rewind", snapshot, "--yes", *own_keys(table))
        r.expect("D145", r.run("get", "--hex", k, f"--table={table}").returncode == 1, "no rewind brings a purged record back")
