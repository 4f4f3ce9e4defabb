//! How a life learns what was last said for its accounts, and why it never overwrites a word that it has not read.
//!
//! A life's packets are idle, and say nothing, until it has its **turn**. That takes two things:
//!
//! 1. A first slot of its own: it is [cleared](crate::clearance), and has not been [displaced](crate::fence) since. Any other
//!    life's packets are idle from that slot on, until one of them displaces this.
//! 2. The ledger's register, certified as of the slot before that one or later. So no relay can pass an older word off as the
//!    last, and no clock matters.
//!
//! Both follow from what the relays have delivered. So the idle mark, and the asking for the register, show nothing of what
//! the word or the embedder's records say. In its turn a life copies the word forward, but for what it has
//! to tell itself.

use std::collections::{BTreeMap, BTreeSet};

use qm_market::{Account, Slot};
use qm_primitives::Digest;
use qm_protocol::{Openings, Refusal, RelayId, Remembered, Subject};

use crate::client::report;
use crate::inbox::Inbox;
use crate::outbox::MAX_UNSETTLED_SLOTS;
use crate::{Client, Declined, LastWord, LastWords, Out, RelayFault, Report, Said, Settled};

#[derive(Default)]
pub(crate) struct Speech {
    /// What each relay has last shown of a register. The certificate that names its root comes after it.
    offered: BTreeMap<RelayId, (Slot, Digest, Inbox)>,
    /// The latest that has been certified, by account.
    known: Option<(Slot, Vec<LastWord>)>,
    turn: Option<Turn>,
    /// The slots for which it has sent packets that were not idle, and has seen no seal.
    unsealed: BTreeSet<Slot>,
}

struct Turn {
    from: Slot,
    /// Of the register that it began with.
    as_of: Slot,
    /// The accounts for which the embedder has given no word in it.
    unanswered: BTreeSet<usize>,
}

impl Speech {
    /// Takes note of packets that were not idle.
    pub fn note_said(&mut self, slot: Slot) {
        self.unsealed.insert(slot);
        if self.unsealed.len() > MAX_UNSETTLED_SLOTS {
            self.unsealed.pop_first();
        }
    }
}

impl Client {
    fn own_from(&self) -> Option<Slot> {
        if self.config.has_no_secrets {
            return Some(Slot(0));
        }
        Some(self.fence.own_from()?.max(self.clearance.from.filter(|_| !self.awaits_own_result())?))
    }

    fn turn(&self) -> Option<&Turn> {
        self.speech.turn.as_ref().filter(|turn| Some(turn.from) == self.own_from())
    }

    /// Whether its packets are idle for want of a turn.
    pub(crate) fn wants_words(&self) -> bool {
        !self.config.has_no_secrets && !self.wallet.accounts.is_empty() && self.turn().is_none()
    }

    /// Whether the embedder has yet to say that its orders and quotes stand, in the light of the last words.
    pub(crate) fn awaits_answer(&self) -> bool {
        self.turn().is_some_and(|turn| !turn.unanswered.is_empty())
    }

    pub(crate) fn take_words(&mut self, relay: RelayId, openings: &Openings) -> Result<(), RelayFault> {
        if !self.wants_words() {
            return Ok(());
        }
        let (slot, root, inbox) = self.speech.offered.entry(relay).or_default();
        if (*slot, *root) != (openings.slot, openings.root) {
            (*slot, *root, *inbox) = (openings.slot, openings.root, Inbox::default());
        }
        inbox.take_openings(relay, &self.wallet, &self.places[Subject::Words as usize], openings)
    }

    /// Every account's word in a register with this root, if a relay has shown that and it is news.
    pub(crate) fn offered_words(&self, slot: Slot, root: Digest) -> Option<Vec<LastWord>> {
        let is_news = self.speech.known.as_ref().is_none_or(|&(known, _)| known < slot);
        let read = |(_, _, inbox): &(Slot, Digest, Inbox)| {
            let view = inbox.view(&self.places[Subject::Words as usize], root);
            let word =
                |index| Some(self.outbox.tails.read(index, slot, Remembered::read(view.get(index)?.first_chunk()?)));
            (0..self.wallet.accounts.len()).map(word).collect()
        };
        self.speech.offered.values().filter(|_| is_news && self.wants_words()).find_map(read)
    }

    /// Takes a certified seal's register.
    pub(crate) fn learn_words(&mut self, slot: Slot, root: Digest, out: &mut Out) {
        let Some(words) = self.offered_words(slot, root) else { return };
        self.speech.known = Some((slot, words));
        if !self.take_turn(out) {
            self.report_words(false, out);
        }
    }

    /// Begins a turn if it now can, and says whether it did.
    pub(crate) fn take_turn(&mut self, out: &mut Out) -> bool {
        // A life that is displaced and returns before its first slot has the same one again, and yet another turn.
        if self.own_from().is_none() {
            self.speech.turn = None;
        }
        let Some(from) = self.own_from().filter(|_| self.turn().is_none()) else { return false };
        let accounts = self.wallet.accounts.len();
        if self.config.has_no_secrets {
            self.speech.known = Some((from, vec![LastWord::default(); accounts]));
        }
        let Some((as_of, words)) = self.speech.known.as_ref().filter(|(as_of, _)| as_of.next() >= from) else {
            return false;
        };
        self.outbox.tails.words.clone_from(words);
        let unanswered = (0..accounts).filter(|_| self.config.keeps_words).collect();
        self.speech.turn = Some(Turn { from, as_of: *as_of, unanswered });
        self.speech.offered.clear();
        self.report_words(true, out);
        true
    }

    fn report_words(&self, is_final: bool, out: &mut Out) {
        if let Some((as_of, words)) = self.speech.known.as_ref().filter(|_| self.config.keeps_words) {
            let words = self.wallet.accounts.iter().copied().zip(words.iter().copied()).collect();
            out.push(report(Report::LastWords(LastWords { as_of: *as_of, is_final, words })));
        }
    }

    pub(crate) fn give_word(&mut self, account: Account, as_of: Slot, brakes: u32) -> Result<(), Declined> {
        let index = self.wallet.index_of(account).ok_or(Declined::NotOurs)?;
        if let Some(turn) = self.speech.turn.as_mut().filter(|turn| turn.as_of == as_of) {
            turn.unanswered.remove(&index);
            self.outbox.tails.words[index].brakes = brakes;
        }
        Ok(())
    }

    /// Has cover carry no label that this result holds.
    pub(crate) fn note_retired(&mut self, settled: &Settled) {
        for Said { account, retired, .. } in &settled.packets {
            if let Some((trader, label)) = self.wallet.index_of(*account).zip(*retired) {
                self.outbox.end_retiring(trader, label);
            }
        }
    }

    /// Reports this life's words that a certified seal has been shown to hold.
    pub(crate) fn report_sealed_words(&mut self, out: &mut Out) {
        let mut unsealed = self.speech.unsealed.split_off(&self.next);
        unsealed.retain(|&slot| {
            let Some(table) = self.sealed_table(slot) else { return true };
            for (index, &account) in self.wallet.accounts.iter().enumerate() {
                let own = table.ends(index).filter(|&ends| self.fence.has_sent(slot, index, ends));
                if let Some((LastWord { brakes, .. }, _)) =
                    own.and_then(|ends| self.outbox.tails.open(index, slot, ends))
                {
                    out.push(report(Report::WordSealed { account, slot, brakes }));
                }
            }
            false
        });
        self.speech.unsealed = unsealed;
    }

    /// Whether a slot was sealed and refused, and no relay has shown if it holds the words that this life sent for it.
    pub(crate) fn lacks_sealed_words(&self, slot: Slot) -> bool {
        let refusal = self.inboxes.get(&slot).and_then(|inbox| inbox.verdict.as_ref()?.refusal());
        let was_sealed = refusal.is_some_and(|why| !matches!(why, Refusal::Outage | Refusal::Halted(_)));
        was_sealed && self.speech.unsealed.contains(&slot)
    }

    /// A slot's packets, once a certificate has named them and every account's has been shown.
    fn sealed_table(&self, slot: Slot) -> Option<crate::inbox::View<'_>> {
        let inbox = self.inboxes.get(&slot)?;
        let table = inbox.view(&self.places[Subject::Packets as usize], inbox.packets_root()?);
        (0..self.wallet.accounts.len()).all(|index| table.get(index).is_some()).then_some(table)
    }
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;
    use qm_market::TraderId;
    use qm_primitives::SigningKey;

    use super::*;
    use crate::Config;

    #[test]
    fn a_life_that_is_displaced_and_returns_before_its_first_slot_is_told_of_a_new_turn() {
        let (stage, account) = (Stage::new(|_| {}), Account::Trader(TraderId(0)));
        let (link, accounts) = (SigningKey::from_seed(&[1; 32]).public(), vec![(account, stage.keyring.trader(0))]);
        let config = Config { keeps_words: true, ..Config::default() };
        let (mut client, out) = (Client::new(stage.venue, link, accounts, config, None, [2; 32]).unwrap(), &mut vec![]);
        // The result of slot 3 comes so late that it is cleared only from slot 10.
        client.certify(Slot(3), Slot(10), out);
        client.claim_account(Slot(3));
        client.speech.known = Some((Slot(9), vec![LastWord::default()]));
        assert!(client.take_turn(out));
        client.give_word(account, Slot(9), 7).unwrap();

        client.fence.move_on(Slot(5));
        assert!(!client.take_turn(out) && client.wants_words());
        // A result holds its own packet again.
        client.fence = Default::default();
        assert!(client.take_turn(out) && client.awaits_answer(), "it goes on with the old turn, and says nothing");
    }
}
