"""A recovery from a lost majority outdates every stamp, and callers that hold one must go on writing."""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import PATIENCE_S, Cluster, until
from grpc import StatusCode
from plain import failure, plain, refused_as
from wiretap import Fate, Wiretap, value_of

from rightlink import Client
from rightlink import store_pb2 as pb

# A client makes sure that a machine is there before it sends a write, if that has said nothing for this long.
QUIET_S = 2


def test_callers_with_a_stamp_from_before_a_recovery_go_on_writing(cluster: Cluster) -> None:
    caller = plain(cluster.addresses[2])

    def write_id(number: int) -> pb.WriteId:
        return pb.WriteId(session=7, number=number, stamp=caller.call("GetStamp", key=b"plain").stamp, settled_below=1)

    with cluster.client() as single, cluster.client() as many:
        applied, unused = write_id(1), write_id(2)
        caller.call("Put", key=b"plain", value=b"first", id=applied)
        single.put(b"single", b"before")
        many.put(b"many", b"before")
        cluster.lose_two_disks_and_recover()

        single.put(b"single", b"after")
        many.put_many({b"many": b"after", b"more": b"after"})
        assert single.get_many([b"single", b"many", b"more"]) == [b"after"] * 3

    # A write that no call has made is refused, and succeeds as a new one.
    assert failure(lambda: caller.call("Put", key=b"plain", value=b"second", id=unused)) == (StatusCode.ABORTED, refused_as("ID_TOO_OLD"))
    caller.call("Put", key=b"plain", value=b"second", id=write_id(3))
    # A write that was made before the recovery is not made again.
    assert failure(lambda: caller.call("Put", key=b"plain", value=b"first", id=applied)) == (StatusCode.ABORTED, refused_as("ID_TOO_OLD"))
    assert caller.call("Get", key=b"plain").value == b"second"


def test_writes_that_were_refused_since_before_a_recovery_are_sent_anew(cluster: Cluster) -> None:
    tap, values = Wiretap(cluster.proxy), [b"single", b"many", b"more"]
    tap.fate_of = lambda _: Fate.REFUSE
    with Client(tap.address, timeout=3 * PATIENCE_S) as client, ThreadPoolExecutor() as threads:
        single = threads.submit(client.put, values[0], values[0])
        many = threads.submit(client.put_many, {each: each for each in values[1:]})
        until("each has its stamp", lambda: set(map(value_of, tap.writes)) == set(values))
        cluster.lose_two_disks_and_recover()
        tap.fate_of = lambda _: Fate.PASS
        assert single.exception() is many.exception() is None
        assert client.get_many(values) == values
    for value in values:
        assert len({write.write_id.stamp for write in tap.writes if value_of(write) == value}) > 1


def test_the_first_put_of_a_client_whose_machine_died_while_it_was_idle_is_not_left_in_doubt(cluster: Cluster) -> None:
    with cluster.client() as client:
        client.put(b"key", b"before")
        cluster.lose_two_disks_and_recover()
        cluster.heal()
        cluster.kill_one(cluster.leader_of(b"key"))
        time.sleep(QUIET_S)
        client.put(b"key", b"after")
        assert client.get(b"key") == b"after"
