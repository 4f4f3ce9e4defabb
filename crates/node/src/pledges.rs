//! Acting on a seal or a result at the moment that it is final, and not two hops later, when its certificate comes.
//!
//! A quorum's votes to finalise a block in one view are what makes it final. Each validator tells the node of its own, on a
//! link on which it has proved its key. If a quorum do so, more honest ones than can be corrupt have the block and that vote on
//! disk. They never vote to skip the view, so no quorum can, and every later block extends this one.
//!
//! The node can show that to nobody, and need not: a client acts only on a certificate.

use std::collections::BTreeMap;
use std::sync::Arc;

use qm_ledger::Follower;
use qm_primitives::Digest;
use qm_protocol::{Block, Body, Pledge, ValidatorId};

/// Each validator's latest.
#[derive(Default)]
pub(crate) struct Pledges(BTreeMap<ValidatorId, Pledge>);

impl Pledges {
    pub fn add(&mut self, from: ValidatorId, pledge: Pledge) {
        self.0.insert(from, pledge);
    }

    /// The follower's next block, if a quorum has pledged it and its bodies are `held`. Each is tried once. The node is never
    /// more than one block beyond its last certificate.
    pub fn take_next(&mut self, follower: &Follower, held: impl Fn(&Digest) -> Option<Body>) -> Option<Arc<Block>> {
        let (ledger, vote) = (follower.ledger(), |pledge: &Pledge| (pledge.parent, pledge.view, pledge.digest));
        let has_quorum = |it: &_| self.0.values().filter(|other| vote(other) == *it).count() >= ledger.venue().quorum();
        let is_next = |(parent, ..): &(Digest, _, _)| *parent == ledger.head() && !follower.awaits_certificate();
        let agreed = self.0.values().map(vote).find(has_quorum).filter(is_next)?;
        let pledges = Vec::from_iter(self.0.extract_if(.., |_, pledge| vote(pledge) == agreed));
        // A hostile one may have sent another block with the true hash.
        pledges.iter().find_map(|(_, pledge)| pledge.restore(&held))
    }
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;
    use qm_protocol::{Action, FinalBlock, LedgerMessage, Peer, Transaction};

    use super::*;

    /// A follower that has all but the stage's last block, which has a seal.
    fn before_a_seal() -> (Follower, FinalBlock, Body) {
        let mut stage = Stage::opened();
        stage.until(|ledger| ledger.next_seal().0 == 1);
        let mut follower = Follower::of_validators(stage.venue.clone(), 0);
        let last = stage.blocks.pop().unwrap();
        stage.blocks.into_iter().for_each(|block| give(&mut follower, block));
        let table = last.block.transactions.iter().find_map(|it| match it {
            Transaction::Seal(seal) => Some(Body::Table(seal.packets.clone())),
            _ => None,
        });
        (follower, last, table.unwrap())
    }

    fn give(follower: &mut Follower, block: FinalBlock) {
        let now = block.block.time;
        follower.receive(now, Peer::Validator(ValidatorId(0)), LedgerMessage::Block(block));
        follower.advance(now, &mut Vec::<Action<()>>::new());
    }

    fn taken(follower: &Follower, table: &Body, given: &[(u8, &Pledge)]) -> Option<Arc<Block>> {
        let mut pledges = Pledges::default();
        given.iter().for_each(|&(from, pledge)| pledges.add(ValidatorId(from), pledge.clone()));
        pledges.take_next(follower, |_| Some(table.clone()))
    }

    #[test]
    fn a_block_is_taken_only_on_a_quorums_pledges_in_one_view_of_this_history() {
        let (follower, last, table) = before_a_seal();
        let true_one = Pledge::of(7, follower.ledger().head(), &last.block).unwrap();
        let later_view = Pledge { view: 8, ..true_one.clone() };
        let elsewhere = Pledge { parent: Digest::default(), ..true_one.clone() };
        let swapped =
            Pledge { abridged: Arc::new(Block { time: last.block.time, transactions: vec![] }), ..true_one.clone() };
        let take = |given: [_; 3]| taken(&follower, &table, &given);
        assert_eq!(take([(0, &true_one), (1, &true_one), (1, &true_one)]), None);
        assert_eq!(take([(0, &true_one), (1, &true_one), (2, &later_view)]), None);
        assert_eq!(take([(0, &elsewhere), (1, &elsewhere), (2, &elsewhere)]), None);
        assert_eq!(take([(0, &swapped), (1, &true_one), (3, &true_one)]), Some(last.block));
    }

    #[test]
    fn no_second_block_is_taken_on_pledges_until_the_first_has_its_certificate() {
        let (mut follower, last, table) = before_a_seal();
        let header = follower.apply_pledged(last.block.time, &last.block, &mut Vec::<Action<()>>::new());
        assert_eq!(header, last.certificate.header);
        let next = Pledge::of(8, follower.ledger().head(), &last.block).unwrap();
        let quorum = [(0, &next), (1, &next), (2, &next)];
        let mut unsigned = last.clone();
        unsigned.certificate.signatures.pop();
        give(&mut follower, unsigned);
        assert_eq!(taken(&follower, &table, &quorum), None);
        give(&mut follower, last.clone());
        assert_eq!(follower.seen(), Some(&last.certificate));
        assert!(taken(&follower, &table, &quorum).is_some());
    }
}
