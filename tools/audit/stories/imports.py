"""Imports of shuffled lines with repeated keys, beside live writers, while machines and the importers fail."""

import random
import subprocess
from collections.abc import Callable
from time import sleep

from rig import FIRST, HOUR, PROXY, Rig, key, now

from .steps import jolt, power_cut, story

Place = tuple[int, int, str]  # a depot, a time and a parcel
Rows = list[tuple[Place, str]]


def begin_import(r: Rig, rows: Rows, at: list[int] | None = None) -> subprocess.Popen[bytes]:
    r.serial += 1
    with open(name := f"import-{r.serial}.csv", "w") as file:
        file.writelines(f"{depot},{time},{parcel},{value}\n" for (depot, time, parcel), value in rows)
    process: subprocess.Popen[bytes] = r.spawn(r.command("import", name, at=at), "import.log")
    return process


def recorded_import(r: Rig, rows: Rows, meanwhile: Callable[[subprocess.Popen[bytes]], object] = lambda process: None, at: list[int] | None = None) -> bool:
    """Says whether it succeeded. If so, the last line of each key counts as acknowledged. Any other may have been stored."""
    start, process = now(), begin_import(r, rows, at)
    meanwhile(process)
    r.need(r.wait(lambda: process.poll() is not None, 200), "an import does not end")
    end, last = now(), dict(rows)
    r.say("an import of", len(rows), "lines exits with", process.returncode)
    for place, value in rows:
        is_acknowledged = process.returncode == 0 and last[place] == value
        r.claim("put/import", start, end, key(*place), value, outcome="ok" if is_acknowledged else "unknown")
    return process.returncode == 0


def stored(r: Rig, low: int, high: int) -> dict[str, str]:
    """The records of some depots, by their keys in hex."""
    scan = r.run("scan", "--hex", f"--from={key(low)}", f"--to={key(high)}", "--timeout=30s", quiet=True)
    r.need(scan.returncode == 0, "a scan failed")
    return {k: bytes.fromhex(value).decode() for k, value in (line.split("\t") for line in scan.stdout.splitlines())}


@story(150, safe="D1 D12 D123", volatile=True, cache_mb=64)
def shuffled_imports(r: Rig) -> None:
    def shake(process: subprocess.Popen[bytes]) -> None:
        for _ in range(4):
            if process.poll() is None:
                jolt(r, kinds=["kill", "pause", "cut"], i=random.choice(r.groups() or [[0]])[0], seconds=random.uniform(0.1, 0.8))

    def kill(process: subprocess.Popen[bytes]) -> None:
        sleep(random.uniform(0.3, 1))
        r.fault("an import is killed")
        process.kill()

    def cut_power(process: subprocess.Popen[bytes]) -> None:
        sleep(random.uniform(0.3, 1))
        power_cut(r)

    r.found(range(5), leaf=64)
    r.start_proxy(PROXY)
    r.load("-past=40", ways="native hasty grpc cli".split() * 2)
    earlier: list[Place] = []
    overruled: set[str] = set()
    for turn, fault in enumerate([shake, kill, shake, cut_power, shake, kill, cut_power, shake]):
        # Most keys lie in a vacant hour, which takes batches. The others lie among the writers' keys, or are theirs.
        start = now()
        vacant = [(FIRST + random.randrange(r.depots), start - (turn + 2) * HOUR + random.randrange(HOUR), "p" * 30) for _ in range(24_000)]
        among = [(FIRST + random.randrange(r.depots), start - random.randrange(HOUR), "q") for _ in range(1500)]
        contended = [(FIRST + depot, start // 10**7 * 10**7, "hot") for depot in range(4)]
        places = vacant + among + contended + random.sample(earlier, min(len(earlier), 300))
        places += random.choices(places, k=8000)
        random.shuffle(places)
        if turn % 3 == 2:  # A beginning that is in order is sent before the rest has been sorted.
            places[:16_000] = sorted(places[:16_000])
        rows = [(place, f"i{turn}.{line}") for line, place in enumerate(places)]
        if recorded_import(r, rows, fault, at=[PROXY] if turn % 2 == 0 and turn else None):
            overruled |= {value for _, value in rows} - set(dict(rows).values())
        earlier += vacant
        r.settle()
        wrong = overruled.intersection(stored(r, FIRST, FIRST + r.depots).values())
        r.expect("D12", not wrong, "of lines with one key, the last wins", sorted(wrong)[:5])
    r.need(len(overruled) > 20_000, "too few imports succeeded")

    # This is too large to be sorted in memory. Its first run is killed, and must not undo the second.
    rows = [((5, 10**15 + random.randrange(10_000), "p"), f"{line:02000}") for line in range(80_000)]
    first = begin_import(r, rows)
    r.wait(lambda: r.run("scan", "--from=5", "--to=6", "--limit=1", quiet=True).stdout, 60)
    r.fault("an import is killed")
    first.kill()
    second = begin_import(r, rows)
    shake(second)
    # For a minute after the last power cut, the guide allows a repeat to fail once.
    r.expect("D123", second.wait() == 0 or begin_import(r, rows).wait() == 0, "an import that was killed can be run again")
    r.expect("D12 D123", stored(r, 5, 6) == {key(*place): value for place, value in rows}, "a sort on disk keeps the last line of each key")
