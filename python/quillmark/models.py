"""What a daemon takes and gives. Its /openapi.json describes each field. Prices and cash are exact decimals.

Sizes are in coins or shares: an `int` if they are whole, and otherwise a `Decimal`.
"""

from dataclasses import dataclass
from datetime import datetime
from decimal import Decimal
from numbers import Real
from typing import Annotated, Any, Literal

from pydantic import BaseModel, ConfigDict, Field, field_validator

from .numerals import decimal

Side = Literal["buy", "sell"]
Sides = Literal["both", "bid", "ask"]
Cancel = Literal["cancelled", "too_late", "pending"]
Proof = Literal["pending", "proved", "mismatch", "unchecked"]
Number = Decimal | str | float
Size = Annotated[int | Decimal, Field(union_mode="left_to_right")]


class Answer(BaseModel):
    """Fields that a later daemon adds are passed over."""

    model_config = ConfigDict(frozen=True)


class Request(BaseModel):
    """A misspelt field goes to the daemon, which refuses it by name."""

    model_config = ConfigDict(frozen=True, extra="allow", allow_inf_nan=False)

    @field_validator("*", mode="before")
    @classmethod
    def _take_any_number(cls, value: Any) -> Any:
        """Such as numpy's, which pydantic would refuse, or round through a float."""
        if hasattr(value, "__iter__") and not isinstance(value, str | bytes | dict | BaseModel):
            return [cls._take_any_number(item) for item in value]
        is_foreign = type(value) not in (bool, int, float) and isinstance(value, Real)
        return Decimal(decimal(value)) if is_foreign else value


class SlowPace(Answer):
    """The venue trades in one slot of `every`, and orders are held for the next."""

    every: int
    next_slot: int
    next_ms: int
    is_rationed: bool


class Status(Answer):
    venue: str
    account: str
    ready: bool
    relays: int
    slot_ms: int
    pace: SlowPace | None = None
    send_lead_ms: int | None
    sent: int | None
    settled: int | None
    proved: int | None
    missing_slots: int
    new_floor: str | None
    new_key: str | None
    restrictions: list[str]
    unserved: str | None = None
    symbols: list[str]
    decimals: int
    lot_sizes: dict[str, Decimal] = {}
    trouble: str | None
    alarm: str | None
    halted: str | None
    earlier_halts: int
    desk_halt: str | None
    held: str | None = None
    brakes_kept: bool = False


class Balances(Answer):
    """Each is None until the venue has stated it, and until the daemon has read the slots from before its start."""

    cash: Decimal | None
    lots: dict[str, Size | None]


class BandQuote(Answer):
    up_to: Size
    bid: Decimal | None
    bid_spread_bps: float | None
    ask: Decimal | None
    ask_spread_bps: float | None
    bid_source: Literal["makers", "fills"] | None = None
    ask_source: Literal["makers", "fills"] | None = None


class AssetQuotes(Answer):
    symbol: str
    reference: Decimal | None
    bands: list[BandQuote]


class Quotes(Answer):
    """An indication, which binds nobody. `quotes["ACME"]` is one asset's."""

    slot: int
    firm: bool = False
    assets: list[AssetQuotes]

    def __getitem__(self, symbol: str) -> AssetQuotes:
        return {asset.symbol: asset for asset in self.assets}[symbol]


# A day has many, and as models they take twice the time and the memory.
@dataclass(frozen=True, slots=True)
class Trade:
    """A row of the day's export. Book none that is void."""

    time: datetime
    slot: int
    number: int
    id: str | None
    parent: str | None
    user: str | None
    symbol: str
    side: Side
    lots: Size
    price: Decimal
    value: Decimal
    arrival: Decimal | None
    reference: Decimal | None
    arrival_cost_bps: float | None
    cost_bps: float | None
    markout_1_bps: float | None
    markout_10_bps: float | None
    markout_60_bps: float | None
    proof: Proof | None
    void: bool


class Order(Answer):
    """An order as it stood at one moment.

    Only `events()` gives the state `forgotten`. A restored daemon's records lack the order, and it is never sent again. It
    may have filled under an id that begins `found:`, whose events have come already, and `why` names that.
    """

    number: int
    id: str
    side: Side
    size: Size
    symbol: str
    limit: Decimal
    retry_slots: int
    taken_ms: int
    state: Literal["queued", "placed", "unknown", "filled", "unfilled", "lost", "void", "forgotten"]
    slot: int
    try_slot: int
    due_ms: int | None = None
    last_slot: int
    tries: int
    receipts: int
    placed_before: bool = False
    placed_ms: int | None = None
    cancel_ms: int | None = None
    cancel_came_first: bool = False
    reason: Literal["no_quote", "unfunded", "invalid", "busy", "missed", "expired", "refused", "cancelled"] | None
    why: str | None
    stopped: bool
    user: str | None
    session: str | None
    cancel: Cancel | None
    cancelled_by: str | None
    replaces: str | None
    replaced_by: str | None
    expires_ms: int | None
    timed_out: bool
    parent: str | None
    arrival: Decimal | None
    price: Decimal | None
    reference: Decimal | None
    proof: Proof | None
    revision: int
    done: bool

    @property
    def working(self) -> bool:
        """Whether it may still turn out to have filled."""
        return self.state in ("queued", "placed", "unknown")


class Execution(Answer):
    """A trader's fill, to be booked. A stream has it once, and once more as `void` if a halt of the venue undoes it."""

    id: str
    slot: int
    symbol: str
    side: Side
    lots: Size
    price: Decimal
    void: bool


class Cancellation(Answer):
    result: Cancel
    order: Order
    replacement: Order | None
    repeated: bool = False


class Limit(Answer):
    name: str
    bound: Decimal
    used: Decimal | None


class Leg(Request):
    """What a block or a list is to trade of one asset. It needs a `limit`, a `limit_bps` or both."""

    side: Side
    size: Size
    symbol: str
    limit: Decimal | None = None
    limit_bps: int | None = None
    slice: Size | None = None
    min_slice: Size | None = None


class LegProgress(Answer):
    terms: Leg
    filled: Size
    found: Size
    value: Decimal
    average: Decimal | None


class Parent(Answer):
    """A block or a list as it stood at one moment. `forgotten` is as for an `Order`, and its legs may lack such fills."""

    id: str
    state: Literal["working", "unknown", "filled", "stopped", "forgotten"]
    why: str | None
    legs: list[LegProgress]
    user: str
    last_slot: int
    ends_ms: int | None = None
    cancel: Cancel | None
    revision: int
    warning: str

    @property
    def working(self) -> bool:
        """Whether its fills may yet grow."""
        return self.state in ("working", "unknown")


class LegPreview(Answer):
    terms: Leg
    band: Size
    slices: int
    reference: Decimal | None
    limit_now: Decimal
    value_now: Decimal
    worst_price: Decimal | None
    value: Decimal | None


class Preview(Answer):
    legs: list[LegPreview]
    cash_now: Decimal
    cash_needed: Decimal | None
    warning: str


class Inventory(Request):
    target_lots: Size
    range_lots: Size
    skew_bps: Number


class Cap(Request):
    window_slots: int
    lots: Size | None = None
    net_lots: Size | None = None
    pause_slots: int | None = None


class Rule(Request):
    """How a maker quotes one asset: by `spread_bps`, or by `bid` and `ask`. See docs/making.md."""

    symbol: str
    fills: list[int]
    spread_bps: Number | None = None
    bid: Number | list[Number | None] | None = None
    ask: Number | list[Number | None] | None = None
    widen_bps: Number | None = None
    skew_bps: Number | None = None
    sides: Sides | None = None
    priority: int | None = None
    fair: Number | None = None
    floor: Number | None = None
    ceiling: Number | None = None
    max_jump_bps: Number | None = None
    max_reference_age_slots: int | None = None
    inventory: Inventory | None = None
    cap: Cap | None = None
    indicative_bps: Number | list[Number | None] | None = None


class BandOffer(Answer):
    up_to: Size
    bid: Decimal | None
    bid_fills: int
    ask: Decimal | None
    ask_fills: int
    wanted_bid: Decimal | None
    wanted_ask: Decimal | None
    bid_bps: float | None
    ask_bps: float | None


class Offer(Answer):
    symbol: str
    reference: Decimal | None
    bands: list[BandOffer]
    widened: list[str]


class Standing(Answer):
    rule: Rule
    lapses: int | None
    stopped: bool
    offer: Offer
    withheld: str | None
    waits: bool = False
    reduced: list[str]
    in_force: bool


class Scope(Answer):
    symbol: str | None
    side: Sides | None


class Shortfall(Answer):
    holding: str
    needs: Decimal


class Quoting(Answer):
    """A maker's rules, what they quote, and why any does not."""

    slot: int | None
    halted: str | None
    halted_only: list[str]
    pulled: list[Scope]
    rules: list[Standing]
    partial: bool = False
    not_live: list[Shortfall]
    trimmed: list[Shortfall]


class Fill(Answer):
    """A maker's fill. A stream has it once, and once more as `void` if a halt of the venue undoes it."""

    number: int
    slot: int
    told_in: int | None = None
    symbol: str
    side: Side
    orders: int
    lots: Size
    price: Decimal
    void: bool
    time_ms: int | None
    reference: Decimal | None


class Spell(Answer):
    first: int
    last: int
    side: Sides
    why: str


class Activity(Answer):
    """In how many slots an asset's quotes were live, and why not in the others."""

    symbol: str
    first_slot: int
    slots: int
    bid_slots: int
    ask_slots: int
    bought: Size
    sold: Size
    spells: list[Spell]


Event = Order | Execution | Parent | Fill | Quoting | Balances | Quotes | Status
