//! Between one account's secrets and the masked words that the venue sees.

use p3_field::PrimeField32;
use qm_market::{Account, Holding, Order, Outcome, Report, Slot};
use qm_mpc::{PartyKeys, Revealed};
use qm_primitives::Word;
use qm_proof::SlotCommitments;
use qm_protocol::{PacketWords, Venue};

pub(crate) const PACKET_WORDS: usize = 3;

pub(crate) fn encode(_order: Option<Order>, _salt: u64) -> [Word; PACKET_WORDS] {
    todo!()
}

pub(crate) fn padded(plain: &[Word], pad: &[Word]) -> PacketWords {
    std::array::from_fn(|i| (plain[i] + pad[i]).as_canonical_u32())
}

pub(crate) fn order(_words: PacketWords, _keys: &PartyKeys, _slot: Slot) -> Option<Order> {
    todo!()
}

pub(crate) fn trader_outcome(
    _: &Venue,
    _: Slot,
    _: &[u8],
    _: &PartyKeys,
    _: &Revealed,
) -> (Outcome, Option<(Holding, u64)>) {
    todo!()
}

pub(crate) fn maker_outcome(
    _: &Venue,
    _: Slot,
    _: &[u8],
    _: &PartyKeys,
    _: &Revealed,
) -> (Report, Option<(Holding, u64)>) {
    todo!()
}

pub(crate) struct FingerprintCheck;

impl FingerprintCheck {
    pub fn new(_: &Venue, _: Slot, _: &SlotCommitments, _: &Revealed) -> Self {
        todo!()
    }

    pub fn holds(&self, _: Account, _: &PartyKeys, _: &[u8]) -> bool {
        todo!()
    }
}
