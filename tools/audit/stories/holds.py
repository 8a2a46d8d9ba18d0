"""Scans are uploaded, corrected and deleted just before they expire, while machines fail. A continued backup must miss none of that."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor
from time import sleep

from rig import Rig, key, now

from .ledger import DEPOTS, Ledger, differences
from .steps import SINGLE, anyone, jolt, join, power_cut, story

RETENTION = 20  # seconds


def write_late(ledger: Ledger, parcel: str, done: threading.Event) -> None:
    keys: list[str] = []
    while not done.wait(0.05):
        draw = random.random()
        if draw < 0.55 or not keys:
            keys.append(key(random.choice(DEPOTS), now() - random.randrange((RETENTION - 8) * 10**6, RETENTION * 10**6), parcel))
            ledger.put(keys[-1])
        elif draw < 0.8:
            ledger.put(random.choice(keys[-20:]))
        elif draw < 0.95:
            ledger.delete(random.choice(keys))
        else:
            ledger.clear([random.choice(keys)])


def backup_beside_expiry(r: Rig, holds: bool) -> None:
    def replace_disk() -> None:
        r.fault("disk replaced", wiped := anyone(r))
        r.kill(wiped), r.wipe(wiped), r.start(wiped)

    def move() -> None:
        groups = [g["group"] for g in r.status()["group_details"] if g["records"]]
        for depot in DEPOTS:
            r.fault("leaves are moved")
            r.run("move", f"{depot}/{now() - random.randrange(RETENTION * 10**6)}/x", f"--to={random.choice(groups)}", "--neighbours=4")

    def add_point() -> int:
        code: int = r.run("backup", "chain", "--incremental").returncode
        return code

    r.found(range(5), leaf=8)
    r.fill(12000)
    r.load("-past=20", ways="native hasty grpc cli".split())
    r.need(r.run("set", "retention", f"{RETENTION}s", f"--depots={DEPOTS[0]}-{DEPOTS[-1]}", "--yes").returncode == 0, "no retention was set")
    r.need(add_point() == 0, "the full copy failed")
    ledger, code = Ledger(r), 0
    steps = random.sample([lambda: power_cut(r), lambda: join(r, 5), replace_disk, move], 4)
    for turn, step in enumerate(steps):
        if not holds and turn == 2:
            r.need(r.run("set", "max-hold", "1s").returncode == 0, "the hold was not shortened")
        done = threading.Event()
        with ThreadPoolExecutor(3) as pool:
            writers = [pool.submit(write_late, ledger, f"w{turn}-{n}", done) for n in range(3)]
            try:
                sleep(4), jolt(r, kinds=SINGLE[:7]), r.settle(), move(), step(), r.settle(), sleep(4)
                if turn % 2:
                    code = add_point()
            finally:
                done.set()
            for writer in writers:
                writer.result()
        sleep(8), move(), sleep(10)
        if code := code or add_point():
            r.expect("D127", code == 2 and not holds and turn >= 2, "only a backup without a hold is refused", code)
            r.notes.append(f"increment {turn} was refused")
            break
        saved, doubtful = dict(ledger.values), set(ledger.doubtful)
    r.until("D61", "what the backup has copied expires", lambda: not ledger.stored(), 60)
    r.read_all()
    r.kill(*r.members)
    r.found(range(10, 13), leaf=0)
    r.expect("D127", r.run("restore", "chain").returncode == 0, "the last point is restored")
    found = ledger.stored()
    # A refused backup may end with a point that was made beside the writers of the last turn.
    is_later = [k for k in found if code and f"w{turn}-".encode().hex() in k[24:]]
    faults = differences(found, saved, [*doubtful, *is_later])
    r.need(len(saved) > 200, "too few scans were written")
    r.expect("D127 B18", not faults, "it has each scan as that was last written", f"{len(faults)} of {len(saved)} differ, such as {faults[:4]}")
    r.notes.append(f"the backup has {len(saved):,} scans that have expired")


story(190, name="held-expiry", volatile=True)(lambda r: backup_beside_expiry(r, holds=True))
story(160, name="lapsed-hold", volatile=True)(lambda r: backup_beside_expiry(r, holds=False))
