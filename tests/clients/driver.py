"""The driver of both Python clients, as test_cases.py describes. Its first argument is `blocking` or `asyncio`."""

import asyncio
import inspect
import os
import sys
from typing import Any

import rightlink

ENDINGS = {
    rightlink.Refused: "refused",
    rightlink.Invalid: "invalid",
    rightlink.Expired: "expired",
    rightlink.NoSuchTable: "no-table",
    rightlink.Denied: "denied",
    rightlink.ConditionFailed: "condition",
    rightlink.RolledBack: "rolled-back",
    rightlink.OutcomeUnknown: "unknown",
}


async def make(client: Any, call: str, key: bytes, value: bytes) -> list[bytes]:
    """Returns the values that the call has read."""
    if call in ("scan", "consistent_export"):
        end = key + b"\0"
        rows = client.scan(key, end) if call == "scan" else client.export(rightlink.Selection(key, end), consistent=True)
        return [value for _, value in rows] if isinstance(client, rightlink.Client) else [value async for _, value in rows]
    result = {
        "get": lambda: client.get(key),
        "put": lambda: client.put(key, value),
        "put_if_absent": lambda: client.put(key, value, if_absent=True),
        "delete": lambda: client.delete(key),
        "atomic": lambda: client.atomic([rightlink.Step.put(key, value), rightlink.Step.check(key + b"-left", if_absent=True)]),
        "put_many": lambda: client.put_many({key: value}),
    }[call]()
    result = await result if inspect.isawaitable(result) else result
    return [result] if isinstance(result, bytes) else []


async def main(kind: str, address: str, timeout_s: str) -> None:
    made = rightlink.Client if kind == "blocking" else rightlink.AsyncClient
    client = made(address, timeout=float(timeout_s), tls=os.environ.get("RIGHTLINK_TLS"))
    if table := os.environ.get("RIGHTLINK_TABLE"):
        view = client.table(table)
        client = await view if inspect.isawaitable(view) else view
    for call, key, value in map(str.split, sys.stdin):
        try:
            print("done", *map(bytes.decode, await make(client, call, bytes.fromhex(key), value.encode())), flush=True)
        except rightlink.Error as error:
            [cause] = error.failures.values() if isinstance(error, rightlink.Incomplete) else [error]
            print(ENDINGS[type(cause)], cause, flush=True)


asyncio.run(main(*sys.argv[1:]))
