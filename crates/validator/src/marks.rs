//! What the nodes show a validator that has just started.
//!
//! To a quorum whose disks are backups, all looks as it would after a power cut. But a node has a mark of the ledger on
//! its disk before it releases a result, and shows that mark's certificate to each validator that it calls. So nodes can
//! speak for a colleague that is down. Their disks may be backups of the same night, so only nodes that have kept running
//! can speak for the operator too.

use qm_primitives::{NodeId, NodeSet, SMALL_CREW, Time};
use qm_protocol::Header;
use qm_protocol::ordering::Witnesses;

pub(crate) struct Marks {
    /// A tolerance before the last block that the disk had at the start.
    recent_from: Time,
    /// The operator's word that too few nodes can be started.
    is_waived: bool,
    answered: NodeSet,
    shown: NodeSet,
    recent: NodeSet,
    told: Witnesses,
}

impl Marks {
    pub fn new(recent_from: Time, is_waived: bool) -> Self {
        let [answered, shown, recent] = [NodeSet::EMPTY; 3];
        Self { recent_from, is_waived, answered, shown, recent, told: Witnesses::default() }
    }

    /// Takes the last header that a node has, if any. It needs no proof, as a liar could show an old one anyway.
    pub fn hear(&mut self, node: NodeId, last: Option<&Header>) {
        self.answered.insert(node);
        if last.is_some() {
            self.shown.insert(node);
        }
    }

    /// The node has not stopped since it read that header.
    pub fn note_watched(&mut self, node: NodeId, last: &Header) {
        if last.time >= self.recent_from {
            self.recent.insert(node);
        }
    }

    pub fn answered(&self) -> usize {
        self.answered.len()
    }

    /// What consensus is to be told, if that has changed. `is_contradicted` if somebody has shown that the disk is old.
    pub fn news(&mut self, is_contradicted: bool) -> Option<Witnesses> {
        let witnesses = if is_contradicted {
            Witnesses::Wanting
        } else if self.shown.len() >= Witnesses::NEEDED && self.recent.len() >= SMALL_CREW {
            Witnesses::Confirming
        } else if self.answered() >= Witnesses::NEEDED || self.is_waived {
            Witnesses::Unopposed
        } else {
            Witnesses::Wanting
        };
        (std::mem::replace(&mut self.told, witnesses) != witnesses).then_some(witnesses)
    }
}
