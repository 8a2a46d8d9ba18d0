"""The results of scans and exports: as keys and values, or as the columns of Arrow."""

from __future__ import annotations

from collections.abc import AsyncIterator, Callable
from functools import wraps
from typing import TYPE_CHECKING, Concatenate, ParamSpec

from ._handle import Handle
from ._key import Key
from ._native import Items
from ._waiting import Awaited

if TYPE_CHECKING:
    import pyarrow

    from ._native import RecordBatch

P = ParamSpec("P")


class Batches:
    """A scan that has been turned into record batches. Those of a table are kept here, so that an error loses none."""

    def __init__(self, scan: Scan, text: bool) -> None:
        try:
            import pyarrow
        except ImportError as missing:
            raise ImportError("Arrow needs the package pyarrow. Run `pip install pyarrow`.") from missing
        empty, source = scan.into_batches(text)
        self.pyarrow, self.text, self.schema = pyarrow, text, pyarrow.record_batch(empty).schema
        self.rest = Items(source)
        self.kept: list[RecordBatch] = []

    def table(self) -> pyarrow.Table:
        return self.pyarrow.Table.from_batches(map(self.pyarrow.record_batch, self.kept), self.schema)


class Scan(Items[tuple[Key, bytes]]):
    """Keys and their values. After an error or a signal it has skipped nothing, and iterating again tries from the same place."""

    _for_table: Batches | None = None

    def to_arrow(self, *, text: bool = False) -> pyarrow.Table:
        """Returns all the records in columns, many times as fast as iterating would. After an error, call it again to carry on.

        The columns are `depot`, `time`, `parcel`, `value` and `key`, which is null unless the first three cannot say what it is.
        A timed table has `series` and `id` for two of them, and a table of bytes has only `key` and `value`. Values are binary.
        With `text` they are strings, as are the keys of a table of bytes, and one that is not UTF-8 raises `Invalid`.
        """
        batches = self._batches_for_table(text)
        batches.kept.extend(batches.rest)
        return batches.table()

    def arrow_batches(self, *, text: bool = False) -> pyarrow.RecordBatchReader:
        """Returns the same columns as a stream, which reads on only as fast as you do. DuckDB and Polars can take it as it is."""
        batches = Batches(self, text)
        return batches.pyarrow.RecordBatchReader.from_batches(batches.schema, map(batches.pyarrow.record_batch, batches.rest))

    def _batches_for_table(self, text: bool) -> Batches:
        if self._for_table is None or self._for_table.text != text:
            self._for_table = Batches(self, text)
        return self._for_table


class AsyncScan(Awaited[tuple[Key, bytes]]):
    """A `Scan` for `async for`."""

    _items: Scan

    async def to_arrow(self, *, text: bool = False) -> pyarrow.Table:
        """See `Scan.to_arrow`."""
        batches = self._items._batches_for_table(text)
        async for batch in Awaited(self._client, batches.rest):
            batches.kept.append(batch)
        return batches.table()

    async def arrow_batches(self, *, text: bool = False) -> AsyncIterator[pyarrow.RecordBatch]:
        """Returns the same columns a batch at a time, for `async for`."""
        batches = Batches(self._items, text)
        async for batch in Awaited(self._client, batches.rest):
            yield batches.pyarrow.record_batch(batch)


def awaited_scan(function: Callable[Concatenate[Handle, P], Scan]) -> Callable[Concatenate[Handle, P], AsyncScan]:
    """Makes a function that returns a scan return an asynchronous one."""

    @wraps(function)
    def call(client: Handle, /, *arguments: P.args, **keywords: P.kwargs) -> AsyncScan:
        return AsyncScan(client, function(client, *arguments, **keywords))

    return call
