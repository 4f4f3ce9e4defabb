//! The last resort: reading the final balances out of a venue that is over. No running node does this.
//!
//! Each operator works out a [`BalanceShare`] from its own disk, with no peer and no validator. It holds the operator's
//! share of the masks of one state, and no key, so it opens no order, outcome or other state. Any three give the
//! balances, and each is checked against the commitments on the ledger.
//!
//! A state keeps its last slot's trades apart from the balances before them, and adding the two takes a product, which
//! three nodes cannot compute without preprocessing. So whoever gets three shares also learns that one slot's trades.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_circuit::Circuit;
use qm_ledger::{Attempt, Ledger, SettledTransfer, SlotRecord};
use qm_market::{Account, Balances, Price, ReportLine, Slot};
use qm_matching::Inheritance;
use qm_mpc::{Collector, NodeKeys, PairSet, Purpose, Reveal};
use qm_primitives::{NodeId, NodeSet, SMALL_CREW, Word, Words};
use qm_proof::{MaskShare, Setting};
use qm_protocol::estate::Estate;
use qm_protocol::{Disk, Epoch, Secrets};

use crate::context::seat_of;
use crate::keys::keys_on_disk;
use crate::store::{Goods, Label};

/// What one operator gives towards the balances after the ledger's last result.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BalanceShare {
    /// The operator's seat.
    pub seat: NodeId,
    /// `None` if no slot has had a result, so that the balances are those of the genesis file.
    pub masks: Option<MaskShare>,
    /// The last result that its node saw as final. A ledger that lacks it is too old to give the final balances.
    pub last_result: Option<Slot>,
    /// Whether all that it saw beyond the ledger is one block without a certificate.
    pub is_ahead_by_a_pledge: bool,
    /// The masked state, which is no secret. Five nodes, or a triple and the validators, had it before it was final.
    state: Option<Words>,
    /// The release keys of final results whose transfers still have no verdict.
    releases: BTreeMap<Slot, Reveal>,
}

/// How a venue stood after its last result.
#[derive(Debug)]
pub struct FinalBalances {
    /// Every account's.
    pub balances: Vec<(Account, Balances)>,
    /// By maker, the fills of that result, which these balances take in and of which it was never told.
    pub untold: Vec<Vec<(ReportLine, Price)>>,
    /// The transfers that these balances take in, and whose verdicts never reached the ledger.
    pub late_verdicts: Vec<SettledTransfer>,
    /// The seats whose shares were wrong, and were left out.
    pub wrong: NodeSet,
}

/// Why the balances could not be read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BalancesError {
    #[error("the node's disk could not be read: {0}")]
    Disk(#[from] io::Error),
    #[error("this key has no seat at the venue")]
    NoSeat,
    #[error("this node does not have the keys of epoch {}", .0.0)]
    NoKeys(Epoch),
    #[error("it takes three operators' shares")]
    TooFewShares,
    #[error("no three of the shares fit the commitments on the ledger{}", blame(*.0))]
    WrongShares(NodeSet),
    #[error("none of these operators has the last state on its disk")]
    NoState,
    #[error("the venue was halted at a slot so long past that its state is no longer kept")]
    Forgotten,
    #[error("these shares do not give the verdicts on the transfers of slot {0}")]
    NoVerdicts(Slot),
    #[error("the state does not unmask to balances")]
    Garbled,
}

fn blame(wrong: NodeSet) -> String {
    wrong.iter().map(|seat| format!(", and that of {seat} is wrong")).collect()
}

impl BalanceShare {
    /// The share of the operator with these secrets and this disk. It may have been ejected.
    pub fn new(ledger: &Ledger, secrets: &Secrets, disk: &dyn Disk) -> Result<Self, BalancesError> {
        let (venue, seat) = (ledger.venue(), seat_of(ledger, secrets).ok_or(BalancesError::NoSeat)?);
        let keys = |epoch| -> Result<NodeKeys, BalancesError> {
            let record = ledger.epoch(epoch).ok_or(BalancesError::NoKeys(epoch))?;
            keys_on_disk(record, ledger.left_keys(epoch, seat), (seat, secrets), disk)?
                .ok_or(BalancesError::NoKeys(epoch))
        };
        let last_result = crate::seen::last_result(disk)?;
        let is_ahead_by_a_pledge = crate::seen::has_only_a_pledge_after(disk, ledger.height(), ledger.head())?;
        let mut share =
            Self { seat, masks: None, last_result, is_ahead_by_a_pledge, state: None, releases: BTreeMap::new() };
        let hidden = ledger.hidden_state();
        if let Some(((epoch, tape), label)) = hidden.tape.zip(Label::of_state(hidden)) {
            share.masks = Some(MaskShare::new(&Meaning::of(ledger)?.setting(ledger), &keys(epoch)?.prss(tape)));
            let on_disk = disk.read(&label.file_name())?.and_then(|bytes| label.check(venue, Arc::new(bytes)));
            if let Some(Goods::State(words)) = on_disk {
                share.state = Some(words);
            }
        }
        for (record, attempt) in awaiting_verdicts(ledger) {
            if let Ok(keys) = keys(attempt.epoch) {
                share.releases.insert(record.slot, keys.reveal(Purpose::Nonce(attempt.tape), PairSet::ALL));
            }
        }
        Ok(share)
    }

    /// Whether there is a masked state, and the operator does not have it.
    pub fn lacks_state(&self) -> bool {
        self.masks.is_some() && self.state.is_none()
    }
}

impl FinalBalances {
    /// Puts together the shares of different seats. It needs three that are right, among any number that are not.
    /// `copy` is the masked state from elsewhere, which is checked as theirs are.
    pub fn from_shares(ledger: &Ledger, shares: &[BalanceShare], copy: Option<&Words>) -> Result<Self, BalancesError> {
        let meaning = Meaning::of(ledger)?;
        let (values, wrong) = unmask(ledger, &meaning, shares, copy)?;
        let mut held = meaning.state.balances(&values).map_err(|_| BalancesError::Garbled)?;
        // A successor may have admitted accounts for which its predecessor had no room.
        let shape = &ledger.venue().genesis.shape;
        held.traders.resize(shape.traders as usize, Balances::default());
        held.makers.resize(shape.makers.into(), Balances::default());
        let balances = ledger.accounts().map(|(account, _)| (account, held.of(account).clone())).collect();
        let mut late_verdicts = Vec::new();
        for (record, attempt) in awaiting_verdicts(ledger) {
            let verdicts = verdicts(ledger, record, attempt, shares).ok_or(BalancesError::NoVerdicts(record.slot))?;
            let settled = |(&instructed, took_effect)| SettledTransfer { instructed, slot: record.slot, took_effect };
            late_verdicts.extend(attempt.transfers.iter().zip(verdicts).map(settled));
        }
        let untold = meaning.state.pending_fills(&values).map_err(|_| BalancesError::Garbled)?;
        Ok(Self { balances, untold, late_verdicts, wrong })
    }
}

/// How the words of the last state are to be read. Until a successor has a result, that is as its predecessor's were.
struct Meaning {
    state: Inheritance,
    circuit: Arc<Circuit>,
}

impl Meaning {
    fn of(ledger: &Ledger) -> Result<Self, BalancesError> {
        let (venue, hidden) = (ledger.venue(), ledger.hidden_state());
        let is_inherited = hidden.tape.is_some_and(|(_, tape)| venue.has_inherited(tape));
        let Some(old) = venue.predecessor().filter(|_| is_inherited).and_then(Estate::inheritance) else {
            let state = Inheritance::of(&venue.matching, hidden.seating.clone());
            return Ok(Self { state, circuit: venue.circuit().clone() });
        };
        Ok(Self { circuit: Arc::new(old.outline().map_err(|_| BalancesError::Garbled)?), state: old })
    }

    fn setting<'a>(&'a self, ledger: &'a Ledger) -> Setting<'a> {
        Setting { circuit: &self.circuit, ..ledger.venue().setting() }
    }

    fn values(&self, words: &[Word], masks: &[Word]) -> Vec<Word> {
        if self.state.has_mask_products {
            return self.circuit.state_values(words, masks);
        }
        words.iter().zip(masks).map(|(&word, &mask)| word - mask).collect()
    }
}

/// The values of the last state, and the seats whose shares were wrong.
fn unmask(
    ledger: &Ledger,
    meaning: &Meaning,
    shares: &[BalanceShare],
    copy: Option<&Words>,
) -> Result<(Vec<Word>, NodeSet), BalancesError> {
    let (venue, hidden) = (ledger.venue(), ledger.hidden_state());
    let Some((_, tape)) = hidden.tape else { return Ok((venue.opening_state(), NodeSet::EMPTY)) };
    let masks = BTreeMap::from_iter(shares.iter().filter_map(|share| Some((share.seat, share.masks.as_ref()?))));
    if masks.len() < SMALL_CREW {
        return Err(BalancesError::TooFewShares);
    }
    let (tape, setting) = (ledger.stock_item(tape).ok_or(BalancesError::Forgotten)?, meaning.setting(ledger));
    let opened = setting.open_masks(tape.first_roots(), &Vec::from_iter(masks));
    let opened = opened.map_err(|error| BalancesError::WrongShares(error.wrong))?;
    let mut states = shares.iter().filter_map(|share| share.state.as_ref()).chain(copy);
    // A proof binds the state's commitment, and not the hash that its crew claimed for it.
    let is_true = |words: &&Words| match tape.state_root {
        Some(proved) => words.len() == opened.masks.len() && setting.state_root(words) == proved,
        None => qm_mpc::hash_words(words) == hidden.digest,
    };
    let state = states.find(is_true).ok_or(BalancesError::NoState)?;
    Ok((meaning.values(state, &opened.masks), opened.wrong))
}

/// The final results that applied transfers, and whose release keys are not all on the ledger.
fn awaiting_verdicts(ledger: &Ledger) -> impl Iterator<Item = (&SlotRecord, &Attempt)> {
    let counts = |record: &&SlotRecord| record.is_settled() && Some(record.slot) <= ledger.hidden_state().slot;
    let unreleased = ledger.slots().filter(counts).filter(|record| !record.missing_nonces().is_empty());
    let attempts = unreleased.filter_map(|record| Some((record, record.attempt.as_deref()?)));
    attempts.filter(|(_, attempt)| !attempt.transfers.is_empty())
}

fn verdicts(ledger: &Ledger, record: &SlotRecord, attempt: &Attempt, shares: &[BalanceShare]) -> Option<Vec<bool>> {
    let mut collector = Collector::new(ledger.epoch(attempt.epoch)?.keys.as_ref()?, Purpose::Nonce(attempt.tape));
    for reveal in record.nonces.iter().chain(shares.iter().filter_map(|share| share.releases.get(&record.slot))) {
        // A wrong one adds nothing.
        _ = collector.add(reveal);
    }
    Some(attempt.transfer_verdicts(ledger.venue(), &record.result.as_ref()?.outcomes, &collector.revealed()?))
}

/// Every account's balances, for a test that owns the nodes' keys and disks. It takes the last resort's own way.
pub fn read_balances(ledger: &Ledger, nodes: &[(Secrets, Arc<dyn Disk>)]) -> Result<FinalBalances, BalancesError> {
    let shares = nodes.iter().filter_map(|(secrets, disk)| BalanceShare::new(ledger, secrets, &**disk).ok());
    FinalBalances::from_shares(ledger, &Vec::from_iter(shares), None)
}
