//! What a node takes with it to a successor.

use std::io;
use std::sync::Arc;

use qm_ledger::{HiddenState, Ledger};
use qm_primitives::{Words, encode};
use qm_protocol::{Disk, Venue};

use crate::KEYS_PREFIX;
use crate::keys::SPARE_PREFIX;
use crate::store::Label;

/// The files of a predecessor's that a successor's node uses: the last state, the keys that it is under, and the spare
/// keys, which open those if the node was down when they were made.
pub struct Heirlooms(HiddenState);

impl Heirlooms {
    /// Those for this successor.
    pub fn of(venue: &Arc<Venue>) -> Self {
        Self(Ledger::new(venue.clone()).hidden_state().clone())
    }

    /// Names the state.
    pub fn state(&self) -> &HiddenState {
        &self.0
    }

    /// Whether a file is one of them.
    pub fn contains(&self, name: &str) -> bool {
        name.starts_with(SPARE_PREFIX)
            || self.0.tape.is_some_and(|(epoch, _)| name == format!("{KEYS_PREFIX}{}", epoch.0))
            || Label::of_state(&self.0).is_some_and(|label| name == label.file_name())
    }

    /// Other epochs' keys would only open old orders, so they are not even set aside.
    pub fn erase_other_keys(&self, disk: &dyn Disk) -> io::Result<()> {
        disk.list(KEYS_PREFIX)?.iter().filter(|name| !self.contains(name)).try_for_each(|name| disk.remove(name))
    }

    /// Files these words, if they are the state.
    pub fn offer_state(&self, disk: &dyn Disk, words: Option<Words>) -> io::Result<()> {
        let state =
            Label::of_state(&self.0).zip(words).filter(|(label, words)| qm_mpc::hash_words(words) == label.digest);
        state.map_or(Ok(()), |(label, words)| disk.write(&label.file_name(), &encode(&words)))
    }
}
