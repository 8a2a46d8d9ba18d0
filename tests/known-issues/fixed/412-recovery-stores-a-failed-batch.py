"""A leader logs a batch while its followers are frozen, and is killed. Another client then takes one of its keys, so the batch's retry
fails, and an add-only role's rows would be denied. The other disks are lost. The recovery must list the rows, and wait for the operator.

The operator's word is the argument.
"""

# passes: keep
# passes: drop

import json
import shutil
import signal
import struct
import sys
import time

from partitions import Site, show
from rawclient import Conn, blob, num, put
from verdict import give_up, judge

KEYS, WORD = ["row-1", "row-2"], sys.argv[1]
BATCH = blob(45, b"".join(struct.pack("<HI", len(key), 5) + key.encode() + b"batch" for key in KEYS))

with Site() as site:

    def insist(*words: str) -> None:
        site.until(lambda: site.cli(*words).returncode == 0, f"`{words[0]}` failed")

    def values() -> list[str]:
        return [site.ask("get", key).stdout.strip() for key in KEYS]

    site.found(3)
    insist("hold", "balance", "1h"), insist("put", "another", "")
    time.sleep(3)
    leader = site.node_at(json.loads(site.ask("locate", KEYS[0], "--json").stdout)["leader"])
    others = sorted(set(range(3)) - {leader})
    loader = Conn(site.port + leader)
    # A busy leader has just heard its followers, and logs a write without asking them first.
    busy_until = time.monotonic() + 1
    while time.monotonic() < busy_until:
        loader.insist(put(b"another", b""))
    for node in others:
        site.running[node].send_signal(signal.SIGSTOP)
    loader.frame(num(1, 2) + BATCH)
    time.sleep(1)
    site.kill(leader, *others), site.start(*others)
    insist("put", KEYS[0], "taken")
    Conn(site.port + others[0]).insist(BATCH)
    if values() != ["taken", ""]:
        give_up("the batch did not fail")
    site.kill(*others)
    for node in others:
        shutil.rmtree(site.data(node))
    site.start(0, 1, 2)

    show(stopped := site.accept_loss())
    if stopped.returncode == 0 and values() == ["", ""]:
        give_up("the batch was not logged")
    if stopped.returncode != 4 or not all(f'{key}  keep: "batch"  drop: no record' in stopped.stdout for key in KEYS):
        judge(True, f"the recovery exited with {stopped.returncode}, and the keys read {values()}")
    show(settled := site.cli(*site.until(site.advice, "status gave no command"), "--doubtful", WORD))
    wanted = ["batch" if WORD == "keep" else ""] * 2
    judge(settled.returncode != 0 or values() != wanted, f"the word left {values()}")
