//! What has lately been worked out from public data alone, on this thread.
//!
//! A client needs a slot's prices when it sends and again with its outcome. And a process of many clients needs the same prices,
//! nonces and weights for each. They are needed with cover as with an order, so what is remembered shows nothing of either.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::LocalKey;

use qm_market::ReferencePrices;
use qm_matching::PriceList;
use qm_mpc::{PairKeys, Purpose, Revealed, Reveals};
use qm_primitives::Digest;
use qm_proof::{FingerprintWeights, SlotCommitments};
use qm_protocol::{CATCH_UP_SLOTS, Venue};

/// Clients that catch up together each go through a whole window of slots, and await as many proofs. If those did not all fit,
/// each would push out what the next client needs first.
const KEPT: usize = 4 * CATCH_UP_SLOTS as usize;

/// The latest first.
type Lately<K, V> = RefCell<VecDeque<(K, V)>>;

thread_local! {
    static PRICES: Lately<(Digest, ReferencePrices), Arc<PriceList>> = RefCell::default();
    static NONCES: Lately<(Purpose, PairKeys, Reveals), Option<Revealed>> = RefCell::default();
    static WEIGHTS: Lately<(SlotCommitments, usize), Arc<FingerprintWeights>> = RefCell::default();
}

fn recall<K: PartialEq, V: Clone>(lately: &'static LocalKey<Lately<K, V>>, key: K, make: impl FnOnce(&K) -> V) -> V {
    if let Some(value) = lately.with_borrow(|all| all.iter().find(|(of, _)| *of == key).map(|(_, value)| value.clone()))
    {
        return value;
    }
    let value = make(&key);
    lately.with_borrow_mut(|all| {
        all.truncate(KEPT - 1);
        all.push_front((key, value.clone()));
    });
    value
}

pub(crate) fn price_list(venue: &Venue, references: &ReferencePrices) -> Arc<PriceList> {
    recall(&PRICES, (venue.id, references.clone()), |_| venue.matching.price_list(references).into())
}

/// `None` if they are wrong.
pub(crate) fn nonces(keys: &PairKeys, purpose: Purpose, offered: Reveals) -> Option<Revealed> {
    recall(&NONCES, (purpose, keys.clone(), offered), |(.., offered)| offered.verify(keys, purpose).ok())
}

pub(crate) fn weights(commitments: &SlotCommitments, words: usize) -> Arc<FingerprintWeights> {
    recall(&WEIGHTS, (*commitments, words), |_| FingerprintWeights::new(commitments, words).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clients_that_go_through_the_same_backlog_in_turn_work_each_slot_out_once() {
        thread_local!(static SLOTS: Lately<u64, ()> = RefCell::default());
        let mut made = 0;
        for _client in 0..3 {
            (0..2 * CATCH_UP_SLOTS).for_each(|slot| recall(&SLOTS, slot, |_| made += 1));
        }
        assert_eq!(made, 2 * CATCH_UP_SLOTS);
    }
}
