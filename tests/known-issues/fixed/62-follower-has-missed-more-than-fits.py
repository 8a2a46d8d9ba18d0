"""A full follower has no room for what it has missed. Once the records that it holds are deleted, it must have room again."""

# passes: behind
# passes: behind control

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).parent.parent / "62-deleting-frees-too-little.py"))
