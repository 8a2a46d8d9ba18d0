"""Tables."""

from __future__ import annotations

from typing import TypeVar

from ._handle import Handle

H = TypeVar("H", bound=Handle)


async def table(client: H, name: str) -> H:
    """Returns a view of this client whose every call is for the keys of that table. `default` is the table of a new client.

    It asks a machine, so keep the view, which need not be closed. It raises `NoSuchTable` if there is no such table. So do the
    view's calls once the table has been dropped, even if the name is used again.
    """
    return client._with_core(client._core.in_table(await client._finish(client._core.find_table(name))))
