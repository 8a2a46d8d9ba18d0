"""A Python batch that names no deadline must be served if it is slow to arrive, or comes from a program's own stubs."""

# passes: upload
# passes: stubs

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).parent.parent / "559-undated-write-is-refused.py"))
