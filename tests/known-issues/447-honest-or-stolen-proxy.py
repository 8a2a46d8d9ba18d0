"""A write reaches a machine under an id that a proxy has used, and the group cannot tell whether that proxy was honest.

  foreseen  A stolen proxy, which is not revoked, has sent the very put that the scanner will, and has deleted the key.
            The scanner's put must not be confirmed and missing. In the control the thief's stamp is another.
  first N   The same, but the scanner says that this is its first attempt, to machine N of three.
  unmet     An honest proxy has passed on a put-if-absent that found a record, which is then deleted.
            The retry must get the first answer. In the control the record stays.
"""

# fails always: foreseen
# fails always: unmet
# passes: foreseen control
# passes: unmet control

import hashlib
import struct
import sys

from certclient import Secure, issue, key, locate, write_id
from rawclient import Cluster, blob, delete, failure, get, num, parse, put
from verdict import give_up, judge

PORT, SESSION, KEY, IS_CONTROL = 14210, 7, key(17, 1), "control" in sys.argv
# What any proxy makes of the session of `gate-4` before it passes a write on.
PASSED_ON = int.from_bytes(hashlib.sha256(struct.pack(">Q", SESSION) + b"gate-4").digest()[:8], "big")


def must(caller: Secure, request: bytes) -> None:
    if refusal := failure(caller.one(request)):
        give_up(f"a write failed: {refusal}")


IS_FIRST = sys.argv[1] == "first"

with Cluster(PORT, 3 if IS_FIRST else 1, secure=True) as cluster:
    proxy = Secure(PORT, issue(cluster, "proxy-17a", "proxy:17"))
    scanner = Secure(PORT + (int(sys.argv[2]) if IS_FIRST else 0), issue(cluster, "gate-4", "scanner:17"))
    stamp = proxy.one(locate(KEY))[2]
    own_id = blob(3, write_id(SESSION, 1, stamp)) + num(43, IS_FIRST)
    if "foreseen" in sys.argv or IS_FIRST:
        must(proxy, blob(3, write_id(PASSED_ON, 1, stamp + IS_CONTROL)) + put(KEY, b"scanned"))
        must(proxy, delete(KEY))
        refusal = failure(scanner.one(own_id + put(KEY, b"scanned")))
        is_lost = not refusal and parse(scanner.one(get(KEY))[8]).get(1) != b"scanned"
        verdict = is_lost, "the put was confirmed, and is not there", "no confirmed put is missing"
    else:
        claim = blob(13, blob(1, KEY) + blob(2, b"mine"))
        must(scanner, put(KEY, b"taken"))
        must(proxy, blob(3, write_id(PASSED_ON, 1, stamp)) + claim)
        if not IS_CONTROL:
            must(scanner, delete(KEY))
        refusal = failure(scanner.one(own_id + claim))
        verdict = bool(refusal), f"the retry failed: {refusal}", "the retry was answered"
judge(*verdict)
