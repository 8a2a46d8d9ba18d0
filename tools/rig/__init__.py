"""Clusters of real processes, for the tools that measure and test Rightlink."""

from .local import RELEASE_PROGRAM, SEEDS, LocalCluster, pinned

__all__ = ["RELEASE_PROGRAM", "SEEDS", "LocalCluster", "pinned"]
