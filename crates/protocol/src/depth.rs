//! How deep a deep reserve is.

use crate::{Pacing, Terms};

/// The manual asks for a disk of 1 TB for each node, of which the stock may take this much.
const STOCK_BYTES: u64 = 600_000_000_000;
/// Enough for an hour of one-second slots, and then for a day of one in 19. More would only lengthen each rotation.
const MOST_SLOTS: u32 = 14_400;
const OUTAGE_SECONDS: u32 = 86_400;

/// About how much of a node's disk a stock takes, if each tape has so many words.
pub fn stock_bytes(slots: u32, tape_words: usize) -> u64 {
    u64::from(slots) * 4 * tape_words as u64
}

/// Gives a venue a deep reserve, and has an outage ration it. A routine rotation uses the reserve up, so that is kept to
/// a sixth of an epoch.
pub fn deepen(terms: &mut Terms, pacing: &mut Pacing, tape_words: usize) {
    let fits = (STOCK_BYTES / stock_bytes(1, tape_words).max(1)).min(MOST_SLOTS.into()) as u32;
    terms.stock_slots = fits.min(terms.rotation_slots / 6).max(terms.stock_slots).max(terms.opening_stock_slots);
    pacing.outage_seconds = pacing.outage_seconds.or(terms.is_deep().then_some(OUTAGE_SECONDS));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usual_stock_fits_the_disk_and_the_epoch_and_opens_no_later() {
        let usual = |tape_words, rotation_slots| {
            let (mut terms, mut pacing) = (Terms { rotation_slots, ..Terms::new(1000) }, Pacing::default());
            deepen(&mut terms, &mut pacing, tape_words);
            assert_eq!((terms.opening_stock_slots, terms.assured_slots()), (120, 120));
            (terms.stock_slots, pacing.outage_seconds.is_some())
        };
        assert_eq!([10_000_000, 30_000_000].map(|words| usual(words, 86_400)), [(14_400, true), (5000, true)]);
        assert_eq!([3600, 600].map(|slots| usual(1000, slots)), [(600, true), (120, false)]);
    }
}
