"""Lookup by parcel, from Python and from the console."""

import json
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
