//! The worker that makes the records of the slots which were sealed before the relay's first checkpoint.
//!
//! It reads blocks backwards, each vouched for by the hash in the header after it, and runs no ledger. A block may hold
//! transactions that the ledger skipped, so a piece is taken only if it matches a root in a bulletin, or the committee's keys.
//! The last of those slots may end after the checkpoint, so it is shown the new blocks too.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use qm_market::Slot;
use qm_mpc::{PairKeys, Purpose, Reveal};
use qm_primitives::{Digest, NodeId, Signed, Time, Words};
use qm_protocol::{Action, Bulletin, Certificate, Core, Epoch, Event, FinalBlock, Notice, Product, Says, Seal};
use qm_protocol::{ToClient, Transaction, Venue, Verdict};

use crate::archive::Item;
use crate::gathering::Gathering;
use crate::{Note, Out};

/// Passes between the relay and the worker that reads its history.
pub struct PastNote {
    /// The height of the checkpoint. After another jump, a worker's last answers are of no use.
    pub(crate) start: u64,
    pub(crate) errand: Errand,
}

impl std::fmt::Debug for PastNote {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("PastNote(..)")
    }
}

pub(crate) enum Errand {
    /// A validator's answer, newest first.
    Older(Vec<FinalBlock>),
    /// A block after the checkpoint.
    Newer(FinalBlock),
    /// Those of an answer's blocks that are the true ones, and the first slot from which nothing needs an older block.
    Taken(Vec<FinalBlock>, Slot),
    Found(Vec<Finding>),
    /// No older block will come, and the slots before this one are not wanted.
    End(Slot),
    /// Every slot that is wanted has been found.
    Done,
}

impl Errand {
    pub fn note(self, start: u64) -> Note {
        Note::Past(PastNote { start, errand: self })
    }
}

pub(crate) enum Finding {
    /// It has a committee, or says that a slot is proved.
    Header(Arc<Certificate>),
    /// The hash of a tape's or a sheet's proof.
    Proof(Digest),
    Outage(Range<Slot>, Item),
    /// What goes with this slot besides.
    Slashing(Slot, Item),
    /// All from a slot's receipts to its nonces.
    Settlement {
        slot: Slot,
        items: Vec<Item>,
        is_empty: bool,
    },
}

/// What has been read of one slot.
#[derive(Default)]
struct Pieces {
    seal: Option<(Seal, Arc<Certificate>)>,
    verdict: Option<(Verdict, Arc<Certificate>)>,
    /// Of each result in a block. The verdict says which counts.
    outcomes: Vec<Words>,
    releases: Vec<(NodeId, Reveal)>,
    /// From when it lacks only nonces.
    begun: Option<(Gathering, Vec<Item>)>,
}

pub(crate) struct Past {
    venue: Arc<Venue>,
    /// The hash of the header that is to be read next.
    next: Digest,
    /// The first slot that was not sealed at that header, and the first that had no verdict.
    next_seal: Slot,
    next_verdict: Slot,
    /// The slots that it is to find.
    wanted: Range<Slot>,
    is_reading: bool,
    open: BTreeMap<Slot, Pieces>,
    keys: BTreeMap<Epoch, PairKeys>,
}

impl Past {
    /// Starts from a ledger that is at a checkpoint.
    pub fn new(ledger: &qm_ledger::Ledger) -> Self {
        Self {
            venue: ledger.venue().clone(),
            next: ledger.head(),
            next_seal: ledger.next_seal(),
            next_verdict: ledger.next_verdict(),
            wanted: ledger.venue().first_slot()..ledger.next_seal(),
            is_reading: true,
            open: BTreeMap::new(),
            keys: BTreeMap::new(),
        }
    }

    /// Whether it is the next to be read. Its signatures are passed on to clients, so they must be good too.
    fn is_next(&self, block: &FinalBlock) -> bool {
        block.certificate.header.digest() == self.next && block.verify(&self.venue).is_ok()
    }

    fn read_older(&mut self, block: &FinalBlock, found: &mut Vec<Finding>) {
        let certificate = Arc::new(block.certificate.clone());
        let (item, next_verdict) = (Item::Common(ToClient::Certificate(certificate.clone())), self.next_verdict);
        self.read(block, &certificate);
        for bulletin in &certificate.header.bulletins {
            bulletin
                .verdicts()
                .into_iter()
                .for_each(|(slots, _)| self.next_verdict = self.next_verdict.min(slots.start));
            match *bulletin {
                Bulletin::Committee(ref committee) => _ = self.keys.insert(committee.epoch, committee.keys.clone()),
                Bulletin::Sealed { slot, packets, .. } => {
                    let seal = block.block.transactions.iter().find_map(|transaction| match transaction {
                        Transaction::Seal(seal) if seal.slot == slot && seal.packets.root() == packets => Some(seal),
                        _ => None,
                    });
                    self.open.entry(slot).or_default().seal = seal.map(|seal| (seal.clone(), certificate.clone()));
                    self.next_seal = self.next_seal.min(slot);
                }
                Bulletin::Skipped(ref slots) => {
                    self.open.retain(|slot, _| !slots.contains(slot));
                    self.next_seal = self.next_seal.min(slots.start);
                    found.push(Finding::Outage(slots.clone(), item.clone()));
                }
                _ => {}
            }
        }
        let has = |is: fn(&Bulletin) -> bool| certificate.header.bulletins.iter().any(is);
        if has(|it| matches!(it, Bulletin::Committee(_) | Bulletin::Proved { .. })) {
            found.push(Finding::Header(certificate.clone()));
        }
        if has(|it| matches!(it, Bulletin::Slashed(_))) {
            found.push(Finding::Slashing(next_verdict, item));
        }
        for transaction in &block.block.transactions {
            if let Transaction::Notice(Signed { body: Notice { says, .. }, .. }) = transaction
                && let Says::Done(_, Product::Stock { proof, .. }) = says
            {
                found.push(Finding::Proof(*proof));
            }
        }
        self.next = certificate.header.parent;
    }

    /// Takes the pieces that may come before the checkpoint or after it.
    fn read(&mut self, block: &FinalBlock, certificate: &Arc<Certificate>) {
        for bulletin in &certificate.header.bulletins {
            if let Bulletin::Verdict(slot, verdict) = bulletin
                && let Some(pieces) = self.pieces_of(*slot)
            {
                pieces.verdict = Some((verdict.clone(), certificate.clone()));
            }
        }
        for transaction in &block.block.transactions {
            match transaction {
                Transaction::Result(result) => {
                    let pieces = self.pieces_of(result.claim.slot).filter(|pieces| pieces.begun.is_none());
                    pieces.into_iter().for_each(|pieces| pieces.outcomes.push(result.outcomes.clone()));
                }
                Transaction::Notice(Signed {
                    body: Notice { node, says: Says::Release(slot, reveal), .. }, ..
                }) => {
                    self.pieces_of(*slot).into_iter().for_each(|pieces| pieces.releases.push((*node, reveal.clone())));
                }
                _ => {}
            }
        }
    }

    /// `None` if the slot has been found, or is not wanted.
    fn pieces_of(&mut self, slot: Slot) -> Option<&mut Pieces> {
        if self.is_reading && (self.wanted.start..self.next_seal).contains(&slot) {
            self.open.entry(slot).or_default();
        }
        self.open.get_mut(&slot)
    }

    fn settle(&mut self, found: &mut Vec<Finding>) {
        self.open.retain(|&slot, pieces| {
            let settlement = pieces.settle(slot, &self.keys);
            let is_open = settlement.is_none();
            found.extend(settlement);
            is_open
        });
    }

    /// A result's committee may be in no header nearer than the checkpoint before it.
    fn whole_from(&self) -> Slot {
        let lacks_committee = |pieces: &Pieces| matches!(pieces.verdict, Some((Verdict::Result { epoch, .. }, _)) if !self.keys.contains_key(&epoch));
        let last = self.open.range(self.next_seal..).rfind(|(_, pieces)| lacks_committee(pieces));
        last.map_or(self.next_seal, |(slot, _)| slot.next())
    }
}

impl Pieces {
    /// The slot's record, once it is whole.
    fn settle(&mut self, slot: Slot, keys: &BTreeMap<Epoch, PairKeys>) -> Option<Finding> {
        if self.begun.is_none() {
            self.begun = Some(self.begin(slot, keys)?);
        }
        let (gathering, items) = self.begun.as_mut()?;
        items.extend(self.releases.drain(..).filter_map(|(node, reveal)| gathering.release(slot, node, reveal)));
        let (seal, _) = self.seal.as_ref().filter(|_| gathering.is_over())?;
        Some(Finding::Settlement { slot, items: std::mem::take(items), is_empty: seal.packets.count() == 0 })
    }

    fn begin(&mut self, slot: Slot, keys: &BTreeMap<Epoch, PairKeys>) -> Option<(Gathering, Vec<Item>)> {
        let ((seal, sealing), (verdict, deciding)) = self.seal.as_ref().zip(self.verdict.as_ref())?;
        let shown = |certificate: &Arc<Certificate>| Item::Common(ToClient::Certificate(certificate.clone()));
        let mut gathering = Gathering::default();
        let rest = match *verdict {
            Verdict::Result { epoch, tape, outcomes, .. } => {
                gathering.result(slot, keys.get(&epoch)?, Purpose::Nonce(tape));
                self.outcomes.drain(..).find_map(|words| gathering.outcomes(outcomes, &words))
            }
            // A refusal names no packets, and yet their words count.
            Verdict::Refused(_) => {
                gathering.refuse();
                (sealing.header.height < deciding.header.height).then(|| shown(sealing))
            }
        };
        let items = gathering.seal(seal).into_iter().chain(rest).chain([shown(deciding)]).collect();
        Some((gathering, items))
    }
}

impl Core for Past {
    type Note = Note;

    fn handle(&mut self, _: Time, event: Event<Note>, out: &mut Out) {
        let Event::Note(Note::Past(PastNote { start, errand })) = event else { return };
        let (mut found, mut taken) = (Vec::new(), None);
        match errand {
            Errand::Older(mut blocks) => {
                let mut count = 0;
                while let Some(block) = blocks.get(count).filter(|block| self.is_next(block)) {
                    self.read_older(block, &mut found);
                    count += 1;
                }
                blocks.truncate(count);
                taken = Some(blocks);
            }
            Errand::Newer(block) => self.read(&block, &Arc::new(block.certificate.clone())),
            Errand::End(first) => (self.open, self.is_reading) = (self.open.split_off(&first), false),
            Errand::Taken(..) | Errand::Found(_) | Errand::Done => {}
        }
        self.settle(&mut found);
        let answers = [
            (!found.is_empty()).then_some(Errand::Found(found)),
            taken.map(|blocks| Errand::Taken(blocks, self.whole_from())),
            (!self.is_reading && self.open.is_empty()).then_some(Errand::Done),
        ];
        out.extend(answers.into_iter().flatten().map(|answer| Action::Report(answer.note(start))));
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }

    fn name(&self) -> &'static str {
        "history"
    }
}
