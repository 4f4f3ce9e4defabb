"""Writes numbers as a daemon reads them, whatever type arithmetic or a data frame has given them."""

import operator
from decimal import Decimal
from numbers import Rational, Real
from typing import Any, SupportsIndex


def decimal(number: Any) -> str:
    """Exact, and with no exponent. A float is the shortest decimal that gives it. Text goes as it is."""
    if isinstance(number, str | bool):
        return str(number)
    if isinstance(number, SupportsIndex):
        return str(operator.index(number))
    if isinstance(number, Rational):
        return format(Decimal(int(number.numerator)) / Decimal(int(number.denominator)), "f")
    if isinstance(number, Decimal | Real):
        return format(Decimal(str(number)), "f")
    raise TypeError(f"{number!r} is not a number. Nothing was sent")


def plain(value: Any) -> Any:
    """The same as JSON's own types: an integer of any type as an `int`, and a number that JSON lacks as a decimal in a string."""
    if value is None or isinstance(value, str | bool) or type(value) is float:
        return value
    if isinstance(value, dict):
        return {name: plain(field) for name, field in value.items()}
    # An array has `__index__` too.
    if hasattr(value, "__iter__"):
        return [plain(item) for item in value]
    return operator.index(value) if isinstance(value, SupportsIndex) else decimal(value)
