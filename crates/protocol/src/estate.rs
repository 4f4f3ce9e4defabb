//! An estate: all that a successor needs of a venue that has stopped, as one public file.
//!
//! It is a function of the ledger alone, and holds no secret. The balances stay where they were: in the masked state
//! that nodes keep, under masks that follow from the seats' keys. The estate names that state, and holds the
//! commitments to it, so that a successor's first proof can open them.
//!
//! Every later program must read every estate, so each type here is a stored format. `docs/succession.md` describes the
//! file, and `crates/selftest/specimen` pins one of format 1.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Balances, Holding, Ladder, Limits, Slot};
use qm_matching::{Seating, Shape};
use qm_mpc::{Dealing, Handover, JobId, PairKeys, Point, Reveal};
use qm_primitives::{Digest, NODES, NodeId, NodeSet, VerifyingKey, Words};
use qm_proof::{Params, Roots};
use serde::{Deserialize, Serialize};

use crate::{AccountKeys, Endpoint, Epoch, Instructed, Operator, SettledTransfer, json};

/// The format of this program's venues. It says what the ledger's rules are, what the words of a masked state mean,
/// and what is in each folder.
pub const FORMAT: u32 = 5;
const DOMAIN: &str = "quillmark estate";

/// A stopped venue, as its last block left it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Estate {
    /// The [`FORMAT`] of the venue.
    pub format: u32,
    /// What its genesis file fixed.
    pub venue: Charter,
    /// Where its ledger ends.
    pub end: End,
    /// Its last balances.
    pub balances: LastBalances,
    /// The epochs whose keys were still needed, and the latest, in order.
    pub epochs: Vec<Keys>,
    /// The final results that lack their proofs or their release keys, in order.
    pub unfinished: Vec<Unfinished>,
    /// Its totals and transfers.
    pub money: Money,
    /// The bond of every operator that has ever had a seat.
    #[serde(serialize_with = "json::lines::serialize")]
    pub bonds: Vec<Stake>,
    /// Every penalty, oldest first.
    #[serde(serialize_with = "json::lines::serialize")]
    pub penalties: Vec<Penalty>,
    /// Every trader's keys, by its number.
    #[serde(serialize_with = "json::lines::serialize")]
    pub traders: Vec<AccountKeys>,
    /// Every maker's keys, by its number.
    #[serde(serialize_with = "json::lines::serialize")]
    pub makers: Vec<AccountKeys>,
    /// What format 1 did not have.
    #[serde(default, skip_serializing_if = "SinceFormat1::is_empty")]
    pub since_format_1: SinceFormat1,
    /// What format 3 did not have.
    #[serde(default, skip_serializing_if = "SinceFormat3::is_empty")]
    #[borsh(serialize_with = "SinceFormat3::serialize_unless_empty")]
    pub since_format_3: SinceFormat3,
    /// `None` before format 4, and in an estate that format 4's own `estate` command wrote.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "InForce::serialize_last")]
    pub in_force: Option<InForce>,
}

/// What had changed since the founding, and has no place in the [`Charter`]. `format-4.patch` writes its encoding too.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InForce {
    /// As decrees have left it.
    pub trustee: Option<crate::Trustee>,
    /// The same. The custodian's own comes first.
    #[serde(with = "json::hex_list")]
    pub auditors: Vec<VerifyingKey>,
    /// By the identity key of each operator that has enrolled.
    #[serde(with = "json::hex")]
    pub acknowledgers: BTreeMap<VerifyingKey, VerifyingKey>,
    /// The operators that had yet to acknowledge a takeover.
    #[serde(with = "json::hex")]
    pub taken_over: BTreeSet<VerifyingKey>,
    /// The panels of the first slot that was not sealed.
    pub panels: qm_market::Panels,
    /// Those of which there was notice, each by its first slot.
    #[serde(with = "json::hex")]
    pub coming_panels: BTreeMap<(qm_market::Asset, Slot), BTreeSet<qm_market::MakerId>>,
    /// The first keys of the accounts that have been given others. Nobody is admitted with them again.
    #[serde(serialize_with = "json::lines::serialize")]
    pub replaced_keys: Vec<AccountKeys>,
}

impl InForce {
    /// None takes no bytes, so an estate that lacks it keeps its hash.
    #[allow(clippy::ref_option, reason = "borsh passes the field")]
    fn serialize_last<W: std::io::Write>(in_force: &Option<Self>, writer: &mut W) -> std::io::Result<()> {
        in_force.iter().try_for_each(|it| BorshSerialize::serialize(&("in force", it), writer))
    }
}

/// An earlier format's estate has the default. That is not in its file, its hash, or the hash of a genesis file that names it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SinceFormat3 {
    /// Every account's last word.
    #[serde(with = "json::hex")]
    pub last_words: Option<crate::Register>,
    /// The names of transfers, and the records of vouchers.
    pub transfers: Option<NamedTransfers>,
    /// If its balances are [inherited](LastBalances::Inherited), what the fills that are pending in them are laid out by.
    pub inherited_depth: Option<qm_matching::Depth>,
    /// What it has taken from its vault, and what that owes.
    #[serde(with = "json::hex")]
    pub vault: Option<crate::VaultBook>,
    /// Each with the first slot in which it cannot trade.
    pub delisted: BTreeMap<qm_market::Asset, Slot>,
    /// The panels, once every notice has run out.
    pub panels: qm_market::Panels,
    /// As a genesis file [has them](crate::Genesis::lots).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[borsh(serialize_with = "crate::genesis::serialize_lots")]
    pub lots: Vec<qm_market::LotSize>,
}

impl Estate {
    /// The panels that were in force at its end.
    pub fn panels(&self) -> &qm_market::Panels {
        self.in_force.as_ref().map_or(&self.since_format_3.panels, |in_force| &in_force.panels)
    }

    /// The lot of the asset in this place, if there was one. No successor may change it.
    pub fn lot(&self, place: usize) -> Option<qm_market::LotSize> {
        let symbol = self.venue.symbols.get(place).filter(|symbol| !symbol.is_empty());
        symbol.map(|_| self.since_format_3.lots.get(place).copied().unwrap_or_default())
    }
}

impl SinceFormat3 {
    /// Whether it is the default.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    fn serialize_unless_empty<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        if self.is_empty() { Ok(()) } else { BorshSerialize::serialize(self, writer) }
    }
}

/// Format 1's estate has the default, which is in neither its file nor its hash.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SinceFormat1 {
    /// For each operator: how many spare keys it has posted, and the last.
    #[serde(with = "json::hex")]
    pub spare_keys: BTreeMap<VerifyingKey, (u64, Point)>,
    /// The keys that were left for the seats that missed their making.
    #[serde(with = "json::hex")]
    pub left_keys: BTreeMap<(Epoch, NodeId), LeftKeys>,
    /// The custodian's last payments and retractions [before vouchers](crate::BeforeVouchers).
    #[serde(with = "json::hex")]
    pub payments: Vec<Payment>,
    /// Halted assets, frozen accounts and new keys.
    #[serde(with = "json::hex")]
    pub measures: crate::Measures,
    /// The keys that decrees have replaced.
    #[serde(with = "json::hex")]
    pub revoked: BTreeSet<VerifyingKey>,
}

impl SinceFormat1 {
    /// Whether it is the default.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// What the other members have left for one seat, in one epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeftKeys {
    /// The seat's spare key when the epoch's keys were made.
    pub spare: Point,
    /// By giver, each encrypted to that.
    pub handovers: BTreeMap<NodeId, Handover>,
}

/// The parts of a [genesis file](crate::Genesis) that a successor must know, as decrees have left them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "the fields are the genesis file's")]
pub struct Charter {
    /// The file's hash.
    #[serde(with = "json::hex")]
    pub id: Digest,
    pub name: String,
    pub symbols: Vec<String>,
    pub cash_decimals: u8,
    pub limits: Limits,
    pub ladder: Ladder,
    pub shape: Shape,
    pub proof: Params,
    pub slot_ms: u32,
    pub validators: Vec<Endpoint>,
    pub relays: Vec<Endpoint>,
    #[serde(with = "json::hex")]
    pub custodian: VerifyingKey,
    #[serde(with = "json::hex")]
    pub price_source: VerifyingKey,
}

/// The last block, and the numbers that a successor goes on from.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct End {
    /// The block's height.
    pub height: u64,
    /// The hash of its header.
    #[serde(with = "json::hex")]
    pub head: Digest,
    /// Its time of day, in microseconds since 1970.
    pub time_us: u64,
    /// How far the ledger's time has been [set back](crate::SetBack) in all.
    pub set_back_us: u64,
    /// When slot 0 closed, in steady time. `None` if the venue never opened.
    pub first_close_us: Option<u64>,
    /// The first slot that has no verdict. Nobody has learnt an outcome of this one or a later, and nobody ever will.
    pub next_verdict: Slot,
    /// The first slot that was not sealed.
    pub next_seal: Slot,
    /// How many slots were sealed.
    pub seals: u64,
    /// How many jobs were opened.
    pub jobs: u64,
    /// The number of the custodian's next instruction.
    pub next_instruction: u64,
    /// The floor of traders in the first slot that was not sealed.
    pub floor: u32,
    /// A change of it that had been announced: its first slot, and the new floor.
    pub coming_floor: Option<(Slot, u32)>,
    /// If the venue was halted, the first slot whose result is void.
    pub void_from: Option<Slot>,
}

/// What every account holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum LastBalances {
    /// No result stands, so they are still the public ones of the genesis file.
    Opening {
        /// The first traders'.
        #[serde(serialize_with = "json::lines::serialize")]
        traders: Vec<Balances>,
        /// The first makers'.
        #[serde(serialize_with = "json::lines::serialize")]
        makers: Vec<Balances>,
    },
    /// They are in the state that the last result left.
    Masked(Box<MaskedState>),
    /// No result stands, so they are still in the state that the venue took over.
    Inherited(Box<InheritedState>),
}

/// A masked state that an earlier venue left.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InheritedState {
    /// That venue's format.
    pub format: u32,
    /// Its shape.
    pub shape: Shape,
    /// How many assets it listed.
    pub assets: u8,
    /// The state, with the openings of every venue since.
    pub state: MaskedState,
}

/// Names a masked state, and commits to it and to its masks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MaskedState {
    /// The slot that left it.
    pub slot: Slot,
    /// The hash of its words, as its crew claimed it.
    #[serde(with = "json::hex")]
    pub digest: Digest,
    /// The commitment to its words, if a proof has named it.
    #[serde(with = "json::hex")]
    pub state_root: Option<Digest>,
    /// The epoch whose keys give its masks.
    pub epoch: u32,
    /// The tape that those masks are part of.
    #[serde(with = "json::hex")]
    pub tape: JobId,
    /// The first makers' commitments to that tape. Format 1 also has those of the seats that joined it.
    #[serde(with = "json::hex")]
    pub roots: Roots,
    /// How many times their columns have been opened. The padding hides only [`Params::openings`], in all venues
    /// together.
    pub openings: u8,
    /// The order that the traders' accounts are in.
    #[serde(with = "json::hex")]
    pub seating: Seating,
}

/// An epoch's committee and keys. A node's file for an epoch is only a seed, which opens its parts of these dealings.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Keys {
    /// The epoch's number.
    pub epoch: u32,
    /// The first slot that it served, if that was fixed.
    pub first_slot: Option<Slot>,
    /// Who held each seat.
    pub nodes: [Operator; NODES],
    /// The seats whose operators had been ejected or replaced.
    #[serde(with = "json::hex")]
    pub out: NodeSet,
    /// The key that each seat posted for it.
    #[serde(with = "json::hex")]
    pub exchange: [Option<Point>; NODES],
    /// Its public keys, if they were made.
    #[serde(with = "json::hex")]
    pub public: Option<PairKeys>,
    /// By [`Pair::index`](qm_mpc::Pair::index), the dealer and what it dealt.
    #[serde(with = "json::hex")]
    pub dealings: Vec<(NodeId, Option<Dealing>)>,
}

/// A final result that the balances include, and that was never proved, or never released.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Unfinished {
    /// Its slot.
    pub slot: Slot,
    /// The epoch whose keys it is under.
    pub epoch: u32,
    /// Its tape, which names its release keys.
    #[serde(with = "json::hex")]
    pub tape: JobId,
    /// Whether its proof was recorded.
    pub is_proved: bool,
    /// What is left to do, unless all its release keys are on the ledger.
    pub unreleased: Option<Unreleased>,
}

/// What three seats' keys can still open of a result.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Unreleased {
    /// The release keys so far.
    #[serde(with = "json::hex")]
    pub nonces: Vec<Reveal>,
    /// The transfers that it applied. They are neither queued nor settled.
    pub transfers: Vec<Instructed>,
    /// Their verdicts, masked.
    #[serde(with = "json::hex")]
    pub verdicts: Words,
    /// Every party's masked outcome.
    #[serde(with = "json::hex")]
    pub outcomes: Words,
}

/// The custodian's side of the ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Money {
    /// One for each holding.
    #[serde(serialize_with = "json::lines::serialize")]
    pub totals: Vec<Total>,
    /// The transfers that the balances lack, oldest first.
    #[serde(serialize_with = "json::lines::serialize")]
    pub queued: Vec<Instructed>,
    /// The verdicts in the order that they were given, but for the first `forgotten`.
    #[serde(serialize_with = "json::lines::serialize")]
    pub settled: Vec<SettledTransfer>,
    /// How many verdicts are only in the custodian's books.
    pub forgotten: u64,
    /// How many verdicts, from the first, the custodian has said are in its books.
    pub booked: u64,
    /// The numbers of the withdrawals from [before vouchers](crate::BeforeVouchers), covered or not, that the custodian
    /// had not said it was paying.
    pub unpaid: Vec<u64>,
}

/// What keeps a transfer from being made twice.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NamedTransfers {
    /// Those of each account that has made a withdrawal.
    #[serde(with = "json::hex")]
    pub numbers: BTreeMap<qm_market::Account, crate::UsedNumbers>,
    /// For the withdrawals whose verdicts are not forgotten, by instruction.
    #[serde(with = "json::hex")]
    pub vouchers: BTreeMap<u64, crate::VoucherRecord>,
    /// `None` if every venue so far has had vouchers.
    pub before_vouchers: Option<crate::BeforeVouchers>,
}

/// In formats 2 and 3, the custodian's word that it was about to pay a withdrawal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    /// The number of the withdrawal's instruction.
    pub sequence: u64,
    /// Drawn at random by each command.
    pub reference: u64,
    /// It takes back the one with this reference.
    pub is_retraction: bool,
}

/// The venue's total of one holding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Total {
    /// The holding.
    pub holding: Holding,
    /// The sum of the opening balances.
    pub opening: u64,
    /// With every deposit, queued or not, and less the withdrawals that are known to have been covered.
    pub now: u64,
}

/// An operator's bond.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stake {
    /// The operator's identity key.
    #[serde(with = "json::hex")]
    pub operator: VerifyingKey,
    /// What is left of it.
    pub left: u64,
    /// Whether the operator has retired, and may have it back.
    pub released: bool,
}

/// One [slashing](crate::Slashing). Its evidence is in the venue's archive.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Penalty {
    /// The last slot that had been sealed.
    pub slot: Slot,
    /// The epoch of the offence.
    pub epoch: u32,
    /// The offender's seat.
    pub seat: u8,
    /// The offence's [name](crate::Offence::name).
    pub offence: String,
    /// What was taken.
    pub amount: u64,
}

/// Why a file is no estate that this program can read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum EstateError {
    #[error("it is not an estate, which `quillmark estate` writes")]
    Json(#[from] serde_json::Error),
    #[error("it is an estate of format {0}, and this program reads formats 1 to {FORMAT}. Use a later release")]
    Format(u32),
}

impl Estate {
    /// Reads the file's text.
    pub fn from_json(text: &str) -> Result<Self, EstateError> {
        #[derive(Deserialize)]
        struct Named {
            format: u32,
        }
        let Named { format } = serde_json::from_str(text)?;
        if !(1..=FORMAT).contains(&format) {
            return Err(EstateError::Format(format));
        }
        Ok(serde_json::from_str(text)?)
    }

    /// The file's text.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("every field has a JSON form") + "\n"
    }

    /// Its hash, which does not depend on how the file is spaced.
    pub fn id(&self) -> Digest {
        let Self {
            format,
            venue,
            end,
            balances,
            epochs,
            unfinished,
            money,
            bonds,
            penalties,
            traders,
            makers,
            since_format_1,
            since_format_3,
            in_force,
        } = self;
        let of_format_1 = (format, venue, end, balances, epochs, unfinished, money, bonds, penalties, traders, makers);
        if since_format_1.is_empty() && since_format_3.is_empty() && in_force.is_none() {
            Digest::of(DOMAIN, &of_format_1)
        } else {
            Digest::of(DOMAIN, self)
        }
    }

    /// One of its epochs.
    pub fn epoch(&self, epoch: u32) -> Option<&Keys> {
        self.epochs.iter().find(|keys| keys.epoch == epoch)
    }
}
