"""All that differs between the blocking client and the one for asyncio: how each calls gRPC, and how it waits.

The rest of the package is written once, as coroutines that await nothing but an `Io`.
"""

from __future__ import annotations

from collections.abc import Callable, Coroutine, Iterable
from typing import Any, Protocol, TypeVar

T = TypeVar("T")
T_co = TypeVar("T_co", covariant=True)
Job = Coroutine[Any, Any, T]
# Chooses a channel, and applies the given function to one of its methods.
WithMethod = Callable[[Callable[[Any], Any]], Any]

# One connection carries so many. More would wait inside gRPC, where a write that times out is left in doubt.
CALLS_AT_ONCE = 200


class Stream(Protocol[T_co]):
    """The responses of one call, which begins when it is first read. Dropping the stream cancels the call."""

    async def read(self, timeout: float | None = None) -> T_co | None:
        """Returns the next response, or `None` after the last. Raises `CallFailed`, also if so many seconds pass first."""


class Queue(Protocol[T]):
    def put_nowait(self, item: T, /) -> None: ...

    def qsize(self) -> int: ...

    async def take(self, timeout: float | None) -> T | None:
        """Waits for the oldest item. Returns `None` if so many seconds pass first."""


class Io(Protocol):
    # The module that makes channels, which is `grpc` or `grpc.aio`.
    channels: Any

    def shielded(self, work: Callable[[], T]) -> T:
        """Does `work`, which uses gRPC and does not wait for the network."""

    async def call(self, address: str, begin: Callable[[], Any]) -> Any:
        """Returns the response of the call that `begin` makes to this address. Raises `CallFailed`."""

    async def call_with_headers(self, address: str, begin: WithMethod, request: Any, patience: float) -> Any:
        """Calls a method of a channel, and returns the response with its headers. Raises `CallFailed`."""

    async def await_first(self, address: str, begin: Callable[[], Any]) -> None:
        """Waits for the first response of a stream. Raises `CallFailed`, also if it would otherwise hold up a fork."""

    def stream(self, address: str, begin: Callable[[], Any]) -> Stream[Any]:
        """Returns the responses of the call that `begin` makes to this address."""

    def when_over(self, call: Any, notify: Callable[[], None]) -> None:
        """Calls `notify` once a call takes no more room on its connection. `call` is what its method returned, or `None`."""

    async def close(self, channel: Any) -> None:
        """Closes a channel. Its calls then fail."""

    async def sleep(self, seconds: float) -> None: ...

    def queue(self) -> Queue[Any]: ...

    async def in_turn(self, job: Callable[[], Job[None]], deadline: float, is_retry: bool) -> None:
        """Runs an attempt once there is room for it, or not at all if the deadline comes first. Retries queue by themselves."""

    def spawn(self, job: Job[None]) -> None:
        """Runs a job in the background. It outlasts an interruption of the caller, so it must not write."""

    async def pipeline(self, jobs: Iterable[Job[T]], depth: int) -> list[T]:
        """Runs jobs side by side, and returns their results in order. If one raises, the others are given up.

        A job begins only when all that are `depth` or more places before it have ended.
        """
