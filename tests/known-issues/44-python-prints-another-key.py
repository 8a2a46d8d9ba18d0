"""Python's `str(Key)` is meant to be what the program reads. For these keys the program reads another key, or none.

  backslash   The parcel has a backslash, which is not escaped.
  late        The time is on the last day of the year 9999.

In the control, the key is an ordinary one.
"""

# fails always: backslash
# fails always: late
# passes: control

import struct
import sys

from rightlink import Client, Key

from rawclient import Cluster
from verdict import judge

PARTS = {"backslash": (1, rb"a\x41"), "late": (253_402_300_799_000_000, b"1Z9"), "control": (1, b"1Z9")}
micros, parcel = PARTS[sys.argv[1]]
key = Key.of(struct.pack(">IQ", 17, micros) + parcel)

with Cluster(14000, 1) as cluster, Client(["127.0.0.1:14000"]) as client:
    client.put(key, b"saved")
    got = cluster.cli("get", str(key))
judge(got.stdout != "saved\n", f"the key was stored, and `rightlink get {key}` exits with {got.returncode}")
