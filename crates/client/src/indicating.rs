//! Publishing makers' [indications](Indication). They go with the packets, in slots that follow from the maker's number.

use std::collections::BTreeMap;

use qm_market::{Account, MakerId, Slot};
use qm_protocol::{Indicated, Indication, LedgerMessage, Message, Transaction};

use crate::{Client, Declined, Out};

#[derive(Default)]
pub(crate) struct Indicating {
    /// By the maker's place in the wallet.
    own: BTreeMap<usize, (MakerId, Vec<Indicated>)>,
    /// The height of the last header whose page has been reported.
    pub heard: u64,
}

impl Client {
    pub(crate) fn indicate(&mut self, maker: MakerId, rungs: Vec<Indicated>) -> Result<(), Declined> {
        let index = self.wallet.index_of(Account::Maker(maker)).ok_or(Declined::NotOurs)?;
        let books = self.venue.genesis.limits.book_count();
        if rungs.len() != books {
            return Err(qm_market::QuoteError::Count { books }.into());
        }
        self.indicating.own.insert(index, (maker, rungs));
        Ok(())
    }

    pub(crate) fn send_indications(&self, slot: Slot, out: &mut Out) {
        for (&index, (maker, rungs)) in &self.indicating.own {
            if (slot.0 + u64::from(maker.0)).is_multiple_of(self.venue.genesis.indication_period()) {
                let indication = Indication { maker: *maker, slot, rungs: rungs.clone() };
                let signed = self.wallet.secrets[index].identity.sign(&self.venue.id, indication);
                self.to_relays(Message::Ledger(LedgerMessage::Submit(Transaction::Indication(signed))), out);
            }
        }
    }
}
