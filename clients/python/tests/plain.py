"""A caller with gRPC and the schema, but without the package's help."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import grpc
import pytest
from cluster import PATIENCE_S

from rightlink import store_pb2 as pb
from rightlink._credentials import Credentials


class Plain:
    def __init__(self, channel: grpc.Channel, cluster_id: str | None = None) -> None:
        self.channel = channel
        self._metadata = [("rightlink-cluster-id", cluster_id)] if cluster_id else []

    def call(self, method: str, timeout: float = PATIENCE_S, **fields: Any) -> Any:
        request, response = getattr(pb, f"{method}Request"), getattr(pb, f"{method}Response")
        kind: Any = self.channel.unary_stream if method in ("Scan", "Changes", "Count", "Export") else self.channel.unary_unary
        send = kind(f"/rightlink.store.v1.Store/{method}", request.SerializeToString, response.FromString)
        return send(request(**fields), timeout, self._metadata)


def plain(address: str, tls: Path | None = None, cluster_id: str | None = None) -> Plain:
    if tls:
        return Plain(grpc.secure_channel(address, grpc.ssl_channel_credentials(*Credentials(tls).current())), cluster_id)
    # Otherwise the library widens its window to what the link could carry, which on loopback is a lot.
    return Plain(grpc.insecure_channel(address, [("grpc.http2.bdp_probe", 0)]))


def failure(call: Callable[[], object]) -> tuple[grpc.StatusCode, dict[str, Any]]:
    """The status code and the trailers."""
    with pytest.raises(grpc.RpcError) as raised:
        call()
    return raised.value.code(), {each.key: each.value for each in raised.value.trailing_metadata()}


REFUSED = {"rightlink-outcome": "refused"}
