"""Over a link of 256 kbit/s, Python cannot put one value of 64 KiB."""

# fails sometimes: largest
# passes: largest control

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).parent / "fixed/490-slow-link-fails-large-calls.py"))
