//! What a signer knows: its own replay and audit of the ledger, and its own chain node's final state.
//!
//! A holding is 0 for cash, and one more than its asset otherwise. An account is the 32 bytes that deposits name.

use std::collections::{BTreeMap, BTreeSet};

use alloy::primitives::{Address, B256, keccak256};
use alloy::sol_types::SolValue;
use serde::{Deserialize, Serialize};

use crate::contract::Arrival;
use crate::{Correction, VaultId};

/// What a new vault serves. A genesis file names its vault, so the vault cannot be made with that file's hash.
pub const UNOPENED: B256 = B256::repeat_byte(0xff);

/// A ledger, as one signer has replayed and audited it. It must never come from another party.
/// `crates/admin/src/audit/vault.rs` writes it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerView {
    /// The venue's id.
    pub venue: B256,
    /// Those of all the venues that it succeeds.
    pub predecessors: Vec<B256>,
    /// The slots before this one are theirs.
    pub first_slot: u64,
    /// Another genesis file may yet take its place, so the vault is not handed to it.
    #[serde(default)]
    pub has_not_begun: bool,
    /// In their places. An auditor of format 4 gives none.
    pub assets: Option<Vec<Named>>,
    /// The time of its last block, in microseconds since 1970.
    pub time_us: u64,
    /// The signer's own auditor vouches for every result before this slot.
    pub vouched_before: u64,
    /// By holding: every deposit, queued or not, less the withdrawals that have been debited.
    pub totals: Vec<u64>,
    /// How many arrivals the ledger has taken.
    pub taken: u64,
    /// Their [`digest`].
    pub digest: B256,
    /// The deposits among them that go back, and that the ledger does not know to have done so.
    pub refused: BTreeSet<u64>,
    /// The address of each account that is named below.
    pub payees: BTreeMap<B256, Address>,
    /// Those that the ledger has not forgotten. It forgets one only when that is paid in a final block.
    pub withdrawals: Vec<Withdrawal>,
    /// Every bond that it does not know to have gone back, by its arrival's number. A refused one counts as released.
    pub bonds: BTreeMap<u64, Bond>,
    /// Set once the venue is over, and is to have no successor.
    pub winding_up: Option<WindingUp>,
    /// Set once it has been [corrected](Self::correct).
    #[serde(skip)]
    pub correction: Option<Correction>,
}

/// An asset, or the token that is to stand for one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Named {
    /// As the venue has it.
    pub symbol: String,
    /// How many coins make one of the ledger's units, as a decimal with no spare zeros.
    pub lot: String,
}

/// A withdrawal that its owner has consented to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Withdrawal {
    /// All 32 bytes of its voucher's id.
    pub id: B256,
    /// Whose it is.
    pub account: B256,
    /// Which balance it comes from.
    pub holding: u8,
    /// How much.
    pub amount: u64,
    /// The slot that debited it. `None` if a halt has voided that.
    pub debited: Option<u64>,
}

/// An operator's bond.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bond {
    /// What is left of it.
    pub left: u64,
    /// Whether that may go back.
    pub is_released: bool,
}

/// The accounts of a venue that is over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WindingUp {
    /// The results before this slot stand.
    pub end_slot: u64,
    /// What those left in each account, with its deposits that are still queued.
    pub balances: Vec<FinalBalance>,
}

/// One account's last balance of one holding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FinalBalance {
    /// Whose it is.
    pub account: B256,
    /// Of what.
    pub holding: u8,
    /// How much.
    pub amount: u64,
}

/// The vault in one final block. Read it after the ledger, so that it has every arrival that the ledger has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VaultView {
    /// The venue that it serves.
    pub venue: B256,
    /// Whether it has been closed.
    pub is_closed: bool,
    /// The root of its final list, if it has one.
    pub final_list: Option<B256>,
    /// Customers' tokens, by holding.
    pub held: Vec<u128>,
    /// By number.
    pub arrivals: Vec<Arrival>,
    /// How much has gone out under each of the [ledger's ids](LedgerView::ids).
    pub sent: BTreeMap<B256, u64>,
    /// What is left of the ledger's bonds and of later ones, by its arrival's number.
    pub bonds: BTreeMap<u64, u64>,
}

/// What a signer hands its auditor, which tells the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ChainView {
    #[serde(flatten)]
    vault: VaultId,
    arrivals: BTreeMap<u64, serde_json::Value>,
    #[serde(flatten)]
    ties: Option<Ties>,
    paid: Vec<String>,
    returned: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
struct Ties {
    tokens: Vec<Named>,
    untied: Vec<u8>,
}

impl ChainView {
    /// Twice what the ledger hears of at once, so that the auditor need not wait for the next view.
    const ARRIVALS: usize = 512;

    /// It is empty if the vault serves another venue, which would never pay for what this one credits.
    pub fn new(id: VaultId, ledger: &LedgerView, vault: &VaultView) -> Self {
        let mut view =
            Self { vault: id, arrivals: BTreeMap::new(), ties: None, paid: Vec::new(), returned: Vec::new() };
        if vault.venue != ledger.venue && !ledger.succeeds(vault.venue) {
            return view;
        }
        for (number, it) in ledger.to_take(vault).take(Self::ARRIVALS) {
            let arrival = serde_json::json!({
                "payer": it.payer, "holding": it.holding, "is_bond": it.isBond, "amount": it.amount,
                "beneficiary": format!("{:x}", it.beneficiary),
            });
            view.arrivals.insert(number, arrival);
        }
        let paid = ledger.withdrawals.iter().filter(|it| vault.sent_under(it.id) == it.amount);
        view.paid.extend(paid.map(|it| format!("{:x}", it.id)));
        let is_refunded = |&number: &u64| {
            vault.arrivals.get(number as usize).is_some_and(|it| vault.sent_under(refund_id(number)) == it.amount)
        };
        let refunded = ledger.refused.iter().copied().filter(is_refunded);
        let is_back = |&(number, bond): &(&u64, &Bond)| bond.is_released && vault.bonds.get(number) == Some(&0);
        let returned = refunded.chain(ledger.bonds.iter().filter(is_back).map(|(&number, _)| number));
        view.returned.extend(returned.filter_map(|number| ledger.own_number(number)));
        view
    }

    /// Adds the token in each asset's place, and the holdings whose deposits the ledger must not credit.
    #[must_use]
    pub fn with_tokens(self, tokens: Vec<Named>, untied: Vec<u8>) -> Self {
        Self { ties: Some(Ties { tokens, untied }), ..self }
    }
}

/// The hash that the ledger keeps of the arrivals that it has taken: `Arrival::after`, in `crates/protocol/src/vault.rs`.
pub fn digest(arrivals: &[Arrival]) -> B256 {
    const LABEL: &[u8] = b"quillmark arrivals";
    arrivals.iter().fold(B256::ZERO, |earlier, it| {
        let (length, kind) = ((LABEL.len() as u32).to_le_bytes(), [it.holding, it.isBond.into()]);
        let parts = [&length, LABEL, &earlier.0, &it.payer[..], &kind, &it.amount.to_le_bytes(), &it.beneficiary.0];
        B256::new(blake3::hash(&parts.concat()).into())
    })
}

/// The id under which the contract refunds this arrival.
pub fn refund_id(arrival: u64) -> B256 {
    keccak256((B256::right_padding_from(b"refunds"), arrival).abi_encode())
}

impl LedgerView {
    /// Every id that may have been paid before a vault with so many arrivals was settled.
    pub fn ids(&self, arrived: u64) -> Vec<B256> {
        // The copy that a venue is wound up from may lack a last block, which refused a deposit.
        let refunds = self.refused.iter().copied().chain((self.taken..arrived).filter(|_| self.winding_up.is_some()));
        self.withdrawals.iter().map(|it| it.id).chain(refunds.map(refund_id)).collect()
    }

    /// Whether a vault that serves this venue is to be handed on to it.
    pub fn succeeds(&self, venue: B256) -> bool {
        venue == UNOPENED || self.predecessors.contains(&venue)
    }
}

impl VaultView {
    pub(crate) fn sent_under(&self, id: B256) -> u64 {
        self.sent.get(&id).copied().unwrap_or(0)
    }
}
