"""The client's estimate of the cluster's clock, by which a write says when its caller will stop waiting."""

import time

from . import store_pb2 as pb

# The margin for a clock that runs slow is a tenth of the time that is left, and at most this.
LARGEST_MARGIN_S = 0.25
# NTP may speed one clock up and slow another down by 500 ppm.
GREATEST_DRIFT = 0.001


class Clock:
    def __init__(self) -> None:
        self._sample = (pb.GetStampResponse(), time.monotonic())

    def hear(self, reading: pb.GetStampResponse) -> None:
        """The stamp was read before it came, so any delay only makes a deadline earlier."""
        self._sample = (reading, time.monotonic())

    def deadline(self, end: float) -> pb.Deadline:
        """Returns a reading that the cluster's clock will have passed when `time.monotonic` shows `end`."""
        reading, came = self._sample
        margin = min(max(0.0, end - time.monotonic()) / 10, LARGEST_MARGIN_S) + (end - came) * GREATEST_DRIFT
        return pb.Deadline(not_after=max(0, reading.stamp + int((end - margin - came) * 1000)), run=reading.run)
