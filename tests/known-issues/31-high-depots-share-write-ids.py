"""A proxy uses up the write ids of a session that it knows, and another depot's put is acknowledged and not stored.

Both depots must be numbered 65,536 or above. In the control they are below that.
"""

# fails always
# passes: control

import hashlib
import sys

from certclient import Secure, issue, key, locate, write_id
from rawclient import Cluster, blob, delete, failure, get, parse, put
from verdict import give_up, judge

PORT, SESSION = 14000, 7
OWN, OTHER = (17, 40) if "control" in sys.argv else (70017, 70040)

with Cluster(PORT, 1, "--secure") as cluster:
    thief = Secure(PORT, issue(cluster, "stolen", f"proxy:{OWN}"))
    scanner = Secure(PORT, issue(cluster, "gate", f"scanner:{OTHER}"))
    stamp = thief.one(locate(key(OWN)))[2]
    moved = int.from_bytes(hashlib.sha256(SESSION.to_bytes(8, "big") + b"gate").digest()[:8], "big")
    if failure(thief.one(blob(3, write_id(moved, 1, stamp)) + delete(key(OWN)))):
        give_up("the proxy's delete failed")
    if failure(scanner.one(blob(3, write_id(SESSION, 1, stamp)) + put(key(OTHER), b"scanned"))):
        give_up("the scanner's put failed")
    value = parse(scanner.one(get(key(OTHER)))[8]).get(1)
judge(value != b"scanned", f"after an acknowledged put, the key has {value}")
