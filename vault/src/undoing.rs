//! The vault as it was in the last final block, for a chain node that keeps only recent states.
//!
//! The contract logs every change to what a signer reads. So that state is the latest one, less the events since.

use crate::VaultView;
use crate::contract::Vault::VaultEvents;

/// How many arrivals these events have.
pub fn arrivals_in(events: &[VaultEvents]) -> u64 {
    events.iter().filter(|it| matches!(it, VaultEvents::Arrived(_))).count() as u64
}

/// Takes these events, which are in the chain's order, out of all but the view's arrivals.
pub fn undo(view: &mut VaultView, events: &[VaultEvents]) {
    for (at, event) in events.iter().enumerate().rev() {
        let mut change = |holding: u8, by: i128| {
            view.held.get_mut(usize::from(holding)).into_iter().for_each(|it| *it = it.saturating_add_signed(by));
        };
        match event {
            VaultEvents::Arrived(it) if !it.arrival.isBond => {
                change(it.arrival.holding, -i128::from(it.arrival.amount))
            }
            VaultEvents::PaidIn(it) => change(it.holding, -i128::from(it.amount)),
            VaultEvents::Sent(it) => {
                change(it.holding, it.part.into());
                view.sent.entry(it.id).and_modify(|sent| *sent = sent.saturating_sub(it.part));
            }
            VaultEvents::Slashed(it) => _ = view.bonds.entry(it.arrival).and_modify(|left| *left += it.seized),
            VaultEvents::Released(it) => _ = view.bonds.entry(it.arrival).and_modify(|left| *left += it.returned),
            VaultEvents::Succeeded(it) => view.venue = it.venue,
            VaultEvents::Closed(_) => view.is_closed = false,
            // New terms can only correct a list, so there was one before.
            VaultEvents::Settled(it) => {
                let is_corrected = |last: &VaultEvents| matches!(last, VaultEvents::Adopted(new) if new.terms.correctedList == it.list);
                view.final_list.take_if(|_| !events[..at].last().is_some_and(is_corrected));
            }
            _ => {}
        }
    }
}
