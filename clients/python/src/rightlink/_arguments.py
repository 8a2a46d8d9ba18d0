"""Checks of arguments that would otherwise be taken for something that was not meant."""

import operator
from typing import Any


def whole(name: str, number: Any) -> int:
    """Takes any kind of integer, such as numpy's. A float may have lost digits, and a bool is no number."""
    if type(number) is int:
        return number
    if isinstance(number, bool) or not hasattr(number, "__index__"):
        raise TypeError(f"{name} must be a whole number, not {number!r}")
    return operator.index(number)


def unsigned(name: str, number: Any) -> int:
    """Takes an integer that fits 64 bits without a sign."""
    if not 0 <= (checked := whole(name, number)) < 1 << 64:
        raise ValueError(f"{name} must be from 0 to {(1 << 64) - 1}, not {checked}")
    return checked
