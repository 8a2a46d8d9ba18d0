"""Where clients/go/build and clients/java/build leave their programs, and how to run those."""

import os
from pathlib import Path

TARGET = Path(__file__).parents[2] / "target"
# The libraries find the program on the path.
ENVIRONMENT = os.environ | {"PATH": f"{TARGET / 'debug'}:{os.environ['PATH']}"}
CLASS_PATH = ":".join(f"{TARGET}/java/{part}" for part in ["classes", "test-classes", "dependency/*"])
# These flags make it start sooner, on fewer threads.
JAVA = ["java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xlog:disable", "-cp", CLASS_PATH]
