//! Takes into a stopped daemon's records the slots that it missed at earlier venues.
//!
//! Only the program of a venue's own format can read its slots. That gives them as [`Missed`], which holds nothing of any
//! format's rules, and the records take those in just as they do an archive's answers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use qm_account::Keeper;
use qm_account::editions::{Named, check_packet};
use qm_account::line::Line;
use qm_account::mark::{Earlier, Store, owner};
use qm_account::office::Turn;
use qm_account::slot_log::SLOTS;
use qm_api::Proof;
use qm_client::{
    Author, Checked, Cleared, Label, Life, MakerOutcome, Recalled, Recovered, Report, Said, Settled, TraderOutcome,
};
use qm_desk::Blotter;
use qm_maker::Quoter;
use qm_market::{Account, Asset, Limits, Order, Outcome, Price, ReferencePrices, ReportLine, Slot, Status};
use qm_primitives::{Digest, SMALL_CREW, Time, Word};
use qm_protocol::{Announced, Epoch, Roster, SetBack, Venue, Verdict};
use qm_store::StoreError;
use serde::{Deserialize, Serialize};

/// So many go into one transaction.
const BATCH: usize = 1024;
const CAP_UNKEPT: &str = "it had fills at a predecessor that were read too late to keep a cap";

/// A piece of one account's past. It passes between the programs of different formats as a line of JSON, so it must stay
/// readable.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Missed {
    /// Whose the slots are that follow.
    Venue(Earlier),
    /// The account traded nothing in these.
    Refused(Range<Slot>),
    /// A slot that served orders.
    Result(MissedResult),
}

/// What one result held for the account.
#[derive(Serialize, Deserialize)]
pub struct MissedResult {
    slot: Slot,
    /// The verdict's.
    digest: [u8; 32],
    /// How far the ledger's time had been set back by then, in microseconds.
    set_back_us: Option<u64>,
    /// By asset.
    references: Vec<Option<Price>>,
    proof: Proof,
    /// If a trader's cover told of its life: when that began, and when it was cleared.
    life: Option<(Slot, Slot)>,
    /// What that cover named of its folder's brakes. Only format 3 gives that.
    cover_edition: Option<u16>,
    /// The label that it retired.
    retired: Option<Label>,
    /// A trader's packet and outcome, unless that was garbled.
    trader: Option<(Option<Order>, Option<Label>, Outcome)>,
    maker: Option<MakersPart>,
}

#[derive(Serialize, Deserialize)]
struct MakersPart {
    has_quotes: bool,
    /// What the packet named of its stops, until format 3.
    edition: Option<u32>,
    fills: Vec<(ReportLine, Price)>,
    /// The slot in which those were made, and its references. Until format 3 that was the result's own.
    made_in: Option<(Slot, Vec<Option<Price>>)>,
}

impl Missed {
    /// What a client that holds one account has read, at a venue with these limits.
    pub fn of(Recalled { settled, lives, alarms, proof }: &Recalled, limits: &Limits) -> Self {
        let slot = settled.slot;
        // A result that served no order still tells a maker of the one before.
        let tells = settled.verdict.refusal().is_none() || !settled.makers.is_empty();
        let by_asset = |prices: &ReferencePrices| (0..limits.assets).map(|asset| prices.get(Asset(asset))).collect();
        let Some(references) = settled.verdict.references().filter(|_| tells) else {
            return Self::Refused(slot..slot.next());
        };
        Self::Result(MissedResult {
            slot,
            digest: settled.digest.0,
            set_back_us: settled.set_back.map(|set_back| set_back.0),
            references: by_asset(references),
            proof: match proof {
                Some(Checked::Proved) => Proof::Proved,
                Some(Checked::Unchecked | Checked::Pending) | None if alarms.is_empty() => Proof::Unchecked,
                _ => Proof::Mismatch,
            },
            life: lives.first().map(|life| (life.began, life.cleared_from)),
            cover_edition: None,
            retired: settled.packets.first().and_then(|said| said.retired),
            trader: settled.traders.first().map(|own| (own.order, own.label, own.outcome)),
            maker: settled.makers.first().map(|own| MakersPart {
                has_quotes: own.quotes.is_some(),
                edition: None,
                fills: own.cleared.lines.clone(),
                made_in: own.cleared.slot.map(|slot| (slot, by_asset(&own.cleared.references))),
            }),
        })
    }
}

impl MissedResult {
    fn named(&self) -> Option<Named> {
        let quotes = |part: &MakersPart| Some(Named::Quotes { edition: part.edition?, has_quotes: part.has_quotes });
        let has_packet = self.life.is_some()
            || self.trader.is_some_and(|(order, _, outcome)| order.is_some() || outcome.status == Status::Cover);
        let named = self.cover_edition.map(Named::Cover).or(self.maker.as_ref().and_then(quotes));
        named.or(has_packet.then_some(Named::Nothing))
    }

    /// The reverse. It leaves blank what records never use of a slot that is past: roots, ages, quotes and statements.
    fn recalled(self, account: Account) -> Recalled {
        let verdict = Verdict::Result {
            references: Announced {
                turn: Default::default(),
                slot: self.slot,
                prices: self.references.iter().copied().collect(),
                ages: Vec::new(),
            }
            .into(),
            below_floor: false,
            claim: Box::default(),
            epoch: Epoch(0),
            tape: qm_mpc::JobId(0),
            pad: self.slot.into(),
            roster: Roster { traders: 0, makers: 0 },
            unread_makers: Box::default(),
            packets: Digest::default(),
            outcomes: Digest::default(),
            transferred: Box::default(),
        };
        let (mut lives, mut traders, mut makers) = (Vec::new(), Vec::new(), Vec::new());
        match account {
            Account::Trader(trader) => {
                lives.extend(self.life.map(|(began, cleared_from)| Life {
                    trader,
                    began,
                    cleared_from,
                    is_own: false,
                }));
                traders.extend(self.trader.map(|(order, label, outcome)| TraderOutcome {
                    trader,
                    order,
                    label,
                    outcome,
                    // No order is served with fewer.
                    receipts: if order.is_some() && !matches!(outcome.status, Status::Missed | Status::Refused) {
                        SMALL_CREW as u8
                    } else {
                        0
                    },
                    statement: None,
                }));
            }
            Account::Maker(maker) => {
                makers.extend(self.maker.map(|MakersPart { has_quotes, fills, made_in, .. }| {
                    let (slot, references) = made_in.unwrap_or((self.slot, self.references));
                    let cleared =
                        Cleared { slot: Some(slot), references: references.into_iter().collect(), lines: fills };
                    MakerOutcome {
                        maker,
                        quotes: has_quotes.then(Vec::new),
                        cleared,
                        short: Vec::new(),
                        statement: Word::new(0),
                    }
                }))
            }
        }
        let proof = Some(match self.proof {
            Proof::Proved => Checked::Proved,
            Proof::Mismatch => Checked::Mismatch(vec![account]),
            Proof::Pending | Proof::Unchecked => Checked::Unchecked,
        });
        let settled = Settled {
            slot: self.slot,
            verdict,
            digest: Digest(self.digest),
            set_back: self.set_back_us.map(SetBack),
            heard: Time(0),
            traders,
            makers,
            packets: vec![Said { account, by: Author::Stranger, word: None, retired: self.retired }],
        };
        Recalled { settled, lives, alarms: Vec::new(), proof }
    }
}

/// Adds to the records in this folder, which are `venue`'s, whatever of `missed` they lack. It can be cut short and repeated.
/// If it shows that the brakes in `home` may be old, the daemon will hold.
pub fn take_in_missed(
    home: &Path,
    folder: &Path,
    venue: &Venue,
    account: Account,
    missed: &mut dyn Iterator<Item = Missed>,
) -> Result<(), StoreError> {
    let mut line = Line::open(venue, account, &folder.join("records"))?;
    line.check_folder(home).map_err(qm_store::disk)?;
    match account {
        Account::Trader(trader) => {
            qm_fix::take_over_journal(&mut line)?;
            take_in(Blotter::load(trader, &mut line)?, line, account, missed)
        }
        Account::Maker(maker) => take_in(Quoter::load(maker, BTreeMap::new(), &mut line)?, line, account, missed),
    }
}

/// Takes from `missed` the proofs that the records [lack](crate::lacked_proofs). It comes before [`take_in_missed`] and the
/// daemon's start, either of which ends an order whose proof has not come.
pub fn take_in_proofs(
    folder: &Path,
    venue: &Venue,
    account: Account,
    missed: &mut dyn Iterator<Item = Missed>,
) -> Result<(), StoreError> {
    let (store, mut mark) = Store::open(&folder.join("records"), owner(account, venue.id))?;
    let mut changes = Vec::new();
    for piece in missed {
        match piece {
            Missed::Refused(slots) => _ = mark.unchecked.remove(&slots),
            Missed::Result(MissedResult { slot, proof: proof @ (Proof::Proved | Proof::Mismatch), .. })
                if mark.unchecked.contains(slot) =>
            {
                mark.unchecked.remove(&(slot..slot.next()));
                mark.orders.take_late_proof(slot, proof);
                if proof == Proof::Mismatch {
                    mark.alarm.get_or_insert(format!(
                        "slot {slot}'s proof is not about this account's own order and outcome"
                    ));
                }
                let kept = SLOTS.get(&store, "", slot.0)?;
                if let Some(mut kept) = kept.or_else(|| (proof == Proof::Mismatch).then(Default::default)) {
                    kept.proof = Some(proof);
                    changes.push(SLOTS.put("", slot.0, &kept));
                }
            }
            Missed::Venue(_) | Missed::Result(_) => {}
        }
    }
    store.commit(&mark, &[], &changes)
}

fn take_in(
    mut keeper: impl Keeper,
    mut line: Line,
    account: Account,
    missed: &mut dyn Iterator<Item = Missed>,
) -> Result<(), StoreError> {
    // Any balances that the records have are from later on.
    let (now, tally, mut missed) = (Time::now(), line.tally.clone(), missed.peekable());
    let mut strays = 0;
    while missed.peek().is_some() {
        let mut batch = Recovered::default();
        for piece in missed.by_ref().take(BATCH) {
            match piece {
                Missed::Venue(venue) => venue.add_to(&mut line.mark.earlier),
                Missed::Refused(slots) => batch.void.push(slots),
                Missed::Result(result) if line.mark.gaps.contains(result.slot) => {
                    if line.mark.stops.has_had_cap && result.maker.as_ref().is_some_and(|it| !it.fills.is_empty()) {
                        line.mark.stops.halt_unsure(CAP_UNKEPT.into());
                    }
                    result
                        .named()
                        .into_iter()
                        .for_each(|named| check_packet(&mut line, result.slot, named, &mut strays));
                    batch.slots.push(result.recalled(account));
                }
                Missed::Result(_) => {}
            }
        }
        line.take_in(&mut keeper, now, &Report::Recovered(batch.into()));
        line.tally = tally.clone();
        let mut turn = Turn::default();
        while turn.step(&mut keeper, &mut line, now)?.is_some() {}
    }
    Ok(())
}
