//! The bulky things that a node holds: states, tapes, the words of runs, and proofs. None of them is secret.
//!
//! A duty asks for one by its [`Label`], which has the hash that the ledger knows it by. If it is not in memory the
//! store reads it from disk, and failing that fetches it from a peer. Wherever it comes from, it is checked against
//! that hash, so an old, empty or damaged disk costs only time.

mod checkup;
mod goods;
mod proofs;
mod search;
mod serve;
mod shelf;
mod unaudited;
mod whole;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

pub(crate) use goods::{Goods, Kind, Label, Portion};
use proofs::KeptProofs;
use qm_mpc::{JobId, Part, RunWords};
use qm_primitives::{ClockStep, Digest, NodeId, Signature};
use qm_protocol::{Disk, Keeping, Peer, Urgency, ValidatorId};
use search::Search;

use crate::chore::Later;
use crate::context::Context;
use crate::memory::Scale;

/// The disk may have thousands of tapes, proofs and unaudited states, so those are looked through once in this many blocks.
const SIFTING_BLOCKS: u64 = 16;

#[derive(Default)]
pub(crate) struct Store {
    in_memory: BTreeMap<Digest, (Label, Goods)>,
    on_disk: BTreeMap<Digest, Label>,
    /// Those of them that must not be pruned yet.
    held: Option<BTreeSet<Digest>>,
    /// The height at which tapes and proofs were last looked through.
    sifted: u64,
    /// They are on disk too.
    pub proofs: KeptProofs,
    /// A proof's new label, and whether there was a good file to copy to it.
    renewing: Option<(Label, Later<bool>)>,
    writing: BTreeMap<Digest, (Label, Later<()>)>,
    searches: BTreeMap<Digest, Search>,
    /// What has been asked for since the last sweep.
    wanted: BTreeSet<Digest>,
    /// The tapes whose goods this node's own workers are about to make, so that they are not fetched.
    expected: BTreeSet<JobId>,
    /// The validators that have said that a state, which is in memory here, is on their disks.
    kept_by: BTreeMap<Digest, BTreeSet<ValidatorId>>,
    /// The named archives that have called.
    pub archives: BTreeSet<Peer>,
    unaudited: unaudited::Unaudited,
    serving: serve::Serving,
    checkup: checkup::Checkup,
    shelf: shelf::Shelf,
    completion: whole::Completion,
}

impl Store {
    pub fn clock_set(&mut self, step: ClockStep) {
        let searches = self.searches.values_mut().chain(self.completion.search());
        searches.for_each(|search| search.fetching.clock_set(step));
        self.serving.clock_set(step);
    }

    /// Takes stock of the disk.
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        let labels = disk.list("")?.into_iter().filter_map(|name| Label::from_file_name(&name));
        let mut store = Self::default();
        labels.for_each(|label| store.file(label));
        Ok(store)
    }

    fn file(&mut self, label: Label) {
        if label.kind == Kind::Proof {
            self.proofs.insert(label);
        } else {
            self.on_disk.insert(label.digest, label);
        }
    }

    fn filed(&self, digest: &Digest) -> Option<&Label> {
        self.on_disk.get(digest).or_else(|| self.shelf.tapes.get(digest)).or_else(|| self.proofs.get(digest))
    }

    /// The goods, if they are in memory. If not, they are looked for as long as each pass asks again.
    pub fn need(&mut self, cx: &mut Context, label: Label) -> Option<Goods> {
        self.wanted.insert(label.digest);
        if !self.in_memory.contains_key(&label.digest) && !self.expected.contains(&JobId(label.number)) {
            self.search(cx, label);
        }
        self.in_memory.get(&label.digest).map(|(_, goods)| goods.clone())
    }

    /// The records of a job that are on the disk, once all have been read: an earlier life's, or those of its crew.
    pub fn records_of(&mut self, cx: &mut Context, job: JobId) -> Option<Vec<Vec<Part>>> {
        let kept = self.on_disk.values().filter(|label| (label.kind, label.number) == (Kind::Record, job.0));
        let read = Vec::from_iter(Vec::from_iter(kept.copied()).into_iter().map(|label| self.need(cx, label)));
        read.into_iter()
            .map(|goods| if let Goods::Record(parts) = goods? { Some(parts.to_vec()) } else { None })
            .collect()
    }

    /// Puts off looking for what belongs to these tapes.
    pub fn expect(&mut self, tapes: BTreeSet<JobId>) {
        self.expected = tapes;
    }

    fn search(&mut self, cx: &mut Context, label: Label) {
        if cx.is_disk_stuck() && !self.is_seeking(&label.digest) {
            return;
        }
        self.take_down(&label.digest);
        let on_disk = self.on_disk.contains_key(&label.digest);
        let search = self.searches.entry(label.digest).or_insert_with(|| Search::new(cx, label, on_disk));
        let found = search.advance(cx, &self.archives);
        if !search.is_on_disk() {
            self.on_disk.remove(&label.digest);
        }
        if let Some(goods) = found {
            self.searches.remove(&label.digest);
            self.put(cx, label, goods, Urgency::Background);
        }
    }

    /// Takes goods into memory, and starts to write them if they are of a kind that is kept on disk.
    pub fn put(&mut self, cx: &mut Context, mut label: Label, goods: Goods, urgency: Urgency) {
        if label.kind == Kind::Proof {
            // It ages from now, however late it has come.
            label.number = cx.ledger.next_seal().0;
        }
        let digest = label.digest;
        if label.kind.is_durable() && self.filed(&digest).is_none() && !self.writing.contains_key(&digest) {
            if !goods.have(Portion::Spared(cx.seat)) {
                self.completion.note(cx, label);
            }
            let (disk, goods) = (cx.own.disk.clone(), goods.clone());
            let write = move || disk.write(&label.file_name(), &goods.encode());
            self.writing.insert(digest, (label, cx.disk_chore(urgency, write)));
        }
        self.wanted.insert(digest);
        self.in_memory.insert(digest, (label, goods));
    }

    /// Starts to write the state that a run is making, so that its vote waits only for the rest.
    pub fn begin_state(&self, cx: &mut Context, words: RunWords) {
        let own = cx.own.clone();
        cx.disk_chore(Urgency::Now, move || own.disk.write_ahead(goods::state_head(&own.venue, &words)));
    }

    /// Whether the goods would survive a power cut.
    pub fn is_on_disk(&self, digest: &Digest) -> bool {
        self.filed(digest).is_some() || self.writing.get(digest).is_some_and(|(_, write)| write.get().is_some())
    }

    /// Takes validators' signed word that they have a state on their disks.
    pub fn on_kept(&mut self, cx: &Context, digest: Digest, keepers: &BTreeMap<ValidatorId, Signature>) {
        if !self.in_memory.contains_key(&digest) {
            return;
        }
        let (venue, kept_by) = (&cx.own.venue, self.kept_by.entry(digest).or_default());
        for (&id, signature) in keepers {
            let validator = venue.genesis.validators.get(usize::from(id.0)).filter(|_| !kept_by.contains(&id));
            if validator.is_some_and(|it| it.key.verify(&venue.id, &Keeping(digest), signature).is_ok()) {
                kept_by.insert(id);
            }
        }
    }

    /// Whether a state would survive the loss of every node's disk: a quorum of validators has it.
    pub fn is_with_validators(&self, cx: &Context, digest: &Digest) -> bool {
        self.kept_by.get(digest).is_some_and(|validators| validators.len() >= cx.own.venue.quorum())
    }

    /// Whether the goods are here, in memory or on disk.
    pub fn has(&self, digest: &Digest) -> bool {
        self.in_memory.contains_key(digest) || self.filed(digest).is_some()
    }

    /// About how much memory the goods take. One that is being written is there twice.
    pub fn bytes_in_memory(&self, scale: &Scale) -> u64 {
        let bytes = |(label, goods): &(Label, Goods)| {
            let once = if let Goods::Proof(proof) = goods { proof.len() as u64 } else { 4 * label.kind.words(scale) };
            once * if self.writing.contains_key(&label.digest) { 2 } else { 1 }
        };
        self.in_memory.values().map(bytes).sum()
    }

    /// Whether the goods are being read or fetched. That is given up unless each pass asks for them again.
    pub fn is_seeking(&self, digest: &Digest) -> bool {
        self.searches.contains_key(digest)
    }

    /// Whether every peer has been asked for the goods in vain.
    pub fn is_lost(&self, digest: &Digest) -> bool {
        self.searches.get(digest).is_some_and(|search| search.fetching.has_asked_all())
    }

    /// Takes a peer's answer to a fetch. One that was not asked for is dropped.
    pub fn on_fetched(&mut self, cx: &mut Context, from: Peer, digest: Digest, bytes: Option<Arc<Vec<u8>>>) {
        for search in self.searches.get_mut(&digest).into_iter().chain(self.completion.search_for(&digest)) {
            search.on_answer(cx, from, bytes.clone());
        }
    }

    /// Takes what a peer has sent unasked, for goods that are not on the disk. They must then be [needed](Self::need).
    pub fn offer(&mut self, cx: &mut Context, label: Label, from: NodeId, bytes: Arc<Vec<u8>>) {
        self.searches.entry(label.digest).or_insert_with(|| Search::new(cx, label, false)).check(
            cx,
            Peer::Node(from),
            bytes,
        );
    }

    /// Files again, one at a time, those of the `live` proofs that are more than `slots` old. A proof's age is in the
    /// name of its file, so that a restart agrees.
    pub fn renew_proofs(&mut self, cx: &mut Context, slots: u64, live: impl Iterator<Item = Digest>) {
        if let Some((label, is_copied)) = &self.renewing {
            match is_copied.get() {
                None => return,
                Some(true) => self.proofs.insert(*label),
                Some(false) => self.proofs.forget(&label.digest),
            }
        }
        self.renewing = self.proofs.oldest(slots, live).map(|old| {
            let (own, new) = (cx.own.clone(), Label { number: cx.ledger.next_seal().0.max(old.number + 1), ..old });
            let copy = move || {
                let proof = own.disk.read(&old.file_name())?.and_then(|bytes| old.check(&own.venue, Arc::new(bytes)));
                proof.map_or(Ok(false), |proof| own.disk.write(&new.file_name(), &proof.encode()).map(|()| true))
            };
            (new, cx.disk_chore(Urgency::Background, copy))
        });
    }

    /// For as long as this is asked, the files that were on disk when it first was are not pruned, but for proofs.
    pub fn hold_files(&mut self, holds: bool) {
        let files = self.on_disk.keys().chain(self.shelf.tapes.keys());
        self.held = holds.then(|| self.held.take().unwrap_or_else(|| files.copied().collect()));
    }

    /// Ends a pass. Memory keeps what was asked for, and the states and words that are `live`. The disk keeps all
    /// that is `live`, the states that the venue may yet go back to, and the proofs of `proof_slots` slots.
    pub fn sweep(&mut self, cx: &mut Context, proof_slots: u64, live: impl Fn(&Label) -> bool) {
        let written = self.writing.extract_if(.., |_, (_, write)| write.get().is_some());
        Vec::from_iter(written).into_iter().for_each(|(_, (label, _))| self.file(label));

        let wanted = std::mem::take(&mut self.wanted);
        self.searches.retain(|digest, _| wanted.contains(digest));
        let is_spare = |digest: &Digest, (label, _): &mut (Label, Goods)| {
            let is_soon_needed = matches!(label.kind, Kind::State | Kind::Words) && live(label);
            !wanted.contains(digest) && !is_soon_needed && !self.writing.contains_key(digest)
        };
        let spare = Vec::from_iter(self.in_memory.extract_if(.., is_spare));
        self.kept_by.retain(|digest, _| self.in_memory.contains_key(digest));
        if cx.is_disk_stuck() {
            if !spare.is_empty() {
                cx.chore(Urgency::Background, move || drop(spare));
            }
            return;
        }
        let sifts = cx.ledger.height().abs_diff(self.sifted) >= SIFTING_BLOCKS;
        if sifts {
            self.review_unaudited(cx);
            self.put_tapes_away();
        }
        let is_kept = |label: &Label| live(label) || (label.kind == Kind::State && self.unaudited.is_kept(cx, label));
        let is_held =
            |digest: &Digest| wanted.contains(digest) || self.held.as_ref().is_some_and(|it| it.contains(digest));
        let has_many_states = cx.ledger.unaudited() > cx.own.venue.genesis.terms.challenge_slots as usize;
        let is_plentiful = |kind| kind == Kind::Tape || (kind == Kind::State && has_many_states);
        let is_dead =
            |digest: &Digest, it: &mut Label| (sifts || !is_plentiful(it.kind)) && !is_held(digest) && !is_kept(it);
        let mut dead = Vec::from_iter(self.on_disk.extract_if(.., is_dead).map(|(_, label)| label));
        if sifts {
            self.sifted = cx.ledger.height();
            let archived_as = (!cx.own.config.no_archive).then_some(cx.seat);
            self.proofs.put_away(proof_slots, &self.shelf.kept);
            let live = |label: &Label| self.shelf.kept.contains(&label.digest) || live(label);
            dead.extend(self.proofs.prune(self.sifted, archived_as, proof_slots, live));
        }
        if !spare.is_empty() || !dead.is_empty() {
            let disk = cx.own.disk.clone();
            cx.disk_chore(Urgency::Background, move || {
                // Giving megabytes back to the system is slow too.
                drop(spare);
                for file in dead.iter().map(Label::file_name) {
                    if let Err(error) = disk.remove(&file) {
                        tracing::warn!(file, %error, "a file that is no longer needed cannot be removed");
                    }
                }
                Ok(())
            });
        }
    }
}
