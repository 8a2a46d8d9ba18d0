"""Python's `put(None, value)` reports success, and has overwritten the record of the empty key."""

# fails always

from contextlib import suppress

from rightlink import Client, Error

from rawclient import Cluster
from verdict import judge

with Cluster(14000, 1), Client(["127.0.0.1:14000"]) as client:
    client.put(b"", b"saved")
    with suppress(TypeError, ValueError, Error):
        client.put(None, b"mistake")
    found = client.get(b"")
judge(found != b"saved", f"after `put(None, ...)`, the empty key has {found}")
