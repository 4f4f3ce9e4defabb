//! Which rule stands for each asset, when it is sent, and what the maker's reports say of it.
//!
//! The daemon's own rules are renewed when half their life is left, by the slot clock alone. So a fill shows on the
//! ledger only if the maker's own program reprices on it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use qm_client::{Command, Recalled, Report, Settled};
use qm_market::{Asset, Board, Holding, MakerId, Rule, Side, Slot};
use qm_primitives::Time;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::line::Line;
use crate::store::Entry;
use crate::{Event, Keeper, Listing, Problem, RuleSet, RuleSpec};

/// Relays take 16 from a maker in a slot. Changes beyond these go together at the slot's fixed point.
const SENDS_IN_A_SLOT: u32 = 8;
/// A slot's quotes come within a slot of its report, or never.
const MAX_UNPRICED: usize = 2;

/// What one of a maker's quotes traded in one slot. It never says with whom.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Fill {
    /// Counted from 1.
    pub number: u64,
    /// The slot.
    pub slot: u64,
    /// The asset.
    pub symbol: String,
    /// The maker's own side: `buy` or `sell`.
    #[schema(value_type = String, pattern = "^(buy|sell)$")]
    pub side: Side,
    /// How many orders the quote took.
    pub orders: u8,
    /// Their total size.
    pub lots: u32,
    /// Null if the daemon did not get that slot's quotes, as when it was not running.
    pub price: Option<String>,
}

/// A maker's rules, and how they fare.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Quoting {
    /// One for each asset that has a rule.
    pub rules: Vec<Standing>,
    /// Why quotes were not live in the last slot. Nobody else is told.
    pub not_live: Vec<Shortfall>,
}

/// The rule for one asset.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Standing {
    /// As it was written.
    pub rule: RuleSpec,
    /// For a streamed rule, the first slot without it. The daemon's own rules are renewed.
    pub lapses: Option<u64>,
    /// Whether the last sealed slot had just these quotes.
    pub in_force: bool,
}

/// A holding that did not cover its quotes' worst case, so that none of them was live.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Shortfall {
    /// `cash`, which all bids need, or the symbol whose asks were not live.
    pub holding: String,
    /// What would have been enough, if the daemon has that slot's quotes.
    pub needs: Option<String>,
}

/// Each rule, whether it is streamed and whether it is in force; and the holdings that fell short.
type Gist = (Vec<(RuleSpec, bool, bool)>, Vec<String>);

/// What a [`Maker`](crate::Maker) keeps.
pub struct Quoter {
    maker: MakerId,
    life_slots: u64,
    own: BTreeMap<Asset, (RuleSpec, Rule)>,
    streamed: BTreeMap<Asset, (RuleSpec, Rule)>,
    /// What the ledger was last sent.
    sent: BTreeMap<Asset, Rule>,
    sends: u32,
    /// Reports that wait for their slot's quotes.
    unpriced: VecDeque<Arc<Settled>>,
    not_live: Vec<Shortfall>,
    told: Gist,
}

impl Quoter {
    pub(crate) fn new(maker: MakerId, rules: &RuleSet, listing: &Listing) -> Result<Self, Problem> {
        Ok(Self {
            maker,
            life_slots: rules.life_slots.into(),
            own: by_asset(rules, listing, Slot(0))?,
            streamed: BTreeMap::new(),
            sent: BTreeMap::new(),
            sends: 0,
            unpriced: VecDeque::new(),
            not_live: Vec::new(),
            told: Default::default(),
        })
    }

    pub(crate) fn stream(&mut self, line: &mut Line, now: Time, rules: &RuleSet) -> Result<Quoting, Problem> {
        rules.rules(&line.listing)?;
        let slot = line.next_to_send(now)?;
        self.streamed.extend(by_asset(rules, &line.listing, Slot(slot.0 + u64::from(rules.life_slots)))?);
        if self.sends < SENDS_IN_A_SLOT {
            self.send(line);
        }
        Ok(self.view(line))
    }

    fn standing(&self) -> impl Iterator<Item = &(RuleSpec, Rule)> {
        let own = self.own.iter().filter(|(asset, _)| !self.streamed.contains_key(asset));
        self.streamed.values().chain(own.map(|(_, standing)| standing))
    }

    fn renew(&mut self, line: &mut Line, slot: Slot) {
        self.streamed.retain(|_, (_, rule)| slot < rule.expiry);
        for (_, rule) in self.own.values_mut().filter(|(_, rule)| rule.expiry.0 <= slot.0 + self.life_slots / 2) {
            rule.expiry = Slot(slot.0 + self.life_slots);
        }
        self.sends = 0;
        self.send(line);
    }

    fn send(&mut self, line: &mut Line) {
        let rules = self.standing().map(|&(_, rule)| rule).filter(|rule| self.sent.get(&rule.asset) != Some(rule));
        let rules = Vec::from_iter(rules);
        if !rules.is_empty() {
            self.sent.extend(rules.iter().map(|&rule| (rule.asset, rule)));
            self.sends += 1;
            line.commands.push(Command::Rules { maker: self.maker, rules, from: None });
        }
    }

    pub(crate) fn view(&self, line: &Line) -> Quoting {
        let in_force = |rule: &Rule| {
            let Some(board) = line.boards.values().next_back() else { return false };
            let Some(reference) = board.reference(rule.asset) else { return false };
            rule.books().all(|(book, terms)| {
                let meant =
                    terms.price(book.side, reference).filter(|_| terms.fills > 0).map(|price| (price, terms.fills));
                board.quote(book, self.maker).map(|quote| (quote.price, quote.fills)) == meant
            })
        };
        let standing = |(spec, rule): &(RuleSpec, Rule)| Standing {
            rule: spec.clone(),
            lapses: self.streamed.contains_key(&rule.asset).then_some(rule.expiry.0),
            in_force: in_force(rule),
        };
        let mut rules = Vec::from_iter(self.standing().map(standing));
        rules.sort_by(|one, other| one.rule.symbol.cmp(&other.rule.symbol));
        Quoting { rules, not_live: self.not_live.clone() }
    }

    /// Reads the reports whose quotes have come, or never will.
    fn read_reports(&mut self, line: &mut Line, all: bool) {
        while let Some(settled) = self.unpriced.front().cloned() {
            let can_wait = !all && self.unpriced.len() <= MAX_UNPRICED;
            if can_wait && line.boards.range(settled.slot..).next().is_none() {
                return;
            }
            self.unpriced.pop_front();
            if line.enter(settled.slot) {
                let board = line.boards.get(&settled.slot).cloned();
                self.read(line, &settled, board);
            }
        }
    }

    fn read(&mut self, line: &mut Line, settled: &Settled, board: Option<Arc<Board>>) {
        let Some(own) = settled.makers.first() else { return };
        for traded in &own.report.lines {
            let quote = board.as_ref().and_then(|board| board.quote(traded.book, self.maker));
            let fill = Fill {
                number: line.number(),
                slot: settled.slot.0,
                symbol: line.listing.symbol(traded.book.asset).to_owned(),
                side: if traded.book.side == Side::Buy { Side::Sell } else { Side::Buy },
                orders: traded.fills,
                lots: traded.lots.0,
                price: quote.map(|quote| line.listing.cash(quote.price.0)),
            };
            line.entries.push(Entry::new(fill.number, None, &fill));
            line.events.push(Event::Fill(fill));
        }
        if !line.is_latest(settled.slot) {
            return;
        }
        line.tally.add_maker(settled.slot, own, board.as_deref());
        let needs = board.map(|board| board.needs(self.maker));
        let shortfall = |&holding: &Holding| Shortfall {
            holding: line.listing.holding(holding).to_owned(),
            needs: needs.as_ref().map(|needs| line.listing.amount(holding, needs.get(holding))),
        };
        self.not_live = own.report.short.iter().map(shortfall).collect();
    }
}

impl Keeper for Quoter {
    fn hear(&mut self, line: &mut Line, now: Time, report: &Report) {
        match report {
            Report::Sent(slot) => self.renew(line, *slot),
            Report::Settled(settled) => self.unpriced.push_back(settled.clone()),
            // What was in flight may have gone with the link.
            Report::Link(_, true) => self.sent.clear(),
            Report::Missing(_) => self.read_reports(line, true),
            Report::Rejected(_, why) => line.trouble(now, format!("a relay rejected some rules: {why}")),
            _ => {}
        }
        self.read_reports(line, false);
        // It is no news that the cash needed has moved with a reference price, or that a rule was streamed again.
        let view = self.view(line);
        let rules = view.rules.iter().map(|it| (it.rule.clone(), it.lapses.is_some(), it.in_force));
        let gist = (rules.collect(), Vec::from_iter(view.not_live.iter().map(|it| it.holding.clone())));
        if self.told != gist {
            self.told = gist;
            line.events.push(Event::Rules(view));
        }
    }

    fn recall(&mut self, line: &mut Line, _: Time, Recalled { settled, board, .. }: &Recalled) {
        if line.mark.next <= Some(settled.slot) {
            self.read_reports(line, true);
        }
        if line.enter(settled.slot) {
            self.read(line, settled, board.clone());
        }
    }
}

fn by_asset(set: &RuleSet, listing: &Listing, expiry: Slot) -> Result<BTreeMap<Asset, (RuleSpec, Rule)>, Problem> {
    let rules = set.rules(listing)?.into_iter().zip(&set.rule);
    Ok(rules.map(|(rule, spec)| (rule.asset, (spec.clone(), Rule { expiry, ..rule }))).collect())
}
