//! In which slots each asset's quotes were live since the daemon started, and why not in the others.
//!
//! Whether they were comes from the slot's result, so it is what the venue saw. Only the reason is the daemon's own.

use std::collections::{BTreeMap, VecDeque};

use qm_api::{Listing, Sides, Size};
use qm_client::Settled;
use qm_market::{Asset, Book, MakerId, Side, Slot};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::position::{Position, fills};

const UNREAD: &str =
    "the slot did not read this maker's quotes: it is frozen, between keys, or newer than the stock that the slot used";
const KEPT_SPELLS: usize = 20;
/// Slots pile up only while no verdict comes.
const KEPT_INTENTS: usize = 600;

/// By the trader's [`Side::index`], if that side is meant to be quoted: the reason to give should the packet have no quote there.
pub(super) type Intent = [Option<String>; 2];

/// How one asset has fared since the daemon started.
#[derive(Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    /// The asset.
    pub symbol: String,
    /// The first slot that is counted.
    pub first_slot: u64,
    /// The slots with a verdict in which it had a rule, and the venue was to trade.
    pub slots: u64,
    /// Those in which a bid was live.
    pub bid_slots: u64,
    /// Those in which an ask was live.
    pub ask_slots: u64,
    /// Coins or shares.
    pub bought: Size,
    /// Likewise.
    pub sold: Size,
    /// The last 20, newest first.
    #[schema(value_type = Vec<Spell>)]
    pub spells: VecDeque<Spell>,
}

/// Slots in a row in which a side that the rule quotes had no live quote, for one reason.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Spell {
    /// The first slot.
    pub first: u64,
    /// The last so far.
    pub last: u64,
    /// Which had none.
    pub side: Sides,
    /// The reason.
    pub why: String,
}

#[derive(Default)]
pub(super) struct ActivityLog {
    /// By asset, for the slots that have no verdict yet.
    intents: BTreeMap<Slot, Vec<Intent>>,
    assets: BTreeMap<Asset, Activity>,
}

impl ActivityLog {
    pub fn intend(&mut self, slot: Slot, intents: Vec<Intent>) {
        self.intents.insert(slot, intents);
        if self.intents.len() > KEPT_INTENTS {
            self.intents.pop_first();
        }
    }

    pub fn read(&mut self, listing: &Listing, maker: MakerId, positions: &[Position], settled: &Settled) {
        self.intents = self.intents.split_off(&settled.slot);
        let unprepared = |position: &Position| {
            position.intent().map(|side| side.map(|_| "the daemon made no quotes for the slot".into()))
        };
        let intents = self.intents.remove(&settled.slot).unwrap_or_else(|| positions.iter().map(unprepared).collect());
        for (asset, intent) in listing.assets().zip(intents) {
            let [bid, ask] =
                [Side::Sell, Side::Buy].map(|side| fate(maker, asset, side, intent[side.index()].as_deref(), settled));
            let traded =
                || settled.makers.iter().flat_map(|own| &own.cleared.lines).filter(|it| it.0.book.asset == asset);
            let was_meant = bid.is_some() || ask.is_some();
            if !was_meant && traded().next().is_none() {
                continue;
            }
            let (symbol, slot) = (listing.symbol(asset).to_owned(), settled.slot.0);
            let activity =
                self.assets.entry(asset).or_insert(Activity { symbol, first_slot: slot, ..Activity::default() });
            activity.slots += u64::from(was_meant);
            activity.bid_slots += u64::from(bid == Some(Ok(())));
            activity.ask_slots += u64::from(ask == Some(Ok(())));
            for (line, _) in traded() {
                let total = if line.book.side == Side::Buy { &mut activity.sold } else { &mut activity.bought };
                *total = *total + listing.units(asset).size(line.lots.0);
            }
            let sides = if bid == ask { vec![(Sides::Both, bid)] } else { vec![(Sides::Bid, bid), (Sides::Ask, ask)] };
            for (side, fate) in sides {
                if let Some(Err(why)) = fate {
                    activity.miss(slot, side, why);
                }
            }
        }
    }

    pub fn view(&self) -> Vec<Activity> {
        self.assets.values().cloned().collect()
    }
}

impl Activity {
    fn miss(&mut self, slot: u64, side: Sides, why: String) {
        let going_on = self.spells.iter().position(|it| (it.last + 1, it.side, &it.why) == (slot, side, &why));
        let first = going_on.and_then(|at| self.spells.remove(at)).map_or(slot, |spell| spell.first);
        self.spells.push_front(Spell { first, last: slot, side, why });
        self.spells.truncate(KEPT_SPELLS);
    }
}

/// Whether a trader on this side met a live quote, or why not. Nothing if it was not meant to.
fn fate(
    maker: MakerId,
    asset: Asset,
    side: Side,
    intent: Option<&str>,
    settled: &Settled,
) -> Option<Result<(), String>> {
    let own = settled.makers.first();
    let is_quoted = own.and_then(|own| own.quotes.as_deref()).is_some_and(|quotes| fills(asset, side, quotes) > 0);
    let is_short = own.is_some_and(|own| own.short.contains(&Book { asset, side, band: 0 }.maker_pays()));
    if !is_quoted && intent.is_none() || settled.verdict.refusal() == Some(qm_protocol::Refusal::Paused) {
        return None;
    }
    Some(if let Some(refusal) = settled.verdict.refusal() {
        Err(format!("the slot served no order, as {refusal}"))
    } else if settled.verdict.leaves_out(maker) {
        Err(UNREAD.into())
    } else if own.is_none_or(|own| own.quotes.is_none() && settled.packets.is_empty()) {
        Err("the daemon's packet was not in the slot".into())
    } else if !is_quoted {
        Err(intent?.into())
    } else if is_short {
        Err("the maker held too little for its quotes".into())
    } else {
        Ok(())
    })
}
