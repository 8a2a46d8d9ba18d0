"""A leader logs a claim while its followers are frozen, and is killed. They are restarted without it, and another client claims the key.
Their disks are then lost. The recovery must list the key, and serve neither claim until it has the operator's word.

The word is the first argument, and the value that it gives up must be saved. A merge must then list the key, or give it the later claim.
With `unfinalized` the cluster is in format 9.
"""

# passes: keep
# passes: drop
# passes: drop unfinalized

import glob
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time

from partitions import Site, show
from rawclient import Conn, blob, num, put
from verdict import give_up, judge

KEY, WORD = "claim", sys.argv[1]

with Site() as site:

    def insist(*words):
        site.until(lambda: site.cli(*words).returncode == 0, f"`{words[0]}` failed")

    def value_or_nothing():
        return site.cli("get", KEY).stdout.strip()

    def value():
        return site.ask("get", KEY).stdout.strip()

    if "unfinalized" in sys.argv:
        site.start(0, 1, 2, program=os.environ["PREVIOUS_PROGRAM"])
        init = [os.environ["PREVIOUS_PROGRAM"], *site.command("init")[1:]]
        site.until(lambda: subprocess.run(init, capture_output=True).returncode == 0, "the cluster was not founded")
        site.kill(0, 1, 2), site.start(0, 1, 2), site.until_well()
    else:
        site.found(3)
    insist("hold", "balance", "1h")
    insist("put", KEY, "free")
    time.sleep(3)
    revision = json.loads(site.ask("get", KEY, "--json").stdout)["revision"]
    leader = site.node_at(json.loads(site.ask("locate", KEY, "--json").stdout)["leader"])
    others = sorted(set(range(3)) - {leader})
    first = Conn(site.port + leader)
    # A busy leader has just heard its followers, and logs a write without asking them first.
    busy_until = time.monotonic() + 1
    while time.monotonic() < busy_until:
        first.insist(put(b"another", b""))
    for node in others:
        site.running[node].send_signal(signal.SIGSTOP)
    # The command would wait for a read first.
    first.frame(num(1, 2) + blob(34, blob(1, KEY.encode()) + blob(2, b"ann") + num(4, int(revision))))
    time.sleep(1)
    site.kill(leader, *others), site.start(*others)
    insist("put", KEY, "bob", "--if-revision", revision)
    insist("backup", f"{site.dir}/backup")
    site.kill(*others)
    for node in others:
        shutil.rmtree(site.data(node))
    site.start(0, 1, 2)

    show(stopped := site.accept_loss())
    if value_or_nothing() == "free":
        give_up("the first claim was not logged")
    if stopped.returncode != 4 or f'{KEY}  keep: "ann"  drop: "free"' not in stopped.stdout or value_or_nothing():
        judge(True, f"the recovery exited with {stopped.returncode}, and the key read {value_or_nothing()!r}")
    show(site.cli(*site.until(site.advice, "status gave no command"), "--doubtful", WORD))
    served = value()

    found = site.until(lambda: re.search(r"`rightlink (remains [^`]*--save[^`]*)`", site.cli("status").stdout), "nothing was stashed")
    show(site.cli(*found[1].replace("DIR", f"{site.dir}/saved").split(), at=[leader]))
    show(listed := site.cli("restore", *glob.glob(f"{site.dir}/saved/*"), "--merge", "--partial"))
    given_up = "free" if WORD == "keep" else "ann"
    is_saved = listed.returncode == 1 and f'backup: "{given_up}"' in listed.stdout and value() == served

    show(merged := site.cli("restore", f"{site.dir}/backup", "--merge"))
    if merged.returncode == 1 and 'backup: "bob"' in merged.stdout:
        show(site.cli("restore", f"{site.dir}/backup", "--merge", "--doubtful", "replace"))
    is_right = served == ("ann" if WORD == "keep" else "free") and is_saved and value() == "bob"
    judge(not is_right, f"the word left {served!r}, the other value was saved: {is_saved}, and the merge left {value()!r}")
