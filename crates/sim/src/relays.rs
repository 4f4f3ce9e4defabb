//! Relays that are added and retired, in the midst of a run's faults. The trustee sends each decree once a slot, until the
//! ledger has it.

use qm_client::Command;
use qm_ledger::Ledger;
use qm_market::Slot;
use qm_protocol::{Appointment, Decree, Keyring, RelayId, Transaction};

use crate::Plan;
use crate::cast::RELAYS;

/// What the trustee decrees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RelayDecree {
    /// The next [`Role::Relay`](crate::Role::Relay), which has run from the start.
    Add,
    /// The one at this place.
    Retire(u16),
}

/// How many relays the first so many of a plan's decrees add.
pub(crate) fn added(plan: &Plan, decrees: usize) -> usize {
    plan.relay_decrees.iter().take(decrees).filter(|(_, decree)| *decree == RelayDecree::Add).count()
}

/// The decree that is to be sent in a slot, if any.
pub(crate) fn due(plan: &Plan, keyring: &Keyring, ledger: &Ledger, slot: Slot) -> Option<Command> {
    let number = ledger.posts().next_decree;
    let appointment = match plan.relay_decrees.get(number as usize).filter(|(from, _)| *from <= slot.0)?.1 {
        RelayDecree::Add => {
            Appointment::AddedRelay(keyring.relay(RELAYS + added(plan, number as usize)).endpoint("added:1"))
        }
        RelayDecree::Retire(place) => Appointment::RetiredRelay(RelayId(place)),
    };
    let decree = keyring.trustee().identity.sign(&ledger.venue().id, Decree { number, appointment });
    Some(Command::Submit(Box::new(Transaction::Decree(decree))))
}
