//! The genesis file: the one thing that everybody trusts. It holds nothing secret.
//!
//! A successor reads and hashes its predecessors' files from format 2 on, so [`Genesis`] is a stored format.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Balances, Ladder, Limits, LotSize, Panels, Slot};
use qm_matching::Shape;
use qm_mpc::{KeyError, Point, Possession};
use qm_primitives::{NODES, Time, VerifyingKey};
use qm_proof::Params;
use serde::{Deserialize, Serialize};

use crate::estate::Estate;
use crate::{Audits, Conclusion, Pacing, json};

/// Shorter slots than this [stretch](Terms::stretched) no count further, as each count also bounds memory.
const SHORTEST_STRETCHED_MS: u32 = 250;

/// Everything that is fixed when a venue is set up.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The [format](crate::estate::FORMAT) of the program that made it. A file of format 1 names none.
    pub format: u32,
    /// The venue's name.
    pub name: String,
    /// What each asset is called. The limits may have more places, which are [blank](crate::Catalog).
    pub symbols: Vec<String>,
    /// How many of a price's digits are shown after the point.
    pub cash_decimals: u8,
    /// The bounds on orders.
    pub limits: Limits,
    /// Who may quote each asset at first, if the limits have panels.
    #[serde(default, skip_serializing_if = "Panels::is_empty")]
    #[borsh(serialize_with = "serialize_panels")]
    pub panels: Panels,
    /// The spreads at which makers may quote.
    pub ladder: Ladder,
    /// The capacity for traders and makers, and the lanes.
    pub shape: Shape,
    /// The strength of the proofs.
    pub proof: Params,
    /// The ledger's deadlines and penalties.
    pub terms: Terms,
    /// The first committee.
    pub nodes: [Operator; NODES],
    /// Four or more.
    pub validators: Vec<Endpoint>,
    /// Two or more.
    pub relays: Vec<Endpoint>,
    /// Admits accounts and operators, and signs transfers.
    #[serde(with = "json::hex")]
    pub custodian: VerifyingKey,
    /// Signs reference prices.
    #[serde(with = "json::hex")]
    pub price_source: VerifyingKey,
    /// Can replace those two keys, and the relays.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub trustee: Option<Trustee>,
    /// The first traders, and their opening balances.
    #[serde(with = "json::accounts")]
    pub traders: Vec<(AccountKeys, Balances)>,
    /// The first makers, and their opening balances.
    #[serde(with = "json::accounts")]
    pub makers: Vec<(AccountKeys, Balances)>,
    /// The stopped venue that this one [takes over](Self::succeeding). Its accounts are the ones above.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub predecessor: Option<Box<Estate>>,
    /// How it ends the results that its predecessor left unfinished.
    #[serde(default, skip_serializing_if = "Conclusion::is_empty")]
    pub conclusion: Conclusion,
    /// What every program that joins the venue must compute.
    pub build: Build,
    /// Its auditors. Only a file from before format 4 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "Audits::serialize_last")]
    pub audits: Option<Audits>,
    /// When it serves only some slots.
    #[serde(default, skip_serializing_if = "Pacing::is_full")]
    #[borsh(serialize_with = "Pacing::serialize_last")]
    pub pacing: Pacing,
    /// The contract that holds its tokens and bonds. With none, the custodian holds them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "crate::Vault::serialize_last")]
    pub vault: Option<crate::Vault>,
    /// By asset, how many of its coins a lot is. Any that is left off the end has a lot of one, as all had before format 4.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[borsh(serialize_with = "serialize_lots")]
    pub lots: Vec<LotSize>,
}

/// They end an encoding, and none take no bytes. So a file that names none keeps its hash.
pub(crate) fn serialize_lots<W: std::io::Write>(lots: &[LotSize], writer: &mut W) -> std::io::Result<()> {
    if lots.is_empty() { Ok(()) } else { BorshSerialize::serialize(&("lots", lots), writer) }
}

/// With none they take no bytes, so a file of an earlier format keeps its hash. No ladder starts with this mark.
fn serialize_panels<W: std::io::Write>(panels: &Panels, writer: &mut W) -> std::io::Result<()> {
    if panels.is_empty() { Ok(()) } else { BorshSerialize::serialize(&(u32::MAX, panels), writer) }
}

/// The identity key that signs [decrees](crate::Decree).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Trustee(#[serde(with = "json::hex")] pub VerifyingKey);

/// The known answers of the program that founded a venue. The `qm-selftest` crate records and checks them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Build {
    /// That program's version.
    pub version: String,
    /// The hash of each answer, by name.
    pub answers: BTreeMap<String, String>,
    /// The genesis file and the blocks of a small venue, in base 64.
    pub ledger_run: String,
}

/// The numbers that the ledger's rules use.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    /// The length of a slot.
    pub slot_ms: u32,
    /// A slot with no result this long after its close is refused.
    pub deadline_slots: u32,
    /// How long a node may be away, or late, at no cost. See [`Self::silence_slots`] for when it is fined.
    pub tolerance_slots: u32,
    /// A reference older than this is stale.
    pub reference_life_slots: u32,
    /// Slots are refused while more results than this have no proof.
    pub backlog_slots: u32,
    /// An archive keeps a result's proofs for at least this long after it is proved. Until then, an audit demands them.
    pub keep_proofs_slots: u32,
    /// Nodes keep the balances that this many proved results left, for this many slots, in case a later proof is shown
    /// to be false.
    pub challenge_slots: u32,
    /// Slot 0 starts once this many tapes and sheets are in stock.
    pub opening_stock_slots: u32,
    /// How many slots three or four nodes can serve alone, also after an outage.
    pub stock_slots: u32,
    /// A slot with fewer traders in it serves no order, so that nobody can be singled out. The custodian may change it.
    pub floor_traders: u32,
    /// How long after it is announced a new floor takes effect.
    pub floor_notice_slots: u32,
    /// For how long, of a running ledger, an account can veto a new key.
    pub rekey_notice_slots: u32,
    /// New keys are made once an epoch has served this long.
    pub rotation_slots: u32,
    /// What each operator stands to lose.
    pub bond: u64,
}

impl Terms {
    /// The usual terms, for slots of this length. The floor is the least that means anything: see
    /// [`Self::usual_floor`].
    pub fn new(slot_ms: u32) -> Self {
        let slots_in = |ms: u32, least: u32| ms.div_ceil(slot_ms.max(1)).max(least);
        let stock = 120_000_u32.div_ceil(slot_ms.max(SHORTEST_STRETCHED_MS)).max(120);
        Self {
            slot_ms,
            deadline_slots: slots_in(2_500, 5),
            tolerance_slots: slots_in(10_000, 10),
            reference_life_slots: slots_in(30_000, 30),
            backlog_slots: slots_in(30_000, 30),
            keep_proofs_slots: slots_in(7 * 24 * 3_600_000, 1),
            challenge_slots: slots_in(120_000, 120),
            opening_stock_slots: stock,
            stock_slots: stock,
            floor_traders: 2,
            floor_notice_slots: slots_in(3_600_000, 1),
            rekey_notice_slots: slots_in(3 * 86_400_000, 16),
            rotation_slots: slots_in(86_400_000, 1),
            bond: 1_000_000,
        }
    }

    /// The usual floor for a venue that opens with this many traders: a quarter of them, rounded up.
    ///
    /// Relays can shut out all but the floor, so it should be well above the number of accounts that one party could
    /// control. But the venue stops when fewer are connected.
    pub fn usual_floor(traders: u32) -> u32 {
        traders.div_ceil(4).max(2).min(traders)
    }

    /// The beat at which a node that has not been heard is fined: five tolerances and two.
    ///
    /// The ledger sees the node's own gap, and then the four trips of a new link, each of which may take a tolerance.
    /// The first and last beats may each be anywhere in their slots, so it takes two more to be sure of spanning that.
    pub fn silence_slots(&self) -> u32 {
        self.tolerance_slots.saturating_mul(5).saturating_add(2)
    }

    /// The part of the stock that turns over, which is how long a new account waits. It outlasts the search for a sound
    /// crew. The rest is set aside as a reserve.
    pub fn working_slots(&self) -> u32 {
        self.stock_slots.min(self.stretched(120))
    }

    /// So many slots, or as many more as take that many seconds. No job, disk or link is quicker for shorter slots, so
    /// what is allowed for them keeps its time.
    pub fn stretched(&self, slots: u32) -> u32 {
        slots.max(slots.saturating_mul(1000).div_ceil(self.slot_ms.max(SHORTEST_STRETCHED_MS)))
    }

    /// The length of so many slots, and at least that many seconds.
    pub fn allowance(&self, slots: u32) -> Duration {
        self.span(slots).max(Duration::from_secs(slots.into()))
    }

    /// The part of the stock that a healthy venue has. The rest is the **deep** reserve, which is made as room allows.
    pub fn assured_slots(&self) -> u32 {
        self.opening_stock_slots.max(self.working_slots())
    }

    /// Whether there is a deep reserve.
    pub fn is_deep(&self) -> bool {
        self.stock_slots > self.assured_slots()
    }

    /// The length of this many slots.
    pub fn span(&self, slots: u32) -> Duration {
        Duration::from_millis(u64::from(slots) * u64::from(self.slot_ms))
    }

    /// How much steady time is skipped when the ledger's time is set back. Nobody can tell for how long it has stood
    /// still, and a client sends for no slot that is much over half of this beyond a certified time.
    pub fn set_back_skip(&self) -> Duration {
        Duration::from_hours(1).max(2 * self.span(self.deadline_slots.saturating_add(8)))
    }
}

/// Where a process listens, and the key that it proves on every link.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    /// Its identity key.
    #[serde(with = "json::hex")]
    pub key: VerifyingKey,
    /// `host:port`.
    pub address: String,
}

/// Whoever runs a node.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operator {
    /// The node's identity key and address.
    pub endpoint: Endpoint,
    /// Accounts agree their packet MAC keys with this.
    #[serde(with = "json::hex")]
    pub exchange: Point,
}

/// The public keys of a trader or maker.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountKeys {
    /// Signs withdrawals, and authenticates links.
    #[serde(with = "json::hex")]
    pub identity: VerifyingKey,
    /// Pads, outcome masks and MAC keys are agreed with this.
    #[serde(with = "json::hex")]
    pub exchange: Point,
    /// Shows that the holder of `identity` knows the secret of `exchange`.
    #[serde(with = "json::hex")]
    pub possession: Possession,
}

impl AccountKeys {
    /// Checks the proof of possession.
    pub fn verify(&self) -> Result<(), KeyError> {
        self.possession.verify(&self.exchange, &self.identity)
    }
}

/// When slots close. The ledger fixes it when the venue opens, and moves it only with a [`SetBack`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Schedule {
    /// The moment at which nodes stop taking packets for slot 0, in steady time.
    pub first_close: Time,
    /// The length of a slot.
    pub slot_ms: u32,
    /// How much earlier than that every slot closes by a clock.
    pub set_back: SetBack,
}

impl Schedule {
    /// One that has never been set back.
    pub const fn new(first_close: Time, slot_ms: u32) -> Self {
        Self { first_close, slot_ms, set_back: SetBack(0) }
    }

    /// The length of a slot.
    pub fn slot_length(&self) -> Duration {
        Duration::from_millis(self.slot_ms.into())
    }

    /// The moment at which nodes stop taking packets for `slot`.
    pub fn close(&self, slot: Slot) -> Time {
        self.set_back.of_day(self.first_close + Duration::from_millis(slot.0.saturating_mul(self.slot_ms.into())))
    }

    /// The first slot that has not closed at `now`.
    pub fn open_slot(&self, now: Time) -> Slot {
        let now = self.set_back.steady(now);
        if now < self.first_close {
            return Slot(0);
        }
        Slot(now.since(self.first_close).as_millis() as u64 / u64::from(self.slot_ms) + 1)
    }
}

/// How far the ledger's time has been [set back](crate::Transaction::SetBack) in all, in microseconds. It only grows.
///
/// The ledger's rules go by its **steady time**, which never goes back. That is the time of day, and this much more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SetBack(pub u64);

impl SetBack {
    /// The steady time at a time of day.
    pub fn steady(self, of_day: Time) -> Time {
        Time(of_day.0.saturating_add(self.0))
    }

    /// The time of day at a steady time.
    pub fn of_day(self, steady: Time) -> Time {
        Time(steady.0.saturating_sub(self.0))
    }
}

/// The number of a committee and its keys.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Epoch(pub u32);
