//! The ledger's state, as a checkpoint has it.
//!
//! A deep reserve is megabytes that seldom change. So it comes in pages, which one checkpoint shares with the next, and
//! each of which is encoded and hashed once.
//!
//! Each unproved slot has megabytes of packets and outcomes, in several places. Those **bodies** are held once, apart, and
//! count by the roots that the ledger has already. So to take a checkpoint is neither to copy nor to hash them.

use std::io;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::{Digest, Words, encode};

use crate::{Body, PacketTable, outcome_pages};

/// The ledger's whole state, encoded.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EncodedState {
    /// All but the reserve and the bodies.
    pub main: Vec<u8>,
    /// The reserve.
    pub pages: Vec<Arc<EncodedPage>>,
    /// The tables and outcomes.
    pub bodies: Vec<RootedBody>,
}

/// A body, and its root if that is known.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RootedBody {
    body: Body,
    #[borsh(skip)]
    root: OnceLock<Digest>,
}

/// Some items of the reserve.
#[derive(Clone, Debug, BorshSerialize)]
pub struct EncodedPage {
    bytes: Vec<u8>,
    #[borsh(skip)]
    digest: OnceLock<Digest>,
}

impl EncodedState {
    /// What a header's checkpoint is, for this state.
    pub fn digest(&self) -> Digest {
        let pages = Vec::from_iter(self.pages.iter().map(|page| page.digest()));
        let bodies = Vec::from_iter(self.bodies.iter().map(RootedBody::name));
        Digest::of("quillmark checkpoint", &(&self.main, pages, bodies))
    }

    /// About how long its encoding is.
    pub fn bytes(&self) -> usize {
        let pages = self.pages.iter().map(|page| page.bytes.len());
        self.main.len() + pages.chain(self.bodies.iter().map(RootedBody::bytes)).sum::<usize>()
    }
}

impl From<Vec<u8>> for EncodedState {
    fn from(main: Vec<u8>) -> Self {
        Self { main, ..Self::default() }
    }
}

impl RootedBody {
    /// A table keeps its own root.
    pub fn table(table: Arc<PacketTable>) -> Self {
        Self { body: Body::Table(table), root: OnceLock::new() }
    }

    /// Outcomes that have been checked against this root.
    pub fn outcomes(outcomes: Words, root: Digest) -> Self {
        Self { body: Body::Outcomes(outcomes), root: root.into() }
    }

    /// The table or the outcomes.
    pub fn body(&self) -> &Body {
        &self.body
    }

    /// What no other body has. A root alone leaves a table's layout open, and how many zeros end the outcomes.
    pub fn name(&self) -> (Digest, Vec<u8>) {
        match &self.body {
            Body::Table(table) => (table.root(), encode(&(0_u8, table.layout()))),
            Body::Outcomes(words) => {
                let root = self.root.get_or_init(|| outcome_pages(words).root());
                (*root, encode(&(1_u8, words.len() as u64)))
            }
        }
    }

    fn bytes(&self) -> usize {
        match &self.body {
            Body::Table(table) => table.layout().paging().total_bytes,
            Body::Outcomes(words) => size_of_val(&words[..]),
        }
    }
}

impl PartialEq for RootedBody {
    fn eq(&self, other: &Self) -> bool {
        self.body == other.body
    }
}

impl Eq for RootedBody {}

impl EncodedPage {
    /// The items' encoding.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    fn digest(&self) -> Digest {
        *self.digest.get_or_init(|| Digest::of("quillmark page of the reserve", &self.bytes))
    }
}

impl From<Vec<u8>> for EncodedPage {
    fn from(bytes: Vec<u8>) -> Self {
        Self { bytes, digest: OnceLock::new() }
    }
}

/// No item is as short as this type, so a list of empty pages cannot swell as it is read.
impl BorshDeserialize for EncodedPage {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = Vec::deserialize_reader(reader)?;
        (bytes.len() >= 2 * size_of::<Self>()).then(|| bytes.into()).ok_or_else(|| io::ErrorKind::InvalidData.into())
    }
}

impl PartialEq for EncodedPage {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for EncodedPage {}
