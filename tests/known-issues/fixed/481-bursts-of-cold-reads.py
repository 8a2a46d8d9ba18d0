"""Bursts of small requests each need large leaves from the disk. Every node must keep to --cache-mb and 256 MiB."""

# passes

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from memory import MeasuredSite
from rawclient import Conn, blob, failure, num, put
from verdict import fail, judge

RECORDS, BATCH, VALUE, CALLERS = 8000, 25, bytes(60_000), 8


def key(number: int) -> bytes:
    return b"%08d" % number


def put_if_absent(number: int) -> bytes:
    return blob(13, blob(1, key(number)) + blob(2, b"small"))


def count_by_time(number: int) -> bytes:
    return blob(50, blob(1, key(number)) + blob(2, key(number + 16) + b"x") + num(3, 2))


def count_served(request: Callable[[int], bytes], caller: int) -> int:
    connection = Conn(12400 + caller % 3, source=f"127.0.1.{caller + 1}")
    replies = connection.many([request(number) for number in range(caller, RECORDS, CALLERS)])
    return sum(not failure(reply) for reply in replies)


with MeasuredSite(cache_mb=8, library="slow-sync.c") as site, ThreadPoolExecutor(CALLERS) as callers:
    site.found()
    site.ask("hold", "moves", "5m")
    loader = site.connect("a")
    for first in range(0, RECORDS, BATCH):
        site.write(loader, [put(key(number), VALUE) for number in range(first, first + BATCH)])
    bursts = (put_if_absent, count_by_time)
    served = [sum(callers.map(count_served, [request] * CALLERS, range(CALLERS))) for request in bursts]
    if not any(served):
        fail("no request was served")
    peak = max(map(site.peak_mb, site.address))
    judge(peak > site.bound_mb, f"a node that may take {site.bound_mb} MiB took {peak}, and {served} were served")
