"""One group has lost its majority, and the others have not."""

import asyncio
import itertools

import pytest
from cluster import Cluster, insist, until
from grpc import StatusCode
from plain import REFUSED, Plain, failure, plain

from rightlink import AsyncClient, Client, Incomplete, Key, Refused


def fill(cluster: Cluster) -> dict[Key, bytes]:
    """Until every machine has a share of the records."""
    client, starts = cluster.client(), itertools.count(0, 100)
    records: dict[Key, bytes] = {}

    def is_spread() -> bool:
        start = next(starts)
        more = {Key(depot, start + time, "P"): b"before" for depot in range(1, 25) for time in range(100)}
        insist(client, more)
        records.update(more)
        return all(node["records"] > len(records) / 4 for node in cluster.json("status")["nodes"])

    until("every machine holds records", is_spread)
    return records


def pin(cluster: Cluster, keys: list[Key]) -> dict[Key, set[str]]:
    """The machines of each key, once moves have stopped."""
    cluster.run("hold", "moves", "1h")
    looks: list[dict[Key, set[str]]] = [{}]

    def is_still() -> bool:
        is_idle = not any(group["handoffs"] for group in cluster.json("status")["group_details"])
        looks.append({key: set(cluster.json("locate", key)["replicas"]) for key in keys})
        return is_idle and looks[-1] == looks[-2]

    until("the last handoff ended", is_still)
    return looks[-1]


def refuse_a_delete(caller: Plain, dead: Key, deadline: object, has_a_live_group: bool) -> None:
    """A machine blames the range only while it hears a majority of some group of its own, which one late mate can prevent."""
    down, cut_off = (REFUSED | {"rightlink-cause": cause} for cause in ["RANGE_DOWN", "MAY_BE_CUT_OFF"])

    def is_final() -> bool:
        code, trailers = failure(lambda: caller.call("Delete", key=dead, deadline=deadline))
        assert code == StatusCode.UNAVAILABLE and trailers in (down, cut_off), (code, trailers)
        return trailers == down or not has_a_live_group

    until("a machine with a live group blames the range", is_final)


async def read_behind_many(cluster: Cluster, dead: Key, healthy: Key) -> set[object]:
    """At twenty retries a second, the lookups of the dead key would keep their turns for longer than the timeout."""
    async with AsyncClient(cluster.addresses, timeout=30) as client:
        await client.get(healthy)
        endings = await asyncio.gather(*map(client.get, [dead, healthy] * 1000), return_exceptions=True)
        assert {type(error) for error in endings[::2]} == {Refused}
        return set(endings[1::2])


def test_a_dead_range_is_refused_while_the_others_serve() -> None:
    with Cluster(nodes=6) as cluster:
        cluster.up("--leaf-records", 16)
        records = fill(cluster)
        sample = sorted(records)[:: len(records) // 41]
        machines = pin(cluster, sample)
        victims = set(sorted(machines[sample[-1]])[:2])
        dead = [key for key in sample if victims <= machines[key]]
        healthy = [key for key in sample if key not in dead]
        assert healthy
        for victim in victims:
            cluster.kill_one(cluster.addresses.index(victim))

        # Lookups come first. Until a leader has missed its followers, a write to it is rightly unknown.
        callers = {address: plain(address) for address in cluster.addresses if address not in victims}
        codes = [StatusCode.UNAVAILABLE.value[0] if key in dead else 0 for key in sample]
        for caller in callers.values():
            results = caller.call("Batch", operations=[{"get": {"key": key}} for key in sample]).results
            assert [result.failure.code for result in results] == codes
            assert [result.value for result in results] == [b"" if key in dead else b"before" for key in sample]
        for address, caller in callers.items():
            deadline = caller.deadline(healthy[0])
            refuse_a_delete(caller, dead[0], deadline, has_a_live_group=any(address in machines[key] for key in healthy))
            results = caller.call("Batch", operations=[{"put": {"key": key}} for key in sample], deadline=deadline).results
            assert [result.failure.refused for result in results] == [key in dead for key in sample]
            assert [result.failure.code for result in results] == codes

        assert asyncio.run(read_behind_many(cluster, dead[0], healthy[0])) == {b""}

        # A new client has no stamp, and asks for one by way of its first key.
        client = cluster.client()
        with pytest.raises(Incomplete) as raised:
            client.put_many(dict.fromkeys([dead[0], *healthy], b"during"))
        assert {key: type(error) for key, error in raised.value.failures.items()} == {dead[0]: Refused}
        records.update(dict.fromkeys(healthy, b"during"))
        # However many dead keys come first, the healthy ones have their turn before the time is up.
        neighbours = [Key.of(dead[0] + number.to_bytes(2, "big")) for number in range(900)]
        with pytest.raises(Incomplete) as raised:
            Client(cluster.addresses, timeout=30).put_many(dict.fromkeys([dead[0], *neighbours, *healthy], b"during"))
        assert not raised.value.failures.keys() & healthy
        records.update((key, b"during") for key in neighbours if key not in raised.value.failures)
        assert all(list(client.scan(key, key + b"\0")) == [(key, b"during")] for key in healthy)
        scan = client.scan()
        rows: list[tuple[Key, bytes]] = []
        with pytest.raises(Refused):
            rows.extend(scan)

        # The scan has skipped nothing, and no write that was refused comes to pass.
        cluster.heal()
        assert rows + list(scan) == sorted(records.items())
