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
use qm_protocol::Venue;

/// More slots than are under way at once.
const KEPT: usize = 8;

/// The latest first.
type Lately<K, V> = RefCell<VecDeque<(K, V)>>;

thread_local! {
    static PRICES: Lately<(Digest, ReferencePrices), Arc<PriceList>> = RefCell::default();
    static NONCES: Lately<(PairKeys, Purpose, Reveals), Option<Revealed>> = RefCell::default();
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
    recall(&NONCES, (keys.clone(), purpose, offered), |(.., offered)| offered.verify(keys, purpose).ok())
}

pub(crate) fn weights(commitments: &SlotCommitments, words: usize) -> Arc<FingerprintWeights> {
    recall(&WEIGHTS, (*commitments, words), |_| FingerprintWeights::new(commitments, words).into())
}
