//! Each packet's last row: its account's [`LastWord`], and what the flag lacks of its [`Label`].
//!
//! The row is under no pad, as the ledger keeps it for longer than any epoch's keys. It is encrypted under the account's own
//! key, with the slot and the packet's first word for a nonce. So it is new in each slot, whatever it says. Two lives can send for
//! one slot, but then one of the packets is idle, and an idle packet's row is random.

use qm_market::Slot;
use qm_primitives::Digest;
use qm_protocol::{PacketWords, Remembered, is_idle, mark_idle};
use zeroize::Zeroizing;

use crate::keys::Wallet;
use crate::{Label, LastWord};

pub(crate) struct Tails {
    /// By account. They come from the accounts' keys, so they outlast every disk, epoch and venue.
    keys: Zeroizing<Vec<[u8; 32]>>,
    /// Is behind the rows of idle packets. It is never stored, so no two lives send the same.
    idle_key: Digest,
    /// What each account's next packet says.
    pub words: Vec<LastWord>,
}

fn stream(key: &[u8; 32], first: u32, second: u32) -> PacketWords {
    let hash = blake3::keyed_hash(key, [first, second].map(u32::to_le_bytes).as_flattened());
    std::array::from_fn(|at| u32::from_le_bytes(hash.as_bytes().as_chunks().0[at]))
}

fn xor(words: PacketWords, stream: PacketWords) -> PacketWords {
    std::array::from_fn(|at| words[at] ^ stream[at])
}

/// The last slot that has these low bits, and is no later than the one after `slot`.
fn before(slot: Slot, low: u32) -> Slot {
    let next = slot.0.saturating_add(1);
    Slot(next.saturating_sub((next as u32).wrapping_sub(low).into()))
}

impl Tails {
    pub fn new(wallet: &Wallet, entropy: &[u8; 32]) -> Self {
        let keys = wallet.secrets.iter().map(|secrets| Digest::of("quillmark client word key", secrets.seed()).0);
        Self {
            keys: Zeroizing::new(keys.collect()),
            idle_key: Digest::of("quillmark client idle rows", entropy),
            words: vec![LastWord::default(); wallet.accounts.len()],
        }
    }

    /// Takes note of whether an account's packet for this slot has anything to tell. No branch depends on that.
    pub fn note(&mut self, index: usize, slot: Slot, tells: bool) {
        let Slot(told_before) = &mut self.words[index].told_before;
        *told_before = (*told_before).max(u64::from(std::hint::black_box(tells)) * slot.next().0);
    }

    /// The first and the last row that go for the account with this index, given the first as its pad has left it.
    pub fn close(&self, index: usize, slot: Slot, first: PacketWords, label: Label, is_idle: bool) -> [PacketWords; 2] {
        if is_idle {
            return [mark_idle(first), stream(&self.idle_key.0, slot.0 as u32, index as u32)];
        }
        let LastWord { brakes, told_before } = self.words[index];
        [first, xor([brakes, told_before.0 as u32, label.rest()], stream(&self.keys[index], slot.0 as u32, first[0]))]
    }

    /// The reverse: the word, and the rest of the label. An idle packet has neither.
    pub fn open(&self, index: usize, slot: Slot, [first, last]: [PacketWords; 2]) -> Option<(LastWord, u32)> {
        let [brakes, told, rest] = xor(last, stream(&self.keys[index], slot.0 as u32, first[0]));
        (!is_idle(first)).then_some((LastWord { brakes, told_before: before(slot, told) }, rest))
    }

    /// The word in the account's entry of the ledger's register, as of a slot.
    pub fn read(&self, index: usize, as_of: Slot, remembered: Remembered) -> LastWord {
        let [brakes, told, _] = match remembered {
            Remembered::Nothing => return LastWord::default(),
            Remembered::Forgotten(slot) => [LastWord::FORGOTTEN, slot, 0],
            Remembered::Said { slot, nonce, word: [a, b] } => xor([a, b, 0], stream(&self.keys[index], slot, nonce)),
        };
        LastWord { brakes, told_before: before(as_of, told) }
    }
}

#[cfg(test)]
mod tests {
    use qm_market::{Account, TraderId};
    use qm_protocol::Secrets;

    use super::*;

    /// A successor's daemon reads the word that its earlier release left.
    #[test]
    fn a_row_is_made_as_it_always_was_and_is_read_back_when_slots_have_outgrown_32_bits() {
        let wallet = Wallet::new(vec![(Account::Trader(TraderId(6)), Secrets::from_seed(&[1; 32]))]);
        let (mut tails, label, first) = (Tails::new(&wallet, &[2; 32]), Label::of("2027-0001").with_mark(5), [3, 4, 5]);
        for slot in [Slot(9), Slot((1 << 32) + 9)] {
            tails.words[0].brakes = 8;
            tails.note(0, Slot(slot.0 - 2), true);
            let word = LastWord { brakes: 8, told_before: Slot(slot.0 - 1) };
            let [_, last] = tails.close(0, slot, first, label, false);
            assert_eq!((label.bits(), last), (98526793629, [39643389, 3713271201, 1379920487]));
            assert_eq!(tails.open(0, slot, [first, last]), Some((word, label.rest())));
            let remembered = Remembered::Said { slot: 9, nonce: first[0], word: [last[0], last[1]] };
            assert_eq!(tails.read(0, Slot(slot.0 + 1_000_000), remembered), word);
        }
    }
}
