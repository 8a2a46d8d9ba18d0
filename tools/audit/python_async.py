"""Lets the threads of python_client.py drive `AsyncClient`s on one event loop, and cancels many calls of the hasty ones."""

import asyncio
import random
import threading
from collections.abc import Callable, Coroutine, Iterator
from typing import Any

from rightlink import AsyncClient, OutcomeUnknown  # type: ignore[import-not-found, unused-ignore]

loop = asyncio.new_event_loop()
threading.Thread(target=loop.run_forever, daemon=True).start()


def run(call: Coroutine[Any, Any, Any], may_cancel: bool = False) -> Any:
    async def watch() -> Any:
        task = asyncio.create_task(call)
        if may_cancel and random.random() < 0.5:
            loop.call_later(random.expovariate(200), task.cancel)
        try:
            return await task
        except asyncio.CancelledError:
            raise OutcomeUnknown("cancelled") from None

    return asyncio.run_coroutine_threadsafe(watch(), loop).result()


class Scan:
    def __init__(self, rows: Any, may_cancel: bool) -> None:
        self.rows, self.may_cancel = rows, may_cancel

    def __iter__(self) -> Iterator[Any]:
        taken = []

        async def take() -> None:
            async for row in self.rows:
                taken.append(row)

        try:
            run(take(), self.may_cancel)
        finally:
            yield from taken


class Client:
    def __init__(self, addresses: list[str], timeout: float, tls: str | None) -> None:
        async def make() -> AsyncClient:
            return AsyncClient(addresses, timeout=timeout, tls=tls)

        self.client, self.is_hasty = run(make()), timeout < 1

    def scan(self, *bounds: bytes, **how: Any) -> Scan:
        return Scan(self.client.scan(*bounds, **how), self.is_hasty)

    def __getattr__(self, name: str) -> Callable[..., Any]:
        return lambda *arguments: run(getattr(self.client, name)(*arguments), self.is_hasty)
