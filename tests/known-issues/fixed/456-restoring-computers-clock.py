"""A backup is restored twice, and the first time a clock is wrong by a day. Each time, a write must get a greater revision than
before. A restore may refuse while clocks disagree, but must then write nothing, and succeed once its advice is followed.

- `computer` has the wrong clock on the computer that restores. `alone` does that with clusters of one machine.
- `node` has it on one node while another is down, and `two` on two nodes.
- `slow` makes it late, and `slightly` wrong by 20 seconds, which must only delay the restore.
- `proxy` restores through a proxy.
- `stolen` sends the request that a proxy may make, with a false time.
- `old` has it on all machines of the cluster that is backed up, and restores once.
"""

# passes: computer
# passes: computer alone
# passes: node
# passes: node alone
# passes: node slow
# passes: node slow proxy
# passes: node computer
# passes: node computer slow
# passes: node computer slow slightly
# passes: node stolen
# passes: two
# passes: two slow
# passes: old proxy

import json
import os
import subprocess
import sys
import tempfile
import time

from clocks import ahead_by
from partitions import Site
from rawclient import Conn, blob, failure, varint
from verdict import fail, judge

WORDS = set(sys.argv[1:])
BACKUP, KEY, RAISE_REVISIONS = f"{tempfile.mkdtemp()}/backup", "1/1790000000000000/claim", 32
WRONG = {} if "control" in WORDS else ahead_by((20 if "slightly" in WORDS else 86400) * (-1 if "slow" in WORDS else 1))
NODES = 1 if "alone" in WORDS else 3


def must(done):
    if done.returncode:
        fail(done.stderr)
    return done.stdout


def revision(site):
    return int(json.loads(must(site.ask("put", KEY, "taken", "--json")))["revision"])


def stop_third(site):
    site.stop(2)
    # Its last report of its clock must have ceased to count.
    time.sleep(3)


def restore(site, words):
    through = list(site.running)
    if "proxy" in words:
        site.running[9] = subprocess.Popen(site.command("proxy", "--listen", site.address(9)))
        through = [9]
        site.until(lambda: site.cli("get", KEY, at=[9]).returncode == 1, "the proxy did not serve")
    # It waits for twelve timeouts before it refuses.
    timeout = "--timeout=" + ("2s" if words and "slightly" not in words else "5s")
    done = site.cli("restore", BACKUP, timeout, at=through, env=os.environ | (WRONG if "computer" in words else {}))
    print(done.stderr)
    advice = "machines directly" if "old" in words else "the clocks disagree"
    if not words or "slightly" in words or done.returncode != 3 or advice not in done.stderr:
        return must(done)
    assert site.count(at=[0]) == 0, "a refused restore has written"
    site.start(*(node for node in range(NODES) if node not in site.running))
    for node in range(2 if "two" in words else int("node" in words)):
        site.stop(node)
        site.start(node)
        site.until_well(at=[0])
    return must(site.cli("restore", BACKUP, at=[0] if "old" in words else through))


with Site() as site:
    site.found(3, env=WRONG if "old" in WORDS else {})
    revisions = [revision(site)]
    must(site.cli("backup", BACKUP))
    if "old" not in WORDS:
        # A restore leaps about a second past its backup.
        time.sleep(2)
        revisions.append(revision(site))

for words in [WORDS] if "old" in WORDS else [WORDS, set()]:
    with Site() as site:
        wrong_nodes = 2 if "two" in words else int("node" in words)
        site.start(*range(wrong_nodes), env=WRONG)
        site.start(*range(wrong_nodes, NODES))
        site.until(lambda: site.cli("init").returncode == 0, "the cluster was not founded")
        site.until_well()
        if "node" in words and not words & {"stolen", "alone"}:
            stop_third(site)
        restore(site, words)
        if "stolen" in words:
            site.stop(0)
            site.start(0, env=WRONG)
            site.until_well()
            stop_third(site)
            request = varint(RAISE_REVISIONS) + varint(4) + bytes([0, 0, 0, 1]) + varint(0)
            for false_time in varint(2**60), b"":
                print("The request's failure:", failure(Conn(site.port).one(blob(10, request + false_time))))
        revisions.append(revision(site))
judge(revisions != sorted(set(revisions)), f"the writes of the key got the revisions {revisions}")
