"""A put that a stolen proxy has foreseen and undone is not confirmed at its first attempt, whichever machine takes that."""

# passes: first 0
# passes: first 1
# passes: first 2

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).parent.parent / "447-honest-or-stolen-proxy.py"))
