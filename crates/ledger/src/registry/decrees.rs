//! The trustee's decrees. Each takes effect at once, and drops what the old key had set going for later.

use std::sync::Arc;

use qm_market::Slot;
use qm_primitives::{Signed, Time};
use qm_protocol::{Appointment, Decree, Move, NewRelays, Posts, Venue};

use super::Registry;
use super::relays::check_address;
use crate::context::Effect;
use crate::rejection::{Checked, early_if, obsolete_if, valid_if};

pub(super) fn first_posts(venue: &Venue) -> Posts {
    let genesis = &venue.genesis;
    Posts {
        next_decree: 0,
        trustee: genesis.trustee.map(|trustee| trustee.0),
        custodian: genesis.custodian,
        auditors: venue.audits().auditors.clone(),
        price_source: genesis.price_source,
        relays: NewRelays::default(),
        revoked: venue.predecessor().map(|estate| estate.since_format_1.revoked.clone()).unwrap_or_default(),
    }
}

impl Registry {
    pub fn check_decree(&self, venue: &Venue, signed: &Signed<Decree>) -> Checked {
        let (Decree { number, appointment }, posts) = (&signed.body, &self.posts);
        obsolete_if(*number < posts.next_decree, "a decree with that number has been applied")?;
        let by_trustee = posts.trustee.is_some_and(|key| signed.verify(&venue.id, &key).is_ok());
        valid_if(by_trustee, "the decree is not signed by this venue's trustee")?;
        early_if(*number > posts.next_decree, "a decree with a lower number is missing")?;
        let mut only_moves = false;
        match appointment {
            Appointment::Custodian { key, auditor } => {
                valid_if(
                    auditor != key && !self.key_is_taken(venue, auditor),
                    "its auditor's key is in use, or has been",
                )?;
            }
            Appointment::SecondAuditor(_) => valid_if(!posts.auditors.is_empty(), "the venue has no first auditor")?,
            Appointment::Relay(id, endpoint) => {
                self.check_relay(venue, *id).and(check_address(endpoint))?;
                only_moves = posts.relays.get(&venue.genesis, *id).is_some_and(|holder| holder.key == endpoint.key);
            }
            Appointment::AddedRelay(endpoint) => self.check_addition(venue, endpoint)?,
            Appointment::RetiredRelay(id) => self.check_retirement(venue, *id)?,
            Appointment::PriceSource(_) | Appointment::Trustee(_) => {}
        }
        let is_taken = appointment.key().is_some_and(|key| self.key_is_taken(venue, &key));
        valid_if(only_moves || !is_taken, "that key is in use, or has been")
    }

    pub fn record_decree(
        &mut self,
        venue: &Venue,
        now: Time,
        appointment: &Appointment,
        next_seal: Slot,
        out: &mut Vec<Effect>,
    ) {
        if let Appointment::Custodian { .. } = appointment {
            Arc::make_mut(&mut self.measures).notices.clear();
            self.drop_catalog_notices(self.open_slot(venue, now));
            self.drop_coming_floor(venue, now, out);
        }
        let posts = Arc::make_mut(&mut self.posts);
        posts.next_decree += 1;
        let replaced = match appointment {
            Appointment::PriceSource(key) => {
                self.references.drop_unannounced();
                Some(std::mem::replace(&mut posts.price_source, *key))
            }
            Appointment::Custodian { key, auditor } => {
                posts.revoked.extend(posts.auditors.first_mut().map(|own| std::mem::replace(own, *auditor)));
                Some(std::mem::replace(&mut posts.custodian, *key))
            }
            Appointment::Relay(id, endpoint) => {
                let holder = posts.relays.get(&venue.genesis, *id).map(|holder| holder.key);
                self.change_relays().replaced.insert(*id, endpoint.clone());
                holder
            }
            Appointment::AddedRelay(endpoint) => return self.add_relay(venue, endpoint, next_seal),
            Appointment::RetiredRelay(id) => {
                let holder = posts.relays.get(&venue.genesis, *id).map(|holder| holder.key);
                self.change_relays().moves.insert(*id, Move::Leaving(next_seal));
                holder
            }
            Appointment::SecondAuditor(key) => posts.auditors.splice(1.., [*key]).next(),
            Appointment::Trustee(key) => posts.trustee.replace(*key),
        };
        Arc::make_mut(&mut self.posts).revoked.extend(replaced.filter(|&key| Some(key) != appointment.key()));
    }
}
