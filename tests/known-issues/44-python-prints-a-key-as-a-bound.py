"""Python's `str(Key)` prints a key of four bytes as a depot's bound, and `rightlink get` reads that text as another key.

In the control, the key has five bytes.
"""

# fails always
# passes: control

import sys

from rightlink import Client, Key

from rawclient import Cluster
from verdict import judge

key = Key.of(b"users" if "control" in sys.argv else b"user")

with Cluster(14000, 1) as cluster, Client(["127.0.0.1:14000"]) as client:
    client.put(key, b"saved")
    got = cluster.cli("get", str(key))
judge(got.stdout != "saved\n", f"the key was stored, and `rightlink get {key}` exits with {got.returncode}")
