"""Stores scans through the installed Python package, and reads them back. Its arguments are an address and a count."""

import sys

from rightlink import Client, Key

records = {Key(17, 1_798_761_600_000_000 + number, f"1Z{number}"): b"scanned" for number in range(int(sys.argv[2]))}
with Client(sys.argv[1], timeout=120) as client:
    client.put_many(records)
    assert list(client.scan(Key(17), Key(18))) == list(records.items())
    assert client.get_many(records) == list(records.values())
