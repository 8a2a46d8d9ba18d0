"""Commands and clients that write many keys, while other clients write the very same keys."""

import contextlib, os, random, struct, threading
from time import sleep, time

from rig import FIRST, HOUR, key, now
from .commands import FORGOTTEN, Connection, field
from .steps import OPERATOR, as_operator, home, jolt, story

LIGHT = "native hasty grpc cli".split()


def records(r, low, high):
    """What one scan finds between two keys of the record's form."""
    scan = r.run("scan", "--hex", f"--from={low}", f"--to={high}", "--timeout=20s", quiet=True)
    r.need(scan.returncode == 0, "a scan failed")
    words = scan.stdout.split()
    return {k: bytes.fromhex(v).decode() for k, v in zip(words[::2], words[1::2])}


def recorded_put(r, connection, k, value):
    """One attempt, without an id. Says whether it was acknowledged."""
    start, outcome = now(), "unknown"
    try:
        failure = connection.ask(field(6, field(1, bytes.fromhex(k)) + field(2, value.encode())))[0]
        outcome = "ok" if failure is None else "unknown" if failure in (0, FORGOTTEN) else "refused"
    finally:
        r.claim("put/once", start, now(), k, value, outcome=outcome)
    return outcome == "ok"


@story(90, safe="D69")
def merges(r):
    """`restore --merge` runs while leaders fail, and while clients put the keys that it is restoring. Their values must win."""
    r.found(range(10, 13))
    base, each = now() - HOUR, 6000
    r.run("import", input="".join(f"{FIRST + d},{base + n},kept,b\n" for d in range(r.depots) for n in range(each)))
    r.need(r.run("backup", "saved").returncode == 0, "the backup failed")
    r.kill(*r.members)
    r.found(range(5))
    r.load(ways=LIGHT * 2)
    raced = 0
    for depot in range(FIRST, FIRST + r.depots, 2):
        keys = [key(d, base + n, "kept") for d in (depot, depot + 1) for n in range(each)]
        waiting, acknowledged, done = random.sample(keys, len(keys)), [], threading.Event()

        def keep_putting():
            while len(waiting) > 100 and not done.is_set():
                with contextlib.suppress(OSError, struct.error):
                    connection = Connection(r, random.choice(sorted(r.members)))
                    while len(waiting) > 100 and not done.wait(0.004):
                        if recorded_put(r, connection, k := waiting.pop(), "c"):
                            acknowledged.append(k)
                sleep(0.05)

        writers = [threading.Thread(target=keep_putting, daemon=True) for _ in range(12)]
        r.disk(*r.members, slow=random.choice([8000, 30000, 60000]))
        start, words = now(), ["restore", "saved", "--merge", "--parallel=1", f"--from={depot}", f"--to={depot + 2}", "--timeout=20s"]
        merge = r.spawn(r.command(*words), "merge.log")
        [writer.start() for writer in writers]
        sleep(random.uniform(0, 0.1))
        while merge.poll() is None:
            jolt(r, kinds=["kill", "pause", "cut", "stop", "mute"], seconds=random.uniform(0.3, 1), i=home(r, (depot, base))[0])
            r.settle()
        code = merge.wait() and r.run(*words).returncode
        done.set()
        [writer.join() for writer in writers]
        for k in keys:
            r.claim("put/import", start, now(), k, "b", outcome="unknown")
        r.disk(*r.members, slow=0)
        r.settle()
        found, raced = records(r, key(depot), key(depot + 2)), raced + len(acknowledged)
        overwritten = [k for k in acknowledged if found.get(k) != "c"]
        r.expect("D69 B18", not overwritten, "a merge overwrites no acknowledged put", f"{len(overwritten)} of {len(acknowledged)}, such as {overwritten[:1]}")
        r.expect("D68 D69", code == 0 and all(k in found for k in keys), "a merge that exits with 0 has added every key", code)
    r.notes.append(f"{raced:,} puts were acknowledged beside a merge of their keys")
    r.need(raced > 1000, "too few puts ran beside the merges")


@story(70, safe="D1 D10")
def lost_answers(r):
    """A range delete is applied, and its answer is lost. Keys that it has removed are put again before it retries, and must stay."""
    r.found(range(3), leaf=8)
    r.load(ways=LIGHT)
    r.inside(OPERATOR)
    trapped = 0
    for turn, how in enumerate(["all killed", "leader killed", "leader stopped", "leader frozen", "nothing"] * 2):
        base, size = now() - HOUR + turn * 10**6, random.choice([5, 60, 3000])
        keys, start = [key(FIRST, base + n, "old") for n in range(size)], now()
        r.need(r.run("import", input="".join(f"{FIRST},{base + n},old,i\n" for n in range(size))).returncode == 0, "the import failed")
        for k in keys:
            r.claim("put/import", start, now(), k, "i")
        leader, low, high = r.busiest()[0], key(FIRST, base), key(FIRST, base + size)
        r.fault("the answer to a range delete is lost, and then: " + how)
        r.disk(*r.members, hang=1)  # so that the request arrives, and its answer does not
        with as_operator(r):
            start, delete = now(), r.spawn(r.command("delete", "--yes", "--hex", f"--from={low}", f"--to={high}", "--timeout=30s"), "delete.log")
        sleep(0.3)
        r.deafen([OPERATOR], r.members)
        r.disk(*r.members, hang=0)
        is_struck = r.wait(lambda: keys[0] not in records(r, low, high), 3)
        left = records(r, low, high)
        again = [k for k in [k for k in keys if k not in left][:5] if r.put(k) == 0]
        trapped += bool(is_struck and again and delete.poll() is None)
        down = {"all killed": sorted(r.members), "nothing": []}.get(how, [leader])
        {"leader frozen": r.pause, "leader stopped": r.stop}.get(how, r.kill)(*down)
        if how != "leader frozen":
            r.start(*down)
        r.heal()
        code = delete.wait()
        r.wake(*r.members)
        r.claim("clear/cli", start, now(), low, high, outcome={0: "ok", 2: "refused", 3: "refused"}.get(code, "unknown"))
        r.settle()
        found = records(r, low, high)
        r.expect("D1 B18", all(k in found for k in again), "a range delete removes no key twice", (how, size, code))
    r.notes.append(f"{trapped} of 10 range deletes were applied and unanswered")
    r.need(trapped >= 5, "too few answers were lost")


@story(60, safe="D12")
def late_imports(r):
    """The network fails during an import, which is then repeated. What the first had sent arrives afterwards, and must undo nothing."""
    r.found(range(3))
    r.load(ways=LIGHT)
    r.inside(OPERATOR)
    doubts = 0
    for depot in range(1, 5):
        lines = 12000
        with open("lines", "w") as file:
            file.writelines(f"{depot},{10**15 + n},p,{value}\n" for value in ("earlier", "later") for n in range(lines))
            file.writelines(f"{depot},{10**15 + n},q,{'x' * 900}\n" for n in range(lines * (depot % 2)))
        r.disk(*r.members, slow=30000)
        with as_operator(r):
            first = r.spawn(r.command("import", "lines", "--timeout=1s"), "import.log")
        while first.poll() is None and not r.run("scan", f"--from={depot}", f"--to={depot + 1}", "--limit=1", quiet=True).stdout:
            pass
        r.fault("an import's requests are held up")
        r.deafen(r.members, [OPERATOR])
        doubts += first.wait() == 4
        r.disk(*r.members, slow=0)
        r.expect("D12", r.run("import", "lines").returncode == 0, "the repeat of an import succeeds")
        r.heal()
        sleep(8)
        values = [v for k, v in records(r, key(depot), key(depot + 1)).items() if k.endswith(b"p".hex())]
        r.expect("D12 B18", values == ["later"] * lines, "the last line of each key has won", f"{values.count('later')} of {lines}")
    r.need(doubts >= 2, "too few imports ended in doubt")


@story(50, safe="D76", python=True)
def python_workers(r):
    """Forked workers write from many threads, and signals interrupt scans, while machines fail."""
    if not os.environ["CLIENT_PYTHON"]:
        return r.notes.append("skipped: no Python has the client (clients/python/install-for-tests, or --python)")
    r.found(range(4))
    r.fill(12000)
    r.load(ways=LIGHT)
    r.records.append("record-p")
    workers = r.spawn([os.environ["CLIENT_PYTHON"], f"{r.tools}/check/python_workers.py", "record-p", r.address(r.members)], "python.log")
    ends = time() + 120
    while workers.poll() is None and time() < ends:
        jolt(r)
        r.settle()
    if not r.expect("D76", workers.poll() is not None, "the Python client does not hang"):
        return workers.kill()
    r.need(workers.wait() == 0, "the workers failed: " + open("python.log").read()[-300:])
    r.notes.append(open("python.log").read().splitlines()[-1])
