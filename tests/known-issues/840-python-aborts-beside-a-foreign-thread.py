"""A program ends while threads that `threading` did not start call the client, and leave garbage with finalizers. It must not abort.

With `control` they are daemon threads of `threading`.
"""

# fails sometimes

import contextlib
import signal
import subprocess
import sys

from rawclient import Cluster
from verdict import judge

RUNS = 20
PROGRAM = """
import _thread, gc, resource, sys, threading, time
import rightlink

class Garbage:
    def __init__(self):
        self.itself = self

    def __del__(self):
        time.sleep(0.0005)

def work():
    while True:
        Garbage()
        time.sleep(0.0015)
        try:
            client.put("not bytes", b"")
        except TypeError:
            list(client.scan())

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
client = rightlink.Client(sys.argv[1])
gc.set_threshold(5)
for _ in range(4):
    if "control" in sys.argv:
        threading.Thread(target=work, daemon=True).start()
    else:
        _thread.start_new_thread(work, ())
time.sleep(0.1)
"""

with Cluster(14610, 1) as cluster:
    exits = []
    for _ in range(RUNS):
        with contextlib.suppress(subprocess.TimeoutExpired):
            done = subprocess.run([sys.executable, "-c", PROGRAM, *cluster.addresses, *sys.argv[1:]], timeout=3)
            exits.append(done.returncode)
aborts = exits.count(-signal.SIGABRT)
judge(aborts > 0, f"of {RUNS} programs, {aborts} aborted and {exits.count(0)} ended well")
