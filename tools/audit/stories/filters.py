"""Filters and Parquet are held against a model, while machines fail."""

import json
import operator
import os
import random
import subprocess
import threading
from typing import Any

from rig import Rig

from .steps import SINGLE, jolt, story

VALUES = [0, 4, 4.5, -7, 10**6, "4", "", "in", "inside", "out", "é", True, False, None]
ORDERS = {"<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}
READ_PARQUET = """import json, sys, pyarrow.parquet
for row in pyarrow.parquet.read_table(sys.argv[1]).to_pylist():
    print(json.dumps({"parcel": row["parcel"], "value": row["value"].decode()}))"""
Test = tuple[str, str, Any]


def random_test() -> Test:
    if random.random() < 0.3:
        return "parcel", random.choice(["^=", "!=", *ORDERS]), f"P{random.randrange(60)}"
    value = random.choice(VALUES)
    signs = ["=", *ORDERS] if type(value) in (int, float) else ["=", "^=", *ORDERS] if isinstance(value, str) else ["="]
    return random.choice([".belt", ".state"]), random.choice(signs), value


def passes(parcel: str, text: str, test: Test) -> bool:
    name, sign, wanted = test
    fields = {"." + field: value for field, value in (json.loads(text) if text.startswith("{") else {}).items()} | {"parcel": parcel}
    kinds = {float if type(value) is int else type(value) for value in (wanted, fields.get(name, ...))}
    signs = ORDERS | {"=": operator.eq, "!=": operator.ne, "^=": str.startswith}
    return len(kinds) == 1 and signs[sign](fields[name], wanted)


@story(70, python=True)
def filters(r: Rig) -> None:
    r.found(range(5), leaf=32)
    values = ({field: random.choice(VALUES) for field in ("belt", "state") if random.random() < 0.8} for _ in range(6000))
    model = {f"P{n}": json.dumps(value) if n % 20 else "no JSON" for n, value in enumerate(values)}
    rows = (json.dumps({"key": f"{2001 + n % 6}/{r.began - n}/{parcel}", "value": text}) + "\n" for n, (parcel, text) in enumerate(model.items()))
    r.need(r.run("import", input="".join(rows)).returncode == 0 == r.run("backup", "saved").returncode, "the import or the backup failed")
    snapshot, done, judged = r.run("snapshot", "--keep=10m").stdout.strip(), threading.Event(), list[int]()
    r.load(ways=["native"] * 2)

    def ask() -> None:
        while not done.is_set():
            tests = [random_test() for _ in range(random.randint(1, 2))]
            wanted = sorted((parcel, text) for parcel, text in model.items() if all(passes(parcel, text, test) for test in tests))
            text = " and ".join(f"{name} {sign} {json.dumps(value)}" for name, sign, value in tests)
            words = ["--depots=2001-2006", "--filter", text, *random.choice([[], [], ["--snapshot", snapshot], ["--backup=saved"]])]
            form = random.choice(["--json", "--parquet"] if os.environ["CLIENT_PYTHON"] else ["--json"])
            with open("rows", "wb") as file:
                code = subprocess.run(r.command("scan", form, *words), stdout=file, stderr=subprocess.DEVNULL).returncode
            if code != 3:
                lines = subprocess.getoutput("cat rows" if form == "--json" else f"{os.environ['CLIENT_PYTHON']} -c '{READ_PARQUET}' rows")
                found = sorted((row["parcel"], row["value"]) for row in map(json.loads, lines.splitlines()))
                r.expect("D169", (code, found) == (0, wanted), "a filter gives the records that pass it", (form, words, code, len(found), len(wanted)))
                judged.append(len(wanted))
            if "--backup=saved" not in words and (count := r.run("count", *words, quiet=True)).returncode != 3:
                r.expect("D130 D169", count.stdout == f"{len(wanted)}\n", "and counts them", (words, count.stdout, len(wanted)))

    asker = threading.Thread(target=ask, daemon=True)
    asker.start()
    for turn in range(100):
        if turn >= 20 and sum(map(bool, judged)) >= 20:
            break
        jolt(r, kinds=SINGLE)
        r.settle()
    r.need(asker.is_alive(), "the reader failed")
    done.set()
    asker.join()
    r.notes.append(f"{len(judged)} filters passed {sum(judged):,} records")
    r.need(sum(map(bool, judged)) >= 10, "too few filters were judged")
