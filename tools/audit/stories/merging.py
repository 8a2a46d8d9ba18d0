"""Backups from before and after a survivor fell behind are merged in any order, while machines fail and clients write the same keys."""

import glob
import json
import os
import random
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from time import sleep

from rig import HOUR, Rig, key, now

from .feeds import Reader, faults_of
from .ledger import DEPOTS, HIGH, LOW, Ledger, differences
from .steps import accept_loss, fork, home, jolt, join, power_cut, story
from .upgrades import roll

WAYS = "native hasty grpc cli".split()


def escaped(bound: str) -> str:
    return "".join(f"\\x{byte:02x}" for byte in bytes.fromhex(bound))


class Scene:
    """A cluster that loses writes, and the backups that have them. The ledger has each key's last write, lost or not."""

    def __init__(self, r: Rig) -> None:
        self.r, self.ledger, base = r, Ledger(r), now() - HOUR
        self.places = [(depot, base + n) for depot in DEPOTS for n in range(200)]
        self.keys = [key(*place, "m") for place in self.places]
        self.backups: list[str] = []
        self.at_risk: list[list[str]] = []
        r.found(range(5), leaf=8)
        r.need(r.run("import", input="".join(f"{d},{t},m,i\n" for d, t in self.places)).returncode == 0, "the import failed")
        self.ledger.note(self.keys, "i")
        r.need(r.run("set", "parcel-index", "on").returncode == 0, "no index was built")
        r.load("-past=20", ways=WAYS)

    def write(self, count: int = 120) -> None:
        self.ledger.churn(self.keys, count)

    def back_up(self, *flags: str, continuing: str = "") -> str:
        self.write()
        self.backups.append(name := f"backup-{now()}")
        if continuing:
            shutil.copytree(continuing, name)
        self.r.need(self.r.run("backup", name, *flags).returncode == 0, "a backup failed")
        return name

    def lose_writes(self, how: str = "wiped") -> None:
        """With `away`, the last writes are only on the lost members' disks, which return."""
        r, early = self.r, self.back_up("--incremental")
        self.write()
        survivor, *lost = random.sample(home(r, random.choice(self.places)), 3)
        lost += random.sample(sorted(r.members - {survivor, *lost}), len(r.members) - 4) if how == "forked" else []
        r.fault("majority lost: " + how, lost, "survivor", survivor)
        r.kill(survivor)
        self.back_up()
        self.back_up("--incremental", continuing=early)
        if how == "away":
            self.write()
        r.kill(*lost), r.wipe(*lost * (how != "away")), r.start(survivor, *lost * (how == "wiped"))
        sleep(8)
        if how == "forked":
            r.unload(*r.loads)
            named = fork(r, sorted(r.members - set(lost)), (20, 21, 22))
            r.load("-past=20", ways=WAYS)
        else:
            named = accept_loss(r)[1]
            r.revive()
        r.settle("D55")
        self.at_risk += [[max(low, LOW), min(high, HIGH)] for low, high in named if low < HIGH and high > LOW]
        set_back = [k for k, _, _ in differences(self.ledger.stored(), self.ledger.values)]
        r.need(len(set_back) > 10, "the recovery lost too little")
        r.expect("D54", all(any(low <= k < high for low, high in self.at_risk) for k in set_back), "only the named ranges have lost writes")

    def save_remains(self) -> None:
        r, place = self.r, f"remains-{now()}"
        r.need(found := r.wait(lambda: set(re.findall(r"rightlink remains (\S+) --groups ([\d,]+)", r.run("status").stdout)), 20), "nothing remains")
        for n, (address, groups) in enumerate(found):
            r.expect("B18", r.run("remains", address, "--groups", groups, "--save", f"{place}-{n}").returncode == 0, "`remains --save` succeeds")
        self.backups += glob.glob(f"{place}-*/*")

    def merge(self, backup: str, ranges: list[list[str]]) -> set[str]:
        """Merges each range twice, the first time beside a fault, and gives the keys that are left in doubt."""
        r, doubts = self.r, set()
        for low, high in ranges:
            words = ["restore", backup, "--merge", f"--from={escaped(low)}", f"--to={escaped(high)}", *["--partial"] * ("remains" in backup)]
            first = r.spawn(r.command(*words), "merge.log")
            sleep(random.uniform(0, 0.1))
            if random.random() < 0.2 / len(ranges):
                r.fault("a merge is killed")
                first.kill()
            elif random.random() < 0.8 / len(ranges):
                jolt(r, i=home(r, random.choice(self.places))[0])
            first.wait()
            done = r.run(*words)
            listed = {r.bound(text) for text in re.findall(r"^In doubt: (\S+)", done.stdout, re.M)}
            r.expect("D69", done.returncode == bool(listed), "a merge exits with 1 just if it lists keys", done.stderr[-300:])
            doubts |= listed
        r.settle()
        return doubts

    def merge_all(self, may_doubt: bool = False) -> None:
        """A feed and a new backup begin first, and must take in what the merges change, as the index must."""
        r, ledger, doubts = self.r, self.ledger, set()
        ranges = r.ranges("".join(f"\n  {escaped(low)}..{escaped(high)}\n" for low, high in self.at_risk))
        reader, chain, found = Reader(r, f"feed-{now()}"), f"chain-{now()}", ledger.stored()
        reader.words += [f"--from={LOW}", f"--to={HIGH}"]
        r.need(reader.catch_up().returncode == 0 == r.run("backup", chain, "--incremental").returncode, "the feed or the backup did not begin")
        set_back = len(differences(found, ledger.values))
        for backup in random.sample(self.backups, len(self.backups)):
            ledger.changed.clear()
            with ThreadPoolExecutor(1) as pool:
                writes = pool.submit(self.write, 24)
                doubts |= self.merge(backup, ranges)
                writes.result()
            before, found = found, ledger.stored()
            undone = [fault for fault in differences(found, ledger.values) if fault[0] in ledger.changed]
            r.expect("D69 B18", not undone, "what clients do beside a merge stays", undone[:4])
            back = [fault for fault in differences(found, before, ledger.changed) if ledger.is_set_back(*fault)]
            r.expect("D69 B18", not back, "a merge sets no key back", f"{len(back)} by {backup}, such as {back[:4]}")
            r.say("merged", backup, differences(found, before, ledger.changed))
            reader.catch_up()
        faults = differences(found, ledger.values, doubts)
        r.expect("D69 B18", not faults, "each key has its last write or delete, or was listed", f"{len(faults)}, such as {faults[:4]}")
        r.expect("D69", may_doubt or len(doubts) < set_back / 2, "few keys are in doubt", len(doubts))
        r.notes.append(f"{set_back} keys were set back, and {len(doubts)} were in doubt after {len(self.backups)} merges")
        faults = list(faults_of(reader.lines, {k: value.encode().hex() for k, value in found.items()}))
        r.expect("D121", not faults, "the feed has what the merges changed", faults[:4])
        where = r.run("where", "--hex", b"m".hex(), "--json", "--timeout=30s", quiet=True)
        indexed = {json.loads(line)["key_hex"] for line in where.stdout.splitlines()}
        r.expect("D131", where.returncode == 0 and indexed == found.keys(), "so has the index", (where.returncode, sorted(indexed ^ found.keys())[:4]))
        r.expect("D127", r.run("backup", chain, "--incremental").returncode == 0, "a backup is continued past the merges")
        self.chain, self.chained = chain, found
        for k in doubts:
            ledger.put(k)

    def restore_chain(self) -> None:
        r = self.r
        r.read_all()
        r.kill(*r.members)
        r.found(range(30, 33), leaf=0)
        code, faults = r.run("restore", self.chain).returncode, differences(self.ledger.stored(), self.chained)
        r.expect("D127", code == 0 and not faults, "that backup has what the merges changed", faults[:4])


@story(170, safe="D54 D55")
def merges_after_recoveries(r: Rig) -> None:
    scene = Scene(r)
    for how, step in (("wiped", lambda: join(r, 7)), ("away", lambda: power_cut(r))):
        scene.lose_writes(how)
        if how == "away":
            scene.save_remains()
        scene.write(), step(), r.settle()
        scene.merge_all(may_doubt=how == "away")  # The first backups are then from before an earlier recovery.
    scene.restore_chain()


@story(150, safe="D54 D55")
def merges_after_a_fork(r: Rig) -> None:
    """A recovery follows the fork before anything is merged."""
    scene = Scene(r)
    scene.lose_writes("forked")
    scene.lose_writes()
    scene.write()
    scene.merge_all(may_doubt=True)
    scene.restore_chain()


@story(170, safe="D50 D54 D55")
def merges_after_the_upgrade(r: Rig) -> None:
    """The previous release makes the backups and the recovery."""
    new, old = r.program, f"{r.tools}/previous"
    if not os.path.exists(old):
        return r.notes.append("skipped: there is no older program (--previous)")
    r.program = old
    scene = Scene(r)
    scene.lose_writes()
    scene.write()
    r.unload(*r.loads)
    r.program = new
    r.load("-past=20", ways=WAYS)
    roll(r, new, r.members)
    r.need(r.run("upgrade", "finalize", "--yes").returncode == 0, "the upgrade was not finalized")
    scene.write()
    scene.merge_all(may_doubt=True)
    scene.restore_chain()
