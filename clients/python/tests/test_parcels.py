"""Lookup by parcel, from Python and from the console."""

import json
from datetime import timedelta
from urllib.request import urlopen

import pytest
from cluster import Cluster

from rightlink import Invalid, Key, Whereabouts


def test_a_parcel_is_found_at_every_depot_oldest_first(cluster: Cluster) -> None:
    scans = [(Key(200 - time, time, "1Z9"), b"%d" % time) for time in range(150)]
    with cluster.client() as client:
        client.put_many(dict(scans[:100]))
        with pytest.raises(Invalid, match="is off"):
            client.where("1Z9")
        cluster.run("set", "parcel-index", "on")
        client.put_many({**dict(scans[100:]), Key(1, 0, "1Z8"): b"other"})
        assert client.where("1Z9") == Whereabouts(scans, None, None)
        assert client.where(b"1Z").scans == []
    with urlopen(f"http://{cluster.addresses[0]}/console/parcel?id=1Z8") as response:
        assert json.load(response)["scans"] == [{"key": "1/1970-01-01T00:00:00Z/1Z8", "value": "other"}]


def test_many_parcels_are_found_at_once_and_a_stale_answer_says_how_far(cluster: Cluster) -> None:
    scans = [(Key(1 + time % 5, time, f"P{time % 1500}"), b"%d" % time) for time in range(3000)]
    parcels, minute = [f"P{number}" for number in range(1500)], timedelta(minutes=1)
    with cluster.client() as client:
        client.put_many(dict(scans))
        cluster.run("set", "parcel-index", "on")
        expected = [scans[number::1500] for number in range(1500)]
        assert [found.scans for found in client.where_many(parcels)] == expected
        stale = client.where_many(iter(parcels), max_staleness=minute)
        assert [found.scans for found in stale] == expected
        assert all(found.gap is None and found.staleness is not None and found.staleness <= minute for found in stale)
        assert client.where("P7").staleness is None
        assert client.where_many([]) == []
        with pytest.raises(TypeError):
            client.where_many("P7")
        with pytest.raises(ValueError, match="millisecond"):
            client.where("P7", max_staleness=timedelta(0))
    with urlopen(f"http://{cluster.addresses[0]}/metrics") as response:
        assert b"rightlink_index_lag_seconds" in response.read()
