from collections.abc import Iterator

import pytest
from cluster import Cluster

from rightlink import Client


@pytest.fixture(scope="module")
def shared() -> Iterator[Cluster]:
    """For tests that break nothing. Each keeps to a depot of its own."""
    with Cluster() as cluster:
        cluster.up("--leaf-records", 64)
        yield cluster


@pytest.fixture
def client(shared: Cluster) -> Iterator[Client]:
    with shared.client() as client:
        yield client


@pytest.fixture
def cluster() -> Iterator[Cluster]:
    with Cluster() as cluster:
        cluster.up("--leaf-records", 64)
        yield cluster
