//! Whom a relay puts on a slot's [`Roll`], and how many of those it has yet to hear from.

use qm_market::Account;
use qm_protocol::{Roll, TableLayout, Terms};

/// An account that stays connected and sends nothing, as when its clock is wrong, is left off after so many slots.
const SILENT_SLOTS: u32 = 16;

pub(crate) struct RollCall {
    layout: TableLayout,
    silent_slots: u32,
    /// By place, on how many rolls an account has been since it connected or last sent a packet, however late.
    silences: Vec<u32>,
    /// The present slot's, once it has been called, and how many on it have sent no packet.
    called: Option<(Roll, usize)>,
}

impl RollCall {
    pub fn new(terms: &Terms, layout: TableLayout) -> Self {
        Self { layout, silent_slots: terms.stretched(SILENT_SLOTS), silences: vec![0; layout.accounts()], called: None }
    }

    /// Makes the roll of a slot, for which the packets of those in some places have been `seen` already.
    pub fn call(&mut self, carried: impl Iterator<Item = Account>, seen: &[bool]) -> Roll {
        let before = std::mem::replace(&mut self.silences, vec![0; self.layout.accounts()]);
        let (mut listed, mut lacking) = (Vec::new(), 0);
        for (account, place) in carried.filter_map(|account| Some((account, self.layout.place_of(account)?))) {
            self.silences[place] = if seen[place] { 0 } else { before[place].saturating_add(1) };
            if self.silences[place] <= self.silent_slots {
                listed.push(account);
                lacking += usize::from(!seen[place]);
            }
        }
        self.called.insert((Roll::new(self.layout, listed), lacking)).0.clone()
    }

    /// Takes note of a packet for any slot.
    pub fn hear(&mut self, place: usize) {
        self.silences.get_mut(place).into_iter().for_each(|silence| *silence = 0);
    }

    /// Takes note of an account's first packet for the present slot, and says whether it was the last that the roll lacked.
    pub fn tick_off(&mut self, place: usize) -> bool {
        let Some((_, lacking)) = self.called.as_mut().filter(|(roll, _)| roll.has(place)) else { return false };
        *lacking -= 1;
        *lacking == 0
    }

    /// Ends the present slot's.
    pub fn end(&mut self) {
        self.called = None;
    }
}

#[cfg(test)]
mod tests {
    use qm_market::TraderId;

    use super::*;

    #[test]
    fn a_silent_account_is_left_off_until_it_sends_or_connects_again() {
        let mut call = RollCall::new(&Terms::new(1000), TableLayout { traders: 1, ..TableLayout::default() });
        let listed = |call: &mut RollCall| {
            (0..300).filter(|_| call.call([Account::Trader(TraderId(0))].into_iter(), &[false]).has(0)).count()
        };
        assert_eq!([listed(&mut call), listed(&mut call)], [16, 0]);
        call.hear(0);
        assert_eq!(listed(&mut call), 16);
        assert!(!call.call(std::iter::empty(), &[false]).has(0));
        assert_eq!(listed(&mut call), 16);
    }
}
