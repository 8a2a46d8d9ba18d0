"""A stolen proxy uses up the next write ids of a scanner that it has served, and is then revoked.

The scanner goes on under the same session, straight to the machine. Its puts must not be
taken for repeats. With `in-doubt` it had handed all the puts to the proxy, which never answered.
With `foreseen`, the proxy has sent the very puts that the scanner will, with the stamp that it gave the scanner,
and has deleted them again.
In the control the scanner draws a new session.
"""

# passes
# passes: in-doubt
# passes: foreseen
# passes: control

import hashlib
import struct
import sys

from certclient import Secure, issue, key, locate, write_id
from rawclient import Cluster, blob, delete, failure, get, parse, put
from verdict import fail, judge

PORT, SESSION, PUTS = 14210, 7, 300
# What any proxy makes of the session of `gate-4` before it passes a write on.
PASSED_ON = int.from_bytes(hashlib.sha256(struct.pack(">Q", SESSION) + b"gate-4").digest()[:8], "big")

with Cluster(PORT, 1, secure=True) as cluster:
    thief = Secure(PORT, issue(cluster, "proxy-17a", "proxy:17"))
    stamp = thief.one(locate(key(17)))[2]
    puts = {n: put(key(17, n), b"scanned") for n in range(1, PUTS + 1)}
    forged = puts if "foreseen" in sys.argv else dict.fromkeys(puts, delete(key(17)))
    answers = thief.many([blob(3, write_id(PASSED_ON, n, stamp)) + write for n, write in forged.items()])
    thief.many([delete(key(17, n)) for n in puts])
    if all(map(failure, answers)):
        fail(f"the proxy could not write: {failure(answers[0])}")
    if cluster.cli("cert", "revoke", "proxy-17a", "--tls", cluster.tls).returncode:
        fail("the proxy could not be revoked")

    scanner = Secure(PORT, issue(cluster, "gate-4", "scanner:17"))
    session = SESSION + 1 if "control" in sys.argv else SESSION
    ids = {n: write_id(session, n, stamp, 1 if "in-doubt" in sys.argv else n) for n in puts}
    done = [n for n in puts if not failure(scanner.one(blob(3, ids[n]) + puts[n]))]
    lost = [n for n in done if parse(scanner.ask(get(key(17, n)))[8]).get(1) != b"scanned"]
if "control" in sys.argv and not done:
    fail("no put was acknowledged")
judge(
    bool(lost),
    f"after the revocation {len(done)} puts were acknowledged, and {len(lost)} of those are not there",
    f"all {len(done)} acknowledged puts of {PUTS} are there",
)
