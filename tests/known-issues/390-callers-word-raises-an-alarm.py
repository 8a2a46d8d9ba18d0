"""One lookup makes `status` say of a sound cluster that it was rolled back.

It presents a receipt with an invented hash. With `recovery`, it names a recovery that there has never been.
The control presents the receipt as it was given.
"""

# fails always
# passes: recovery
# passes: control

import sys

from rawclient import Cluster, Conn, blob, get, num
from verdict import give_up, judge

PORT = 14390

with Cluster(PORT, 1) as cluster:
    cluster.cli("put", "key", "value")
    caller = Conn(PORT)
    receipt = caller.one(get(b"key")).get(24)
    if not receipt:
        give_up("no receipt came")
    invention = b"" if "control" in sys.argv else b"\x19invented"
    caller.one(get(b"key") + (num(25, 1) if "recovery" in sys.argv else blob(24, receipt + invention)))
    status = cluster.cli("status").stdout
alarms = [alarm for alarm in ("Rolled back", "Unaware of a recovery") if alarm in status]
judge(bool(alarms), f"`status` says {alarms}", "`status` raises no alarm")
