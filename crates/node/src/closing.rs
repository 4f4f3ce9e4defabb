//! When a slot's table stops taking packets.
//!
//! | it ends | if |
//! | --- | --- |
//! | at the [earliest](qm_protocol::Schedule::earliest_receipt) | it has every account that the last one had, and all on the [roll](Roll) of each relay that spoke of that slot |
//! | at the relays' last point | every relay's last batch is in |
//! | at the table's time | it has every account that the last one had, whatever a relay still has to say |
//! | at the close | no relay that has spoken of the slot has more to send, or none has asked for more time |
//! | a moment later | a relay has asked for that, to wait for a few packets |
//! | at the end of [overtime](qm_protocol::Schedule::overtime_end) | a crowd of accounts [with credit](Latecomers) is still missing at the close |
//!
//! So a stall that many share delays one slot, and loses no packet. A hostile relay can add the moment to any slot, and more
//! only at the cost of a crowd's credit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use qm_market::{Account, Slot};
use qm_primitives::Time;
use qm_protocol::{Latecomers, PacketBatch, PacketTable, Pad, Peer, Roll, Schedule, is_crowd};

use crate::context::Context;

/// What a relay's latest batch said.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Word {
    Begun,
    Overtime,
    Finished,
}

/// A slot's rolls.
struct Rolls {
    from: BTreeSet<Peer>,
    joined: Roll,
    /// The table lacks nobody on them before this place.
    checked: usize,
}

/// The accounts of the last table that the next one lacks. A table only grows while its pad stands, so this only shrinks.
struct Missing {
    table: (Slot, Pad),
    accounts: Vec<Account>,
    /// How many the last table had.
    of: usize,
}

#[derive(Default)]
pub(crate) struct Closing {
    rolls: BTreeMap<Slot, Rolls>,
    words: BTreeMap<(Slot, Peer), Word>,
    /// The last table that the node has signed for, and its slot.
    expected: Option<(Slot, Arc<PacketTable>)>,
    missing: Option<Missing>,
    latecomers: Latecomers,
    /// The slot that lacked a crowd at its close.
    prolonged: Option<Slot>,
}

impl Closing {
    /// The caller bounds the batch's slot.
    pub fn on_batch(&mut self, from: Peer, batch: &PacketBatch) {
        let word = match (batch.is_last(), batch.is_in_overtime()) {
            (true, _) => Word::Finished,
            (_, true) => Word::Overtime,
            _ => Word::Begun,
        };
        self.words.insert((batch.slot, from), word);
        // Others are from before an outage, or from while the clock was ahead.
        self.words.retain(|(slot, _), _| slot.0.abs_diff(batch.slot.0) <= 3);
    }

    /// Takes each relay's first. The caller bounds the slot.
    pub fn on_roll(&mut self, cx: &Context, from: Peer, slot: Slot, roll: &Roll) {
        let none = || Rolls { from: BTreeSet::new(), joined: Roll::new(cx.own.venue.table_layout(), []), checked: 0 };
        let rolls = self.rolls.entry(slot).or_insert_with(none);
        if rolls.from.insert(from) {
            rolls.joined.join(roll);
            rolls.checked = 0;
        }
        self.rolls.retain(|of, _| of.0.abs_diff(slot.0) <= 3);
    }

    /// Whether nobody is left who could send a packet for this table. A hostile relay cannot strike an account off another's roll.
    fn has_everybody(&mut self, cx: &Context, slot: Slot, table: &PacketTable) -> bool {
        let Some(Rolls { from, joined, checked }) = self.rolls.get_mut(&slot) else { return false };
        if self.words.keys().any(|(of, relay)| of.next() == slot && !from.contains(relay)) {
            return false;
        }
        let (layout, barred) = (table.layout(), cx.ledger.barred(slot));
        let lacks = |account| !table.has(account) && !barred.contains(&account);
        let lacked = (*checked..layout.accounts()).find(|&place| joined.has(place) && lacks(layout.account_at(place)));
        *checked = lacked.unwrap_or(layout.accounts());
        lacked.is_none() && self.count_missing(cx, slot, Some(table)) == Some(0)
    }

    pub fn on_signed(&mut self, slot: Slot, table: &Arc<PacketTable>) {
        self.expected = Some((slot, table.clone()));
    }

    /// When the table ends, unless more comes.
    pub fn end(&mut self, cx: &Context, schedule: &Schedule, slot: Slot, table: Option<&PacketTable>) -> Time {
        if table.is_some_and(|table| self.has_everybody(cx, slot, table)) {
            return schedule.earliest_receipt(slot);
        }
        let words = Vec::from_iter(cx.relays().map(|relay| self.words.get(&(slot, relay)).copied()));
        let (close, table_time) = (schedule.close(slot), schedule.table_time(slot));
        if words.iter().all(|&word| word == Some(Word::Finished)) {
            return schedule.last_forward_time(slot);
        }
        let missing = (table_time <= cx.now).then(|| self.count_missing(cx, slot, table)).flatten();
        if missing == Some(0) {
            return table_time;
        }
        if words.iter().flatten().all(|&word| word == Word::Finished) {
            return close;
        }
        let may_prolong = missing.is_some() && close <= cx.now && self.prolonged != Some(slot);
        if let Some(Missing { accounts, of, .. }) = self.missing.as_ref().filter(|_| may_prolong) {
            let awaited = Vec::from_iter(accounts.iter().copied().filter(|&it| self.latecomers.has_credit(it, slot)));
            if is_crowd(awaited.len(), *of) {
                self.latecomers.charge(&awaited, slot);
                self.prolonged = Some(slot);
            }
        }
        match self.prolonged {
            Some(prolonged) if prolonged == slot => schedule.overtime_end(slot),
            _ if words.contains(&Some(Word::Overtime)) => close + schedule.moment(),
            _ => close,
        }
    }

    /// `None` if the node signed for nobody in the slot before.
    fn count_missing(&mut self, cx: &Context, slot: Slot, table: Option<&PacketTable>) -> Option<usize> {
        let (_, expected) = self.expected.as_ref().filter(|(signed, _)| signed.next() == slot)?;
        let this = (slot, cx.ledger.pad_of(slot));
        self.missing.take_if(|missing| missing.table != this);
        let missing = self.missing.get_or_insert_with(|| {
            let accounts = Vec::from_iter(expected.ends().map(|(account, _)| account));
            Missing { table: this, of: accounts.len(), accounts }
        });
        missing.accounts.retain(|&account| !table.is_some_and(|table| table.has(account)));
        (missing.of > 0).then_some(missing.accounts.len())
    }
}
