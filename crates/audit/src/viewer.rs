//! One account's history, for whoever holds its viewing keys.
//!
//! Each entry is decrypted from the ledger's own words. The proof's fingerprint shows that those are the packet and the
//! outcome that were proved, and a fill is also held against the slot's ladder. A slot of an epoch for which
//! there is no key is simply not read: that says nothing against the venue.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use qm_ledger::{Ledger, SettledTransfer, SlotRecord};
use qm_market::{
    Account, Book, Lots, Order, Outcome, Price, Quote, ReferencePrices, ReportLine, Request, Slot, Status,
};
use qm_matching::{Cleared, Garbled, Matching};
use qm_mpc::{NarrowKey, PartyKeys, Purpose, Revealed, Reveals, ViewingKey};
use qm_primitives::{Time, Word};
use qm_proof::{Fingerprint, FingerprintWeights, SlotCommitments, fingerprints};
use qm_protocol::estate::LastBalances;
use qm_protocol::{
    Bridge, Bulletin, Catalog, Epoch, FinalBlock, Halt, PacketWords, Schedule, Seal, SetBack, Transaction, ViewingKeys,
    read_rows,
};

use crate::Slots;

/// Something that an account did in one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The slot.
    pub slot: Slot,
    /// When the slot closed. It is not known for a fill that a predecessor had itself inherited.
    pub time: Option<Time>,
    /// The epoch whose key reads it.
    pub epoch: Epoch,
    /// What the account did.
    pub activity: Activity,
    /// Whether the slot's proofs verified, and the account's fingerprint in them fits. A maker's fill also needs those of
    /// the slot that told of it.
    pub is_proved: bool,
    /// Whether the venue has halted since, and gone back to the balances before this result.
    pub is_void: bool,
}

/// What an account can do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// A trader's order, and what became of it.
    Order {
        /// What was asked.
        order: Order,
        /// How many of the sealed receipts list it.
        receipts: usize,
        /// The answer.
        outcome: Outcome,
    },
    /// A maker's quote in one book. It is listed unless that of the slot before is known, and was the same.
    Quote {
        /// Its book.
        book: Book,
        /// In millionths of the reference, against the trader.
        spread: i32,
        /// How many orders it would take. Zero means no quote.
        fills: u8,
        /// What that spread came to in this slot, unless the book was closed.
        price: Option<Price>,
    },
    /// What one of a maker's quotes traded in this slot. It is proved, or void, with the result that tells of it.
    Fill {
        /// That result, which is the next.
        told_in: Slot,
        /// Its book.
        book: Book,
        /// How many orders it took.
        fills: u8,
        /// Their total size.
        lots: Lots,
        /// The price of its rung.
        price: Price,
    },
    /// A deposit or a withdrawal.
    Transfer(SettledTransfer),
}

/// Why a slot reads wrongly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ViewError {
    #[error("its outcome does not decode")]
    Garbled(#[from] Garbled),
    #[error("the proof is not about its true packet and outcome")]
    Fingerprint,
    #[error("its outcome is not one that its packet and the ladder allow")]
    Rules,
}

/// A trader's packet, and how many receipts list it.
type Listed = Option<(PacketWords, usize)>;

/// What a maker's fills in one slot are held to.
#[derive(Debug)]
struct Offered {
    close: Option<Time>,
    quotes: Vec<Quote>,
    references: ReferencePrices,
}

/// Reads one account's slots as the ledger finishes with them.
#[derive(Debug)]
pub struct Viewer {
    account: Account,
    /// The keys that have yet to be held against the ledger.
    untried: BTreeMap<Epoch, ViewingKey>,
    keys: BTreeMap<Epoch, PartyKeys>,
    /// Nothing shows that these are true. So whatever they read wrongly is their fault, and not the venue's.
    narrow: BTreeMap<Epoch, NarrowKey>,
    /// By the epoch of the narrow key that each may yet complete.
    bridges: BTreeMap<Epoch, Bridge>,
    false_keys: BTreeSet<Epoch>,
    /// The sealed slots that are not over, each with a trader's packet, or what changed in a maker's quotes.
    open: BTreeMap<Slot, (Listed, Vec<Activity>)>,
    /// For each result that has been read, what its proof should say of which party.
    unconfirmed: BTreeMap<Slot, (SlotCommitments, usize, Fingerprint, Epoch)>,
    /// The last slot in which a maker's quotes were read, and those quotes.
    quoted: Option<(Slot, Vec<Quote>)>,
    /// A maker's sealed slots whose trades have not been read.
    uncleared: BTreeMap<Slot, Offered>,
    /// The results in which it had a quote, and by result the one that told of its trades.
    quoted_in: BTreeSet<Slot>,
    told_in: BTreeMap<Slot, Slot>,
    /// The slots that were asked for. They may begin with a predecessor's.
    asked: Range<Slot>,
    read: Slots,
    /// The results whose proofs verified, and those in which the account's fingerprint was found too.
    proved: Slots,
    confirmed: Slots,
    /// The release keys that only a successor's genesis file has.
    releases: BTreeMap<Slot, Reveals>,
    catalog: Catalog,
    /// By the slot whose proof bears them out.
    entries: BTreeMap<Slot, Vec<Entry>>,
}

impl Viewer {
    /// Has read nothing.
    pub fn new(account: Account, keys: impl IntoIterator<Item = (Epoch, ViewingKey)>) -> Self {
        let (keys, untried) = (BTreeMap::new(), keys.into_iter().collect());
        let (false_keys, open, unconfirmed, quoted, uncleared, quoted_in, told_in, read, entries) = Default::default();
        let asked = Slot(0)..Slot(u64::MAX);
        Self {
            account,
            untried,
            keys,
            narrow: BTreeMap::new(),
            bridges: BTreeMap::new(),
            false_keys,
            open,
            unconfirmed,
            quoted,
            uncleared,
            quoted_in,
            told_in,
            asked,
            read,
            proved: Slots::new(),
            confirmed: Slots::new(),
            releases: BTreeMap::new(),
            catalog: Catalog::default(),
            entries,
        }
    }

    /// The same, with all that some files hold for the account. A narrow key serves only where none has a whole one.
    pub fn with_files(account: Account, files: Vec<ViewingKeys>) -> Self {
        let mut viewer = Self::new(account, files.iter().flat_map(|file| file.keys.clone()));
        for ViewingKeys { narrow, bridge, .. } in files.into_iter().filter(|_| matches!(account, Account::Maker(_))) {
            viewer.narrow.extend(narrow.filter(|(epoch, _)| !viewer.untried.contains_key(epoch)));
            viewer.bridges.extend(bridge.map(|bridge| (bridge.to, bridge)));
        }
        viewer
    }

    /// Also reads the results that its venue never released, with the keys that the successor has for them.
    #[must_use]
    pub fn with_releases(self, releases: BTreeMap<Slot, Reveals>) -> Self {
        Self { releases, ..self }
    }

    fn nonces(&self, ledger: &Ledger, record: &SlotRecord) -> Option<Revealed> {
        ledger.nonces(record.slot).or_else(|| {
            let (keys, tape) = (ledger.epoch(record.epoch)?.keys.as_ref()?, record.attempt.as_ref()?.tape);
            self.releases.get(&record.slot)?.verify(keys, Purpose::Nonce(tape)).ok()
        })
    }

    fn blame(&mut self, epoch: Epoch, why: ViewError) -> Result<(), ViewError> {
        if !self.narrow.contains_key(&epoch) {
            return Err(why);
        }
        self.false_keys.insert(epoch);
        Ok(())
    }

    /// Lists nothing from before this slot.
    pub(crate) fn begin_at(&mut self, from: Slot) {
        self.asked.start = from;
    }

    /// Whether what the account did in a result is known only from the next.
    pub(crate) fn is_told_late(&self) -> bool {
        matches!(self.account, Account::Maker(_))
    }

    /// Whose history it reads.
    pub fn account(&self) -> Account {
        self.account
    }

    /// It names every asset that has been listed in the blocks that it has read.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// All that it has read, in slot order.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        let mut entries = Vec::from_iter(self.entries.values().flatten());
        entries.sort_by_key(|entry| entry.slot);
        entries.into_iter()
    }

    /// The slots of which it has read all that the account did.
    pub fn slots_read(&self) -> &Slots {
        &self.read
    }

    /// The epochs for which it was given something that is not this account's key.
    pub fn false_keys(&self) -> &BTreeSet<Epoch> {
        &self.false_keys
    }

    /// Takes the block that `ledger` has just applied. `teller` is the first result after the `wanted` slots, once there is one.
    pub(crate) fn observe(
        &mut self,
        ledger: &Ledger,
        block: &FinalBlock,
        wanted: &Range<Slot>,
        teller: Option<Slot>,
    ) -> Vec<(Slot, ViewError)> {
        self.asked.end = wanted.end;
        if self.catalog.listed.len() != ledger.catalog().listed.len() {
            self.catalog = ledger.catalog().clone();
        }
        let end = if self.is_told_late() { teller.map_or(Slot(u64::MAX), Slot::next) } else { wanted.end };
        let wanted = wanted.start..end;
        for transaction in &block.block.transactions {
            let Transaction::Seal(seal) = transaction else { continue };
            let took_effect = |it: &&SlotRecord| {
                it.sealed == ledger.steady_time() && it.receipts == seal.nodes() && it.packets == seal.packets
            };
            let is_new = wanted.contains(&seal.slot) && !self.open.contains_key(&seal.slot);
            if let Some(record) = ledger.slot(seal.slot).filter(took_effect).filter(|_| is_new) {
                self.open.insert(record.slot, (listed(seal, self.account), Vec::new()));
            }
        }
        for bulletin in &block.certificate.header.bulletins {
            // Only the attempt that gave the result says whose quotes were read. Verdicts come in order, and proofs in any.
            if let Bulletin::Verdict(slot, _) = bulletin
                && let Some(record) = ledger.slot(*slot).filter(|_| self.open.contains_key(slot))
            {
                let quoted = self.changed_quotes(ledger, record).unwrap_or_default();
                self.open.entry(*slot).and_modify(|(_, changes)| *changes = quoted);
            }
            // No packet of a slot that an outage skipped ever reached the ledger.
            if let Bulletin::Skipped(slots) = bulletin {
                self.read.insert(slots.start.0..=slots.end.0 - 1);
            }
        }
        self.read_where(ledger, |record| record.verdict.is_some() && !record.is_in_backlog())
    }

    /// There are no more blocks, so it reads the results that are released and not proved, and marks what is void.
    pub(crate) fn finish(&mut self, ledger: &Ledger, halt: Option<Halt>) -> Vec<(Slot, ViewError)> {
        let released = ledger.slots().filter(|record| record.is_settled() && self.nonces(ledger, record).is_some());
        let released = BTreeSet::from_iter(released.map(|record| record.slot));
        let wrong = self.read_where(ledger, |record| released.contains(&record.slot));
        // A later slot lists only what has changed since these, and a slot's quotes can be read before its outcomes can.
        let last_listed = self.read.last().map_or(0, |slots| *slots.end());
        for (slot, (_, quoted)) in Vec::from_iter(self.open.extract_if(..Slot(last_listed), |_, _| true)) {
            ledger.slot(slot).into_iter().for_each(|record| self.list(ledger, record, quoted.iter().copied()));
        }
        halt.into_iter().for_each(|halt| self.mark_void(halt));
        let is_void = |slot: &Slot| halt.is_some_and(|halt| halt.void_from <= *slot);
        for slot in self.quoted_in.iter().filter(|slot| !is_void(slot) && self.told_in.get(slot).is_none_or(is_void)) {
            self.read.remove(slot.0..=slot.0);
        }
        wrong
    }

    fn mark_void(&mut self, halt: Halt) {
        for entry in self.entries.range_mut(halt.void_from..).flat_map(|(_, entries)| entries) {
            entry.is_void =
                !matches!(entry.activity, Activity::Order { outcome, .. } if outcome.status == Status::Refused);
        }
    }

    /// Takes a slot's proof, which has verified, unless it is no longer kept.
    pub(crate) fn confirm(&mut self, slot: Slot, proof: Option<&[u8]>) -> Result<(), ViewError> {
        if proof.is_some() {
            self.proved.insert(slot.0..=slot.0);
            self.told_in.get(&slot).copied().into_iter().for_each(|teller| self.mark_proved(teller));
        }
        let Some(((commitments, party, expected, epoch), proof)) = self.unconfirmed.remove(&slot).zip(proof) else {
            return Ok(());
        };
        let pages = fingerprints(proof, &commitments).map_err(|_| ViewError::Fingerprint)?;
        if pages.bytes().get(Fingerprint::stretch(party)) != Some(&expected.0) {
            return self.blame(epoch, ViewError::Fingerprint);
        }
        self.confirmed.insert(slot.0..=slot.0);
        self.mark_proved(slot);
        Ok(())
    }

    fn mark_proved(&mut self, teller: Slot) {
        for entry in self.entries.get_mut(&teller).into_iter().flatten() {
            entry.is_proved = self.confirmed.contains(&teller.0) && self.proved.contains(&entry.slot.0);
        }
    }

    fn read_where(&mut self, ledger: &Ledger, is_ready: impl Fn(&SlotRecord) -> bool) -> Vec<(Slot, ViewError)> {
        let ready = Vec::from_iter(self.open.extract_if(.., |slot, _| ledger.slot(*slot).is_none_or(&is_ready)));
        let mut wrong = Vec::new();
        for (record, sent) in ready.into_iter().filter_map(|(slot, sent)| Some((ledger.slot(slot)?, sent))) {
            let activities = match self.keys_for(ledger, record.epoch) {
                Some(keys) => self.decrypt(ledger, record, sent, &keys),
                None if ledger.account(self.account).is_none() => Ok(Default::default()),
                None => continue,
            };
            match activities {
                Ok((activities, fills)) => self.keep(ledger, record, activities, fills),
                Err(why) => wrong.extend(self.blame(record.epoch, why).err().map(|why| (record.slot, why))),
            }
        }
        wrong
    }

    fn keep(&mut self, ledger: &Ledger, record: &SlotRecord, trades: Vec<Activity>, fills: Vec<Entry>) {
        let (slot, account) = (record.slot, self.account);
        let is_own = |it: &&SettledTransfer| (it.slot, it.instructed.transfer.account) == (slot, account);
        let transfers = ledger.settled_transfers().filter(is_own).copied().map(Activity::Transfer);
        self.list(ledger, record, transfers.chain(trades));
        for fill in fills.into_iter().filter(|fill| self.asked.contains(&fill.slot)) {
            self.entries.entry(slot).or_default().push(fill);
        }
        self.read.insert(slot.0..=slot.0);
    }

    fn list(
        &mut self,
        ledger: &Ledger,
        &SlotRecord { slot, epoch, .. }: &SlotRecord,
        all: impl Iterator<Item = Activity>,
    ) {
        let time = close(ledger, slot);
        let entry = |activity| Entry { slot, time, epoch, activity, is_proved: false, is_void: false };
        let entries = Vec::from_iter(all.map(entry));
        if !entries.is_empty() && self.asked.contains(&slot) {
            self.entries.insert(slot, entries);
        }
    }

    fn keys_for(&mut self, ledger: &Ledger, epoch: Epoch) -> Option<PartyKeys> {
        if let Some(Bridge { from, leaves, .. }) = self.bridges.remove(&epoch)
            && let Some(earlier) = self.unbridged_keys(ledger, from)
        {
            self.narrow.entry(epoch).and_modify(|key| key.unlock(&leaves, &earlier));
        }
        self.unbridged_keys(ledger, epoch)
    }

    fn unbridged_keys(&mut self, ledger: &Ledger, epoch: Epoch) -> Option<PartyKeys> {
        let public = ledger.venue().inherited_keys(epoch).or_else(|| ledger.epoch(epoch)?.keys.as_ref())?;
        let (registered, party) =
            (ledger.account_in(self.account, epoch)?, ledger.venue().party_in(self.account, epoch));
        if let Some(key) = self.untried.remove(&epoch) {
            match key.verify(public, party, &registered.exchange) {
                Ok(keys) => _ = self.keys.insert(epoch, keys),
                Err(_) => _ = self.false_keys.insert(epoch),
            }
        }
        let narrow = || Some(self.narrow.get(&epoch)?.keys(party));
        self.keys.get(&epoch).cloned().or_else(narrow)
    }

    /// Gives what the account did in the slot, and the fills that a maker is told of there.
    fn decrypt(
        &mut self,
        ledger: &Ledger,
        record: &SlotRecord,
        (packet, quoted): (Listed, Vec<Activity>),
        keys: &PartyKeys,
    ) -> Result<(Vec<Activity>, Vec<Entry>), ViewError> {
        let (venue, account, slot) = (ledger.venue(), self.account, record.slot);
        let (matching, party) = (&venue.matching, venue.matching.party(account));
        let pad = keys.pad(record.pad.0, matching.packet_words(account));
        let order =
            packet.and_then(|(words, _)| matching.decode(std::array::from_fn(|i| Word::new(words[i]) - pad[i])));
        let receipts = packet.map_or(0, |(_, receipts)| receipts);
        let answered = |outcome| {
            Vec::from_iter(
                order.map(|order| Activity::Order { order, receipts, outcome }).into_iter().chain(quoted.clone()),
            )
        };

        let is_refused = record.verdict.as_ref().is_none_or(|verdict| verdict.refusal().is_some());
        let unserved = if is_refused { Status::Refused } else { Status::Missed };
        let covered = record.attempt.as_ref().is_some_and(|attempt| attempt.roster.covers(account));
        let (Some(result), Some(nonces), true) = (&record.result, self.nonces(ledger, record), covered) else {
            return Ok((answered(Outcome::unfilled(unserved)), Vec::new()));
        };
        let own = own_quotes(ledger, record, account, &pad).unwrap_or_default();
        let is_read = record.attempt.as_ref().is_some_and(|attempt| attempt.reads(account));
        self.quoted_in.extend((is_read && own.iter().any(|quote| quote.fills > 0)).then_some(slot));
        if record.attempt.as_ref().is_some_and(|attempt| !keys.open(attempt.tape)) {
            return Ok((quoted, Vec::new()));
        }
        let masked = result.outcomes.get(matching.outcome_range(party)).ok_or(Garbled)?;
        let masks = keys.outcome_masks(&nonces, masked.len());
        if let Some(proof) = &record.proof {
            let weights = FingerprintWeights::new(&proof.commitments, pad.len().max(masks.masks().len()));
            self.unconfirmed.insert(slot, (proof.commitments, party, weights.expected(&pad, &masks), record.epoch));
        }
        let words = masks.unmask(masked);
        match account {
            Account::Trader(trader) => {
                let (mut outcome, _) = matching.read_outcome(&words)?;
                let rows = record.packets.trader_rows(trader).filter(|_| !is_refused && is_read).map(read_rows);
                let plain = rows.map(|words| std::array::from_fn(|at| Word::new(words[at]) - pad[at]));
                let served = plain.and_then(|plain| matching.decode_packet(plain));
                if !follows_rules(matching, &record.references, served, outcome) {
                    return Err(ViewError::Rules);
                }
                outcome.status = if served.is_some() { outcome.status } else { unserved };
                Ok((answered(outcome), Vec::new()))
            }
            Account::Maker(_) => {
                let cleared = matching.read_report(&words)?.0.cleared;
                Ok((quoted, self.take_fills(ledger, record, cleared)?))
            }
        }
    }

    /// The fills that this result tells of. They are held to their own slot's quotes, if those were read.
    fn take_fills(&mut self, ledger: &Ledger, record: &SlotRecord, cleared: Cleared) -> Result<Vec<Entry>, ViewError> {
        let (matching, &SlotRecord { slot: told_in, epoch, .. }) = (&ledger.venue().matching, record);
        let Some(slot) = cleared.slot.filter(|&slot| slot < told_in) else {
            return if cleared.lines.is_empty() { Ok(Vec::new()) } else { Err(ViewError::Rules) };
        };
        self.told_in.insert(slot, told_in);
        // A predecessor's slot is for an audit of that venue. Its estate says whether it ever had a proof.
        let estate = ledger.venue().predecessor().filter(|_| slot < ledger.venue().first_slot());
        if estate.is_some_and(|estate| estate.masked().is_some_and(|state| state.state_root.is_some())) {
            self.proved.insert(slot.0..=slot.0);
        }
        let offered = self.uncleared.remove(&slot);
        // No slot between the two had a result.
        self.uncleared.extract_if(slot..told_in, |_, _| true).for_each(drop);
        let time = offered.as_ref().map_or_else(|| close(ledger, slot), |offered| offered.close);
        let fills = cleared.lines.into_iter().map(|(ReportLine { book, fills, lots }, price)| {
            let is_as_quoted = offered.as_ref().is_none_or(|Offered { quotes, references, .. }| {
                let quote = quotes[book.index()];
                fills <= quote.fills && price_of(matching, references, book, quote) == Some(price)
            });
            let activity = Activity::Fill { told_in, book, fills, lots, price };
            let entry = Entry { slot, time, epoch, activity, is_proved: false, is_void: false };
            is_as_quoted.then_some(entry).ok_or(ViewError::Rules)
        });
        fills.collect()
    }

    fn changed_quotes(&mut self, ledger: &Ledger, record: &SlotRecord) -> Option<Vec<Activity>> {
        let matching = &ledger.venue().matching;
        let pad = self.keys_for(ledger, record.epoch)?.pad(record.pad.0, matching.packet_words(self.account));
        let quotes = &own_quotes(ledger, record, self.account, &pad)?;
        let (close, references) = (close(ledger, record.slot), record.references.clone());
        self.uncleared.insert(record.slot, Offered { close, quotes: quotes.to_vec(), references });
        let before = self.quoted.replace((record.slot, quotes.to_vec())).filter(|(slot, _)| slot.next() == record.slot);
        let is_new =
            |(book, quote): &(Book, &Quote)| before.as_ref().is_none_or(|(_, old)| old[book.index()] != **quote);
        let listed = matching.limits().books().zip(quotes).filter(is_new).map(|(book, &quote)| Activity::Quote {
            book,
            spread: matching.ladder().spread(book, quote.rung),
            fills: quote.fills,
            price: price_of(matching, &record.references, book, quote),
        });
        Some(listed.collect())
    }
}

/// A maker's quotes, by book. It has none if its packet is not in the slot, was not to be read, or is out of bounds.
fn own_quotes(ledger: &Ledger, record: &SlotRecord, account: Account, pad: &[Word]) -> Option<Vec<Quote>> {
    let Account::Maker(maker) = account else { return None };
    let matching = &ledger.venue().matching;
    let is_left_out = record.verdict.as_ref().is_some_and(|verdict| verdict.leaves_out(maker));
    let decoded = record.packets.quotes(maker).filter(|_| !is_left_out).and_then(|words| {
        let plain = words.as_flattened().iter().zip(pad).map(|(&word, &pad)| Word::new(word) - pad);
        let mut plain = Vec::from_iter(plain);
        let announced = || ledger.catalog().panels_in(&ledger.venue().genesis, record.slot).into();
        let panels = record.attempt.as_ref().map_or_else(announced, |attempt| attempt.panels.clone());
        matching.keep_to_panels(&mut plain, maker, &panels);
        matching.decode_quotes(&plain)
    });
    Some(decoded.unwrap_or_else(|| vec![Quote::default(); matching.limits().book_count()]))
}

fn price_of(matching: &Matching, references: &ReferencePrices, book: Book, quote: Quote) -> Option<Price> {
    Some(matching.ladder().prices(book, references)?.prices[usize::from(quote.rung)])
}

/// When a slot closed, which may be that of the predecessor's last result.
fn close(ledger: &Ledger, slot: Slot) -> Option<Time> {
    let Some(estate) = ledger.venue().predecessor().filter(|_| slot < ledger.venue().first_slot()) else {
        return Some(ledger.schedule()?.close(slot));
    };
    let first_close = estate.end.first_close_us.filter(|_| !matches!(estate.balances, LastBalances::Inherited(_)))?;
    let set_back = SetBack(estate.end.set_back_us);
    Some(Schedule { first_close: Time(first_close), slot_ms: estate.venue.slot_ms, set_back }.close(slot))
}

/// The trader's packet in the slot, or else in any of the receipts, and how many of them list it.
fn listed(seal: &Seal, account: Account) -> Listed {
    let Account::Trader(trader) = account else { return None };
    let in_slot = seal.packets.get(trader);
    let differs = seal.receipts.iter().map(|it| it.differences.iter().find(|(other, _)| *other == trader.into()));
    let each: Vec<_> = differs.map(|difference| difference.map_or(in_slot, |&(_, packet)| packet)).collect();
    let packet = in_slot.or(each.iter().flatten().next().copied())?;
    Some((packet, each.iter().filter(|&&it| it == Some(packet)).count()))
}

/// As far as one trader can tell: what was quoted, and who else asked, only the proof shows.
fn follows_rules(matching: &Matching, references: &ReferencePrices, sent: Option<Request>, outcome: Outcome) -> bool {
    let Some(Request { order, reach }) = sent else { return outcome.status == Status::Cover };
    match (matching.limits().book_of(&order), outcome.fill) {
        (Ok(book), Some(fill)) => {
            let rungs = matching.ladder().prices(book, references);
            // A seller's reach is its own affair. A buyer's is held to the limit at which its cash was tested.
            rungs.is_some_and(|rungs| rungs.prices[..reach.into()].contains(&fill.price))
                && (book.side == qm_market::Side::Sell || fill.price <= order.limit)
        }
        (Ok(_), None) => matches!(outcome.status, Status::NoQuote | Status::Unfunded | Status::Busy),
        (Err(_), _) => matches!(outcome.status, Status::Invalid | Status::Busy),
    }
}
