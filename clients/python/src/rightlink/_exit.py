"""Letting the interpreter end beside daemon threads.

A collection can begin beneath any call of the native module, and its finalizers can give up the interpreter's lock. An interpreter
that is ending would then unwind that thread through Rust's frames, which aborts the process.
"""

import gc
import time
import weakref

# A finalizer that takes longer may never return.
PATIENCE_S = 2


class Cycle:
    def __init__(self) -> None:
        self.itself = self


def stop_collecting() -> None:
    """Lets no collection begin by itself, and waits for one that is under way."""
    gc.set_threshold(0)
    if not is_collecting():
        gc.unfreeze()
        return
    # The interpreter would have made no further collection beside that one, so what piles up meanwhile stays frozen.
    deadline = time.monotonic() + PATIENCE_S
    while is_collecting() and time.monotonic() < deadline:
        time.sleep(0.001)


def is_collecting() -> bool:
    """A call for a collection does nothing while another thread has one under way."""
    # Otherwise this would run the finalizers of all the other threads' garbage.
    gc.freeze()
    garbage = weakref.ref(Cycle())
    gc.collect(0)
    return garbage() is not None
