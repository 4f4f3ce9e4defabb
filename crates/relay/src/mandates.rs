//! Checking that accounts have let a link carry them.
//!
//! A message's first mandate is checked at once, and a link that fails it is cut off. So a stranger costs the relay one
//! signature for each connection. The rest go to a worker, where thousands of them hold up nobody's outcome.

use std::sync::Arc;

use qm_market::Account;
use qm_primitives::{Signature, Time, VerifyingKey};
use qm_protocol::{ACCOUNTS_PER_MESSAGE, Action, Core, Event, Grievance, Mandate, Venue, WorkerId};
use rayon::prelude::*;

use crate::{Note, Out, Relay};

pub(crate) const CHECKER: WorkerId = WorkerId(0);

/// Some mandates on their way to the relay's worker, or back from it.
#[derive(Debug)]
pub struct Mandates {
    link: u64,
    mandate: Mandate,
    claims: Vec<(Account, VerifyingKey, Signature)>,
    valid: bool,
}

pub(crate) struct Checker(pub Arc<Venue>);

impl Core for Checker {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Out) {
        if let Event::Note(Note::Internal(mut mandates)) = event {
            let signed =
                |(_, key, signature): &(_, VerifyingKey, _)| key.verify(&self.0.id, &mandates.mandate, signature);
            mandates.valid = mandates.claims.par_iter().try_for_each(signed).is_ok();
            out.push(Action::Report(Note::Internal(mandates)));
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

impl Relay {
    pub(crate) fn carry(&mut self, link: u64, named: &[(Account, Signature)], out: &mut Out) -> Result<(), Grievance> {
        if named.len() > ACCOUNTS_PER_MESSAGE {
            return Err(Grievance::TooLong);
        }
        let (ledger, mut claims, mut unknown) = (self.follower.ledger(), Vec::new(), None);
        for &(account, signature) in named.iter().filter(|(account, _)| !self.guests.carries(link, *account)) {
            match ledger.account_in(account, ledger.epoch_of(ledger.next_verdict()).epoch) {
                Some(keys) => claims.push((account, keys.identity, signature)),
                None => unknown = Some(Grievance::UnknownAccount(account)),
            }
        }
        let Some(guest) = self.guests.get_mut(link) else { return Ok(()) };
        if guest.checking + claims.len() > self.venue.trader_capacity() + usize::from(self.venue.genesis.shape.makers) {
            return Err(Grievance::TooMuch);
        }
        if let Some(&(_, key, signature)) = claims.first() {
            let mandate = Mandate(guest.key);
            let valid = key.verify(&self.venue.id, &mandate, &signature).is_ok();
            guest.checking += claims.len();
            let mandates = Mandates { link, mandate, claims, valid };
            if valid && mandates.claims.len() > 1 {
                out.push(Action::Tell(CHECKER, Note::Internal(mandates)));
            } else {
                self.checked(mandates, out);
            }
        }
        unknown.map_or(Ok(()), Err)
    }

    pub(crate) fn checked(&mut self, Mandates { link, claims, valid, .. }: Mandates, out: &mut Out) {
        let Some(guest) = self.guests.get_mut(link) else { return };
        guest.checking -= claims.len();
        if valid {
            self.guests.grant(link, claims.into_iter().map(|(account, ..)| account).collect(), out);
            self.sync(link, out);
        } else {
            self.guests.complain(link, Grievance::Mandate, out);
            self.guests.hang_up(link, out);
        }
    }
}
