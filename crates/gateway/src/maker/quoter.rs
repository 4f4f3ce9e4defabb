//! Which rule stands for each asset, what goes in the next packet, and what the maker's reports say.
//!
//! The client is given quotes for one slot only, the next to be frozen, and again whenever they change. It sends its
//! packet by its own clock, with no quotes if it has been given none. So a daemon that stops, hangs or loses its disk
//! quotes nothing from then on, and nothing that happens here shows on the wire.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use qm_client::{Command, Recalled, Report, Settled};
use qm_market::{Asset, Holding, MakerId, Price, Quote, ReferencePrices, Side, Slot};
use qm_primitives::Time;
use qm_protocol::Announced;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Anchor;
use super::protection::{Exposure, Room, Stops};
use super::rule::{Cap, Rule, WINDOW_SLOTS};
use crate::line::Line;
use crate::store::{Entry, disk};
use crate::{Event, Keeper, Offer, Problem, RuleSet, RuleSpec, StoreError};

const FILLS_IN_A_READ: usize = 1000;
/// A crash can leave one packet that the records do not know of, and a few crashes in a row a few.
const STRAY_PACKETS: u32 = 2;
/// When a streamed rule with no fills lapses.
const NEVER: Slot = Slot(u64::MAX);
const STOPPED: &str = "a streamed rule with no fills has stopped it: send another rule to quote it again";
const OLD_RECORDS: &str = "its records may not be its latest";
const CHECK_STOPS: &str = "so they may lack a pull, a cap or a stop. Check the rules, and run `quillmark rule reset`";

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
    pub price: String,
    /// The venue has since been halted at the balances from before it. So it did not trade.
    pub void: bool,
}

/// A maker's rules, and how they fare. Nobody else is told any of it.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Quoting {
    /// The slot of the next packet. Earlier packets have gone, and may still fill. Null until the daemon is ready.
    pub slot: Option<u64>,
    /// Why nothing is quoted until the maker is reset.
    pub halted: Option<String>,
    /// One for each asset that has a rule.
    pub rules: Vec<Standing>,
    /// Why quotes were not live in the last result.
    pub not_live: Vec<Shortfall>,
}

/// The rule for one asset.
#[derive(Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Standing {
    /// As it was written.
    pub rule: RuleSpec,
    /// For a streamed rule that has fills, the first slot without it.
    pub lapses: Option<u64>,
    /// Whether a streamed rule with no fills has stopped the asset. That lasts until another is streamed for it.
    pub stopped: bool,
    /// What the next packet holds, so far.
    pub offer: Offer,
    /// Why that is nothing.
    pub withheld: Option<String>,
    /// Whether the last result held quotes of this rule's.
    pub in_force: bool,
}

/// A holding that did not cover its quotes' worst case, so that none of them was live.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Shortfall {
    /// `cash`, which all bids need, or the symbol whose asks were not live.
    pub holding: String,
    /// What would have been enough.
    pub needs: String,
}

/// What is worth an event: the halt; each rule, whether it is streamed, why it is withheld and whether it is in force;
/// and the holdings that fell short. That prices have moved with a reference is not.
type Gist = (Option<String>, Vec<(RuleSpec, bool, Option<String>, bool)>, Vec<String>);

/// All that is kept for one asset.
#[derive(Default)]
struct Position {
    own: Option<Rule>,
    /// With the first slot that it is not for.
    streamed: Option<(Rule, Slot)>,
    /// The first slot for which the standing rule was the same as now.
    since: Slot,
    in_force: bool,
    withheld: Option<String>,
    exposure: Exposure,
}

impl Position {
    fn rule(&self) -> Option<&Rule> {
        self.streamed.as_ref().map(|(rule, _)| rule).or(self.own.as_ref())
    }

    /// A program that streams rules cannot lift the file's cap.
    fn caps(&self) -> impl Iterator<Item = (Cap, &Rule)> {
        let rules = self.own.iter().chain(self.streamed.as_ref().map(|(rule, _)| rule));
        rules.filter_map(|rule| Some((rule.spec.cap?, rule)))
    }

    /// Judges the reference that a packet is about to be priced on, and no other. So a reset accepts just what the maker
    /// is shown. A spell with no rule is a gap, in which the guard keeps the last reference that it saw.
    fn guard(&self, stops: &mut Stops, asset: Asset, slot: Slot, reference: Price) {
        let window = stops.windows.entry(asset.0).or_default();
        if self.rule().is_some() || window.is_empty() {
            window.push(slot, reference);
        }
        if let Some(jump) = self.rule().and_then(|rule| window.jump(rule.max_jump?)) {
            stops.jumps.entry(asset.0).or_insert(jump);
        }
    }

    fn set_streamed(&mut self, streamed: Option<(Rule, Slot)>, from: Slot) {
        let before = self.rule().map(|rule| rule.spec.clone());
        self.streamed = streamed;
        if self.rule().map(|rule| &rule.spec) != before.as_ref() {
            (self.since, self.in_force) = (from, false);
        }
    }
}

/// What a [`Maker`](crate::Maker) keeps.
pub struct Quoter {
    maker: MakerId,
    /// By asset.
    positions: Vec<Position>,
    /// The numbers and slots of the fills that may still count towards a cap.
    counted: VecDeque<(u64, Slot)>,
    announced: BTreeMap<Slot, Announced>,
    /// An earlier run may have quoted in any slot before this one.
    first_sent: Option<Slot>,
    /// The packets from before this run that the records do not account for.
    strays: u32,
    /// The edition of the stops that the client has been given, and whether this life has made one.
    edition: (u32, bool),
    /// The next packet: its slot, and the quotes that the client has for it.
    packet: Option<(Slot, Vec<Quote>)>,
    /// The slots for which the client has been given quotes, and that it has not sent.
    quoted: BTreeSet<Slot>,
    not_live: Vec<Shortfall>,
    told: Gist,
}

impl Quoter {
    pub(crate) fn load(maker: MakerId, mut own: BTreeMap<Asset, Rule>, line: &mut Line) -> Result<Self, StoreError> {
        let position = |asset| Position { own: own.remove(&asset), ..Position::default() };
        let mut positions = Vec::from_iter(line.listing.assets().map(position));
        let (mut before, mut counted) = (u64::MAX, VecDeque::new());
        'fills: while let fills @ [.., oldest] = &line.store.latest::<Fill>(before, FILLS_IN_A_READ)?[..] {
            for fill in fills {
                if fill.number <= line.mark.stops.forgiven {
                    break 'fills;
                }
                let asset = line.listing.asset(&fill.symbol).map_err(|_| StoreError::Damaged)?;
                positions[asset.index()].exposure.fill(Slot(fill.slot), opposite(fill.side), fill.lots);
                counted.push_front((fill.number, Slot(fill.slot)));
            }
            before = oldest.number;
        }
        let (announced, first_sent, strays, edition, packet, quoted, not_live, told) = Default::default();
        let mut quoter =
            Self { maker, positions, counted, announced, first_sent, strays, edition, packet, quoted, not_live, told };
        if Anchor::belie(&Anchor::find(&line.folder).map_err(disk)?, &line.mark.stops) {
            line.mark.stops.halted.get_or_insert(format!("{OLD_RECORDS}: they are a copy, {CHECK_STOPS}"));
            // The halt is on disk before its grounds are taken away.
            quoter.tick(line, Time(0))?;
            line.commit()?;
        }
        line.anchor = Some(Anchor::settle(&line.folder, &mut line.mark.stops).map_err(disk)?);
        Ok(quoter)
    }

    pub(crate) fn stream(&mut self, line: &mut Line, now: Time, rules: &RuleSet) -> Result<Quoting, Problem> {
        let checked = rules.checked(&line.listing)?;
        // A stop is taken however the daemon stands.
        if !rules.only_stops() {
            line.next_to_send(now)?;
        }
        let slot = line.next_to_quote(now).unwrap_or_default();
        for (asset, rule) in checked {
            let position = &mut self.positions[asset.index()];
            let lapses = if rule.has_fills() { Slot(slot.0 + u64::from(rules.life_slots)) } else { NEVER };
            position.set_streamed(Some((position.own.iter().fold(rule, Rule::bounded_by), lapses)), slot);
            line.mark.stops.streamed_until.insert(asset.0, lapses);
        }
        Ok(self.requote(line, now))
    }

    pub(crate) fn pull(&mut self, line: &mut Line, now: Time) -> Quoting {
        line.mark.stops.halted.get_or_insert("the quotes were pulled".into());
        self.requote(line, now)
    }

    pub(crate) fn reset(&mut self, line: &mut Line, now: Time, symbol: Option<&str>) -> Result<Quoting, Problem> {
        let stops = &mut line.mark.stops;
        if let Some(symbol) = symbol {
            let asset = line.listing.asset(symbol)?;
            stops.jumps.remove(&asset.0);
            stops.windows.entry(asset.0).or_default().accept();
        } else {
            (stops.halted, stops.has_had_cap, stops.forgiven) = (None, false, line.mark.entries);
            self.positions.iter_mut().for_each(|position| position.exposure.forgive());
            self.counted.clear();
            stops.accounted_for.insert(Slot(0)..self.first_sent.unwrap_or_default());
            line.waive_doubts();
        }
        Ok(self.requote(line, now))
    }

    /// Brings the next packet up to date, and tells the subscribers of any news.
    fn requote(&mut self, line: &mut Line, now: Time) -> Quoting {
        line.mark.stops.has_had_cap |= self.has_cap();
        if let Some(slot) = line.next_to_quote(now) {
            self.fill_packet(line, slot);
        }
        let view = self.view(line);
        let rules =
            view.rules.iter().map(|it| (it.rule.clone(), it.lapses.is_some(), it.withheld.clone(), it.in_force));
        let gist = (view.halted.clone(), rules.collect(), view.not_live.iter().map(|it| it.holding.clone()).collect());
        if self.told != gist {
            self.told = gist;
            line.events.push(Event::Rules(view.clone()));
        }
        view
    }

    fn has_cap(&self) -> bool {
        self.positions.iter().any(|position| position.caps().next().is_some())
    }

    fn fill_packet(&mut self, line: &mut Line, slot: Slot) {
        self.announced = self.announced.split_off(&slot);
        let none = vec![Quote::default(); line.listing.limits.book_count()];
        let mut quotes = none.clone();
        for asset in line.listing.assets() {
            let position = &mut self.positions[asset.index()];
            if position.streamed.as_ref().is_some_and(|&(_, lapses)| lapses <= slot) {
                position.set_streamed(None, slot);
            }
            if let Some(reference) = self.announced.get(&slot).and_then(|announced| announced.prices.get(asset)) {
                position.guard(&mut line.mark.stops, asset, slot, reference);
            }
            let withheld = self.quote(line, asset, slot, &mut quotes).err();
            let position = &mut self.positions[asset.index()];
            position.withheld = withheld;
            position.exposure.offer(&line.listing.limits, asset, slot, &quotes);
        }
        // A clock that was set back leaves the client with quotes for this slot, or for later ones.
        let mut give = |slot, quotes| line.prompt_commands.push(Command::Quotes { maker: self.maker, slot, quotes });
        self.quoted.split_off(&slot.next()).into_iter().for_each(|later| give(later, none.clone()));
        let given = self.packet.take().filter(|(of, _)| *of == slot).map(|(_, given)| given);
        if given.or((!self.quoted.contains(&slot)).then_some(none)).as_ref() != Some(&quotes) {
            give(slot, quotes.clone());
            self.quoted.insert(slot);
        }
        self.packet = Some((slot, quotes));
    }

    /// Writes one asset's quotes, or says why it has none.
    fn quote(&self, line: &Line, asset: Asset, slot: Slot, quotes: &mut [Quote]) -> Result<(), String> {
        let (position, listing) = (&self.positions[asset.index()], &line.listing);
        let require = |holds: bool, otherwise: &str| if holds { Ok(()) } else { Err(otherwise.to_owned()) };
        require(!is_stopped(line, asset), STOPPED)?;
        let Some(rule) = position.rule().filter(|rule| rule.has_fills()) else { return Ok(()) };
        if let Some(jump) = line.mark.stops.jumps.get(&asset.0) {
            let ([from, to], symbol) = (jump.map(|price| listing.cash(price)), listing.symbol(asset));
            return Err(format!(
                "its reference jumped from {from} to {to}. If it is right now, run `quillmark rule reset {symbol}`"
            ));
        }
        require(line.mark.stops.halted.is_none(), "the maker is halted")?;
        if let Some(lapses) = line.mark.stops.streamed_until.get(&asset.0)
            && position.streamed.is_none()
            && slot < *lapses
        {
            return Err(format!(
                "a streamed rule stands until slot {lapses}, and a restart has lost it: send a rule again"
            ));
        }
        require(line.mark.alarm.is_none(), "the daemon has an alarm: see its status")?;
        require(
            self.first_sent <= line.mark.next,
            "the slots from before the daemon started have not all been reported",
        )?;
        require(
            line.first_in_doubt().is_none(),
            "the daemon lacks slots from before its start, which may show a pull, a cap or a stop that it has lost. It waits \
             for one of those in `archives`, or for `quillmark rule reset`",
        )?;
        line.too_soon(slot).map_or(Ok(()), Err)?;
        let announced = self.announced.get(&slot).ok_or("the slot's references have not come")?;
        require(announced.prices.get(asset).is_some(), "the venue has no reference for it")?;
        let is_fresh = announced.ages[asset.index()] <= rule.max_age;
        require(is_fresh || rule.fair.is_some(), "its reference is older than max_reference_age_slots")?;
        rule.check_fair(listing, &announced.prices)?;
        let held = line.tally.get(Holding::Lots(asset));
        require(held.is_some() || rule.spec.inventory.is_none(), "the venue has not yet stated its inventory")?;

        rule.quote(listing, &announced.prices, held, quotes);
        require(is_quoted(line, asset, quotes), "all its prices are wider than the ladder")?;
        let mut whole = position.caps().map(|(cap, _)| Room::whole(cap)).fold(Room::default(), Room::least);
        let mut at_best = quotes.to_vec();
        whole.trim(&listing.limits, asset, &mut at_best);
        let rooms = position.caps().map(|(cap, _)| position.exposure.room(cap, slot));
        rooms.fold(Room::default(), Room::least).trim(&listing.limits, asset, quotes);
        require(is_quoted(line, asset, &at_best), "its cap is smaller than one fill of any band that it quotes")?;
        require(is_quoted(line, asset, quotes), "its cap is taken up by quotes whose reports have not come")
    }

    pub(crate) fn view(&self, line: &Line) -> Quoting {
        let (slot, quotes) = self.packet.as_ref().map(|(slot, quotes)| (*slot, &quotes[..])).unzip();
        let unannounced = ReferencePrices::default();
        let references = slot.and_then(|slot| self.announced.get(&slot)).map_or(&unannounced, |it| &it.prices);
        let standing = |position: &Position| {
            let rule = position.rule()?;
            Some(Standing {
                rule: rule.spec.clone(),
                lapses: position.streamed.as_ref().filter(|(_, lapses)| *lapses != NEVER).map(|(_, lapses)| lapses.0),
                stopped: is_stopped(line, rule.asset),
                offer: Offer::new(&line.listing, rule.asset, references, quotes.unwrap_or_default()),
                withheld: position.withheld.clone(),
                in_force: position.in_force,
            })
        };
        let mut rules = Vec::from_iter(self.positions.iter().filter_map(standing));
        rules.sort_by(|one, other| one.rule.symbol.cmp(&other.rule.symbol));
        let (halted, not_live) = (line.mark.stops.halted.clone(), self.not_live.clone());
        Quoting { slot: slot.map(|slot| slot.0), halted, rules, not_live }
    }

    /// The last `most` fills whose numbers are below `before`, newest first.
    pub(crate) fn fills(line: &Line, before: u64, most: usize) -> Result<Vec<Fill>, StoreError> {
        let as_it_stands = |fill: Fill| Fill { void: line.is_void(Slot(fill.slot)), ..fill };
        Ok(line.store.latest(before, most)?.into_iter().map(as_it_stands).collect())
    }

    fn note_sent(&mut self, line: &mut Line, slot: Slot) {
        self.quoted = self.quoted.split_off(&slot.next());
        let read_until = line.first_in_doubt().or(line.mark.next).unwrap_or_default();
        let accounted_for = &mut line.mark.stops.accounted_for;
        accounted_for.insert(*self.first_sent.get_or_insert(slot)..slot.next());
        if let Some(first) = accounted_for.ranges().first() {
            accounted_for.insert(first.start..read_until);
        }
    }

    fn read(&mut self, line: &mut Line, settled: &Settled) {
        let Some((own, references)) = settled.makers.first().zip(settled.verdict.references()) else { return };
        let (slot, is_uncleared, stops) = (settled.slot, line.too_soon(settled.slot).is_some(), &mut line.mark.stops);
        let is_earlier = self.first_sent.is_none_or(|first| slot < first);
        let is_unaccounted = is_earlier && !stops.accounted_for.contains(slot);
        let is_stray = is_unaccounted && own.quotes.is_some();
        self.strays += u32::from(is_stray);
        // An earlier life's packet may have taken the place of one of this life's first.
        let may_be_anothers = is_unaccounted || (!is_earlier && is_uncleared);
        let is_strange = may_be_anothers && own.edition.is_some_and(|edition| !stops.has_had(edition));
        if is_strange || (is_stray && self.strays > STRAY_PACKETS) {
            stops.halted.get_or_insert(format!("{OLD_RECORDS}: they lack its packet of slot {slot}, {CHECK_STOPS}"));
        }
        for traded in &own.report.lines {
            let fill = Fill {
                number: line.number(),
                slot: settled.slot.0,
                symbol: line.listing.symbol(traded.book.asset).to_owned(),
                side: opposite(traded.book.side),
                orders: traded.fills,
                lots: traded.lots.0,
                price: line.listing.cash(own.prices[traded.book.index()].0),
                void: line.is_void(settled.slot),
            };
            self.counted.push_back((fill.number, settled.slot));
            line.entries.push(Entry::new(fill.number, None, &fill));
            line.events.push(Event::Fill(fill));
            self.positions[traded.book.asset.index()].exposure.fill(settled.slot, traded.book.side, traded.lots.0);
        }
        if !line.is_latest(settled.slot) {
            return;
        }
        line.tally.add_maker(settled, own);
        let is_old = |(_, slot): &mut (u64, Slot)| slot.0 + u64::from(*WINDOW_SLOTS.end()) < settled.slot.0;
        while let Some((number, _)) = self.counted.pop_front_if(is_old) {
            line.mark.stops.forgiven = number;
        }

        let quotes = own.quotes.as_deref().unwrap_or_default();
        for (asset, position) in line.listing.assets().zip(&mut self.positions) {
            position.in_force = position.since <= settled.slot && is_quoted(line, asset, quotes);
            let reached = position.caps().find_map(|(cap, rule)| {
                let room = position.exposure.room_after_fills(cap, settled.slot);
                room.exhausted(
                    position.rule().unwrap_or(rule).smallest_fill(&line.listing).min(rule.smallest_fill(&line.listing)),
                )
            });
            if let Some(bound) = reached {
                let (symbol, slot) = (line.listing.symbol(asset), settled.slot);
                line.mark.stops.halted.get_or_insert(format!("{symbol} reached its {bound} in slot {slot}"));
            }
        }
        let needs = line.listing.ladder.needs(&line.listing.limits, references, quotes);
        let shortfall = |&holding: &Holding| Shortfall {
            holding: line.listing.holding(holding).to_owned(),
            needs: line.listing.amount(holding, needs.get(holding)),
        };
        self.not_live = own.report.short.iter().filter(|&&holding| needs.get(holding) > 0).map(shortfall).collect();
    }
}

impl Keeper for Quoter {
    fn hear(&mut self, line: &mut Line, now: Time, report: &Report) {
        match report {
            Report::Sent(slot) => self.note_sent(line, *slot),
            Report::References(announced) => _ = self.announced.insert(announced.slot, announced.clone()),
            Report::Settled(settled) if line.enter(settled.slot) => {
                self.read(line, settled);
                self.positions.iter_mut().for_each(|position| position.exposure.reported(settled.slot.next()));
            }
            Report::Missing(slots)
                if line.mark.next.is_some_and(|next| next < slots.end)
                    && (self.has_cap() || line.mark.stops.has_had_cap) =>
            {
                let why = format!(
                    "the fills of slots {} to {} are unknown, so no cap can be kept",
                    slots.start,
                    slots.end.0 - 1
                );
                line.mark.stops.halted.get_or_insert(why);
            }
            Report::Cleared(_) | Report::Trouble(_) | Report::Mismatch(..) => {}
            _ => return,
        }
        self.requote(line, now);
    }

    fn recall(&mut self, line: &mut Line, _: Time, Recalled { settled, .. }: &Recalled) {
        if line.enter(settled.slot) {
            self.read(line, settled);
        }
    }

    fn tick(&mut self, line: &mut Line, _: Time) -> Result<(), StoreError> {
        let (stored, (given, has_own_run)) = (line.stored().stops.clone(), &mut self.edition);
        *has_own_run |= line.mark.stops.revise(&stored, *has_own_run);
        if std::mem::replace(given, stored.edition()) != *given {
            line.prompt_commands.push(Command::Edition(self.maker, *given));
        }
        Ok(())
    }
}

fn is_stopped(line: &Line, asset: Asset) -> bool {
    line.mark.stops.streamed_until.get(&asset.0) == Some(&NEVER)
}

fn is_quoted(line: &Line, asset: Asset, quotes: &[Quote]) -> bool {
    line.listing.limits.books().zip(quotes).any(|(book, quote)| book.asset == asset && quote.fills > 0)
}

/// A book is named by the trader's side, and a fill by the maker's.
fn opposite(side: Side) -> Side {
    if side == Side::Buy { Side::Sell } else { Side::Buy }
}
