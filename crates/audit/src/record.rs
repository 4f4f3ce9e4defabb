//! An archive, or a replay's record, as a [`Source`].

use std::io;
use std::sync::Arc;
use std::time::Duration;

use qm_market::Slot;
use qm_primitives::{Digest, Time};
use qm_protocol::{FinalBlock, Header, SetBack, Snapshot, Venue};
use qm_record::{Expired, Manifest, Record};

use crate::source::is_damage;
use crate::{Fetched, Next, Source};

/// An archive whose last block is older than this is taken to have been stopped.
const RUNNING: Duration = Duration::from_secs(6);
/// The store is asked for new blocks, and for its manifest, no more often than this.
const POLL: Duration = Duration::from_millis(250);

type Blocks = Box<dyn Iterator<Item = io::Result<FinalBlock>> + Send>;

/// Reads a [`Record`], which may still be growing. A block that is damaged or forged is one that it lacks.
pub struct RecordSource {
    venue: Arc<Venue>,
    record: Record,
    manifest: Manifest,
    /// The certified time of its last block.
    tip: Time,
    set_back: SetBack,
    seals: u64,
    /// When it read those.
    refreshed: Time,
    /// The blocks from some height on.
    blocks: Option<(u64, Blocks)>,
    /// When it last found no more.
    ran_out: Time,
    /// Why it could not give the last block that it was asked for, if that is there.
    damage: Option<String>,
    /// Those that come after its last certified block.
    uncertified: Vec<FinalBlock>,
}

impl RecordSource {
    /// Fails unless it says that it is a record of `venue`.
    pub fn new(venue: Arc<Venue>, record: Record) -> io::Result<Self> {
        let manifest = record.manifest_of(&venue)?;
        let (tip, set_back, seals, refreshed, ran_out) = Default::default();
        let (blocks, damage, uncertified) = Default::default();
        Ok(Self { venue, record, manifest, tip, set_back, seals, refreshed, blocks, ran_out, damage, uncertified })
    }

    /// Ends with these, which an auditor takes only if it is [told that they are final](crate::Auditor::take_as_final).
    #[must_use]
    pub fn ending_with(self, uncertified: Vec<FinalBlock>) -> Self {
        Self { uncertified, ..self }
    }

    fn refresh(&mut self) -> io::Result<()> {
        if !is_recent(self.refreshed) {
            self.manifest = self.record.manifest()?;
            let tip = self.record.tip()?;
            if let Some(header) = tip.as_ref().and_then(|block| block.verify(&self.venue).ok()) {
                (self.tip, self.set_back, self.seals) = (header.time, header.set_back, header.seals);
            }
            self.refreshed = Time::now();
        }
        Ok(())
    }

    fn at_end(&mut self) -> io::Result<Next> {
        self.refresh()?;
        self.ran_out = Time::now();
        Ok(match self.manifest.keep_proofs_seconds {
            None => Next::End,
            Some(_) if self.ran_out.since(self.tip) < RUNNING => Next::Wait,
            Some(_) => Next::Cut,
        })
    }
}

/// A moment that is still to come was taken from a clock that has since been set back.
fn is_recent(moment: Time) -> bool {
    (moment..moment + POLL).contains(&Time::now())
}

impl Source for RecordSource {
    fn next(&mut self, height: u64) -> io::Result<Next> {
        if let Some(block) = self.uncertified.iter().find(|block| block.certificate.header.height == height) {
            return Ok(Next::Block(block.clone()));
        }
        let mut blocks = match self.blocks.take() {
            Some((next, blocks)) if next == height => blocks,
            _ if is_recent(self.ran_out) => return Ok(Next::Wait),
            _ => Box::new(self.record.blocks_from(height)?),
        };
        self.damage = None;
        let why = match blocks.next() {
            None => return self.at_end(),
            Some(Ok(block)) => match block.verify(&self.venue).map(|header| header.height) {
                Ok(found) if found == height => {
                    self.blocks = Some((height + 1, blocks));
                    return Ok(Next::Block(block));
                }
                Ok(found) => format!("the next block is missing, and block {found} comes"),
                Err(why) => {
                    let entry = self.record.segments_from(height)?.next().transpose()?;
                    let name = entry.map_or("a segment".into(), |entry| self.record.segment_name(entry));
                    self.damage.insert(format!("{name} is damaged: the next block's certificate is bad: {why}")).clone()
                }
            },
            Some(Err(error)) if is_damage(&error) => self.damage.insert(error.to_string()).clone(),
            Some(Err(error)) => return Err(error),
        };
        let checkpoint = self.record.snapshot_from(height)?;
        match checkpoint.filter(|it| it.certificate.header.height >= height && it.verify(&self.venue).is_ok()) {
            Some(checkpoint) => Ok(Next::Checkpoint(Arc::new(checkpoint))),
            None => Err(io::Error::new(io::ErrorKind::InvalidData, why)),
        }
    }

    fn damage(&mut self) -> Option<String> {
        self.damage.take()
    }

    fn proof(&mut self, digest: &Digest) -> io::Result<Fetched> {
        Ok(self.record.proof(digest)?.map_or(Fetched::Missing, Fetched::Found))
    }

    fn checkpoint_before(&mut self, slot: Slot) -> io::Result<Option<Arc<Snapshot>>> {
        // From the first slot on, nothing need be taken on the validators' word.
        if slot <= self.venue.first_slot() {
            return Ok(None);
        }
        // A damaged one saves no reading, and that is all.
        match self.record.snapshot_before_slot(slot) {
            Err(error) if is_damage(&error) => Ok(None),
            checkpoint => Ok(checkpoint?.filter(|it| it.verify(&self.venue).is_ok()).map(Arc::new)),
        }
    }

    /// The keeper's word is not enough: the genesis file says how long proofs are kept, and the validators how late it is.
    /// An archive need not have said so, as it may never have had the proof to delete.
    fn has_expired(&mut self, slot: Slot, closed: Time, proved: &Header) -> io::Result<bool> {
        let terms = &self.venue.genesis.terms;
        let kept_until = closed + terms.span(terms.keep_proofs_slots);
        let has_expired = |source: &Self| {
            let Manifest { proofs_from_slot, keep_proofs_seconds, .. } = source.manifest;
            let expired = |keep| Expired::at(source.seals, Duration::from_secs(keep), &source.venue);
            let is_unpromised =
                slot.0 < proofs_from_slot || keep_proofs_seconds.is_some_and(|keep| expired(keep).has(proved.seals));
            is_unpromised && kept_until < source.set_back.steady(source.tip)
        };
        if !has_expired(self) {
            self.refresh()?;
        }
        Ok(has_expired(self))
    }

    fn evidence(&mut self, name: &str) -> Option<io::Result<Vec<u8>>> {
        let absent = || io::Error::new(io::ErrorKind::NotFound, "there is no such file");
        Some(self.record.evidence(name).and_then(|file| file.ok_or_else(absent)))
    }
}
