"""A caller with gRPC and the schema, but without the package's help."""

from collections.abc import Callable
from contextlib import suppress
from copy import copy
from pathlib import Path
from typing import Any

import grpc
import pytest
from cluster import PATIENCE_S

from rightlink import store_pb2 as pb


class Plain:
    def __init__(self, channel: grpc.Channel, cluster_id: str | None = None) -> None:
        self.channel = channel
        self._metadata = [("rightlink-cluster-id", cluster_id)] if cluster_id else []
        self._deadline = pb.Deadline(not_after=1, run=1)

    def at(self, snapshot: str) -> "Plain":
        view = copy(self)
        view._metadata = [*self._metadata, ("rightlink-snapshot", snapshot)]
        return view

    def table(self, name: str) -> "Plain":
        view = copy(self)
        view._metadata = [*self._metadata, ("rightlink-table", name)]
        return view

    def deadline(self, key: bytes) -> pb.Deadline:
        """Returns one by a stamp for this key. If the key is refused, it goes by the stamp before."""
        with suppress(grpc.RpcError):
            now = self.call("GetStamp", key=key)
            self._deadline = pb.Deadline(not_after=now.stamp + PATIENCE_S * 1000, run=now.run)
        return self._deadline

    def call(self, method: str, timeout: float = PATIENCE_S, **fields: Any) -> Any:
        """A put or a delete gets a deadline, unless it has one."""
        if method in ("Put", "Delete") and "deadline" not in fields:
            fields["deadline"] = self.deadline(fields["key"])
        request, response = getattr(pb, f"{method}Request"), getattr(pb, f"{method}Response")
        kind: Any = self.channel.unary_stream if method in ("Scan", "Changes", "Count", "Export") else self.channel.unary_unary
        send = kind(f"/rightlink.store.v1.Store/{method}", request.SerializeToString, response.FromString)
        return send(request(**fields), timeout, self._metadata)


def plain(address: str, tls: Path | None = None, cluster_id: str | None = None) -> Plain:
    if tls:
        files = [(tls / name).read_bytes() for name in ["ca.pem", "key.pem", "cert.pem"]]
        return Plain(grpc.secure_channel(address, grpc.ssl_channel_credentials(*files)), cluster_id)
    # Otherwise the library widens its window to what the link could carry, which on loopback is a lot.
    return Plain(grpc.insecure_channel(address, [("grpc.http2.bdp_probe", 0)]))


def failure(call: Callable[[], object]) -> tuple[grpc.StatusCode, dict[str, Any]]:
    """The status code and the trailers, without a reason that is only `OTHER`."""
    with pytest.raises(grpc.RpcError) as raised:
        call()
    trailers: Any = raised.value.trailing_metadata()
    return raised.value.code(), {each.key: each.value for each in trailers if (each.key, each.value) != ("rightlink-reason", "OTHER")}


REFUSED = {"rightlink-outcome": "refused"}


def refused_as(reason: str) -> dict[str, str]:
    return REFUSED | {"rightlink-reason": reason}
