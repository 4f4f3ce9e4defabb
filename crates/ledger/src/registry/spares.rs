//! Leaving an epoch's keys on the ledger for a seat that missed their making.
//!
//! Each node keeps a **spare key** on the ledger, and posts a new one whenever it starts or an epoch begins. When an epoch's
//! keys have been made, each seat that has not accepted all its 15 is **left** them: the other members post handovers to the
//! spare key that it had at that moment. An honest node says that it is ready only after that, and any three nodes hold
//! all 21 keys. So before the balances come under an epoch's keys, an absent node's disk opens its share of them.
//!
//! The ledger cannot tell a right handover from a wrong one. Whoever opens it can.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use qm_mpc::{Handover, Point};
use qm_primitives::{NodeId, VerifyingKey};
pub use qm_protocol::estate::LeftKeys;
use qm_protocol::{Epoch, Venue};

use crate::rejection::{Checked, early_if, obsolete_if, valid_if};
use crate::{EpochRecord, Rejection};

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Spares {
    /// For each operator: how many it has posted, and the last.
    pub keys: BTreeMap<VerifyingKey, (u64, Point)>,
    pub left: BTreeMap<(Epoch, NodeId), LeftKeys>,
}

impl Spares {
    /// A node that was down when its venue ended still opens its share of the balances, and is left the successor's keys.
    pub fn new(venue: &Venue) -> Self {
        let inherited = venue.predecessor().map(|estate| &estate.since_format_1);
        inherited.map_or_else(Self::default, |it| Self { keys: it.spare_keys.clone(), left: it.left_keys.clone() })
    }

    pub fn key_of(&self, operator: &VerifyingKey) -> Option<(u64, Point)> {
        self.keys.get(operator).copied()
    }

    pub fn left_for(&self, epoch: Epoch, seat: NodeId) -> Option<&LeftKeys> {
        self.left.get(&(epoch, seat))
    }

    /// They are numbered, so that nobody can bring back one that has been erased or stolen.
    pub fn check_key(&self, operator: &VerifyingKey, number: u64, key: &Point) -> Checked {
        let posted = self.key_of(operator).map_or(0, |(posted, _)| posted);
        obsolete_if(number <= posted, "the node has posted a spare key with that number")?;
        early_if(number > posted + 1, "spare keys are taken in order")?;
        valid_if(key.is_usable(), "the spare key is not a point")
    }

    pub fn record_key(&mut self, operator: VerifyingKey, number: u64, key: Point) {
        self.keys.insert(operator, (number, key));
    }

    /// Notes which seats lack the keys that have just been made.
    pub(super) fn open(&mut self, record: &EpochRecord) {
        for seat in (record.members() - record.ceremony.fully_dealt()).iter() {
            if let Some((_, spare)) = self.key_of(&record.nodes[seat.index()].endpoint.key) {
                self.left.insert((record.epoch, seat), LeftKeys { spare, handovers: BTreeMap::new() });
            }
        }
    }

    pub fn check_handover(&self, record: &EpochRecord, giver: NodeId, seat: NodeId) -> Checked {
        early_if(record.keys.is_none(), "that epoch has no keys")?;
        let left = self.left_for(record.epoch, seat).filter(|_| giver != seat && record.members().contains(seat));
        let left = left.ok_or(Rejection::Obsolete("no keys are to be left for that seat"))?;
        obsolete_if(left.handovers.contains_key(&giver), "the node has left its keys for that seat")
    }

    pub fn record_handover(&mut self, epoch: Epoch, giver: NodeId, seat: NodeId, handover: &Handover) {
        self.left.get_mut(&(epoch, seat)).expect("the notice was checked").handovers.insert(giver, handover.clone());
    }

    pub(super) fn prune(&mut self, in_use: &BTreeSet<Epoch>) {
        self.left.retain(|(epoch, _), _| in_use.contains(epoch));
    }
}
