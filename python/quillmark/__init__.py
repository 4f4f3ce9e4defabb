"""A client for a Quillmark trader's or maker's own daemon. docs/trading.md introduces it."""

from .blocking import Events, Maker, Trader
from .client import AsyncMaker, AsyncTrader
from .errors import InDoubt, QuillmarkError, Refused, Unreachable
from .events import AsyncEvents
from .models import (
    Activity,
    Balances,
    Cancellation,
    Cap,
    Event,
    Execution,
    Fill,
    Inventory,
    Leg,
    Limit,
    Order,
    Parent,
    Preview,
    Quotes,
    Quoting,
    Rule,
    Status,
    Trade,
)

__all__ = [
    "Activity", "AsyncEvents", "AsyncMaker", "AsyncTrader", "Balances", "Cancellation", "Cap", "Event", "Events",
    "Execution", "Fill", "InDoubt", "Inventory", "Leg", "Limit", "Maker", "Order", "Parent", "Preview",
    "QuillmarkError", "Quotes", "Quoting", "Refused", "Rule", "Status", "Trade", "Trader", "Unreachable",
]  # fmt: skip
