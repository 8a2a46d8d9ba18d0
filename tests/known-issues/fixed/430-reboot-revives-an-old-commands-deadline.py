"""A put that a command of the previous release has given up must not land after a reboot of all machines."""

# passes: command

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).parent.parent / "430-old-gateway-ignores-deadlines.py"))
