"""Iterators over what arrives a page at a time, for both clients."""

from __future__ import annotations

from abc import abstractmethod
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from functools import wraps
from typing import Generic, ParamSpec, TypeVar

from . import store_pb2 as pb
from ._blocking_io import run
from ._key import Key

T = TypeVar("T")
P = ParamSpec("P")
Request = TypeVar("Request")


class Paged(Iterator[T]):
    """An iterator whose `next` uses the network only if `_needs_page` is true."""

    @abstractmethod
    def _needs_page(self) -> bool:
        """Returns whether all that has arrived has been returned, and more is to come."""

    @abstractmethod
    async def _fetch_page(self) -> None:
        """Reads the next page. If this raises or is cancelled, the iterator has kept its place."""


class Rows(Paged[tuple[Key, bytes]], Generic[Request]):
    """Keys and their values. After an error it has skipped nothing, and iterating again tries from the same place.

    That holds for an exception from a signal handler too, which can strike between any two calls. So the place
    is one value, which a single assignment replaces.
    """

    # The rows of the latest page, how many of them have been returned, and the request for what follows them.
    _place: tuple[Sequence[pb.Row], int, Request | None]

    def _needs_page(self) -> bool:
        rows, returned, rest = self._place
        return returned == len(rows) and rest is not None

    def __next__(self) -> tuple[Key, bytes]:
        while True:
            rows, returned, rest = self._place
            if returned < len(rows):
                row = rows[returned]
                record = Key.of(row.key), row.value
                self._place = (rows, returned + 1, rest)
                return record
            if rest is None:
                raise StopIteration
            run(self._fetch_page())


class Awaited(AsyncIterator[T]):
    """The same items for `async for`. It fetches each page on the event loop, before `next` would block for it."""

    def __init__(self, items: Paged[T]) -> None:
        self._items = items
        self._is_fetching = False

    async def __anext__(self) -> T:
        if self._is_fetching:
            raise RuntimeError("another task is already waiting for this iterator")
        while self._items._needs_page():
            self._is_fetching = True
            try:
                await self._items._fetch_page()
            finally:
                self._is_fetching = False
        try:
            return next(self._items)
        except StopIteration:
            raise StopAsyncIteration from None


def awaited(function: Callable[P, Paged[T]]) -> Callable[P, AsyncIterator[T]]:
    """Makes a function that returns an iterator return an asynchronous one."""

    @wraps(function)
    def call(*arguments: P.args, **keywords: P.kwargs) -> AsyncIterator[T]:
        return Awaited(function(*arguments, **keywords))

    return call
