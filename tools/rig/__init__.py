"""Clusters of real processes, for the tools that measure and test Rightlink."""

from .local import RELEASE_PROGRAM, SEEDS, LocalCluster, forget_marks, numbers_of, output_of, pinned
from .usage import Recorder, Usage

__all__ = ["RELEASE_PROGRAM", "SEEDS", "LocalCluster", "Recorder", "Usage", "forget_marks", "numbers_of", "output_of", "pinned"]
