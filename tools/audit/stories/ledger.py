"""Keys that only a story writes, one write of each at a time, so that it knows exactly what a copy of them must hold."""

import collections
import itertools
import random
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from rig import Rig, key, now

from .races import records

DEPOTS = range(2001, 2007)  # The recorded clients write elsewhere.
LOW, HIGH = key(DEPOTS.start), key(DEPOTS.stop)


class Ledger:
    def __init__(self, r: Rig) -> None:
        self.r, self.serials = r, itertools.count()
        self.values: dict[str, str] = {}
        self.history: dict[str, list[str | None]] = collections.defaultdict(lambda: [None])
        self.changed: set[str] = set()
        self.doubtful: set[str] = set()  # Their last write ended as unknown, and then the key had expired.

    def insist(self, kind: str, *words: str) -> int | None:
        """Repeats a write until it is done, or is refused as expired. Gives the number of attempts that ended as unknown, if it was refused."""
        start, unknown = now(), 0
        while (done := self.r.run(*words, "--hex", quiet=True)).returncode:
            if "expired" in done.stderr:
                return unknown
            unknown += done.returncode == 4
            self.r.need(done.returncode != 2 and now() - start < 120_000_000, f"a write is not served: {done.stderr}")
            time.sleep(0.2)
        self.r.say("wrote", *words)
        self.r.counted[f"{kind}/ledger ok"] += 1
        return None

    def put(self, k: str) -> None:
        value = f"v{next(self.serials)}"
        unknown = self.insist("put", "put", k, value.encode().hex())
        if unknown is None:
            self.note([k], value)
        elif unknown:
            self.doubtful.add(k)

    def delete(self, k: str) -> None:
        self.r.need(self.insist("put", "delete", k) is None, "a delete was refused")
        self.note([k], None)

    def clear(self, neighbours: list[str]) -> None:
        self.r.need(self.insist("clear", "delete", "--yes", f"--from={neighbours[0]}", f"--to={neighbours[-1]}00") is None, "a range delete was refused")
        self.note(neighbours, None)

    def note(self, keys: Iterable[str], value: str | None) -> None:
        for k in keys:
            self.changed.add(k)
            self.history[k].append(value)
            self.doubtful.discard(k)
            if value is None:
                self.values.pop(k, None)
            else:
                self.values[k] = value

    def ages(self, k: str, value: str | None) -> list[int]:
        """How many writes ago the key had this value. It may have been absent more than once."""
        return [age for age, had in enumerate(reversed(self.history[k])) if had == value]

    def is_set_back(self, k: str, value: str | None, before: str | None) -> bool:
        return min(self.ages(k, value), default=2**62) > max(self.ages(k, before), default=0)

    def churn(self, keys: list[str], writes: int) -> None:
        """Puts and deletes some of these sorted keys, which must be all that their range can have."""
        size = len(keys) // 4

        def write(share: list[str]) -> None:
            for _ in range(writes // 4):
                at, draw = random.randrange(len(share)), random.random()
                if draw < 0.08:
                    self.clear(share[at : at + random.choice([2, 5, 20])])
                elif draw < 0.35:
                    self.delete(share[at])
                else:
                    self.put(share[at])

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(write, (keys[n * size : (n + 1) * size] for n in range(4))))

    def stored(self) -> dict[str, str]:
        found: dict[str, str] = records(self.r, LOW, HIGH)
        return found


def differences(found: dict[str, str], wanted: dict[str, str], but: Iterable[str] = ()) -> list[tuple[str, str | None, str | None]]:
    """Each key at fault, with what it has and what it should have."""
    return [(k, found.get(k), wanted.get(k)) for k in sorted((found.keys() | wanted.keys()) - set(but)) if found.get(k) != wanted.get(k)]
