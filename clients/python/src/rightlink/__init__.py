"""The Python client of Rightlink.

    from datetime import datetime, timezone
    from rightlink import Client, Key

    with Client("ID@10.0.0.1:7400,10.0.0.2:7400") as client:
        client.put(Key(17, datetime.now(timezone.utc), "1Z9"), b"belt 4")
        for key, value in client.scan(Key(17), Key(18), reverse=True, limit=20):
            print(key.time, key.parcel, value)
"""

from ._atomic import Step
from ._client import AsyncClient, Client
from ._errors import (
    ConditionFailed,
    Denied,
    Error,
    Expired,
    Incomplete,
    Invalid,
    NoSuchTable,
    OutcomeUnknown,
    Refused,
    RolledBack,
    SnapshotGap,
    SnapshotTooOld,
    StaleCursor,
)
from ._feed import Feed, KeyRange, Update
from ._key import Key, _KeyOfBytes  # noqa: F401  The native module makes both.
from ._parcels import Whereabouts
from ._records import Entry, Scan
from ._selection import Selection
from ._snapshots import Snapshot

__all__ = [
    "AsyncClient",
    "Client",
    "ConditionFailed",
    "Denied",
    "Entry",
    "Error",
    "Expired",
    "Feed",
    "Incomplete",
    "Invalid",
    "Key",
    "KeyRange",
    "NoSuchTable",
    "OutcomeUnknown",
    "Refused",
    "RolledBack",
    "Scan",
    "Selection",
    "Snapshot",
    "SnapshotGap",
    "SnapshotTooOld",
    "StaleCursor",
    "Step",
    "Update",
    "Whereabouts",
]
