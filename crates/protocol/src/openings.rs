//! How an account is shown its own part of a slot: its packet, its outcome, its fingerprint and its last word.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, Slot};
use qm_primitives::{Digest, Pages, Paging};
use qm_proof::Fingerprint;

use crate::{OUTCOME_PAGE_BYTES, Register, Venue};

const WORD_BYTES: usize = size_of::<u32>();

/// A string in which each account has a stretch, and whose Merkle root is signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    /// A [`PacketTable`](crate::PacketTable). Its root is in a receipt, or in the verdict.
    Packets,
    /// The masked outcomes. Their root is in the verdict.
    Outcomes,
    /// The fingerprints. Their root is in the proof's bulletin.
    Fingerprints,
    /// The [`Register`] after the slot's seal. Its root is in the seal's bulletin.
    Words,
}

/// Some accounts' stretches of one string, with their paths.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Openings {
    /// The slot.
    pub slot: Slot,
    /// What is shown.
    pub subject: Subject,
    /// Where the paths lead. It means nothing until a signature is seen on it.
    pub root: Digest,
    /// In order.
    pub accounts: Vec<Account>,
    /// The openings of their [joined](Paging::join) stretches, end to end.
    pub bytes: Vec<u8>,
}

impl Subject {
    /// All four, in the order of their discriminants.
    pub const ALL: [Self; 4] = [Self::Packets, Self::Outcomes, Self::Fingerprints, Self::Words];

    /// How the string is cut into pages.
    pub fn paging(self, venue: &Venue) -> Paging {
        match self {
            Self::Packets => venue.table_layout().paging(),
            Self::Outcomes => {
                Paging { page_bytes: OUTCOME_PAGE_BYTES, total_bytes: WORD_BYTES * venue.matching.outcomes_len() }
            }
            Self::Fingerprints => Fingerprint::paging(venue.matching.parties()),
            Self::Words => Register::paging(venue.table_layout()),
        }
    }

    /// Where an account's part is. An account that there is no room for has nothing.
    pub fn stretch(self, venue: &Venue, account: Account) -> Option<Range<usize>> {
        match self {
            _ if !venue.has_room_for(account) => None,
            Self::Packets => venue.table_layout().stretch(account),
            Self::Outcomes => {
                let words = venue.matching.outcome_range(venue.matching.party(account));
                Some(WORD_BYTES * words.start..WORD_BYTES * words.end)
            }
            Self::Fingerprints => Some(Fingerprint::stretch(venue.matching.party(account))),
            Self::Words => Register::stretch(venue.genesis.shape.traders, account),
        }
    }
}

impl Openings {
    /// Cuts the accounts' openings out of `pages`, which must be paged as `subject` is at this venue.
    pub fn cut(
        venue: &Venue,
        slot: Slot,
        subject: Subject,
        pages: &Pages,
        accounts: impl IntoIterator<Item = Account>,
    ) -> Self {
        let placed = |account| Some((account, subject.stretch(venue, account)?));
        let (accounts, stretches): (Vec<_>, Vec<_>) = accounts.into_iter().filter_map(placed).unzip();
        let (paging, mut bytes) = (pages.paging(), Vec::new());
        let joined = paging.join(stretches);
        bytes.reserve(joined.iter().map(|(stretch, _)| paging.opening_bytes(stretch)).sum());
        joined.iter().for_each(|(stretch, _)| pages.open(stretch, &mut bytes));
        Self { slot, subject, root: pages.root(), accounts, bytes }
    }
}

impl Venue {
    fn has_room_for(&self, account: Account) -> bool {
        match account {
            Account::Trader(trader) => trader.0 < self.genesis.shape.traders,
            Account::Maker(maker) => maker.0 < self.genesis.shape.makers,
        }
    }
}
