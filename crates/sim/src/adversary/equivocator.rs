//! Tells every other listener that a trader's packet was something else. No listener gets both receipts.

use super::second_receipt::SecondReceipt;
use super::{Adversary, Scene, Sent};

#[derive(Default)]
pub struct Equivocator(SecondReceipt);

impl Adversary for Equivocator {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        self.0.add(scene, sent, 1, |peers| {
            let deceived = peers.iter().copied().skip(1).step_by(2).collect();
            *peers = peers.iter().copied().step_by(2).collect();
            deceived
        });
    }
}
