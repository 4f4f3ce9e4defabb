//! Carries a daemon's records over to a successor.
//!
//! Slots are numbered on, so every order, fill, stop and FIX message stays as it is. Only the mark changes, in one
//! transaction. No successor can supply a predecessor's slots: those that the records lack stay gaps, until they are
//! [taken in](take_in_missed) from a copy of its ledger.

mod missed;
#[cfg(feature = "testing")]
pub mod testing;

use std::path::Path;

use qm_account::mark::{Earlier, Mark, Store, owner};
use qm_account::slot_log;
use qm_client::Gaps;
use qm_market::{Account, MAX_ASSETS, Side, Slot};
use qm_protocol::Succession;
use qm_protocol::estate::Estate;
use qm_store::StoreError;

pub use self::missed::{Missed, MissedResult, take_in_missed, take_in_proofs};

const ASSETS_BEFORE_FORMAT_4: u8 = 32;
/// The formats in which a trader had brakes, and the ledger kept no word of them.
const WITH_UNKEPT_BRAKES: std::ops::RangeInclusive<u32> = 2..=3;

/// Why records cannot go to a successor.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum SuccessionError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(
        "the estate is too old: this daemon has seen the verdict on slot {0}. Tell the custodian, and keep this folder as it is"
    )]
    Verdict(Slot),
    #[error(
        "the estate is too old: this daemon has seen a halt at slot {0}. Tell the custodian, and keep this folder as it is"
    )]
    Halt(Slot),
}

/// Fails if the records in this folder show more of a venue than its estate does.
pub fn check_records(folder: &Path, estate: &Estate, account: Account) -> Result<(), SuccessionError> {
    let file = folder.join("records");
    if file.exists() { check(&Store::read_mark(&file, owner(account, estate.venue.id))?, estate) } else { Ok(()) }
}

/// Takes them through those of these successions that they have not been through, and gives the earlier slots that they lack.
/// `are_latest` is a person's word that the account has sent no order that they know nothing of.
pub fn carry_records(
    folder: &Path,
    successions: &[Succession],
    account: Account,
    are_latest: bool,
) -> Result<Gaps, SuccessionError> {
    let (file, last) = (folder.join("records"), successions.last().ok_or(StoreError::Foreign)?);
    let (first_slot, mut made) = (last.estate.end.next_seal, successions.len());
    let (store, mut mark) = loop {
        let venue = successions.get(made).map_or(last.successor, |next| next.estate.venue.id);
        match Store::open(&file, owner(account, venue)) {
            Err(StoreError::Foreign) if made > 0 => made -= 1,
            opened => break opened?,
        }
    };
    // Records that have heard of no slot lack all of them.
    if mark.next.is_none() {
        (made, mark.earlier, mark.calendar) = Default::default();
    }
    slot_log::take_over_file(&folder.join("slots"), &store, &mark)?;
    // The ledger's word tells of the folder of blank records, if the last venue kept one.
    let may_lack_brakes = mark.next.is_some() || WITH_UNKEPT_BRAKES.contains(&last.estate.format);
    for Succession { estate, successor } in &successions[made..] {
        check(&mark, estate)?;
        if may_lack_brakes && matches!(account, Account::Trader(_)) && WITH_UNKEPT_BRAKES.contains(&estate.format) {
            let first = mark.unseen.take().map(|slots| slots.start).or(mark.next).unwrap_or_default();
            mark.unseen = Some(first..estate.end.next_seal);
        }
        mark = Mark { owner: owner(account, *successor), ..carried(mark, estate) };
    }
    for slot in successions.iter().flat_map(|step| never_proved(&step.estate)) {
        mark.unchecked.insert(slot..slot.next());
    }
    // A maker's records do not say in which slots it had quotes.
    if are_latest && matches!(account, Account::Trader(_)) {
        let lacked = mark.gaps.remove(&(Slot(0)..first_slot));
        // The word is about orders, and says nothing of a standby's halt.
        if mark.doubts.meets(&(Slot(0)..first_slot)) {
            mark.waived_before = first_slot;
        }
        for (gap, claim) in lacked.iter().flat_map(|gap| mark.orders.claimed().map(move |claim| (gap, claim))) {
            mark.gaps.insert(gap.start.max(claim.start)..gap.end.min(claim.end));
        }
        mark.doubts.remove(&(Slot(0)..first_slot));
    }
    store.commit(&mark, &[], &[])?;
    mark.gaps.remove(&(first_slot..Slot(u64::MAX)));
    Ok(mark.gaps)
}

/// The slots of these venues that have a proof on their ledgers, which the carried records have yet to check.
pub fn lacked_proofs(folder: &Path, successions: &[Succession], account: Account) -> Result<Gaps, StoreError> {
    let last = successions.last().ok_or(StoreError::Foreign)?;
    let mut slots = Store::read_mark(&folder.join("records"), owner(account, last.successor))?.unchecked;
    slots.remove(&(last.estate.end.next_seal..Slot(u64::MAX)));
    for Succession { estate, .. } in successions {
        never_proved(estate).for_each(|slot| _ = slots.remove(&(slot..slot.next())));
        slots.remove(&(estate.end.void_from.unwrap_or(estate.end.next_verdict)..estate.end.next_seal));
    }
    Ok(slots)
}

fn never_proved(estate: &Estate) -> impl Iterator<Item = Slot> {
    estate.unfinished.iter().filter(|result| !result.is_proved).map(|result| result.slot)
}

fn check(mark: &Mark, Estate { end, .. }: &Estate) -> Result<(), SuccessionError> {
    // New records begin at the present, with a gap before it, whether or not the ledger has got there.
    let heard =
        mark.next.map(|next| mark.gaps.ranges().last().filter(|gap| gap.end == next).map_or(next, |gap| gap.start));
    if let Some(heard) = heard.filter(|&heard| heard > end.next_verdict) {
        return Err(SuccessionError::Verdict(Slot(heard.0 - 1)));
    }
    let unknown_halt = mark.void_from.filter(|&seen| end.void_from.is_none_or(|from| seen < from));
    unknown_halt.map_or(Ok(()), |slot| Err(SuccessionError::Halt(slot)))
}

fn carried(mut mark: Mark, estate: &Estate) -> Mark {
    let (end, unread) = (&estate.end, mark.next.unwrap_or_default()..estate.traded_until());
    if !unread.is_empty() || end.void_from.is_some() {
        mark.balances = None;
    }
    // A void slot is lacked as any other, as an earlier life may have told of a fill in it. But no order traded there.
    mark.gaps.insert(unread.start..end.next_verdict);
    let first_slot = mark.earlier.last().map_or(Slot(0), |venue| venue.end);
    estate.slots_without_results(first_slot).iter().for_each(|slots| _ = mark.gaps.remove(slots));
    mark.doubts.remove(&(estate.traded_until()..Slot(u64::MAX)));
    mark.doubts.insert(unread);
    mark.orders.outlive(end.next_seal, end.void_from);
    // A pull of one side in every asset named all that its format could have.
    for side in Side::BOTH.into_iter().filter(|_| estate.format < 4) {
        if (0..ASSETS_BEFORE_FORMAT_4).all(|asset| mark.stops.pulled.contains(&(asset, side))) {
            mark.stops.pulled.extend((0..MAX_ASSETS as u8).map(|asset| (asset, side)));
        }
    }
    mark.earlier.push(Earlier::with(std::mem::take(&mut mark.calendar), estate));
    // No successor can supply those proofs either.
    std::mem::take(&mut mark.unproved).into_iter().for_each(|slot| mark.unchecked.insert(slot..slot.next()));
    mark.unchecked.remove(&(end.next_seal..Slot(u64::MAX)));
    Mark { next: Some(end.next_seal), outage_from: None, void_from: None, ..mark }
}

#[cfg(all(test, feature = "testing"))]
mod tests {
    use super::*;

    #[test]
    fn a_side_that_was_pulled_in_every_asset_of_an_earlier_format_is_pulled_in_all_128() {
        let (estate, mut mark) = (Estate { format: 3, ..qm_account::testing::estate(5, 6) }, Mark::default());
        mark.stops.pulled = (0..32).map(|asset| (asset, Side::Buy)).chain([(31, Side::Sell)]).collect();
        let pulled = carried(mark, &estate).stops.pulled;
        assert!(
            pulled.into_iter().eq((0..128)
                .flat_map(|it| Side::BOTH.map(|side| (it, side)))
                .filter(|&(asset, side)| side == Side::Buy || asset == 31))
        );
    }
}
