"""Counts and exports, from Python and so over gRPC."""

import signal
from datetime import date, datetime, timedelta, timezone
from itertools import islice

from cluster import Cluster

from rightlink import Key, Selection

MIDNIGHT = datetime(2027, 1, 2, tzinfo=timezone.utc)


def test_counts_and_exports_agree_and_outlast_their_machine(cluster: Cluster) -> None:
    times = [MIDNIGHT + timedelta(minutes=minutes) for minutes in range(-60, 120)]
    records = {Key(depot, time, "P"): b"x" * 20_000 for depot in (1, 2, 70_000) for time in times}
    with cluster.client() as client:
        client.put_many({**records, Key.of(b"plain"): b""})
        assert client.count() == 541
        assert client.count_by_depot() == {1: 180, 2: 180, 70_000: 180, None: 1}
        assert client.count(Selection(Key(1, date(2027, 1, 2)), Key(2))) == 120
        assert client.count(Selection(depots=[])) == 0
        day = Selection(depots=[2, 3], since=date(2027, 1, 2), until=date(2027, 1, 3))
        assert client.count_by_hour(day) == {(2, MIDNIGHT): 60, (2, MIDNIGHT + timedelta(hours=1)): 60}
        export = client.export(Selection(since=MIDNIGHT))
        found = list(islice(export, 10))
        cluster.send_signal(cluster.serving(client), signal.SIGKILL)
        assert [*found, *export] == [(key, value) for key, value in records.items() if key.time >= MIDNIGHT]
