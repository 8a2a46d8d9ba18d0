"""Counts and exports."""

import signal
from datetime import date, datetime, timedelta, timezone
from itertools import islice
from typing import Any

import pytest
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
        cluster.send_signal(cluster.leader_of(Key(2)), signal.SIGKILL)
        assert [*found, *export] == [(key, value) for key, value in records.items() if key.time >= MIDNIGHT]


def test_depots_that_can_be_read_only_once_select_the_same_each_time(cluster: Cluster) -> None:
    with cluster.client() as client:
        client.put_many({Key(depot, MIDNIGHT, "P"): b"v" for depot in (1, 3, 17)})
        for selection in Selection(depots=map(int, ["3", "17"])), Selection()._replace(depots=iter([3, 17])):
            assert [client.count(selection), client.count(selection), len(list(client.export(selection)))] == [2, 2, 2]


@pytest.mark.parametrize("depots", ["17", b"17", 17, [17.5]])
def test_depots_of_a_wrong_type_are_refused(depots: Any) -> None:
    with pytest.raises(TypeError):
        Selection(depots=depots)
