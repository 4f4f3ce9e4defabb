//! Takes a test's daemon through a succession.
#![allow(clippy::unwrap_used, missing_docs, reason = "it is for tests")]

use std::sync::Arc;

use qm_account::Keeper;
use qm_account::testing::Rig;
use qm_ledger::testing::Stage;
use qm_protocol::Venue;
use qm_protocol::estate::Estate;

fn read(printed: &[serde_json::Value]) -> impl Iterator<Item = crate::Missed> {
    printed.iter().map(|piece| serde_json::from_value(piece.clone()).unwrap())
}

#[easy_ext::ext(Succeeding)]
pub impl<K: Keeper> Rig<K> {
    /// Starts again at the successor of this estate, whose slots are twice as long, as the client sends for its first.
    fn succeed(self, estate: Estate, are_latest: bool) -> Rig<K> {
        self.succeed_with_proofs(estate, are_latest, &[])
    }

    /// The same, where another program prints this of the slots whose proofs the records lack.
    fn succeed_with_proofs(self, estate: Estate, are_latest: bool, missed: &[serde_json::Value]) -> Rig<K> {
        drop(self.line);
        let genesis = Stage::new(|it| it.terms.slot_ms = 2000).venue.genesis.clone();
        let venue = Arc::new(Venue::new(genesis.succeeding(estate.clone())).unwrap());
        let successions = [qm_protocol::Succession { estate, successor: venue.id }];
        for _ in 0..2 {
            crate::carry_records(self.folder.path(), &successions, self.account, are_latest).unwrap();
        }
        let lacked = crate::lacked_proofs(self.folder.path(), &successions, self.account).unwrap();
        let is_asked = |piece: &&serde_json::Value| {
            piece["result"]["slot"].as_u64().is_some_and(|slot| lacked.contains(qm_market::Slot(slot)))
        };
        let asked = Vec::from_iter(missed.iter().filter(is_asked).cloned());
        crate::take_in_proofs(self.folder.path(), &venue, self.account, &mut read(&asked)).unwrap();
        Rig::open(self.folder, venue.clone(), self.account, self.make, self.ledger, venue.first_slot().0)
    }

    /// Stops, takes in what another program has printed of its predecessors' slots, and starts again.
    fn take_in(self, missed: &[serde_json::Value]) -> Rig<K> {
        let home = self.line.home.clone();
        drop(self.line);
        for _ in 0..2 {
            crate::take_in_proofs(self.folder.path(), &self.venue, self.account, &mut read(missed)).unwrap();
            crate::take_in_missed(&home, self.folder.path(), &self.venue, self.account, &mut read(missed)).unwrap();
        }
        Rig::open(self.folder, self.venue.clone(), self.account, self.make, self.ledger, self.venue.first_slot().0)
    }
}
