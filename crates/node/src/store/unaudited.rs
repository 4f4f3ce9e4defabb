//! The states that await an auditor. A node keeps each until two archives have it, and fetches any that it lacks and they
//! do. So no change of disks loses one.

use std::collections::BTreeSet;

use qm_mpc::JobId;
use qm_primitives::Digest;

use super::{Kind, Label, Store};
use crate::context::Context;

#[derive(Default)]
pub(super) struct Unaudited {
    /// Those that this node has no need to keep.
    archived: BTreeSet<Digest>,
    /// The overdue ones that it should have, and lacked when it last looked. The oldest is first.
    lacking: Vec<Label>,
}

impl Store {
    /// Goes through them. There may be thousands, so this is not for every pass.
    pub(super) fn review_unaudited(&mut self, cx: &Context) {
        let archived_before = self.proofs.archived.states_before();
        let (archived, own): (Vec<_>, Vec<_>) =
            cx.ledger.overdue_states().into_iter().partition(|state| state.parent_of < archived_before);
        let labels = own.iter().map(|state| Label { kind: Kind::State, number: state.tape.0, digest: state.digest });
        self.unaudited = Unaudited {
            archived: archived.iter().map(|state| state.digest).collect(),
            lacking: labels.filter(|label| !self.is_on_disk(&label.digest)).collect(),
        };
    }

    /// Those that are still to be fetched, oldest first.
    pub fn lacking_unaudited(&self) -> impl Iterator<Item = Label> {
        self.unaudited.lacking.iter().copied().filter(|label| !self.is_on_disk(&label.digest))
    }
}

impl Unaudited {
    /// Whether a halt could go back to this state, and it is for this node to keep.
    pub fn is_kept(&self, cx: &Context, state: &Label) -> bool {
        let tape = JobId(state.number);
        if self.archived.contains(&state.digest) {
            cx.ledger.has_recent_state(tape)
        } else {
            cx.ledger.keeps_state(tape)
        }
    }
}
