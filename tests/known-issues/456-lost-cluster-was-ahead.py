"""A cluster of one machine has a fast clock, and is lost before it is backed up. An earlier backup is then restored elsewhere, and
nothing there knows how far its revisions had gone. In the control that clock is right."""

# fails always: alone node
# passes: alone node control

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).parent / "fixed/456-restoring-computers-clock.py"))
