"""Giving ids to writes that are never sent."""

from collections.abc import Callable

from rightlink._blocking_io import run
from rightlink._session import Session
from rightlink.store_pb2 import WriteId


def identify(session: Session, id: WriteId, meanwhile: Callable[[], object]) -> None:
    async def send() -> None:
        meanwhile()

    run(session.identify([id], 1, 1, send))
