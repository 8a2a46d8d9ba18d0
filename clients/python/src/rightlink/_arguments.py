"""Checks of arguments that Python or protobuf would otherwise take for something that was not meant."""

import operator
from typing import Any


def whole(name: str, number: Any) -> int:
    """Takes any kind of integer, such as numpy's. A float may have lost digits, and a bool is no number."""
    if type(number) is int:
        return number
    if isinstance(number, bool) or not hasattr(number, "__index__"):
        raise TypeError(f"{name} must be a whole number, not {number!r}")
    return operator.index(number)
