//! Signing a maker's rules, and sending again those that may not have reached the ledger.
//!
//! A relay keeps nothing on disk, and holds only so much while the ledger is stalled. So the client remembers each
//! asset's latest rule until the ledger has run on past it, and sends those again on each new link and after each
//! stall. However many updates they came in, the ones whose slots have come go as one.

use std::collections::BTreeMap;
use std::time::Duration;

use qm_market::{Account, Asset, MakerId, Rule, Slot};
use qm_primitives::Time;
use qm_protocol::{Rules, Transaction};

use crate::{Client, Declined, Out};

/// A ledger that runs on for this long has taken what was sent before.
const IN_DOUBT: Duration = Duration::from_secs(3);
/// Half of what a relay takes from a maker in a slot.
const MAX_UPDATES: usize = 8;

/// What waits for the send point. Rules are signed there too, as their sequence numbers show when that was.
#[derive(Default)]
pub(crate) struct Unsigned {
    rules: BTreeMap<MakerId, BTreeMap<Asset, Rule>>,
    /// Every rule that is in doubt is to go again.
    pub repeats: bool,
}

impl Client {
    pub(crate) fn take_rules(
        &mut self,
        now: Time,
        maker: MakerId,
        rules: Vec<Rule>,
        from: Option<Slot>,
    ) -> Result<(), Declined> {
        self.wallet.index_of(Account::Maker(maker)).ok_or(Declined::NotOurs)?;
        rules.iter().try_for_each(|rule| self.venue.genesis.limits.check(rule))?;
        let open = self.clock.map_or(Slot(0), |it| it.schedule.open_slot(now));
        self.doubts.entry(maker).or_default().add(now, open, from.unwrap_or(Slot(0)), &rules);
        let unsigned = self.unsigned.rules.entry(maker).or_default();
        match from {
            None => unsigned.extend(rules.into_iter().map(|rule| (rule.asset, rule))),
            // A script's rules for a named slot answer to nothing that is secret.
            Some(from) if unsigned.is_empty() => {
                let mut signed = Vec::new();
                self.sign_rules(now, maker, from, rules, &mut signed);
                self.on_next_beat(now).extend(signed);
            }
            Some(_) => self.unsigned.repeats = true,
        }
        Ok(())
    }

    /// Acts at the send point.
    pub(crate) fn send_rules(&mut self, now: Time, out: &mut Out) {
        let Unsigned { rules, repeats } = std::mem::take(&mut self.unsigned);
        if repeats {
            for (maker, updates) in Vec::from_iter(self.doubts.iter_mut().map(|(&maker, it)| (maker, it.again(now)))) {
                updates.into_iter().for_each(|(from, rules)| self.sign_rules(now, maker, from, rules, out));
            }
        } else {
            for (maker, rules) in rules.into_iter().filter(|(_, rules)| !rules.is_empty()) {
                self.sign_rules(now, maker, Slot(0), rules.into_values().collect(), out);
            }
        }
    }

    /// With no link they stay in doubt, and go when one comes up.
    fn sign_rules(&mut self, now: Time, maker: MakerId, from: Slot, rules: Vec<Rule>, out: &mut Out) {
        let Some(index) = self.wallet.index_of(Account::Maker(maker)) else { return };
        if self.relays.values().any(|state| state.up) {
            // The clock stands in for a counter that would have to outlive the disk.
            self.rules_sequence = self.rules_sequence.max(now.0) + 1;
            let rules = Rules { maker, sequence: self.rules_sequence, from, rules };
            self.submit(Transaction::Rules(self.wallet.secrets[index].identity.sign(&self.venue.id, rules)), out);
        }
    }

    /// The ledger's time has moved on to `time`, smoothly or after a stall.
    pub(crate) fn review_doubts(&mut self, time: Time) {
        if time.since(self.ledger_time) > IN_DOUBT + self.venue.genesis.terms.span(1) {
            self.unsigned.repeats = true;
        } else if !self.unsigned.repeats {
            self.doubts.values_mut().for_each(|doubts| doubts.settle(time));
        }
    }
}

/// By the first slot that they are for: the rules, and when each was last sent. Of two for one asset, the one for the
/// later slot was signed later, so signing them again in this order changes nothing.
#[derive(Default)]
pub(crate) struct Doubts(BTreeMap<Slot, BTreeMap<Asset, (Time, Rule)>>);

impl Doubts {
    /// `open` is the slot that is open now.
    fn add(&mut self, now: Time, open: Slot, from: Slot, rules: &[Rule]) {
        for (_, overridden) in self.0.range_mut(from..) {
            rules.iter().for_each(|rule| _ = overridden.remove(&rule.asset));
        }
        self.0.retain(|_, rules| !rules.is_empty());
        self.0.entry(from).or_default().extend(rules.iter().map(|&rule| (rule.asset, (now, rule))));
        while (self.0.len() > MAX_UPDATES || self.0.range(..=open).nth(1).is_some())
            && let Some(((_, earlier), mut next)) = self.0.pop_first().zip(self.0.first_entry())
        {
            earlier.into_iter().for_each(|(asset, rule)| _ = next.get_mut().entry(asset).or_insert(rule));
        }
    }

    /// The ledger has run on, without a stall, to this time.
    fn settle(&mut self, ledger_time: Time) {
        self.0.values_mut().for_each(|rules| rules.retain(|_, (sent, _)| *sent + IN_DOUBT > ledger_time));
        self.0.retain(|_, rules| !rules.is_empty());
    }

    /// The updates to sign again, in order. They stay in doubt.
    fn again(&mut self, now: Time) -> Vec<(Slot, Vec<Rule>)> {
        self.0.values_mut().flat_map(BTreeMap::values_mut).for_each(|(sent, _)| *sent = now);
        self.0.iter().map(|(&from, rules)| (from, rules.values().map(|&(_, rule)| rule).collect())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn due_rules_go_as_one_and_a_rule_for_a_later_slot_keeps_its_place() {
        let rule = |asset, expiry| Rule { asset: Asset(asset), expiry: Slot(expiry), ..Rule::default() };
        let mut doubts = Doubts::default();
        for (from, rule) in [(3, rule(0, 1)), (4, rule(1, 2)), (5, rule(0, 3)), (9, rule(2, 4)), (8, rule(2, 5))] {
            doubts.add(Time(0), Slot(5), Slot(from), &[rule]);
        }
        let expected = [(Slot(5), vec![rule(0, 3), rule(1, 2)]), (Slot(8), vec![rule(2, 5)])];
        assert_eq!(doubts.again(Time(0)), expected);
        doubts.settle(Time(0) + IN_DOUBT);
        assert_eq!(doubts.again(Time(0)), []);
    }
}
