//! A node that equivocates only towards clients. The validators get its true receipts, and nothing else. Relays get
//! receipts for a table in which every trader has some other packet.

use qm_protocol::{Peer, RelayId};

use super::second_receipt::SecondReceipt;
use super::{Adversary, Scene, Sent};
use crate::cast::TRADERS;

pub struct Flatterer {
    /// A relay that is told the truth.
    spared: Option<RelayId>,
    second: SecondReceipt,
}

impl Flatterer {
    pub fn sparing(spared: Option<RelayId>) -> Self {
        Self { spared, second: SecondReceipt::default() }
    }
}

impl Adversary for Flatterer {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        let is_deceived = |peer: &mut Peer| matches!(*peer, Peer::Relay(relay) if Some(relay) != self.spared);
        self.second.add(scene, sent, TRADERS, |peers| peers.extract_if(.., is_deceived).collect());
    }
}
