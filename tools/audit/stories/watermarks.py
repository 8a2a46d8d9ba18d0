"""A watermark must not lag behind the writes that it counts."""

import random
from time import sleep

from rig import Rig

from .steps import settle_with_operator, story, vouch_as_advised


def lagging_watermarks(r: Rig) -> None:
    """The power fails, and a data directory goes back by a moment or by seconds. Its only partner lags, and the third member is away.

    The watermark shows that the disk is old, so any advice is safe."""
    r.found(range(3))
    r.disk(*r.members, slow=3000)
    r.load("-pause=5ms", ways="native native hasty grpc".split() * 3)
    for lost_seconds in random.sample([0.02, 0.04, 0.06, 0.1, 0.3, 0.8, 2.5, 2.5], 8):
        lagging, spoilt, witness = random.sample(sorted(r.members), 3)
        r.kill(lagging)
        r.wait(lambda: r.status()["groups_unavailable"] == 0, 20)
        sleep(1)
        r.photograph(spoilt)
        sleep(lost_seconds)
        r.kill(spoilt, witness)
        r.fault(f"power cut, and a disk goes back by {lost_seconds} s", spoilt, "unsynced writes:", r.reboot(spoilt, witness, share=random.choice([1, 0.5])))
        r.roll_back(spoilt)
        r.start(lagging, spoilt)
        sleep(6)  # which is longer than a trusted watermark waits for a silent member
        if vouch_as_advised(r):
            sleep(2)
        r.start(witness)
        settle_with_operator(r, "D23 D30 B17")  # The third member has rebooted beside an old disk.


story(130, safe="B1 B2 B17 D29 D37 D126", volatile=True, watermarks=True)(lagging_watermarks)
story(130, safe="B1 B2 B17 D29 D37 D126", name="lagging-watermarks-trusted", volatile=True, watermarks=True, trusted=True)(lagging_watermarks)
