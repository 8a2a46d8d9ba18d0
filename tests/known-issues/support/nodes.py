"""What the sites that start each node by itself have in common."""

import shutil
import signal
import tempfile

from commands import Commands
from patience import eventually
from verdict import fail, give_up


class Nodes(Commands):
    """`running` has the process of each node, whose log is in `dir`."""

    def __init__(self, timeout):
        self.dir, self.running, self.timeout = tempfile.mkdtemp(), {}, timeout

    def kill(self, *nodes, how=signal.SIGKILL):
        for node in nodes:
            self.running[node].send_signal(how)
        for node in nodes:
            self.running.pop(node).wait()

    def stop(self, *nodes):
        self.kill(*nodes, how=signal.SIGTERM)

    def until(self, holds, complaint, seconds=None):
        """Waits for something that the store must do."""
        return eventually(holds, seconds=self.timeout if seconds is None else seconds) or fail(complaint)

    def if_lucky(self, holds, complaint, seconds=None):
        """Waits for something that the fault needs, and that nothing promises."""
        return eventually(holds, seconds=self.timeout if seconds is None else seconds) or give_up(complaint)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*self.running)
        shutil.rmtree(self.dir)
