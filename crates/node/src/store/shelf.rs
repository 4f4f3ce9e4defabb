//! The files of the reserve. There may be tens of thousands, so each is put where no sweep reads it, until it leaves.

use std::collections::{BTreeMap, BTreeSet};

use qm_primitives::Digest;

use super::{Kind, Label, Store};

#[derive(Default)]
pub(super) struct Shelf {
    /// The files that must be kept, whether or not they are here.
    pub kept: BTreeSet<Digest>,
    /// The tapes among them that have been put away. [The proofs](super::KeptProofs) have a place of their own.
    pub tapes: BTreeMap<Digest, Label>,
}

impl Store {
    /// Keeps a file, whenever it comes, until it is [unshelved](Self::unshelve).
    pub fn shelve(&mut self, digest: Digest) {
        self.shelf.kept.insert(digest);
    }

    /// Leaves a file to the sweeps again.
    pub fn unshelve(&mut self, digest: &Digest) {
        self.shelf.kept.remove(digest);
        self.take_down(digest);
    }

    /// Puts a file back among the rest, until the next sifting at least.
    pub(super) fn take_down(&mut self, digest: &Digest) {
        self.on_disk.extend(self.shelf.tapes.remove_entry(digest));
        self.proofs.take_down(digest);
    }

    pub(super) fn put_tapes_away(&mut self) {
        let is_shelved = |digest: &Digest, it: &mut Label| it.kind == Kind::Tape && self.shelf.kept.contains(digest);
        self.shelf.tapes.extend(self.on_disk.extract_if(.., is_shelved));
    }
}
