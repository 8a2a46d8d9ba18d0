"""Feeds, counts and exports neither hang nor crowd each other out. Their failover is in the table of tests/known-issues/fixed."""

import asyncio
import itertools
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

import grpc
import pytest
from cluster import PATIENCE_S, Cluster
from grpc_health.v1.health_pb2 import HealthCheckResponse
from plain import REFUSED

from rightlink import AsyncClient, Client, Key, Refused
from rightlink import store_pb2 as pb
from rightlink._binding import HEADER

FEEDS = range(250)


@contextmanager
def pretended(respond: Callable[[Any], Iterator[Any]], timeout: float) -> Iterator[Client]:
    """Yields the client of a machine that answers every stream so."""

    def check(_: bytes, call: Any) -> bytes:
        call.send_initial_metadata([(HEADER, "0" * 16)])
        return bytes(HealthCheckResponse(status=HealthCheckResponse.SERVING).SerializeToString())

    class Handler(grpc.GenericRpcHandler):
        def service(self, details: Any) -> Any:
            if details.method.endswith("/Check"):
                return grpc.unary_unary_rpc_method_handler(check)
            return grpc.unary_stream_rpc_method_handler(lambda _, call: (each.SerializeToString() for each in respond(call)))

    server = grpc.server(ThreadPoolExecutor(8), [Handler()], options=[("grpc.http2.max_ping_strikes", 0)])
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    try:
        with Client(f"127.0.0.1:{port}", timeout=timeout) as client:
            yield client
    finally:
        server.stop(None).wait()


def test_more_feeds_than_a_connection_carries_are_all_served(shared: Cluster) -> None:
    def blocking(client: Client) -> None:
        feeds = [client.changes(Key(depot), Key(depot + 1), follow=True) for depot in FEEDS]
        assert all(next(feed).cursor for feed in feeds) and client.get(b"absent") is None

    async def awaited(client: AsyncClient) -> None:
        feeds = [client.changes(Key(depot), Key(depot + 1), follow=True) for depot in FEEDS]
        assert all([(await anext(feed)).cursor for feed in feeds]) and await client.get(b"absent") is None

    async def main() -> None:
        with shared.client() as client:
            await asyncio.wait_for(asyncio.to_thread(blocking, client), PATIENCE_S)
        async with AsyncClient(shared.addresses, timeout=PATIENCE_S) as other:
            await asyncio.wait_for(awaited(other), PATIENCE_S)

    asyncio.run(main())


def test_streams_that_have_ended_give_their_room_back(client: Client) -> None:
    assert not any(client.count() or list(client.scan()) for _ in FEEDS)
    assert all(len(machine._channels) == 1 for machine in client._machines._all)


def test_a_stream_that_does_not_begin_is_given_up_and_a_slow_one_is_not() -> None:
    def respond(call: Any, begins: bool) -> Iterator[Any]:
        call.add_callback((ended := threading.Event()).set)
        yield from [pb.CountResponse(is_opening=True)] * begins
        ended.wait(6)
        yield pb.CountResponse(counts=[pb.Count(records=7)])

    with pretended(lambda call: respond(call, False), 3) as client, pytest.raises(Refused, match="silent"):
        client.count()
    with pretended(lambda call: respond(call, True), 3) as client:
        assert client.count() == 7


def test_the_largest_cursor_arrives_and_can_be_sent_back(client: Client) -> None:
    cursor = bytes(15 << 20)
    with pretended(lambda _: iter([pb.ChangesResponse(cursor=cursor, is_last=True)]), PATIENCE_S) as reader:
        assert [len(update.cursor) for update in reader.changes()] == [len(cursor)]
    with pytest.raises(Refused, match="the cursor is damaged"):
        next(client.changes(cursor=cursor))


def test_a_feed_raises_a_failure_to_which_each_new_stream_would_come() -> None:
    def respond(call: Any) -> Iterator[Any]:
        yield pb.ChangesResponse(cursor=b"the same")
        call.set_trailing_metadata(list(REFUSED.items()))
        call.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, "too large")

    with pretended(respond, PATIENCE_S) as client, pytest.raises(Refused, match="too large"):
        list(itertools.islice(client.changes(), 10))
