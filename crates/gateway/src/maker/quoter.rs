//! Which rule stands for each asset, and what the maker's reports say of it.

use std::collections::BTreeMap;

use qm_client::{Command, Report, Settled};
use qm_market::{Asset, BOOKS_PER_ASSET, Holding, MakerId, Quote, Side, Slot};
use qm_primitives::Time;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::rule::{Rule, quotes_of};
use crate::line::Line;
use crate::store::Entry;
use crate::{Event, Keeper, Listing, Problem, RuleSet, RuleSpec};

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
    /// For each lot.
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
    /// Whether the last result had just these quotes.
    pub in_force: bool,
}

/// A holding that did not cover its quotes' worst case, so that none of them was live.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Shortfall {
    /// `cash`, which all bids need, or the symbol whose asks were not live.
    pub holding: String,
    /// What would have been enough, unless the packet was out of bounds.
    pub needs: Option<String>,
}

/// Each rule, whether it is streamed and whether it is in force; and the holdings that fell short.
type Gist = (Vec<(RuleSpec, bool, bool)>, Vec<String>);

/// What a [`Maker`](crate::Maker) keeps.
pub struct Quoter {
    maker: MakerId,
    own: BTreeMap<Asset, (RuleSpec, Rule)>,
    /// Each with the first slot without it.
    streamed: BTreeMap<Asset, (RuleSpec, Rule, Slot)>,
    /// The slots that have been announced, and not sent.
    open: Vec<Slot>,
    /// By book, the quotes that the last result held.
    in_force: Vec<Quote>,
    not_live: Vec<Shortfall>,
    told: Gist,
}

impl Quoter {
    pub(crate) fn new(maker: MakerId, rules: &RuleSet, listing: &Listing) -> Result<Self, Problem> {
        Ok(Self {
            maker,
            own: by_asset(rules, listing)?.map(|(spec, rule)| (rule.asset, (spec, rule))).collect(),
            streamed: BTreeMap::new(),
            open: Vec::new(),
            in_force: Vec::new(),
            not_live: Vec::new(),
            told: Default::default(),
        })
    }

    pub(crate) fn stream(&mut self, line: &mut Line, now: Time, rules: &RuleSet) -> Result<Quoting, Problem> {
        let specs = by_asset(rules, &line.listing)?;
        let lapses = Slot(line.next_to_send(now)?.0 + u64::from(rules.life_slots));
        self.streamed.extend(specs.map(|(spec, rule)| (rule.asset, (spec, rule, lapses))));
        self.open.iter().for_each(|&slot| self.send(line, slot));
        Ok(self.view())
    }

    /// Each asset's rule in a slot, and when it lapses if it is streamed.
    fn standing(&self, slot: Slot) -> impl Iterator<Item = (&RuleSpec, &Rule, Option<Slot>)> {
        let mut standing =
            BTreeMap::from_iter(self.own.iter().map(|(asset, (spec, rule))| (asset, (spec, rule, None))));
        let streamed = self.streamed.iter().filter(|(_, (.., lapses))| slot < *lapses);
        standing.extend(streamed.map(|(asset, (spec, rule, lapses))| (asset, (spec, rule, Some(*lapses)))));
        standing.into_values()
    }

    fn send(&self, line: &mut Line, slot: Slot) {
        let quotes = quotes_of(&line.listing, self.standing(slot).map(|(_, rule, _)| rule));
        line.commands.push(Command::Quotes { maker: self.maker, slot, quotes });
    }

    pub(crate) fn view(&self) -> Quoting {
        let standing = |(spec, rule, lapses): (&RuleSpec, &Rule, Option<Slot>)| Standing {
            rule: spec.clone(),
            lapses: lapses.map(|slot| slot.0),
            in_force: self.in_force.chunks(BOOKS_PER_ASSET).nth(rule.asset.index()) == Some(&rule.quotes),
        };
        let mut rules = Vec::from_iter(self.standing(Slot(0)).map(standing));
        rules.sort_by(|one, other| one.rule.symbol.cmp(&other.rule.symbol));
        Quoting { rules, not_live: self.not_live.clone() }
    }

    fn read(&mut self, line: &mut Line, settled: &Settled) {
        let Some(own) = settled.makers.first() else { return };
        line.tally.add_maker(settled.slot, own);
        for traded in &own.report.lines {
            let fill = Fill {
                number: line.number(),
                slot: settled.slot.0,
                symbol: line.listing.symbol(traded.book.asset).to_owned(),
                side: if traded.book.side == Side::Buy { Side::Sell } else { Side::Buy },
                orders: traded.fills,
                lots: traded.lots.0,
                price: Some(line.listing.cash(own.prices[traded.book.index()].0)),
            };
            line.entries.push(Entry::new(fill.number, None, &fill));
            line.events.push(Event::Fill(fill));
        }
        self.in_force = own.quotes.clone().unwrap_or_default();
        let Listing { ladder, limits, .. } = &line.listing;
        let needs = own
            .quotes
            .as_ref()
            .zip(settled.verdict.references())
            .map(|(quotes, references)| ladder.needs(limits, references, quotes));
        let shortfall = |&holding: &Holding| Shortfall {
            holding: line.listing.holding(holding).to_owned(),
            needs: needs.as_ref().map(|needs| line.listing.amount(holding, needs.get(holding))),
        };
        self.not_live = own.report.short.iter().map(shortfall).collect();
    }
}

impl Keeper for Quoter {
    fn hear(&mut self, line: &mut Line, _: Time, report: &Report) {
        match report {
            Report::References(announced) => {
                self.open.push(announced.slot);
                self.send(line, announced.slot);
            }
            Report::Sent(sent) => {
                self.open.retain(|slot| slot > sent);
                self.streamed.retain(|_, (.., lapses)| sent.next() < *lapses);
            }
            Report::Settled(settled) if line.enter(settled.slot) => self.read(line, settled),
            _ => {}
        }
        // It is no news that the cash needed has moved with a reference price, or that a rule was streamed again.
        let view = self.view();
        let rules = view.rules.iter().map(|it| (it.rule.clone(), it.lapses.is_some(), it.in_force));
        let gist = (rules.collect(), Vec::from_iter(view.not_live.iter().map(|it| it.holding.clone())));
        if self.told != gist {
            self.told = gist;
            line.events.push(Event::Rules(view));
        }
    }
}

fn by_asset(set: &RuleSet, listing: &Listing) -> Result<impl Iterator<Item = (RuleSpec, Rule)> + use<>, Problem> {
    Ok(set.rule.clone().into_iter().zip(set.rules(listing)?))
}
