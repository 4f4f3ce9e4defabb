//! The rules of a venue that has a [vault](qm_protocol::Vault). No other venue reaches any of them.
//!
//! Each arrival is taken once, in order, on the word of three witnesses. It is credited, or staked, or else becomes a debt to its
//! payer, so it holds up none behind it. A debit and a released bond become debts too. A debt is kept until three witnesses have
//! seen it paid. So at all times
//!
//! ```text
//! the vault's tokens = the totals + the bonds + the debts + the arrivals that are not yet taken
//! ```
//!
//! less what has been paid and not yet witnessed. Each signer checks that for itself before it lets a token move.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Direction, Slot, Transfer};
use qm_primitives::{Signed, Time, VerifyingKey};
use qm_protocol::{
    Address, Arrival, Command, Debt, Instructed, PostedBond, SettledTransfer, Sighting, VaultBook, Venue,
};

use super::{EpochRecord, Registry};
use crate::Bond;
use crate::rejection::{Checked, obsolete_if, valid_if};

/// As many as a payment needs. So any false word that is believed takes as many faults as a theft would.
const BELIEVED: usize = 3;
/// A witness may mend its chain node, or see an asset listed. Its earlier words stand, so a replay of one changes nothing.
const MOST_WORDS: usize = 4;
/// How long a bond waits for its operator to be given a seat.
const BOND_WAITS: Duration = Duration::from_hours(7 * 24);
/// Anybody can deposit, so arrivals leave half of the queue of transfers to withdrawals.
const MAX_QUEUED: usize = super::accounts::MAX_QUEUED_TRANSFERS / 2;
/// A slot applies one transfer to a balance. Once so many wait for one, the deposits that a block takes for it become one.
const ADD_UP_FROM: usize = 4;
/// Once so many wait for it, they go back. So dust for a few balances holds up no arrival behind it.
const MAX_QUEUED_FOR_ONE: usize = 64;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Vault {
    book: VaultBook,
    /// By number and witness.
    heard: BTreeMap<(u64, u8), Vec<Word>>,
    /// The arrivals that the last block took.
    just_taken: Vec<Arrival>,
    /// Debts, and a witness that has seen each paid.
    seen_paid: BTreeSet<(u64, u8)>,
}

/// What a witness says of one arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Word {
    arrival: Arrival,
    /// It is a deposit of a token that is not the venue's holding.
    is_untied: bool,
}

/// The part of a sighting that the ledger has not heard yet from that witness, and has a use for.
struct News {
    words: Vec<(u64, Word)>,
    paid: Vec<u64>,
}

impl Vault {
    pub fn new(venue: &Venue) -> Option<Arc<Self>> {
        let (vault, estate) = (venue.genesis.vault.clone()?, venue.predecessor());
        let book = match estate.and_then(|it| Some((it.since_format_3.vault.clone()?, it.venue.id))) {
            Some((book, id)) => VaultBook { vault, predecessors: [book.predecessors, vec![id]].concat(), ..book },
            None => VaultBook {
                vault,
                predecessors: Vec::new(),
                first_instruction: estate.map_or(0, |it| it.end.next_instruction),
                payouts: Arc::default(),
                taken: 0,
                digest: Default::default(),
                bonds: BTreeMap::new(),
                debts: Arc::default(),
            },
        };
        Some(Arc::new(Self { book, heard: BTreeMap::new(), just_taken: Vec::new(), seen_paid: BTreeSet::new() }))
    }

    fn news(&self, &Sighting { witness, ref arrivals, ref untied, ref paid }: &Sighting) -> News {
        let near = arrivals.range(self.book.taken..self.book.taken + Sighting::MOST as u64);
        let word =
            |arrival: Arrival| Word { arrival, is_untied: !arrival.is_bond && untied.contains(&arrival.holding) };
        let unheard = near.map(|(&number, &arrival)| (number, word(arrival))).filter(|(number, word)| {
            self.heard.get(&(*number, witness)).is_none_or(|said| said.len() < MOST_WORDS && !said.contains(word))
        });
        let is_due = |key| !matches!(self.book.debts.get(&key), None | Some(Debt::Withdrawal { debited: None, .. }));
        let paid = paid.iter().copied().filter(|&key| is_due(key) && !self.seen_paid.contains(&(key, witness)));
        News { words: unheard.collect(), paid: paid.collect() }
    }

    fn next_believed(&self) -> Option<Word> {
        let words = self.heard.range(..(self.book.taken + 1, 0)).flat_map(|(_, said)| said);
        words.clone().find(|it| words.clone().filter(|other| other == it).count() >= BELIEVED).copied()
    }

    fn owe(&mut self, key: u64, debt: Debt) {
        Arc::make_mut(&mut self.book.debts).insert(key, debt);
    }

    fn forget(&mut self, key: u64) {
        Arc::make_mut(&mut self.book.debts).remove(&key);
        self.seen_paid.extract_if((key, 0)..=(key, u8::MAX), |_| true).for_each(drop);
    }
}

impl Registry {
    /// If the venue has a vault.
    pub fn vault(&self) -> Option<&VaultBook> {
        self.vault.as_deref().map(|vault| &vault.book)
    }

    /// The arrivals that the last block took, each after its number.
    pub fn arrivals_just_taken(&self) -> impl Iterator<Item = (u64, Arrival)> {
        self.vault
            .iter()
            .flat_map(|it| (it.book.taken - it.just_taken.len() as u64..).zip(it.just_taken.iter().copied()))
    }

    fn vault_mut(&mut self) -> Option<&mut Vault> {
        self.vault.as_mut().map(Arc::make_mut)
    }

    /// Whether an operator may be seated, as far as its bond goes.
    fn has_bond(&self, operator: &VerifyingKey) -> bool {
        self.vault().is_none_or(|book| book.bonds.contains_key(operator))
    }

    /// The members of an epoch who have yet to post their bonds. A venue does not open while there are any.
    pub fn unbonded(&self, record: &EpochRecord) -> qm_primitives::NodeSet {
        record.members().iter().filter(|seat| !self.has_bond(&record.nodes[seat.index()].endpoint.key)).collect()
    }

    /// What a vault asks of an instruction, besides the usual rules.
    pub(super) fn check_with_vault(&self, venue: &Venue, command: &Command) -> Checked {
        let Some(book) = self.vault() else {
            return valid_if(!matches!(command, Command::FixPayout(_)), "the venue has no vault");
        };
        match command {
            Command::Deposit(_) => valid_if(false, "this venue takes deposits only through its vault"),
            Command::Withdraw(it) => valid_if(
                book.payouts.get(&it.account).is_some_and(|address| address.payee().digest() == it.payee),
                "the vault pays only to the address that has been fixed for the account",
            ),
            Command::FixPayout(it) => {
                valid_if(self.account(venue, it.account).is_some(), &format!("there is no {}", it.account))?;
                valid_if(![Address([0; 20]), book.vault.address].contains(&it.address), "the vault cannot pay there")?;
                valid_if(!book.payouts.contains_key(&it.account), "the account has its address, for good")
            }
            Command::NewEpoch(newcomers) => valid_if(
                newcomers.iter().all(|(_, operator)| self.has_bond(&operator.endpoint.key)),
                "a new operator must first post its bond in the vault",
            ),
            Command::Admit(..) | Command::SetFloor(_) | Command::Measure(_) => Ok(()),
        }
    }

    pub(super) fn record_payout(&mut self, payout: &qm_protocol::Payout) {
        let vault = self.vault_mut().expect("the instruction was checked");
        Arc::make_mut(&mut vault.book.payouts).insert(payout.account, payout.address);
    }

    pub fn check_sighting(&self, venue: &Venue, signed: &Signed<Sighting>) -> Checked {
        let Sighting { witness, arrivals, paid, .. } = &signed.body;
        let Some(vault) = &self.vault else { return valid_if(false, "the venue has no vault") };
        valid_if(arrivals.len().max(paid.len()) <= Sighting::MOST, "the sighting is too long")?;
        let key = vault.book.vault.witnesses.get(usize::from(*witness));
        valid_if(key.is_some_and(|key| signed.verify(&venue.id, key).is_ok()), "it is not signed by that witness")?;
        let news = vault.news(&signed.body);
        obsolete_if(news.words.is_empty() && news.paid.is_empty(), "the ledger has no use for any of that")
    }

    pub fn record_sighting(&mut self, sighting: &Sighting) {
        let vault = self.vault_mut().expect("the sighting was checked");
        let (witness, News { words, paid }) = (sighting.witness, vault.news(sighting));
        for (number, word) in words {
            vault.heard.entry((number, witness)).or_default().push(word);
        }
        for key in paid {
            vault.seen_paid.insert((key, witness));
            if vault.seen_paid.range((key, 0)..=(key, u8::MAX)).count() >= BELIEVED {
                vault.forget(key);
            }
        }
    }

    /// Takes the arrivals that are next and believed, as far as the queue of transfers has room.
    pub fn take_arrivals<'a>(
        &mut self,
        venue: &Venue,
        (now, is_halted): (Time, bool),
        bond_of: impl Fn(&VerifyingKey) -> Option<&'a Bond>,
    ) {
        if let Some(vault) = self.vault.as_mut().filter(|it| !it.just_taken.is_empty()) {
            Arc::make_mut(vault).just_taken.clear();
        }
        let mut deposits = Vec::new();
        while let Some((Word { arrival, is_untied }, book)) =
            self.vault.as_ref().and_then(|it| Some((it.next_believed()?, &it.book)))
            && (is_halted || self.queued_transfers().len() + deposits.len() < MAX_QUEUED)
        {
            let (number, operator) = (book.taken, VerifyingKey(arrival.beneficiary));
            let is_staked = arrival.is_bond
                && arrival.amount == venue.genesis.terms.bond
                && !book.bonds.contains_key(&operator)
                && bond_of(&operator).is_none_or(|bond| !bond.released);
            // An account that has no address could not be paid out.
            let deposit =
                arrival.deposit(&book.vault, number).filter(|it| book.payouts.contains_key(&it.transfer.account));
            let is_credited = !(arrival.is_bond || is_untied || is_halted)
                && deposit.is_some_and(|deposit| self.add_deposit(venue, deposit, &mut deposits));

            let vault = self.vault_mut().expect("it was just read");
            if is_staked {
                vault.book.bonds.insert(operator, PostedBond { arrival: number, lapses: now + BOND_WAITS });
            } else if !is_credited {
                let debt = if arrival.is_bond { Debt::Release(arrival.amount) } else { Debt::Refund };
                vault.owe(Arrival::sequence(number), debt);
            }
            (vault.book.taken, vault.book.digest) = (number + 1, arrival.after(vault.book.digest));
            vault.just_taken.push(arrival);
            vault.heard = vault.heard.split_off(&(number + 1, 0));
        }
        deposits.into_iter().for_each(|deposit| self.queue_deposit(deposit));
    }

    /// Adds a deposit to those of this block, which no run has yet, unless there is no room for it.
    fn add_deposit(&self, venue: &Venue, deposit: Instructed, of_block: &mut Vec<Instructed>) -> bool {
        let transfer = deposit.transfer;
        let of_holding = of_block.iter().filter(|it| it.transfer.holding == transfer.holding);
        let amount = of_holding.fold(transfer.amount, |sum, it| sum.saturating_add(it.transfer.amount));
        if transfer.amount == 0 || self.check_transfer(venue, &Transfer { amount, ..transfer }).is_err() {
            return false;
        }
        let is_alike = |it: &Instructed| it.transfer.clashes_with(&transfer);
        let waiting = self.queued_transfers().iter().chain(&*of_block).filter(|it| is_alike(it)).count();
        match of_block.iter_mut().rfind(|it| is_alike(it)) {
            Some(last) if waiting >= ADD_UP_FROM => last.transfer.amount += transfer.amount,
            _ if waiting >= MAX_QUEUED_FOR_ONE => return false,
            _ => of_block.push(deposit),
        }
        true
    }

    /// A bond that is released, or has waited for a seat in vain, is owed from then on. So it is never staked again.
    pub fn return_bonds<'a>(&mut self, venue: &Venue, now: Time, bond_of: impl Fn(&VerifyingKey) -> Option<&'a Bond>) {
        let due = |(operator, posted): (&VerifyingKey, &PostedBond)| {
            let left = match bond_of(operator) {
                Some(bond) => bond.released.then_some(bond.left),
                None => (posted.lapses <= now).then_some(venue.genesis.terms.bond),
            };
            Some((*operator, posted.arrival, left?))
        };
        for (operator, arrival, left) in Vec::from_iter(self.vault().iter().flat_map(|it| &it.bonds).filter_map(due)) {
            let vault = self.vault_mut().expect("it was just read");
            vault.book.bonds.remove(&operator);
            vault.owe(Arrival::sequence(arrival), Debt::Release(left));
        }
    }

    /// A debit is owed. One that a halt voided, and that the successor finds not covered, no longer is.
    pub(super) fn note_verdict(&mut self, &SettledTransfer { instructed, slot, took_effect }: &SettledTransfer) {
        let (key, transfer) = (instructed.sequence, instructed.transfer);
        if transfer.direction == Direction::Withdrawal && self.vault().is_some_and(|it| it.first_instruction <= key) {
            let id = self.names.vouchers.get(&key).filter(|_| took_effect).map(|record| record.id);
            let vault = self.vault_mut().expect("it was just read");
            match id {
                Some(id) => vault.owe(key, Debt::Withdrawal { id, transfer, debited: Some(slot) }),
                None => vault.forget(key),
            }
        }
    }

    /// Void debits are kept, as one that has been paid must come off its owner's final balance.
    pub(super) fn void_debts(&mut self, from: Slot) {
        for debt in self.vault_mut().into_iter().flat_map(|it| Arc::make_mut(&mut it.book.debts).values_mut()) {
            if let Debt::Withdrawal { debited, .. } = debt {
                debited.take_if(|slot| *slot >= from);
            }
        }
    }
}
