use std::collections::BTreeMap;

use crate::{JobId, Locking, Message, Shut};

/// Shows what one node sends as it would be with no locks: each part in the clear, once the node has heard that all are
/// ready. It is for those who watch or rewrite messages, and holds nothing that the receivers do not.
#[derive(Debug, Default)]
pub struct Wiretap(BTreeMap<(JobId, u32), Vec<Shut>>);

impl Wiretap {
    /// What takes the place of the node's next message.
    pub fn pass(&mut self, message: Message) -> Vec<Message> {
        match message {
            Message::Lock(job, round, Locking::Shut(shut)) => {
                self.0.entry((job, round)).or_default().push(shut);
                Vec::new()
            }
            Message::Lock(job, round, Locking::Open(opener)) => {
                self.0.remove(&(job, round)).into_iter().flatten().filter_map(|shut| shut.open(&opener)).collect()
            }
            message => vec![message],
        }
    }
}
