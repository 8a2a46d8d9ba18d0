"""The handles that applications hold. Both run the same coroutines, each with its own way of waiting."""

from __future__ import annotations

from typing import TypeVar

from . import _atomic, _feed, _parcels, _records, _selection, _snapshots, _tables
from ._handle import Handle
from ._native import Call
from ._waiting import Waiter, awaited, blocking

T = TypeVar("T")


class Client(Handle):
    """A client of one cluster, which threads may share. A key is a `Key` or any other bytes.

    `addresses` is the cluster's address as `rightlink init` printed it, ID@HOST:PORT,HOST:PORT, whole or as a list. The id
    may be given as `cluster_id` instead. Machines of any other cluster refuse the client's calls, and only a trial, such as
    `rightlink local up` starts, serves a client that has no id.

    When one machine fails, calls go on through another, and a write still takes effect at most once. `timeout` is in
    seconds, for each key or page of a scan, retries included. `tls` is a directory from `rightlink cert issue`,
    with ca.pem, cert.pem and key.pem.

    Writes that share a key are made in the order in which they began.
    """

    get = blocking(_records.get)
    lookup = blocking(_records.lookup)
    put = blocking(_records.put)
    delete = blocking(_records.delete)
    get_many = blocking(_records.get_many)
    put_many = blocking(_records.put_many)
    delete_many = blocking(_records.delete_many)
    delete_range = blocking(_records.delete_range)
    atomic = blocking(_atomic.atomic)
    where = blocking(_parcels.where)
    where_many = blocking(_parcels.where_many)
    count = blocking(_selection.count)
    count_by_depot = blocking(_selection.count_by_depot)
    count_by_hour = blocking(_selection.count_by_hour)
    table = blocking(_tables.table)
    open_snapshot = blocking(_snapshots.open_snapshot)
    keep_snapshot = blocking(_snapshots.keep_snapshot)
    release_snapshot = blocking(_snapshots.release_snapshot)
    at = _snapshots.at
    scan = _records.scan
    changes = _feed.changes
    export = _selection.export

    def close(self) -> None:
        """Ends other threads' calls too. A write that was sent and not yet answered raises `OutcomeUnknown`."""
        self._core.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    async def _finish(self, call: Call[T]) -> T:
        return call.wait()


class AsyncClient(Handle):
    """A `Client` for asyncio, with the same arguments, calls and errors. Scans, feeds and exports take `async for`.

    Make it inside an event loop, whose tasks may then share it. If a write is cancelled, its outcome is unknown.
    """

    get = _records.get
    lookup = _records.lookup
    put = _records.put
    delete = _records.delete
    get_many = _records.get_many
    put_many = _records.put_many
    delete_many = _records.delete_many
    delete_range = _records.delete_range
    atomic = _atomic.atomic
    where = _parcels.where
    where_many = _parcels.where_many
    count = _selection.count
    count_by_depot = _selection.count_by_depot
    count_by_hour = _selection.count_by_hour
    table = _tables.table
    open_snapshot = _snapshots.open_snapshot
    keep_snapshot = _snapshots.keep_snapshot
    release_snapshot = _snapshots.release_snapshot
    at = _snapshots.at
    scan = awaited(_records.scan)
    changes = awaited(_feed.changes)
    export = awaited(_selection.export)

    async def close(self) -> None:
        """Ends other tasks' calls too. A write that was sent and not yet answered raises `OutcomeUnknown`."""
        self._core.close()

    async def __aenter__(self) -> AsyncClient:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def _prepare_to_wait(self) -> None:
        self._waiter = Waiter()

    async def _finish(self, call: Call[T]) -> T:
        return await self._waiter.finish(call)
