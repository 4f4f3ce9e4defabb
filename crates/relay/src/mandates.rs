//! Checking that accounts have let a link carry them.
//!
//! A message's first mandate is checked at once, and a link that fails it is cut off. So a stranger costs the relay one
//! signature for each connection. The rest go to a worker, where thousands of them hold up nobody's outcome.
//! It has one batch at a time, and the others [wait](crate::unchecked) only for as long as their links last.

use std::collections::BTreeMap;
use std::sync::Arc;

use qm_market::Account;
use qm_primitives::{Signature, Time};
use qm_protocol::{ACCOUNTS_PER_MESSAGE, Action, Core, Event, Grievance, Mandate, Venue, WorkerId};
use rayon::prelude::*;

use crate::unchecked::Claims;
use crate::{Note, Out, Relay};

pub(crate) const CHECKER: WorkerId = WorkerId(0);

/// Some mandates on their way to the relay's worker, or back from it.
#[derive(Debug)]
pub struct Mandates {
    link: u64,
    mandate: Mandate,
    claims: Claims,
    valid: bool,
}

pub(crate) struct Checker(pub Arc<Venue>);

impl Core for Checker {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Out) {
        if let Event::Note(Note::Internal(mut mandates)) = event {
            let Mandates { mandate, claims, .. } = &mandates;
            mandates.valid =
                claims.par_iter().all(|(_, (key, signature))| key.verify(&self.0.id, mandate, signature).is_ok());
            out.push(Action::Report(Note::Internal(mandates)));
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

impl Relay {
    pub(crate) fn carry(
        &mut self,
        now: Time,
        link: u64,
        named: &[(Account, Signature)],
        out: &mut Out,
    ) -> Result<(), Grievance> {
        if named.len() > ACCOUNTS_PER_MESSAGE {
            return Err(Grievance::TooLong);
        }
        let (ledger, mut claims, mut unknown) = (self.follower.ledger(), BTreeMap::new(), None);
        for &(account, signature) in named.iter().filter(|(account, _)| !self.guests.carries(link, *account)) {
            match ledger.account_in(account, ledger.epoch_of(ledger.next_verdict()).epoch) {
                Some(keys) => _ = claims.insert(account, (keys.identity, signature)),
                None => unknown = Some(Grievance::UnknownAccount(account)),
            }
        }
        let Some(mandate) = self.guests.get(link).map(|guest| Mandate(guest.key)) else { return Ok(()) };
        let accounts = self.venue.trader_capacity() + usize::from(self.venue.genesis.shape.makers);
        if let Some((&first, (key, signature))) = claims.first_key_value() {
            let valid = key.verify(&self.venue.id, &mandate, signature).is_ok();
            if valid && claims.len() > 1 {
                self.guests.await_check(link, first, claims, accounts, out)?;
                self.start_check(out);
            } else {
                self.conclude(now, Mandates { link, mandate, claims, valid }, out);
            }
        }
        unknown.map_or(Ok(()), Err)
    }

    fn start_check(&mut self, out: &mut Out) {
        if let Some((link, claims)) = self.guests.unchecked.next_batch() {
            let mandate = Mandate(self.guests.get(link).expect("a link's mandates end with it").key);
            out.push(Action::Tell(CHECKER, Note::Internal(Mandates { link, mandate, claims, valid: false })));
        }
    }

    /// Takes the worker's answer.
    pub(crate) fn checked(&mut self, now: Time, mandates: Mandates, out: &mut Out) {
        self.guests.unchecked.is_worker_busy = false;
        if let Some(guest) = self.guests.get_mut(mandates.link) {
            guest.checking -= mandates.claims.len();
            self.conclude(now, mandates, out);
        }
        self.start_check(out);
    }

    fn conclude(&mut self, now: Time, Mandates { link, claims, valid, .. }: Mandates, out: &mut Out) {
        if valid {
            self.guests.grant(link, claims.into_keys().collect(), out);
            self.sync(now, link, out);
        } else {
            self.guests.complain(link, Grievance::Mandate, out);
            self.guests.hang_up(link, out);
        }
    }
}

#[cfg(test)]
mod tests;
