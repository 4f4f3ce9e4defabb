//! What a node takes with it to a successor.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use qm_ledger::{EpochRecord, HiddenState, Ledger};
use qm_market::Slot;
use qm_mpc::{PairSet, Purpose, Reveal};
use qm_primitives::{NodeId, Words, encode};
use qm_protocol::estate::Estate;
use qm_protocol::{Disk, Epoch, Secrets, Venue};

use crate::KEYS_PREFIX;
use crate::keys::{SPARE_PREFIX, keys_on_disk, remove_agreed};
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
        disk.list(KEYS_PREFIX)?.iter().filter(|name| !self.contains(name)).try_for_each(|name| disk.erase(name))?;
        remove_agreed(disk, |_| true)
    }

    /// Files these words, if they are the state.
    pub fn offer_state(&self, disk: &dyn Disk, words: &Words) -> io::Result<()> {
        let label = Label::of_state(&self.0).filter(|label| qm_mpc::hash_words(words) == label.digest);
        label.map_or(Ok(()), |label| disk.write(&label.file_name(), &encode(words)))
    }
}

/// An operator's release keys for the results that a venue never released, as far as its disk gives them. The estate must be
/// true, as those of a result that is not final could give an order away.
pub fn late_releases(estate: &Estate, secrets: &Secrets, disk: &dyn Disk) -> io::Result<BTreeMap<Slot, Reveal>> {
    let (own, mut releases) = (secrets.identity.public(), BTreeMap::new());
    let has_had = |seat: &NodeId| estate.epochs.iter().any(|keys| keys.nodes[seat.index()].endpoint.key == own);
    for (result, _) in estate.unreleased() {
        let Some((seat, keys)) = NodeId::all().find(has_had).zip(estate.epoch(result.epoch)) else { continue };
        let left = estate.since_format_1.left_keys.get(&(Epoch(keys.epoch), seat));
        let keys = keys_on_disk(&EpochRecord::of_estate(keys), left, (seat, secrets), disk)?;
        releases.extend(keys.map(|keys| (result.slot, keys.reveal(Purpose::Nonce(result.tape), PairSet::ALL))));
    }
    Ok(releases)
}
