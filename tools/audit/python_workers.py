"""python_workers.py RECORD ADDRESSES: records workers that are forked with one Python client, and then scans that signals interrupt."""

import os, random, signal, sys, threading, time

from rightlink import Client, Key, OutcomeUnknown, Refused

FIRST, DEPOTS, BASE = 1001, 12, int(os.environ["CLOCK_BASE"])
out = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
client = Client(sys.argv[2].split(","))


class Interrupt(Exception):
    """What the handler of a signal raises."""


def now():
    return BASE + time.monotonic_ns() // 1000


def note(kind, start, outcome, *words):
    os.write(out, (" ".join(map(str, (kind, start, now(), outcome, 1, *words))) + "\n").encode())


def write(name, together):
    together.wait()
    for n in range(3):
        start, key, outcome = now(), Key(FIRST, now(), f"{name}.{n}"), "ok"
        try:
            client.put(key, name.encode())
        except (Refused, OutcomeUnknown) as error:
            outcome = "refused" if isinstance(error, Refused) else "unknown"
        note("put/python", start, outcome, key.hex(), name)


def work(name):
    sys.setswitchinterval(1e-6)
    together = threading.Barrier(8)
    threads = [threading.Thread(target=write, args=(f"{name}.{n}", together)) for n in range(8)]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    os._exit(0)


def read(scan, rows):
    rows.extend(scan)


def interrupt(_, frame):
    """Raises only inside the client, so that no row is lost between the client and the record."""
    if frame.f_code is read.__code__:
        raise Interrupt


for batch in range(15):
    for child in [os.fork() or work(f"py{batch}.{n}") for n in range(4)]:
        assert os.waitpid(child, 0)[1] == 0

signal.signal(signal.SIGALRM, interrupt)
interruptions = 0
for _ in range(100):
    low = Key(FIRST + random.randrange(DEPOTS - 3))
    start, rows, scan = now(), [], client.scan(low, high := Key(FIRST + DEPOTS))
    signal.setitimer(signal.ITIMER_REAL, random.uniform(0.001, 0.03))
    while True:
        try:
            read(scan, rows)
            break
        except (Interrupt, Refused) as error:
            interruptions += isinstance(error, Interrupt)
    note("up/python", start, "ok", low.hex(), high.hex(), "-", *(f"{k.hex()} {v.decode()}" for k, v in rows))
print(interruptions, "scans were interrupted", flush=True)
os._exit(interruptions < 10)
