"""A put is acknowledged into a leaf whose older page is damaged on every replica, before any machine has noticed the
damage. The put is sound on all three disks. The only command that `status` offers gives up the whole leaf, and so
destroys that record too.

In the control, one replica keeps a sound page.
"""

# fails always
# passes: control

import glob
import os
import re
import shlex
import struct
import sys
import time

from rawclient import Cluster, Conn, failure, get, parse, put
from verdict import judge

P, CONTROL, RECORDS = 26120, "control" in sys.argv, 20_000


def key(n):
    return struct.pack(">IQ", 17, n) + b"p"


values = [os.urandom(1000) for _ in range(RECORDS)]

with Cluster(P, 3, "--cache-mb", 1) as c:
    c.cli("hold", "moves", "1h", check=True)
    conn = Conn(P)
    for at in range(0, RECORDS, 200):
        assert not any(map(failure, conn.many([put(key(2 * n), values[n]) for n in range(at, at + 200)])))
    time.sleep(22)  # for a checkpoint, after which the leaf is on disk only
    for i in range(2 if CONTROL else 3):
        with open(glob.glob(f"{c.dir}/c/node-{i}/data-*/pages")[0], "r+b") as pages:
            places = [found.start() for found in re.finditer(re.escape(values[1000][:32]), pages.read())]
            assert places
            for place in places:
                pages.seek(place), pages.write(bytes(32))
    if refusal := failure(conn.one(put(key(2001), b"new"))):
        judge(False, f"the put was refused: {refusal}")
    for _ in range(20):
        conn.one(get(key(2000)))
        status = c.cli("status").stdout
        if advice := re.search(r"`rightlink (delete [^`]*)", status):
            words = shlex.split(advice[1])
            done = c.cli(*words, *([] if "--yes" in words else ["--yes"]))
            print(advice[1], "exits with", done.returncode)
            break
        if "All is well" in status and not failure(conn.one(get(key(2000)))):
            break
        time.sleep(1)
    time.sleep(2)
    reply = conn.one(get(key(2001)))
    found = failure(reply) or parse(reply[8]).get(1)
judge(found != b"new", f"the put was acknowledged after the damage, and a lookup of it now gives {found}")
