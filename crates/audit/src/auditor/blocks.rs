//! Executing a source's blocks, and noting what each says of slots and nodes.

use std::error::Error;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use qm_ledger::Ledger;
use qm_market::Slot;
use qm_primitives::Signed;
use qm_protocol::{Bulletin, Command, FinalBlock, Halt, Refusal, Slashing, Snapshot, Transaction, Verdict};
use qm_record::Record;

use super::{Auditor, Event, Pending, Place, Reading};
use crate::source::is_damage;
use crate::{Dossier, Kind, Next, Slashed, Source};

impl Auditor {
    pub(super) fn read_next(&mut self, source: &mut dyn Source) -> io::Result<bool> {
        if self.reading == Reading::NotBegun {
            self.reading = Reading::On;
            if let Some(checkpoint) = source.checkpoint_before(self.scope.from)? {
                self.jump(&checkpoint, None)?;
            }
        }
        match source.next(self.ledger.height() + 1)? {
            Next::Block(block) => self.apply(&block, source)?,
            Next::Checkpoint(checkpoint) => {
                self.finish_checks(0, source)?;
                let known = self.halt;
                self.jump(&checkpoint, source.damage())?;
                if let Some(halt) = self.halt.filter(|&halt| Some(halt) != known) {
                    // Any of the slots that it skipped may have had a result.
                    self.last_result = self.ledger.next_verdict().0.checked_sub(1).map(Slot);
                    self.take_halt(halt);
                }
            }
            Next::Wait => return Ok(false),
            Next::End | Next::Cut if self.ledger.height() == 0 => return Err(io::Error::other("there are no blocks")),
            Next::End => self.reading = Reading::Ended,
            Next::Cut => self.reading = Reading::Cut,
        }
        let next = self.ledger.next_verdict();
        if self.scope.as_of.is_some_and(|as_of| as_of <= self.ledger.steady_time()) {
            self.end.get_or_insert(next);
        }
        let end = next.min(self.range().end);
        self.report.asked.extend((self.scope.from < end).then(|| self.scope.from.0..=end.0 - 1));
        Ok(true)
    }

    /// Goes on from a checkpoint, on the validators' word for the state there.
    pub(super) fn jump(&mut self, checkpoint: &Snapshot, damage: Option<String>) -> io::Result<()> {
        let (height, left) = (self.ledger.height(), self.ledger.next_verdict());
        let ledger = Ledger::restore(self.ledger.venue().clone(), checkpoint).map_err(io::Error::other)?;
        if ledger.height() <= height {
            return Err(io::Error::other("the checkpoint in place of the next block is an earlier one"));
        }
        self.ledger = ledger;
        self.last_result = self.last_result.max(self.ledger.hidden_state().slot);
        self.note_result(self.ledger.hidden_state().slot);
        self.halt = self.ledger.halt();
        let unfinished = self.pending.extract_if(.., |_, pending| pending.checked != Some(true));
        let mut skipped = Vec::from_iter(unfinished.map(|(slot, _)| slot..slot.next()));
        skipped.extend(self.to_cover(left..self.ledger.next_verdict()));
        let blocks = format!("blocks {} to {}", height + 1, self.ledger.height());
        let detail =
            damage.map_or(format!("{blocks} are missing"), |damage| format!("{blocks} were skipped, as {damage}"));
        for slots in skipped {
            self.find(Kind::Gap, slots, detail.clone());
        }
        Ok(())
    }

    fn apply(&mut self, block: &FinalBlock, source: &mut dyn Source) -> io::Result<()> {
        let bad = |why| io::Error::other(format!("the next block's certificate is bad: {why}"));
        let header = &block.certificate.header;
        if !self.endorsed.contains(block) {
            block.verify(self.ledger.venue()).map_err(bad)?;
        }
        if header.height != self.ledger.height() + 1 {
            return Err(io::Error::other(format!("the next block is missing, and block {} comes", header.height)));
        }
        let (before, slot) = (self.ledger.time(), self.ledger.next_verdict());
        let notices = Vec::from_iter(self.ledger.measures().notices.values().map(|(_, new)| new.sequence));
        let applied = self.ledger.apply(&block.block);
        if applied.header != *header {
            let detail =
                format!("for block {} the validators certified something other than the rules give", header.height);
            self.find(Kind::Ledger, slot..slot.next(), detail);
            (self.reading, self.end) = (Reading::Ended, Some(slot));
            return Ok(());
        }
        self.clock += header.time.since(before).min(self.ledger.venue().genesis.terms.span(1));
        self.report.blocks.insert(header.height..=header.height);
        self.report.time_micros = header.time.0;
        let is_taken = |(at, _): &(usize, _)| applied.rejected.binary_search_by_key(at, |(at, _)| *at).is_err();
        self.note_changes(block.block.transactions.iter().enumerate().filter(is_taken).map(|(_, it)| it), &notices);

        for bulletin in &header.bulletins {
            match *bulletin {
                Bulletin::Verdict(slot, Verdict::Result { .. }) => self.take_result(slot),
                Bulletin::Verdict(slot, Verdict::Refused(why)) => self.take_refusals(slot..slot.next(), why),
                Bulletin::Skipped(ref slots) => self.take_refusals(slots.clone(), Refusal::Outage),
                Bulletin::Proved { slot, .. } => {
                    self.pending.entry(slot).and_modify(|pending| pending.proved = Some(block.certificate.clone()));
                }
                Bulletin::Halted(halt) => self.take_halt(halt),
                _ => {}
            }
        }
        self.clerk.observe(block).into_iter().try_for_each(|dossier| self.take_slashing(dossier, source))?;
        self.start_checks();
        let (range, teller) = (self.range(), self.teller);
        self.view(|viewer, ledger| viewer.observe(ledger, block, &range, teller));
        if let Some(state) = applied.snapshot.filter(|_| self.next_place.is_none()) {
            let checkpoint = Snapshot { certificate: block.certificate.clone(), state };
            let place = Place { checkpoint, clerk: self.clerk.clone() };
            self.next_place = Some((self.ledger.next_verdict(), Arc::new(place)));
        }
        Ok(())
    }

    /// `notices` are the numbers of those that stood before these transactions.
    fn note_changes<'a>(&mut self, taken: impl Iterator<Item = &'a Transaction>, notices: &[u64]) {
        let asked = taken.filter_map(|transaction| match transaction {
            Transaction::Decree(signed) => Some(signed.body.to_string()),
            Transaction::Veto(Signed { body, .. }) => {
                Some(format!("{} vetoes instruction {}", body.account, body.sequence))
            }
            Transaction::Instruction { instruction: Signed { body, .. }, .. } => {
                let Command::Measure(measure) = &body.command else { return None };
                Some(format!(
                    "instruction {}: {}",
                    body.sequence,
                    measure.in_words(&self.ledger.venue().genesis, self.ledger.catalog())
                ))
            }
            _ => None,
        });
        let given = self.ledger.measures().rekeyed.iter().filter(|(_, new)| notices.contains(&new.sequence));
        let given = given.map(|((account, from), _)| format!("{account} has its new key from epoch {}", from.0));
        self.report.changes.extend(asked.chain(given).map(|change| (self.ledger.height(), change)));
    }

    /// An earlier life may have seen a later one.
    pub(super) fn note_result(&mut self, slot: Option<Slot>) {
        self.report.last_result = self.report.last_result.max(slot);
    }

    fn take_result(&mut self, slot: Slot) {
        self.last_result = Some(slot);
        self.note_result(Some(slot));
        if self.range().end <= slot && self.lacks_teller() {
            self.teller = Some(slot);
        }
        if !self.to_cover(slot..slot.next()).is_empty() || self.teller == Some(slot) {
            let pending = Pending { since: self.clock, proved: None, is_released: false, checked: None, lacks: None };
            self.pending.insert(slot, pending);
        }
    }

    fn take_refusals(&mut self, slots: Range<Slot>, why: Refusal) {
        for slots in self.to_cover(slots) {
            self.report.covered.insert(slots.start.0..=slots.end.0 - 1);
            self.report.refused += slots.end.0 - slots.start.0;
            self.events.push(Event::Refused(slots, why));
        }
    }

    /// Results after a false one may verify, and are void all the same. Those without their proofs will never have them.
    pub(super) fn take_halt(&mut self, halt @ Halt { void_from }: Halt) {
        self.halt = Some(halt);
        let Some(last) = self.last_result else { return };
        let void = void_from.max(self.range().start)..last.next().min(self.range().end);
        self.pending.retain(|slot, pending| !void.contains(slot) || pending.proved.is_some());
        if !void.is_empty() {
            self.find(Kind::Void, void, "the venue has halted, and these results are void".into());
        }
    }

    fn take_slashing(&mut self, dossier: Dossier, source: &mut dyn Source) -> io::Result<()> {
        let Slashing { slot, node, offence, amount, .. } = dossier.slashing;
        let evidence = Record::evidence_name(&dossier.certificate.header, &dossier.slashing);
        let file = match source.evidence(&evidence) {
            Some(Err(error)) if !is_damage(&error) && error.kind() != io::ErrorKind::NotFound => return Err(error),
            file => file,
        };
        if let Some(Err(why)) = file.map(|file| self.check_file(file, &dossier.slashing)) {
            self.find(Kind::Evidence, slot..slot.next(), format!("{evidence}: {why}"));
        }
        let (node, offence, is_drawn_up) =
            (node.to_string(), offence.name().into(), dossier.is_whole(self.ledger.venue()));
        let slashed = Slashed { slot, node, offence, amount, evidence, is_drawn_up };
        match self.report.slashings.iter_mut().find(|known| Slashed { is_drawn_up, ..Slashed::clone(known) } == slashed)
        {
            Some(known) if is_drawn_up && !known.is_drawn_up => known.is_drawn_up = true,
            Some(_) => return Ok(()),
            None => self.report.slashings.push(slashed),
        }
        self.events.push(if is_drawn_up {
            Event::Slashed(Box::new(dossier))
        } else {
            Event::SlashedUnseen(dossier.slashing)
        });
        Ok(())
    }

    fn check_file(&self, file: io::Result<Vec<u8>>, slashing: &Slashing) -> Result<(), Box<dyn Error>> {
        if Dossier::from_bytes(&file?)?.verify(self.ledger.venue())? != slashing {
            return Err("it is about another slashing".into());
        }
        Ok(())
    }
}
