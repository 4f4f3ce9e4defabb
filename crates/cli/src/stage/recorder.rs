//! Keeps every block, and the proofs behind the last results.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use qm_audit::Record;
use qm_ledger::Ledger;
use qm_market::Slot;
use qm_net::{Meter, write_atomically};
use qm_primitives::{Digest, Time};
use qm_protocol::{Bulletin, RelayId, Venue, proof_digest};

use super::Part;
use crate::observer::{Note, start_observer};

/// A record promises the proofs of ten.
const KEPT_RESULTS: usize = 12;
const FETCHES_AT_ONCE: usize = 4;
const ASK_AGAIN: Duration = Duration::from_millis(500);

/// Runs until it is killed.
pub async fn record(venue: Arc<Venue>, slots: u64, part: &Part, meter: &Meter) -> Result<()> {
    let record = Record(part.ledger());
    let (mut blocks, mut observer) = (record.create()?, start_observer(&venue, meter)?);
    let mut latest = VecDeque::<Vec<Digest>>::new();
    // For each proof that is wanted: when to ask next, and which relay was asked last.
    let mut wanted = BTreeMap::<Digest, (Time, Option<RelayId>)>::new();
    let mut last_to_answer = RelayId(0);
    loop {
        match observer.report().await? {
            Note::Block(followed) => {
                let (block, ledger) = *followed;
                blocks.append(&block)?;
                for bulletin in &block.certificate.header.bulletins {
                    if let Bulletin::Proved { slot, proof, .. } = *bulletin {
                        latest.push_back(stock_proofs(&ledger, slot).chain([proof]).collect());
                        latest.drain(..latest.len().saturating_sub(KEPT_RESULTS));
                    }
                }
                // Fetching sooner would load the venue while it is being timed.
                if ledger.next_verdict().0 >= slots {
                    let lacking = latest.drain(..).flatten().filter(|proof| !record.proof_path(proof).exists());
                    lacking.for_each(|proof| _ = wanted.entry(proof).or_default());
                }
            }
            Note::Fetched(relay, digest, bytes)
                if proof_digest(&bytes) == digest && wanted.remove(&digest).is_some() =>
            {
                last_to_answer = relay;
                write_atomically(&record.proof_path(&digest), &[&bytes])?;
            }
            Note::Skipped(height) => bail!("the recorder started too late: the blocks before {height} are gone"),
            Note::Fetched(..) | Note::Fetch(..) | Note::Submit(_) | Note::Ended(..) => {}
        }
        let now = Time::now();
        let under_way = wanted.values().filter(|(due, _)| *due > now).count();
        let mut due = Vec::from_iter(wanted.iter_mut().filter(|(_, (due, _))| *due <= now));
        due.sort_by_key(|(_, (due, _))| *due);
        for (&digest, (due, asked)) in due.into_iter().take(FETCHES_AT_ONCE.saturating_sub(under_way)) {
            let relay = *asked.insert(asked.map_or(last_to_answer, |relay| RelayId(1 - relay.0)));
            observer.notes().send(Note::Fetch(relay, digest)).await?;
            *due = now + ASK_AGAIN;
        }
        match (wanted.is_empty(), part.fetching().exists()) {
            (true, true) => fs::remove_file(part.fetching())?,
            (false, false) => fs::write(part.fetching(), [])?,
            _ => {}
        }
    }
}

/// The proofs of the tapes and the sheet that a slot's proof rests on.
fn stock_proofs(ledger: &Ledger, slot: Slot) -> impl Iterator<Item = Digest> {
    let items = ledger.slot(slot).and_then(|record| record.attempt.as_ref()).into_iter().flat_map(|it| it.stock());
    items.filter_map(|item| ledger.stock_item(item)).flat_map(|item| &item.makings).map(|making| making.proof)
}
