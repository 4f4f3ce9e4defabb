//! Reading a triple's parts, which travel under locks.

use std::collections::BTreeMap;

use qm_mpc::local::Wiretap;
use qm_protocol::Message;

/// A [`Wiretap`] on each of some streams of messages.
pub(crate) struct Taps<Stream>(BTreeMap<Stream, Wiretap>);

impl<Stream> Default for Taps<Stream> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Stream: Ord> Taps<Stream> {
    /// What takes the place of a stream's next message, if that is about a lock.
    pub fn pass(&mut self, stream: Stream, message: &Message) -> Option<Vec<Message>> {
        let Message::Work(slot, work @ qm_mpc::Message::Lock(..)) = message else { return None };
        let opened = self.0.entry(stream).or_default().pass(work.clone());
        Some(opened.into_iter().map(|work| Message::Work(*slot, work)).collect())
    }
}
