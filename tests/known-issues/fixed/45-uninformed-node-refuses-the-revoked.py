"""A node that restarts alone refuses a revoked caller, and an empty one those whom its certificate's directory lists."""

# passes: admin
# passes: scanner
# passes: admin control
# passes: scanner control
# passes: reader
# passes: empty
# passes: init

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).parent.parent / "fault-model/45-returning-node-goes-by-its-old-list.py"))
