"""A node that was down for a revocation restarts, and reaches no machine that knows of it.

  admin     It must not obey a revoked admin's `vouch`.
  scanner   It must not take a revoked scanner's lookup on the word of a machine that has missed the revocation too.
  machine   It takes a revoked machine for a peer, since that one still answers at its address.
  reader    It must not answer a revoked reader's `status`.
  status    It answers a revoked admin's `status`.
  empty     It has lost its disk, and must not show a revoked reader its metrics.
  init      Nor may it then obey a revoked admin's `init`.
  stale     It does, if its certificate's directory is a copy from before the revocation.

Where it lets the caller in, `cert revoke` must have failed and named it. In the control the nodes are up for the revocation, and restart afterwards.
"""

# passes: machine
# passes: status
# passes: stale
# passes: machine control

import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import time
from contextlib import suppress
from functools import partial

from certclient import Secure, dial, issue, key
from rawclient import BIN, Cluster, blob, failure, get, num, parse
from verdict import fail, give_up, judge

PORT, WAY, IS_CONTROL = 14290, sys.argv[1], "control" in sys.argv
THIEF, STATUS, VOUCH = f"127.0.0.1:{PORT + 9}", blob(10, bytes([4])), blob(10, bytes([8]))


def takes(request, certs):
    """Each of these returns whether the caller got in, or None if the node has not made up its mind."""
    conn = Secure(PORT + 2, certs)
    if 4 in conn.hello:
        return False if b"is revoked" in conn.hello[4] else None
    # Whether the key's group then answers is beside the point.
    refusal = failure(conn.one(request))
    if refusal and "from a majority of the machines" in refusal:
        return False
    return refusal is None or (refusal.startswith("UNAVAILABLE") and "revoked" not in refusal) or None


def takes_for_peer(certs):
    with dial(PORT + 2, certs, "rightlink") as s:
        greeting = hello + blob(3, num(1, 99) + num(2, 3) + blob(3, THIEF.encode()) + b"\x21" + bytes(8))
        s.sendall(struct.pack(">I", len(greeting)) + greeting)
        answer = s.makefile("rb")
        refusal = parse(answer.read(struct.unpack(">I", answer.read(4))[0])).get(4)
    return True if refusal is None else False if b"is revoked" in refusal else None


def shows_metrics(certs):
    page = b""
    with suppress(OSError), dial(PORT + 2, certs, "http/1.1") as s:
        s.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        page = s.makefile("rb").read()
    # HTTP gives no reason for a refusal.
    return b"rightlink_ready" in page if page else False if takes(STATUS, certs) is False else None


def founds(certs):
    done = subprocess.run([BIN, "init", "--cluster", f"127.0.0.1:{PORT + 2}", "--tls", certs], capture_output=True, text=True)
    return done.returncode == 0 or (False if "is revoked" in done.stderr else None)


role, gets_in = {
    "admin": ("admin", partial(takes, VOUCH)),
    "scanner": ("scanner:17", partial(takes, get(key(17)))),
    "machine": ("machine", takes_for_peer),
    "reader": ("reader", partial(takes, STATUS)),
    "status": ("admin", partial(takes, STATUS)),
    "empty": ("reader", shows_metrics),
    "init": ("admin", founds),
    "stale": ("admin", founds),
}[WAY]
with Cluster(PORT, 5 if WAY == "scanner" else 3, secure=True) as cluster:
    admin = os.environ["RIGHTLINK_TLS"] = str(cluster.tls)
    stolen, cluster_id = issue(cluster, "stolen", role), json.loads(cluster.cli("status", "--json").stdout)["cluster"]
    hello = num(1, 1) + b"\x11" + struct.pack("<Q", int(cluster_id, 16)) + blob(6, Secure(PORT, admin).hello[6])
    own = issue(cluster, "newcomer", "machine")
    if WAY == "stale":
        own = shutil.copytree(own, cluster.dir / "copy")
    unaware = [3] if WAY == "scanner" else []
    aware = [node for node in range(len(cluster.ports)) if node not in [2, *unaware]]
    if not IS_CONTROL:
        cluster.kill_one(2)
        for node in unaware:
            cluster.send_signal(node, signal.SIGSTOP)
    # It fails while a machine has not confirmed, or if the roster's group is still choosing a leader.
    for _ in range(5):
        revocation = cluster.cli("cert", "revoke", "stolen", "--timeout", "3s")
        if "stolen" in cluster.cli("cert", "revoked", "--cluster", f"127.0.0.1:{PORT}").stdout:
            break
    else:
        fail("the name was not revoked")
    time.sleep(1)
    for node in aware + [2] * IS_CONTROL:
        cluster.kill_one(node)
    time.sleep(0.5)
    for node in unaware:
        cluster.send_signal(node, signal.SIGCONT)
    if WAY == "empty":
        shutil.rmtree(cluster.dir / "node-2")
    thief = cluster.spawn("node", "--dir", cluster.dir / "thief", "--listen", THIEF, "--tls", stolen)
    if gets_in is founds:
        del os.environ["RIGHTLINK_CLUSTER_ID"]
        cluster.spawn("node", "--dir", cluster.dir / "new", "--listen", f"127.0.0.1:{PORT + 2}", "--tls", own)
    else:
        cluster.cli("local", "start", "--dir", cluster.dir, "--node", 2)
    verdict, deadline = None, time.time() + 30
    while verdict is None and time.time() < deadline:
        time.sleep(0.2)
        try:
            verdict = gets_in(stolen)
        except (OSError, struct.error):
            pass
    thief.kill()
if verdict is None:
    give_up("the node neither let the caller in nor called it revoked")
was_named = revocation.returncode == 4 and f"may still be admitted by 127.0.0.1:{PORT + 2}" in revocation.stderr
if verdict and WAY in ("machine", "status", "stale") and not IS_CONTROL:
    judge(not was_named, f"`cert revoke` did not name the node: {revocation.stderr}", "`cert revoke` named the node")
judge(verdict, f"the node let in a revoked {role}", f"the node refused the revoked {role}")
