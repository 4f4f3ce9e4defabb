//! Decrees and measures, in the midst of a run's faults.
//!
//! The trustee and the custodian watch the ledger. Once a slot they send again what it lacks, under the keys that it then
//! names. A thief goes on using each key that a decree has replaced.

use std::ops::Range;
use std::sync::Arc;

use qm_client::{Client, Command, Feed, Note};
use qm_ledger::Ledger;
use qm_market::{Account, Asset, Price, Slot};
use qm_primitives::{Digest, Time};
use qm_protocol::{Action, Core, Event, LedgerMessage, Message, Peer, ValidatorId, Venue};
use qm_protocol::{
    Appointment, Command as Custody, Decree, Epoch, Instruction, Measure, RelayId, Secrets, Transaction,
};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cast::{Cast, TRADER_CLIENTS};
use crate::plan::SLOT_MS;
use crate::{Plan, Role};

/// The least that a venue may have.
pub(crate) const NOTICE_SLOTS: u32 = 16;
pub(crate) const HALTED: Asset = Asset(1);
pub(crate) const THIEFS_PRICE: Price = Price(500);
/// Only the thief of the custodian's key asks to halt this.
pub(crate) const THIEFS_ASSET: Asset = Asset(0);

/// What is done in which slot.
#[derive(Clone, Debug)]
pub struct Emergencies {
    /// A client whose accounts all get notice of new keys in slot 1.
    pub rekeyed: Role,
    /// An asset is halted, and resumed.
    pub halt: Range<u64>,
    /// An account is frozen, and thawed.
    pub freeze: (Account, Range<u64>),
    /// The trustee replaces the price source, moves a relay and replaces the custodian, from this slot on.
    pub decrees: u64,
}

impl Plan {
    /// The same faults, later by up to a notice's length, so that they meet any step of the emergencies.
    #[must_use]
    pub fn with_emergencies(mut self) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed ^ 0x6d65_6173);
        let delay = u64::from(NOTICE_SLOTS) - [0, 1, 2, 3, 10, 16][rng.random_range(0..6)];
        for fault in &mut self.faults {
            fault.ms = fault.ms.start + delay * SLOT_MS..fault.ms.end + delay * SLOT_MS;
        }
        let mut clients = Vec::from_iter((0..TRADER_CLIENTS).map(Role::Traders).chain([Role::Makers]));
        clients.shuffle(rng);
        clients.sort_by_key(|&client| self.faults_of(client).count());
        let mut spell = || {
            let start = delay + rng.random_range(2..5);
            start..start + rng.random_range(5..8)
        };
        let freeze = (clients[1].accounts()[0], spell());
        let emergencies = Emergencies { rekeyed: clients[0], halt: spell(), freeze, decrees: spell().start };
        Self { slots: u64::from(NOTICE_SLOTS) + self.slots + 4, emergencies: Some(emergencies), ..self }
    }
}

/// The keys that take the place of these.
pub(crate) fn successor(old: &Secrets) -> Secrets {
    Secrets::from_seed(&Digest::of("quillmark simulator new key", old.seed()).0)
}

/// `first`, or its successor if the ledger names another key.
fn holder(first: Secrets, named: qm_primitives::VerifyingKey) -> Secrets {
    if first.identity.public() == named { first } else { successor(&first) }
}

impl Emergencies {
    /// What the custodian orders in a slot.
    pub(crate) fn measures(&self, cast: &Cast, Slot(slot): Slot) -> Vec<Measure> {
        let (frozen, freeze) = self.freeze.clone();
        let rekey = |account| (1, Measure::Rekey(account, successor(&cast.secrets_of(account)).account_keys()));
        let all = self.rekeyed.accounts().into_iter().map(rekey).chain([
            (self.halt.start, Measure::HaltAsset(HALTED)),
            (self.halt.end, Measure::ResumeAsset(HALTED)),
            (freeze.start, Measure::Freeze(frozen)),
            (freeze.end, Measure::Thaw(frozen)),
        ]);
        all.filter(|(at, _)| *at == slot).map(|(_, measure)| measure).collect()
    }

    /// What the trustee and the thieves send in a slot.
    pub(crate) fn decrees_and_forgeries(&self, cast: &Cast, ledger: &Ledger, slot: Slot) -> Vec<Command> {
        let (venue, keyring, number) = (&cast.venue, &cast.keyring, ledger.posts().next_decree);
        let appointments = [
            Appointment::PriceSource(successor(&keyring.price_source()).identity.public()),
            Appointment::Relay(RelayId(0), keyring.relay(0).endpoint("elsewhere:1")),
            Appointment::of_custodian(&successor(&keyring.custodian())),
        ];
        let due = appointments.into_iter().nth(number as usize).filter(|_| self.decrees + number <= slot.0);
        // A new custodian would drop the notices.
        let due =
            due.filter(|it| !matches!(it, Appointment::Custodian { .. }) || !ledger.measures().rekeyed.is_empty());
        let decree = due.map(|appointment| keyring.trustee().identity.sign(&venue.id, Decree { number, appointment }));
        let halt = Instruction::new(ledger.next_instruction(), Custody::Measure(Measure::HaltAsset(THIEFS_ASSET)));
        let forgeries = [
            Feed::new(venue, keyring.price_source().identity)
                .references(Slot(slot.0 + 5), vec![(THIEFS_ASSET, THIEFS_PRICE)]),
            Feed::new(venue, keyring.custodian().identity).instruction(halt, Vec::new()),
        ];
        let decree = decree.map(|it| Command::Submit(Box::new(Transaction::Decree(it))));
        forgeries.into_iter().take(ledger.posts().revoked.len()).chain(decree).collect()
    }

    /// The first epoch in which all the client's new keys serve, and its first slot, once that is the next to be decided.
    pub(crate) fn tenure(&self, ledger: &Ledger) -> Option<(Epoch, Slot)> {
        let (rekeyed, serving) = (&ledger.measures().rekeyed, ledger.epoch_of(ledger.next_verdict()).epoch);
        let from = rekeyed.keys().map(|&(_, from)| from).max();
        let from = from.filter(|&from| rekeyed.len() == self.rekeyed.accounts().len() && from <= serving)?;
        Some((from, ledger.epochs().iter().filter(|it| it.epoch >= from).find_map(|it| it.first_slot())?))
    }
}

/// The same references or instruction, from whoever holds the posts and accounts by this ledger.
pub(crate) fn signed_anew(cast: &Cast, ledger: &Ledger, command: Command) -> Command {
    let Command::Submit(transaction) = &command else { return command };
    let feed = |first, named| Feed::new(&cast.venue, holder(first, named).identity);
    match &**transaction {
        Transaction::References(it) => feed(cast.keyring.price_source(), ledger.posts().price_source)
            .references(it.body.from, it.body.prices.iter().map(|&(asset, price, _)| (asset, price)).collect()),
        Transaction::Instruction { instruction, consents } => {
            let mut consents = consents.clone();
            if let (Custody::Withdraw(out), [consent]) = (&instruction.body.command, &mut consents[..])
                && let Some(keys) = ledger.account(out.account)
            {
                let owner = holder(cast.secrets_of(out.account), keys.identity);
                *consent = instruction.body.consent(&cast.venue.id, &owner.identity);
            }
            feed(cast.keyring.custodian(), ledger.posts().custodian).instruction(instruction.body.clone(), consents)
        }
        _ => command,
    }
}

/// The feed's client, which also calls the validators, as no relay passes a decree on.
pub(crate) struct Courier(pub Client, pub Arc<Venue>);

impl Core for Courier {
    type Note = Note;

    fn handle(&mut self, now: Time, event: Event<Note>, out: &mut Vec<Action<Note>>) {
        let validators = (0..).map(|id| Peer::Validator(ValidatorId(id))).zip(&self.1.genesis.validators);
        match event {
            Event::Note(Note::Command(Command::Submit(it))) if matches!(*it, Transaction::Decree(_)) => {
                let decree = Message::Ledger(LedgerMessage::Submit(*it));
                out.push(Action::Send(validators.map(|(peer, _)| peer).collect(), decree));
            }
            Event::Start => {
                out.extend(validators.map(|(peer, it)| Action::Know { peer, endpoint: it.clone(), dial: true }));
                self.0.handle(now, event, out);
            }
            Event::Connected { peer: Peer::Validator(_), .. } | Event::Message(Peer::Validator(_), _) => {}
            _ => self.0.handle(now, event, out),
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.0.wake_at()
    }
}
