"""The cluster's own clock, which holds expiry back when every wall clock is ahead."""

import random

from rig import Rig, now

from .commands import Connection, field
from .steps import SINGLE, jolt, story


@story(90)
def steady_clock(r: Rig) -> None:
    def reading() -> int:
        """The latest stamp of any machine, in milliseconds."""
        stamp: int = max(Connection(r, i).ask(field(9, b"k"))[1].get(2, 0) for i in r.members)
        return stamp

    r.found(range(6))
    r.load("-pause=5ms")
    began, first, gain = now(), reading(), 0
    for turn in range(60):
        if turn % 4:
            jolt(r, kinds=["pause"], seconds=random.uniform(0.1, 0.3))
        else:
            jolt(r, kinds=SINGLE)
            r.settle()
        gain = max(gain, reading() - first - (now() - began) // 1000)
        r.say("the clock has gained", gain, "ms")
    r.notes.append(f"the clock gained {gain} ms")
    r.expect("D60", gain <= 2, "the cluster's clock does not gain", f"{gain} ms")
