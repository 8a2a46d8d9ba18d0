"""Whose certificate a client shows. Each name has write ids of its own, so a retry is recognised only under the same one."""

import base64
import re

VERSION_TAG = 0xA0
# In a certificate's signed part, the subject follows the serial number, the algorithm, the issuer and the validity.
SUBJECT_PLACE = 4


def subject_of(pem: bytes) -> bytes:
    """Returns the encoded subject of the first certificate, which holds its name. What cannot be read stands for itself."""
    found = re.search(rb"-----BEGIN CERTIFICATE-----([^-]*)", pem)
    try:
        [(_, certificate)] = elements(base64.b64decode(found[1] if found else b""))
        _, signed = elements(certificate)[0]
        return [contents for tag, contents in elements(signed) if tag != VERSION_TAG][SUBJECT_PLACE]
    except (ValueError, IndexError):
        return pem


def elements(der: bytes) -> list[tuple[int, bytes]]:
    """Splits DER into the tag and the contents of each element."""
    found = []
    while der:
        start, length = 2, der[1]
        if length >= 0x80:
            start += length - 0x80
            length = int.from_bytes(der[2:start], "big")
        found.append((der[0], der[start : start + length]))
        der = der[start + length :]
    return found
