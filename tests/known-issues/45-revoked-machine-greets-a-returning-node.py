"""A node that was down when a machine's name was revoked takes that machine's key for a peer's, until it has heard from
the others. They are paused here, which makes that moment last.

In the control the node is up for the revocation, and restarts afterwards.
"""

# fails always
# passes: control

import json
import os
import signal
import struct
import subprocess
import sys
import time

from certclient import Secure, dial, issue
from rawclient import BIN, Cluster, blob, num, parse
from verdict import give_up, judge

PORT, IS_CONTROL = 14290, "control" in sys.argv


def greet_as_peer(certs, hello, me):
    """Returns the node's answer to the greeting, or None if it is not listening yet."""
    peer = num(1, 99) + num(2, me) + blob(3, b"127.0.0.1:1") + b"\x21" + bytes(8)
    try:
        with dial(PORT + 2, certs, "rightlink") as s:
            greeting = hello + blob(3, peer)
            s.sendall(struct.pack(">I", len(greeting)) + greeting)
            answer = s.makefile("rb")
            return parse(answer.read(struct.unpack(">I", answer.read(4))[0]))
    except (OSError, struct.error):
        return None


with Cluster(PORT, 3, "--secure") as cluster:
    admin = os.environ["RIGHTLINK_TLS"] = cluster.dir + "/c/certs/admin"
    stolen, cluster_id = issue(cluster, "m9", "machine"), json.loads(cluster.cli("status", "--json").stdout)["cluster"]
    hello = num(1, 1) + b"\x11" + struct.pack("<Q", int(cluster_id, 16)) + blob(6, Secure(PORT, admin).hello[6])
    if not IS_CONTROL:
        cluster.kill(2)
    cluster.cli("cert", "revoke", "m9", check=True)
    if IS_CONTROL:
        time.sleep(1)
        cluster.kill(2)
    time.sleep(0.5)
    for node in (0, 1):
        cluster.kill(node, signal.SIGSTOP)
    start = subprocess.Popen([BIN, "local", "start", "--dir", cluster.dir + "/c", "--node", "2"])
    answer, deadline = None, time.time() + 30
    while not answer and time.time() < deadline:
        answer = greet_as_peer(stolen, hello, 3)
    for node in (0, 1):
        cluster.kill(node, signal.SIGCONT)
    start.wait()
if not answer or b"revoked" not in answer.get(4, b"revoked"):
    give_up(f"the node answered the greeting with {answer}")
judge(4 not in answer, "the node took the revoked key for a peer's", "the node refused the revoked key")
