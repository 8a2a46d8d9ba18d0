"""Writes of several keys of one partition, which are made all together or not at all."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass

from ._handle import Handle
from ._records import condition_failed, revision_of


@dataclass(frozen=True)
class Step:
    """What an atomic write does to one key. Make one with `put`, `delete` or `check`, whose conditions are those of `Client.put`."""

    key: bytes
    value: bytes | None
    only_checks: bool
    # Zero requires that the key has no record.
    required_revision: int | None

    @classmethod
    def put(cls, key: bytes, value: bytes, *, if_absent: bool = False, if_revision: int | None = None) -> Step:
        if not isinstance(value, bytes):
            raise TypeError(f"a value must be bytes, not {type(value).__name__}. Nothing was changed.")
        return cls(key, value, False, required(if_absent, if_revision))

    @classmethod
    def delete(cls, key: bytes, *, if_revision: int | None = None) -> Step:
        return cls(key, None, False, required(False, if_revision))

    @classmethod
    def check(cls, key: bytes, *, if_absent: bool = False, if_revision: int | None = None) -> Step:
        """It changes nothing, and needs a condition."""
        return cls(key, None, True, required(if_absent, if_revision))


def required(if_absent: bool, if_revision: int | None) -> int | None:
    if if_revision is None:
        return 0 if if_absent else None
    if if_absent:
        raise TypeError("give `if_absent` or `if_revision`, not both. Nothing was changed.")
    return revision_of(if_revision)


async def atomic(client: Handle, steps: Iterable[Step]) -> int:
    """Makes up to 1,000 steps all together, and returns the new revision of every record that was put.

    The table must have been created with --atomic, and the keys must differ, but agree up to their first slash. If a condition
    fails, this changes nothing, and raises `ConditionFailed` with that step's `key`.
    """
    fields = [(step.key, step.value, step.only_checks, step.required_revision) for step in steps]
    revision, failed_key = await client._finish(client._core.atomic(fields))
    if failed_key is not None:
        raise next(condition_failed(key, required or None) for key, _, _, required in fields if key == failed_key)
    return revision
