"""The calls that read and write records by their keys."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from typing import NamedTuple, TypeVar

from ._arguments import unsigned
from ._errors import ConditionFailed, Error, Incomplete, Invalid
from ._handle import Handle
from ._key import Key
from ._native import Items

AnyKey = TypeVar("AnyKey", bound=bytes)


class Entry(NamedTuple):
    """A key's value, with the revision of the write that stored it."""

    value: bytes
    revision: int


class Scan(Items[tuple[Key, bytes]]):
    """Keys and their values. After an error or a signal it has skipped nothing, and iterating again tries from the same place."""


async def get(client: Handle, key: bytes) -> bytes | None:
    """The value of the latest write that was acknowledged before this call, or of a later one."""
    return await client._finish(client._core.get(key))


async def lookup(client: Handle, key: bytes) -> Entry | None:
    """Reads a record as `get` does, together with its revision."""
    found = await client._finish(client._core.lookup(key))
    return None if found is None else Entry(*found)


async def get_many(client: Handle, keys: Iterable[bytes]) -> list[bytes | None]:
    """The values in the order of the keys."""
    return await client._finish(client._core.get_many(list(keys)))


def scan(
    client: Handle, start: bytes = b"", end: bytes | None = None, *, reverse: bool = False, limit: int | None = None
) -> Scan:
    """The keys from `start` up to but not including `end`, in order, with their values.

    Each comes at most once, and none is missed that was acknowledged before the scan began. It is no snapshot.
    """
    return Scan(client._core.scan(start, end, reverse, None if limit is None else unsigned("a limit", limit)))


async def put(client: Handle, key: bytes, value: bytes, *, if_absent: bool = False, if_revision: int | None = None) -> int:
    """Returns the record's new revision once it is on two disks.

    With `if_absent` the key must have no record, and with `if_revision` its record must have that revision.
    Otherwise this raises `ConditionFailed`, and changes nothing.
    """
    if if_absent and if_revision is not None:
        raise TypeError("give `if_absent` or `if_revision`, not both. Nothing was changed.")
    if not if_absent and if_revision is None:
        return await client._finish(client._core.put(key, value))
    required = None if if_absent else revision_of(if_revision)
    if (revision := await client._finish(client._core.put_if(key, value, required))) is None:
        raise condition_failed(key, required)
    return revision


async def put_many(client: Handle, records: Mapping[AnyKey, bytes]) -> None:
    """Much faster than one at a time, but not atomic: `Incomplete` names the writes that failed."""
    if not hasattr(records, "items"):
        raise TypeError(f"records must map keys to values, so give `dict(records)` and not a {type(records).__name__}")
    # One pass keeps each key with its own value, even if another thread changes the mapping.
    raise_if_any(await client._finish(client._core.put_many([(key, value) for key, value in list(records.items())])))


async def delete(client: Handle, key: bytes, *, if_revision: int | None = None) -> None:
    """Succeeds whether or not the key was there. With `if_revision` it raises `ConditionFailed` as `put` does."""
    if if_revision is None:
        await client._finish(client._core.delete(key))
    elif not await client._finish(client._core.delete_if(key, revision_of(if_revision))):
        raise condition_failed(key, if_revision)


async def delete_many(client: Handle, keys: Iterable[bytes]) -> None:
    """Deletes each key, whether or not it was there. It is not atomic: `Incomplete` names the deletes that failed."""
    raise_if_any(await client._finish(client._core.delete_many(list(keys))))


async def delete_range(client: Handle, start: bytes, end: bytes) -> None:
    """Removes the keys from `start` up to but not including `end`, from left to right, in steps that each have the timeout.

    It is not atomic. If it fails once some keys are gone, it raises `OutcomeUnknown`, which says how far it got.
    """
    await client._finish(client._core.delete_range(start, end))


def revision_of(number: int | None) -> int:
    if (revision := unsigned("a revision", number)) == 0:
        raise Invalid("a revision must be above zero. To require no record, give `if_absent`. Nothing was changed.")
    return revision


def condition_failed(key: bytes, required_revision: int | None) -> ConditionFailed:
    finding = "a record" if required_revision is None else f"no record with revision {required_revision}"
    failure = ConditionFailed(f"the key {key!r} has {finding}. Nothing was changed.")
    failure.key = key
    return failure


def raise_if_any(failures: list[tuple[bytes, Error]]) -> None:
    if failures:
        raise Incomplete({Key.of(key): error for key, error in failures})
