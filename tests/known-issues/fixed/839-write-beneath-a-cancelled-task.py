"""A task is cancelled whose write is beneath two calls of `wait_for`, and the same key is put at once. That put must stay.

From Python 3.12 on `wait_for` makes no task, so the case shows nothing there.
"""

# passes

import asyncio
import contextlib
import time

import rightlink
from rawclient import Cluster
from verdict import judge

TRIES, TIMEOUT = 60, 120


async def keep_the_loop_busy():
    while True:
        time.sleep(0.001)
        await asyncio.sleep(0)


async def count_replaced(addresses):
    confirmed = []
    async with rightlink.AsyncClient(addresses, timeout=TIMEOUT) as client:
        for n in range(TRIES):
            key = rightlink.Key(7, 1_790_000_000_000_000 + n, "p")
            write = client.put(key, b"cancelled")
            task = asyncio.create_task(asyncio.wait_for(asyncio.wait_for(write, TIMEOUT), TIMEOUT))
            other_work = asyncio.create_task(keep_the_loop_busy())
            await asyncio.sleep(0)
            await asyncio.sleep(0)
            task.cancel()
            with contextlib.suppress(rightlink.Error):
                await client.put(key, b"confirmed")
                confirmed.append(key)
            other_work.cancel()
            await asyncio.wait([task, other_work])
        values = await client.get_many(confirmed)
    return sum(value != b"confirmed" for value in values), len(confirmed)


with Cluster(14610, 1) as cluster:
    replaced, puts = asyncio.run(count_replaced(cluster.addresses))
judge(replaced > 0, f"{replaced} of {puts} confirmed puts were replaced")
