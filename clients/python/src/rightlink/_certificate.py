"""Whose certificate a client shows. Each name has write ids of its own, so a retry is recognised only under the same one."""

import base64
import re

VERSION_TAG, EXTENSIONS_TAG, URI_TAG = 0xA0, 0xA3, 0x86
# In a certificate's signed part, the subject follows the serial number, the algorithm, the issuer and the validity.
SUBJECT_PLACE = 4
ALTERNATIVE_NAMES_OID = bytes([0x55, 0x1D, 0x11])
# These roles pass on the writes of others, so their ids are taken as they come and belong to no name.
FORWARDING_ROLE = re.compile(rb"rightlink:(machine|proxy(:.*)?)")


def owner_of_ids(pem: bytes) -> bytes:
    """Returns the encoded subject of the first certificate, which holds its name, or nothing for a machine or a proxy.

    What cannot be read stands for itself.
    """
    found = re.search(rb"-----BEGIN (?:\w+ )?CERTIFICATE-----([^-]*)", pem)
    try:
        [(_, certificate)] = elements(base64.b64decode(found[1] if found else b""))
        _, signed = elements(certificate)[0]
        fields = [(tag, contents) for tag, contents in elements(signed) if tag != VERSION_TAG]
        _, subject = fields[SUBJECT_PLACE]
        return b"" if any(map(FORWARDING_ROLE.fullmatch, uris_in(dict(fields)[EXTENSIONS_TAG]))) else subject
    except (ValueError, LookupError):
        return pem


def uris_in(extensions: bytes) -> list[bytes]:
    """Returns the URIs among a certificate's alternative names. One of them names its role."""
    [(_, listed)] = elements(extensions)
    for _, extension in elements(listed):
        (_, oid), *_, (_, value) = elements(extension)
        if oid == ALTERNATIVE_NAMES_OID:
            [(_, names)] = elements(value)
            return [name for tag, name in elements(names) if tag == URI_TAG]
    return []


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
