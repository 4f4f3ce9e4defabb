//! A trader's ids that have ended, and that no result holds yet. The desk says which those are.

use qm_client::Label;
use qm_store::{Shelf, StoreError};
use serde::{Deserialize, Serialize};

use super::{Line, Said};

/// The folder has no copy of more than this many.
const MOST_COPIED: usize = 1024;

/// With no name, oldest first.
pub const OWED: Shelf<Label> = Shelf::new("owed ids");

/// The folder's copy.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Owed {
    pub said: Said,
    pub labels: Vec<Label>,
}

impl Owed {
    /// As they are on disk. Records that have never owed an id need none.
    pub fn of(line: &Line) -> Result<Option<Self>, StoreError> {
        let said = line.stored().said.clone();
        if said.owed.end == 0 || said.owed.end - said.owed.start > MOST_COPIED as u64 {
            return Ok(None);
        }
        let rows = OWED.range(&line.store, "", said.owed.start..=u64::MAX, MOST_COPIED)?;
        Ok(Some(Self { said, labels: rows.into_iter().map(|(_, label)| label).collect() }))
    }
}
