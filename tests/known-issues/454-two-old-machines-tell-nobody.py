"""Both machines that meet run the last release, so one stands aside in silence. In the control only one of them does."""

# fails always: old both
# passes: old

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).parent / "fixed/454-older-history-outlasts-a-pause.py"))
