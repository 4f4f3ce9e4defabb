//! Gets each new [edition](crate::Command::CoverEdition) into a result.
//!
//! Only cover names one, and a trader whose orders rest sends none. So after a change one packet is cover, and another if no
//! result holds that. A life's first edition needs none, as it begins with cover.

use qm_market::Slot;

#[derive(Default)]
pub(crate) struct Editions {
    given: Option<u16>,
    /// The last that a result has held.
    shown: Option<u16>,
    /// A result has yet to hold the one that is given.
    is_owed: bool,
    /// The slot that went as cover for that, until it is reported.
    sent_in: Option<Slot>,
}

impl Editions {
    pub fn give(&mut self, edition: u16) {
        if self.given.replace(edition).is_some_and(|earlier| earlier != edition) {
            (self.is_owed, self.sent_in) = (edition != 0, None);
        }
    }

    /// Whether this slot must be cover. It is then counted on.
    pub fn takes(&mut self, slot: Slot) -> bool {
        self.is_owed && *self.sent_in.get_or_insert(slot) == slot
    }

    /// Takes what this life's cover names in a slot that is reported, and gives it back if that is news.
    pub fn read(&mut self, slot: Slot, named: Option<u16>) -> Option<u16> {
        self.sent_in.take_if(|sent| *sent <= slot);
        self.is_owed &= named != self.given;
        named.filter(|&edition| self.shown.replace(edition) != named)
    }
}
