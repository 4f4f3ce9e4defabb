//! The ledger's state, as a checkpoint has it.
//!
//! A deep reserve is megabytes that seldom change. So it comes in pages, which one checkpoint shares with the next, and
//! each of which is encoded and hashed once.

use std::io;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use qm_primitives::Digest;

/// The ledger's whole state, encoded.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EncodedState {
    /// All but the reserve.
    pub main: Vec<u8>,
    /// The reserve.
    pub pages: Vec<Arc<EncodedPage>>,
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
        Digest::of("quillmark checkpoint", &(&self.main, pages))
    }

    /// About how long its encoding is.
    pub fn bytes(&self) -> usize {
        self.main.len() + self.pages.iter().map(|page| page.bytes.len()).sum::<usize>()
    }
}

impl From<Vec<u8>> for EncodedState {
    fn from(main: Vec<u8>) -> Self {
        Self { main, pages: Vec::new() }
    }
}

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
