"""A recovery from a lost majority outdates every stamp, and callers that hold one must go on writing."""

import re
import shutil
import time

from cluster import Cluster, rightlink, until
from grpc import StatusCode
from plain import REFUSED, failure, plain

from rightlink import store_pb2 as pb
from rightlink._machines import QUIET_S


def lose_two_disks_and_recover(cluster: Cluster) -> None:
    # Group 0 is the roster's, which `status` does not count.
    every_group = ",".join(map(str, range(cluster.json("status")["groups"] + 1)))
    for node in (0, 1):
        cluster.kill_one(node)
    for node in (0, 1):
        shutil.rmtree(cluster.dir / f"node-{node}")
        cluster.local("start", "--node", node)

    def advice() -> list[str]:
        return re.findall(rf"`rightlink (vouch --accept-loss {every_group} [^`]*)`", cluster.run("status"))

    until("status gives the command", lambda: cluster.json("status")["nodes_up"] == 3 and advice())
    rightlink(*advice()[0].split(), "--timeout", "60s")


def test_callers_with_a_stamp_from_before_a_recovery_go_on_writing(cluster: Cluster) -> None:
    caller = plain(cluster.addresses[2])

    def write_id(number: int) -> pb.WriteId:
        return pb.WriteId(session=7, number=number, stamp=caller.call("GetStamp", key=b"plain").stamp, settled_below=1)

    with cluster.client() as single, cluster.client() as many:
        applied, unused = write_id(1), write_id(2)
        caller.call("Put", key=b"plain", value=b"first", id=applied)
        single.put(b"single", b"before")
        many.put(b"many", b"before")
        stamps = [client._session._stamp[0] for client in (single, many)]
        lose_two_disks_and_recover(cluster)
        # However long that took, they must not have a fresh stamp by luck.
        for client, stamp in zip((single, many), stamps):
            client._session._stamp = (stamp, float("inf"))

        single.put(b"single", b"after")
        many.put_many({b"many": b"after", b"more": b"after"})
        assert single.get_many([b"single", b"many", b"more"]) == [b"after"] * 3

    # A write that no call has made is refused, and succeeds as a new one.
    assert failure(lambda: caller.call("Put", key=b"plain", value=b"second", id=unused)) == (StatusCode.ABORTED, REFUSED)
    caller.call("Put", key=b"plain", value=b"second", id=write_id(3))
    # A write that was made before the recovery is not made again.
    assert failure(lambda: caller.call("Put", key=b"plain", value=b"first", id=applied)) == (StatusCode.ABORTED, REFUSED)
    assert caller.call("Get", key=b"plain").value == b"second"


def test_the_first_put_of_a_client_whose_machine_died_while_it_was_idle_is_not_left_in_doubt(cluster: Cluster) -> None:
    with cluster.client() as client:
        client.put(b"key", b"before")
        stamp = client._session._stamp[0]
        lose_two_disks_and_recover(cluster)
        cluster.heal()
        cluster.kill_one(cluster.serving(client))
        time.sleep(QUIET_S)
        client._session._stamp = (stamp, float("inf"))
        client.put(b"key", b"after")
        assert client.get(b"key") == b"after"
