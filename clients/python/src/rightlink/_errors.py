"""Errors that say whether anything was changed."""

from ._key import Key


class Error(Exception):
    """Any failure of an operation."""


class Refused(Error):
    """Nothing was changed, and nothing will be."""


class Invalid(Refused):
    """The request is at fault, and sending it again will not help."""


class Expired(Invalid):
    """The time in the put's key is older than its depot's retention, so the record would be removed at once."""


class StaleCursor(Invalid):
    """A feed's cursor is of another cluster, or from before an accepted loss. Discard the copy and begin again."""


class NoSuchTable(Invalid):
    """There is no table of that name, or it has been dropped."""


class SnapshotTooOld(Invalid):
    """The snapshot has run out or been released, or its history was purged or dropped to make room. Open another."""


class SnapshotGap(Invalid):
    """The snapshot never had these keys, which were down when it was opened or lie outside its range."""


class Denied(Refused):
    """The client's certificate does not allow this."""


class ConditionFailed(Refused):
    """The key had a record although the write required none, or did not have the required revision."""

    key: bytes


class RolledBack(Refused):
    """The key's group lacks changes that it had confirmed to this client, or to the machine or proxy that it asked."""


class OutcomeUnknown(Error):
    """The write may have been applied, or may yet be. A read never ends so."""


class Incomplete(Error):
    """Of many writes, those in `failures` failed, each in its own way. The others were made."""

    def __init__(self, failures: dict[Key, Error]) -> None:
        super().__init__(failures)
        self.failures = failures

    def __str__(self) -> str:
        key, error = next(iter(self.failures.items()))
        return f"{len(self.failures)} of the writes failed, and the others were made. The first was of {key}: {error}"
