//! Who takes part, and under which keys: accounts, committees and their key ceremonies, the floor of traders, decrees, measures, reference prices, and which slots are served.
//!
//! It reads no other part of the ledger.

mod accounts;
mod catalog;
mod ceremony;
mod consents;
mod decrees;
mod epochs;
mod floor;
mod indications;
mod measures;
mod names;
mod references;
mod relays;
mod spares;
mod turns;
mod vault;

use std::collections::BTreeSet;
use std::sync::Arc;

use accounts::Accounts;
pub use accounts::{Instructed, SettledTransfer};
use borsh::{BorshDeserialize, BorshSerialize};
pub use ceremony::{Ceremony, PairKey};
pub use consents::Consenters;
use epochs::Departure;
pub use epochs::EpochRecord;
use names::Names;
use qm_market::Slot;
use qm_primitives::VerifyingKey;
use qm_protocol::{Catalog, Epoch, Floor, Measures, Posts, Schedule, Venue};
use references::ReferenceBook;
pub use relays::MAX_ADDRESS_BYTES;
pub use spares::LeftKeys;
use spares::Spares;
use turns::Turns;

use crate::context::Effect;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Registry {
    schedule: Option<Schedule>,
    /// In order.
    epochs: Vec<EpochRecord>,
    /// The epoch whose keys the balances are under.
    holding: Epoch,
    departure: Departure,
    /// An epoch that has not been announced, and the slot from which its reserve is made. It lapses with the epoch.
    planned: Option<(Epoch, Slot)>,
    /// The latest floors of traders, in order.
    floors: Vec<Floor>,
    /// The identity key of every operator that has ever been given a seat.
    operators: BTreeSet<VerifyingKey>,
    accounts: Accounts,
    pub names: Names,
    pub posts: Arc<Posts>,
    pub measures: Arc<Measures>,
    pub catalog: Arc<Catalog>,
    /// Whether clients have ever had to hear of a measure or a new relay.
    has_standing: bool,
    pub references: ReferenceBook,
    pub indications: indications::Indications,
    pub spares: Spares,
    pub turns: Turns,
    vault: Option<Arc<vault::Vault>>,
}

impl Registry {
    pub fn new(venue: &Venue) -> Self {
        let (genesis, inherited) = (&venue.genesis, EpochRecord::inherited(venue));
        let earlier = venue.predecessor().into_iter().flat_map(|estate| &estate.bonds).map(|bond| bond.operator);
        let (measures, catalog) = (genesis.inherited_measures(), genesis.inherited_catalog());
        let first_floor = Floor { from: Slot(0), traders: genesis.terms.floor_traders };
        let mut registry = Self {
            posts: Arc::new(decrees::first_posts(venue)),
            has_standing: measures != Measures::default() || catalog != Catalog::default(),
            catalog: Arc::new(catalog),
            measures: Arc::new(measures),
            schedule: None,
            planned: None,
            holding: inherited.as_ref().map_or(venue.first_epoch(), |record| record.epoch),
            departure: inherited.as_ref().map_or_else(Departure::default, |record| Departure::after(record.epoch)),
            epochs: inherited.into_iter().chain([EpochRecord::first(venue)]).collect(),
            floors: [first_floor].into_iter().chain(genesis.inherited_floor()).collect(),
            operators: genesis.nodes.iter().map(|node| node.endpoint.key).chain(earlier).collect(),
            accounts: Accounts::new(genesis),
            names: venue.predecessor().map(Names::inherited).unwrap_or_default(),
            references: ReferenceBook::default(),
            indications: Default::default(),
            spares: Spares::new(venue),
            turns: Turns::default(),
            vault: vault::Vault::new(venue),
        };
        genesis.late_verdicts().into_iter().flatten().for_each(|settled| registry.settle(settled));
        // A successor may have fewer auditors.
        let debits = Vec::from_iter(registry.settled_transfers().filter(|settled| settled.took_effect).copied());
        debits.iter().for_each(|debit| registry.names.complete(debit.instructed.sequence, &registry.posts.auditors));
        registry
    }

    /// Does nothing. A new field does not compile until [its fate](crate::estate) is given here.
    pub fn account_for_estate(&self) {
        let Self {
            // In the estate.
            epochs: _,
            floors: _,
            operators: _,
            accounts: _,
            names: _,
            spares: _,
            vault: _,
            posts,
            measures,
            catalog,
            // A successor makes new keys at once, and these follow from that.
            holding: _,
            departure: _,
            planned: _,
            has_standing: _,
            // Its slots close at times of its own.
            schedule: _,
            turns: _,
            // They lapse within seconds.
            references: _,
            indications: _,
        } = self;
        // All are in the estate, but a successor numbers its decrees afresh, and its traders find their relays afresh.
        let Posts { trustee: _, custodian: _, auditors: _, price_source: _, relays: _, revoked: _, next_decree: _ } =
            &**posts;
        let Measures { halted: _, frozen: _, notices: _, rekeyed: _ } = &**measures;
        let Catalog { listed: _, delisted: _, panels: _ } = &**catalog;
    }

    /// Takes note of what has happened in the other parts.
    pub fn observe(&mut self, effect: &Effect, out: &mut Vec<Effect>) {
        match effect {
            Effect::Ejected(key) => self.unseat(*key, out),
            Effect::Settled(attempt) => {
                self.dequeue(&attempt.transfers);
                if let Some((before, _)) = attempt.parent.tape.filter(|&(before, _)| before != attempt.epoch)
                    && let Some(record) = self.epochs.iter_mut().find(|record| record.epoch == attempt.epoch)
                {
                    record.bridge = Some((attempt.tape, before));
                }
            }
            Effect::Transferred(transfer) => self.settle(*transfer),
            Effect::Voided(from, transfers) => {
                self.take_back(*from, transfers);
                self.void_debts(*from);
                // Nobody is bound to watch a halted venue.
                Arc::make_mut(&mut self.measures).notices.clear();
            }
            _ => {}
        }
    }

    /// When slots close, once the venue has opened.
    pub fn schedule(&self) -> Option<Schedule> {
        self.schedule
    }
}
