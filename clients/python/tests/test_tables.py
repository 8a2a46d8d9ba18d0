"""Tables, through both clients and over gRPC."""

import asyncio
import multiprocessing

import pytest
from cluster import PATIENCE_S, Cluster
from grpc import StatusCode
from plain import failure, plain, refused_as

from rightlink import AsyncClient, Client, Invalid, Key, NoSuchTable, Selection
from rightlink import store_pb2 as pb

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")


def create(cluster: Cluster, client: Client, name: str, kind: str = "bytes") -> Client:
    cluster.run("table", "create", name, "--key", kind)
    return client.table(name)


def test_every_call_of_a_view_keeps_to_its_table(shared: Cluster, client: Client) -> None:
    views = [client, *(create(shared, client, name, "timed") for name in ("first", "second"))]
    contents = [{Key(1, time, "P"): b"%d" % number for time in range(300)} for number in range(3)]
    for view, records in zip(views, contents, strict=True):
        view.put_many(records)
    snapshot = client.open_snapshot()
    for view, records in zip(views, contents, strict=True):
        assert list(view.scan()) == list(view.export()) == list(view.scan(reverse=True))[::-1] == list(records.items())
        assert view.get_many([Key(1, 7, "P"), Key(2, 7, "P")]) == [records[Key(1, 7, "P")], None]
        assert (view.count_by_depot(), view.count(Selection(depots=[1], since=100))) == ({1: 300}, 200)
        assert {key: value for update in view.changes() for key, value, _ in update.records} == records
        view.delete_range(Key(1, 10), Key(2))
        assert (view.count(consistent=True), view.at(snapshot).count()) == (10, 300)
    assert client.at(snapshot).table("first").get(Key(1, 200, "P")) == b"1"
    assert views[1].table("default").get(Key(1, 0, "P")) == b"0"
    with pytest.raises(Invalid, match="SERIES/TIME/ID"):
        views[1].put(b"text", b"v")
    with pytest.raises(NoSuchTable, match="third"):
        client.table("third")


def test_a_view_serves_an_event_loop_and_a_forked_child(shared: Cluster, client: Client) -> None:
    loads = create(shared, client, "loads")
    child = multiprocessing.get_context("fork").Process(target=loads.put, args=(b"17/truck", b"loaded"))
    child.start()
    child.join(PATIENCE_S)

    async def read() -> bytes | None:
        async with AsyncClient(shared.addresses) as waiting:
            return await (await waiting.table("loads")).get(b"17/truck")

    assert (asyncio.run(read()), client.get(b"17/truck")) == (b"loaded", None)


def test_grpc_goes_by_the_name_at_a_machine_and_at_a_proxy(shared: Cluster, client: Client) -> None:
    callers = [plain(address).table("claims") for address in (shared.addresses[0], shared.proxy)]
    for caller in callers:
        view = create(shared, client, "claims")
        caller.call("Put", key=b"1Z9", value=b"ann")
        assert (view.get(b"1Z9"), client.get(b"1Z9")) == (b"ann", None)
        for each in callers:
            for pages in each.call("Scan"), each.call("Export", selection=pb.Selection()):
                assert [(row.key, row.value) for page in pages for row in page.rows] == [(b"1Z9", b"ann")]
        shared.run("table", "drop", "claims", "--yes")
        assert failure(lambda: callers[0].call("Get", key=b"1Z9")) == (StatusCode.INVALID_ARGUMENT, refused_as("NO_SUCH_TABLE"))
