"""A client's certificate and key, and the authorities that it trusts. They follow their files."""

import time
from contextlib import suppress
from pathlib import Path

REREAD_AFTER_S = 0.5


class Credentials:
    def __init__(self, directory: Path | None) -> None:
        self._paths = [directory / name for name in ["ca.pem", "key.pem", "cert.pem"]] if directory else []
        self._texts, self._read_at = [path.read_bytes() for path in self._paths], time.monotonic()

    def current(self, max_age_s: float = REREAD_AFTER_S) -> list[bytes]:
        """Returns the three files in gRPC's order, or nothing without TLS."""
        if self._paths and time.monotonic() - self._read_at >= max_age_s:
            self._read_at = time.monotonic()
            # A file that is missing or empty is being replaced just now.
            with suppress(OSError):
                if all(texts := [path.read_bytes() for path in self._paths]):
                    self._texts = texts
        return self._texts

    def lacks_an_authority_of(self, old: list[bytes]) -> bool:
        """Returns whether ca.pem has lost anything that it had among these earlier files."""
        new = self.current()
        return new[:1] != old[:1] and not set(old[0].split()) <= set(new[0].split())
