//! Fetching and verifying the proofs of pending results, and asking again for those that are missing.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use qm_market::Slot;
use qm_primitives::{Digest, Time};
use qm_protocol::proof_digest;

use super::{Auditor, Event};
use crate::{Fetched, Kind, ProofError, SlotProofs, Source};

/// The results whose proofs are fetched at once.
const AT_ONCE: usize = 4;
/// The results with missing proofs that are kept ready to be checked. Of any more, only the proofs' hashes are kept.
const MAX_LACKING: usize = 64;
const RETRY: Duration = Duration::from_millis(500);
/// A tape's proof serves two results, which are checked close together.
const REMEMBERED_MAKINGS: usize = 256;

/// The results for which `lacking` had no room. A statement is large, so it is read again once its proofs are to be had.
#[derive(Debug, Default)]
pub(super) struct Shelf {
    wanted: VecDeque<(Slot, Vec<Digest>)>,
    ask_at: Time,
    /// The proofs for which it last went back, and the height that it went back from.
    found: Option<(Slot, Bodies)>,
    left_at: u64,
}

type Bodies = BTreeMap<Digest, Option<Arc<Vec<u8>>>>;

#[derive(Debug)]
pub(super) struct Check {
    proofs: SlotProofs,
    /// If not, it can find the result false, and cannot cover it.
    is_released: bool,
    /// The source's answers so far.
    bodies: Bodies,
}

impl Auditor {
    /// A result is checked when it is proved, and again when it is released if that comes later.
    pub(super) fn start_checks(&mut self) {
        for (&slot, pending) in self.pending.iter_mut().filter(|(_, pending)| pending.checked != Some(true)) {
            let Some(record) = self.ledger.slot(slot) else { continue };
            pending.is_released = record.missing_nonces().is_empty();
            if pending.proved.is_none() || pending.checked.replace(pending.is_released) == Some(pending.is_released) {
                continue;
            }
            let found = self.shelf.found.as_ref().filter(|(found, _)| *found == slot);
            let bodies = found.map(|(_, bodies)| bodies.clone()).unwrap_or_default();
            let check = |proofs| Check { proofs, is_released: pending.is_released, bodies };
            self.checks.extend(SlotProofs::new(&self.ledger, slot).map(check));
        }
    }

    /// Begins the checks for which the source has answered, and says whether any have finished.
    pub(super) fn check_next(&mut self, source: &mut dyn Source, now: Time) -> io::Result<bool> {
        // The clock may have been set back.
        self.retry_at = self.retry_at.min(now + RETRY);
        if self.retry_at <= now && self.checks.len() < AT_ONCE && self.wants_blocks() {
            self.retry_at = now + RETRY;
            self.checks.extend(self.lacking.pop_front());
        }
        self.checks.retain(|check| self.pending.contains_key(&check.proofs.slot()));
        let mut answered = Vec::new();
        for at in 0..self.checks.len().min(AT_ONCE.max(self.lanes.room())) {
            if at - answered.len() == AT_ONCE {
                break;
            }
            // The oldest expire first, and asking may cost the source a look at its store.
            let has_expired = self.report.verified == 0
                && self.may_lack_proofs(self.checks[at].proofs.slot(), source).unwrap_or(false);
            self.checks[at].proofs.skip(&self.verified_makings);
            answered.extend(self.checks[at].fetch(source, has_expired)?.then_some(at));
        }
        answered.truncate(self.lanes.room().max(1));
        // Otherwise it waits for every check, so that how far it reads does not depend on how long they take.
        let reads_on = self.is_reading_on && self.wants_blocks() && self.ledger.next_verdict() < self.range().end;
        let is_alone = !reads_on && answered.len() == 1 && self.lanes.is_idle();
        for check in answered.into_iter().enumerate().filter_map(|(taken, at)| self.checks.remove(at - taken)) {
            let venue = self.ledger.venue().clone();
            self.lanes.begin(is_alone, move || {
                let outcome = check.proofs.verify(&venue, |digest| check.body(digest));
                (check, outcome)
            });
        }
        self.finish_checks(if reads_on { self.lanes.room() } else { 0 }, source)
    }

    /// Finishes the checks that are done, and more until at `most` so many are under way. Says whether there were any.
    pub(super) fn finish_checks(&mut self, most: usize, source: &mut dyn Source) -> io::Result<bool> {
        let mut has_finished = false;
        while let Some((check, outcome)) = self.lanes.take(most) {
            self.finish_check(check, outcome, source)?;
            has_finished = true;
        }
        Ok(has_finished)
    }

    fn finish_check(
        &mut self,
        check: Check,
        outcome: Result<(), ProofError>,
        source: &mut dyn Source,
    ) -> io::Result<()> {
        let (slot, body) = (check.proofs.slot(), |digest: &Digest| check.body(digest));
        // Two checks of one result may have been under way, and the first may have finished with it.
        if !self.pending.contains_key(&slot) {
            return Ok(());
        }
        let may_lack = outcome.is_err() && self.may_lack_proofs(slot, source)?;
        match outcome {
            Ok(()) => {
                self.verified_makings.extend(check.proofs.makings());
                while self.verified_makings.len() > REMEMBERED_MAKINGS {
                    self.verified_makings.pop_first();
                }
                if check.is_released {
                    self.cover(slot, body(&check.proofs.slot_digest()));
                    self.report.verified += u64::from(self.teller != Some(slot));
                    self.events.push(Event::Verified(slot));
                }
            }
            Err(ProofError::Missing(_)) if may_lack => {
                if check.is_released {
                    self.cover(slot, None);
                    self.report.expired.insert(slot.0..=slot.0);
                }
            }
            Err(why @ (ProofError::Missing(_) | ProofError::Damaged(_))) => {
                self.pending.entry(slot).and_modify(|pending| pending.lacks = Some(why));
                self.try_later(Check { bodies: BTreeMap::new(), ..check });
            }
            Err(why @ ProofError::False { .. }) => {
                let proved = self.pending.remove(&slot).and_then(|pending| pending.proved);
                let evidence = proved.and_then(|certificate| check.proofs.accuse(&certificate, &why, body));
                source.accuse(evidence.expect("a result is checked only once it is announced as proved"));
                self.find(Kind::FalseProof, slot..slot.next(), why.to_string());
            }
        }
        Ok(())
    }

    /// Whether a pending result's proofs have expired, and it need not have them.
    fn may_lack_proofs(&self, slot: Slot, source: &mut dyn Source) -> io::Result<bool> {
        let schedule = self.ledger.schedule().expect("a slot has a result");
        let closed = schedule.set_back.steady(schedule.close(slot));
        let proved = self.pending.get(&slot).and_then(|pending| pending.proved.as_ref());
        let excusable = proved.filter(|_| !self.scope.needs_every_proof);
        excusable.map_or(Ok(false), |proved| source.has_expired(slot, closed, &proved.header))
    }

    fn cover(&mut self, slot: Slot, proof: Option<Arc<Vec<u8>>>) {
        self.pending.remove(&slot);
        self.report.covered.insert(slot.0..=slot.0);
        let proof = proof.as_deref().map(Vec::as_slice);
        self.view(|viewer, _| Vec::from_iter(viewer.confirm(slot, proof).err().map(|why| (slot, why))));
    }

    fn try_later(&mut self, check: Check) {
        self.lacking.push_back(check);
        if self.lacking.len() > MAX_LACKING
            && let Some(Check { proofs, .. }) = self.lacking.pop_front()
            && let Some((kind, detail)) = self.pending.remove(&proofs.slot()).and_then(|pending| pending.awaited())
        {
            self.find(kind, proofs.slot()..proofs.slot().next(), detail);
            if self.scope.as_of.is_none() && self.viewers.is_empty() {
                self.shelf.wanted.push_back((proofs.slot(), proofs.digests().collect()));
            }
        }
    }

    /// Asks for one shelved result's proofs. If they all come, it goes back to its place, as a restart would. It holds
    /// on to them, so no source can send it back for nothing.
    pub(super) fn ask_for_shelved(&mut self, source: &mut dyn Source, now: Time) -> io::Result<()> {
        // The clock may have been set back.
        self.shelf.ask_at = self.shelf.ask_at.min(now + RETRY);
        let is_due = self.shelf.ask_at <= now && self.shelf.left_at <= self.ledger.height();
        let Some((slot, digests)) = self.shelf.wanted.front().filter(|_| is_due).cloned() else { return Ok(()) };
        if self.report.settled().contains(&slot.0) {
            self.shelf.wanted.pop_front();
            return Ok(());
        }
        let mut bodies = Bodies::new();
        for digest in &digests {
            match source.proof(digest)? {
                Fetched::Found(body) if proof_digest(&body) == *digest => _ = bodies.insert(*digest, Some(body)),
                Fetched::Wait => {}
                Fetched::Found(_) | Fetched::Missing => {
                    self.shelf.wanted.rotate_left(1);
                    self.shelf.ask_at = now + RETRY;
                    return Ok(());
                }
            }
        }
        if digests.iter().all(|digest| bodies.contains_key(digest)) {
            let left_at = self.ledger.height();
            self.go_back(source)?;
            self.shelf = Shelf { found: Some((slot, bodies)), left_at, ..Shelf::default() };
        }
        Ok(())
    }
}

impl Check {
    fn body(&self, digest: &Digest) -> Option<Arc<Vec<u8>>> {
        self.bodies.get(digest).cloned().flatten()
    }

    /// Asks for the proofs that it lacks, and says whether the source has answered for all.
    fn fetch(&mut self, source: &mut dyn Source, has_expired: bool) -> io::Result<bool> {
        let mut is_answered = true;
        for digest in Vec::from_iter(self.proofs.digests().filter(|digest| !self.bodies.contains_key(digest))) {
            match if has_expired { source.expired_proof(&digest) } else { source.proof(&digest) }? {
                Fetched::Found(body) => _ = self.bodies.insert(digest, Some(body)),
                Fetched::Missing => _ = self.bodies.insert(digest, None),
                Fetched::Wait => is_answered = false,
            }
        }
        Ok(is_answered)
    }
}
