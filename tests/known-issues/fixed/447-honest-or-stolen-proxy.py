"""A write reaches a machine under an id that a proxy has used.

  foreseen  A stolen proxy, which is not revoked, has sent the put that the scanner will but for its nonce, and has deleted the
            key. The scanner's retry must not be confirmed and missing. With `bare`, neither has a nonce.
  unmet     An honest proxy has passed on a put-if-absent that found a record, which is then deleted.
            The retry must get the first answer. With `grpc`, it comes that way.
"""

# passes: foreseen
# passes: foreseen bare
# passes: unmet
# passes: unmet grpc

import hashlib
import struct
import sys

from certclient import Http2, Secure, issue, key, locate, write_id
from rawclient import Cluster, blob, delete, failure, get, num, parse, put
from verdict import fail, judge

PORT, SESSION, KEY, DATA, HEADERS, END_STREAM = 14210, 7, key(17, 1), 0, 1, 1
# What any proxy makes of the session of `gate-4` before it passes a write on.
PASSED_ON = int.from_bytes(hashlib.sha256(struct.pack(">Q", SESSION) + b"gate-4").digest()[:8], "big")


def must(caller: Secure, request: bytes) -> None:
    if refusal := failure(caller.one(request)):
        fail(f"a write failed: {refusal}")


def with_nonce(id: bytes, nonce: bytes) -> bytes:
    return id if "bare" in sys.argv else id + b"\x29" + nonce


def claim_by_grpc(certs: str, id: bytes) -> str | None:
    http = Http2(PORT, certs)
    http.begin("/rightlink.store.v1.Store/PutIf")
    http.message(blob(1, KEY) + blob(2, b"mine") + blob(3, id) + blob(4, num(1, 1)))
    while True:
        kind, flags, _, body = http.receive()
        if kind == DATA:
            return "it was written" if 1 in parse(body[5:]) else None
        if kind == HEADERS and flags & END_STREAM:
            return "it had no answer"


with Cluster(PORT, 1, secure=True) as cluster:
    certs = issue(cluster, "gate-4", "scanner:17")
    proxy, scanner = Secure(PORT, issue(cluster, "proxy-17a", "proxy:17")), Secure(PORT, certs)
    stamp = proxy.one(locate(KEY))[2]
    own_id = with_nonce(write_id(SESSION, 1, stamp), b"its own!")
    if "foreseen" in sys.argv:
        must(proxy, blob(3, with_nonce(write_id(PASSED_ON, 1, stamp), b"a guess!")) + put(KEY, b"scanned"))
        must(proxy, delete(KEY))
        refusal = failure(scanner.one(blob(3, own_id) + put(KEY, b"scanned")))
        is_lost = not refusal and parse(scanner.ask(get(KEY))[8]).get(1) != b"scanned"
        verdict = is_lost, "the put was confirmed, and is not there", "no confirmed put is missing"
    else:
        claim = blob(13, blob(1, KEY) + blob(2, b"mine"))
        must(scanner, put(KEY, b"taken"))
        must(proxy, blob(3, with_nonce(write_id(PASSED_ON, 1, stamp), b"its own!")) + claim)
        must(scanner, delete(KEY))
        refusal = claim_by_grpc(certs, own_id) if "grpc" in sys.argv else failure(scanner.one(blob(3, own_id) + claim))
        verdict = bool(refusal), f"the retry failed: {refusal}", "the retry was answered"
judge(*verdict)
