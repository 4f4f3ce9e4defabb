//! What the ledger remembers of each account's latest packet that was not idle.
//!
//! A packet ends with a row that only its sender can read. A process that starts with old records, or comes back from a cut,
//! learns from it whether another has spoken for the account since. `docs/client.md` says what is in it.

use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use qm_market::{Account, MakerId, Slot, TraderId};
use qm_primitives::{Digest, Pages, Paging};

use crate::{PacketTable, TableLayout, Venue, is_idle};

/// Only a client that is starting is shown one, so pages are long, and their tree is cheap.
const PAGE_BYTES: usize = 512;
const ENTRY_BYTES: usize = 16;
/// No packet begins with this.
const FORGOTTEN: u32 = u32::MAX;

/// What is remembered of one account. Slots are cut to their low 32 bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Remembered {
    /// All its packets have been idle.
    #[default]
    Nothing,
    /// It has said nothing since this slot. What it said before was under an earlier key, or at a venue that kept no words.
    Forgotten(u32),
    /// The lasting part of its packet's last row, and all that it takes to decrypt that.
    Said {
        /// The packet's slot.
        slot: u32,
        /// The packet's first word.
        nonce: u32,
        /// The first two of the row's three.
        word: [u32; 2],
    },
}

/// What is [remembered](Remembered) of every account that there is room for, under a Merkle tree. A clone shares it.
#[derive(Clone)]
pub struct Register {
    traders: u32,
    pages: Arc<Pages>,
}

impl Remembered {
    /// Reads an account's stretch of the register.
    pub fn read(stretch: &[u8; ENTRY_BYTES]) -> Self {
        match std::array::from_fn(|at| u32::from_le_bytes(stretch.as_chunks().0[at])) {
            [0, 0, 0, 0] => Self::Nothing,
            [slot, FORGOTTEN, ..] => Self::Forgotten(slot),
            [slot, nonce, first, second] => Self::Said { slot, nonce, word: [first, second] },
        }
    }

    fn write(self, entry: &mut [u8; ENTRY_BYTES]) {
        let words = match self {
            Self::Nothing => [0; 4],
            Self::Forgotten(slot) => [slot, FORGOTTEN, 0, 0],
            Self::Said { slot, nonce, word: [first, second] } => [slot, nonce, first, second],
        };
        entry.copy_from_slice(words.map(u32::to_le_bytes).as_flattened());
    }
}

impl Register {
    /// The one that a venue starts with. A predecessor of format 3 or earlier has left none.
    pub fn opening(venue: &Venue) -> Self {
        let layout = venue.table_layout();
        let empty = Self::over(layout.traders, vec![0; Self::paging(layout).total_bytes]);
        let Some(estate) = venue.predecessor() else { return empty };
        let accounts = venue.genesis.accounts().map(|(account, _)| account);
        match &estate.since_format_3.last_words {
            Some(left) => empty.with(accounts.map(|account| (account, left.get(account)))),
            None => empty.forgetting(accounts, venue.first_slot()),
        }
    }

    fn over(traders: u32, bytes: Vec<u8>) -> Self {
        Self { traders, pages: Pages::new(bytes, PAGE_BYTES).into() }
    }

    /// How the register of a venue with such tables is cut.
    pub fn paging(layout: TableLayout) -> Paging {
        Paging { page_bytes: PAGE_BYTES, total_bytes: ENTRY_BYTES * layout.accounts() }
    }

    /// Where an account's entry is, if there is room for so many traders.
    pub fn stretch(traders: u32, account: Account) -> Option<Range<usize>> {
        let index = match account {
            Account::Trader(TraderId(id)) => (id < traders).then_some(id as usize)?,
            Account::Maker(MakerId(id)) => traders as usize + usize::from(id),
        };
        Some(index * ENTRY_BYTES..(index + 1) * ENTRY_BYTES)
    }

    /// One account's entry.
    pub fn get(&self, account: Account) -> Remembered {
        let stretch = Self::stretch(self.traders, account).and_then(|stretch| self.pages.bytes().get(stretch));
        stretch.and_then(<[u8]>::first_chunk).map(Remembered::read).unwrap_or_default()
    }

    /// The register after a slot's seal. Whatever the slot holds, the accounts that are `rekeyed` have their words forgotten.
    #[must_use]
    pub fn after(&self, slot: Slot, packets: &PacketTable, rekeyed: impl Iterator<Item = Account>) -> Self {
        let said = packets.ends().filter(|&(_, [first, _])| !is_idle(first)).map(|(account, [first, last])| {
            (account, Remembered::Said { slot: slot.0 as u32, nonce: first[0], word: [last[0], last[1]] })
        });
        self.with(said.chain(rekeyed.map(|account| (account, Remembered::Forgotten(slot.next().0 as u32)))))
    }

    /// The register without what these accounts have said before this slot.
    #[must_use]
    pub fn forgetting(&self, accounts: impl IntoIterator<Item = Account>, before: Slot) -> Self {
        self.with(accounts.into_iter().map(|account| (account, Remembered::Forgotten(before.0 as u32))))
    }

    fn with(&self, changes: impl Iterator<Item = (Account, Remembered)>) -> Self {
        let mut bytes = self.pages.bytes().to_vec();
        changes.for_each(|(account, remembered)| {
            let stretch = Self::stretch(self.traders, account).and_then(|stretch| bytes.get_mut(stretch));
            stretch.and_then(<[u8]>::first_chunk_mut).into_iter().for_each(|entry| remembered.write(entry));
        });
        Self::over(self.traders, bytes)
    }

    /// The Merkle root.
    pub fn root(&self) -> Digest {
        self.pages.root()
    }

    /// The register under its tree, out of which each account is shown its entry.
    pub fn pages(&self) -> Arc<Pages> {
        self.pages.clone()
    }
}

impl PartialEq for Register {
    fn eq(&self, other: &Self) -> bool {
        (self.traders, self.pages.bytes()) == (other.traders, other.pages.bytes())
    }
}

impl Eq for Register {}

impl fmt::Debug for Register {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[last words {}]", self.root())
    }
}

impl BorshSerialize for Register {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.traders, self.pages.bytes()).serialize(writer)
    }
}

impl BorshDeserialize for Register {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        BorshDeserialize::deserialize_reader(reader).map(|(traders, bytes)| Self::over(traders, bytes))
    }
}
