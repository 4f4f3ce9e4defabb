//! Which rule stands for each asset, what goes in the next packet, and what the maker's reports say.
//!
//! The client is given quotes for one slot only, the next to be frozen, and again whenever they change. It sends its
//! packet by its own clock, with no quotes if it has been given none. So a daemon that stops, hangs or loses its disk
//! quotes nothing from then on, and nothing that happens here shows on the wire.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use qm_account::brakes::Brake;
use qm_account::line::Line;
use qm_account::mark::NEVER;
use qm_account::office::HUSH_PART;
use qm_account::users::Delegated;
use qm_account::{Keeper, User};
use qm_api::{Event, Fill, OnLapse, Problem, Quoting, RuleSet, RuleSpec, Scope, Shortfall, Sides, Standing};
use qm_client::{Command, MakerOutcome, Recalled, Report, Settled};
use qm_market::{Asset, MAX_ASSETS, MakerId, Quote, ReferencePrices, Side, Slot};
use qm_primitives::Time;
use qm_protocol::{Announced, Indicated, Refusal, Service};
use qm_store::{Entry, StoreError};

use super::activity::{Activity, ActivityLog};
use super::funds::Funds;
use super::guard::Guard;
use super::position::{Position, fills, is_quoted};
use super::protection::books;
use super::rule::{Rule, WINDOW_SLOTS};
use crate::RuleChecks;

const FILLS_IN_A_READ: usize = 1000;
/// An event has all the rules, so those that are streamed are told together, and less often the more assets there are.
const NEWS_PAUSE_PER_ASSET: Duration = Duration::from_millis(2);
const STOPPED: &str =
    "a streamed rule has stopped it, by lapsing or by having no fills: send another to quote it again";
const PULLED: &str = "the quotes were pulled";
const PAUSED: &str = "the venue does not trade in this slot";
const UNANNOUNCED: &str = "the slot's references have not come";

/// What is worth an event: the halt and the pulls; each rule, whether it is streamed, why it is withheld and whether it is in
/// force; and the holdings that fell short or are trimmed to. That prices have moved with a reference is not.
type Gist = (Option<String>, Vec<Scope>, Vec<(RuleSpec, bool, Option<String>, bool)>, [Vec<String>; 2]);

/// What a reset ends.
pub enum Reset {
    /// A pull of everything, and the halt or the wait for what the records may lack. The caps stay as they are.
    Halts,
    /// The halt by this asset's cap. Its window starts afresh.
    Cap(String),
    /// The stop after a jump in this asset's reference. The present one is accepted.
    Jump(String),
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
    /// The next packet: its slot, and the quotes that the client has for it.
    packet: Option<(Slot, Vec<Quote>)>,
    /// Those quotes before they were trimmed to the maker's holdings.
    untrimmed: Vec<Quote>,
    /// The slots for which the client has been given quotes, and that it has not sent.
    quoted: BTreeSet<Slot>,
    /// The last result that this life has read, and its quotes there.
    last_quotes: Option<(Slot, Vec<Quote>)>,
    not_live: Vec<Shortfall>,
    pub(super) funds: Funds,
    /// The holdings that the next packet is trimmed to.
    trimmed: Vec<Shortfall>,
    activity: ActivityLog,
    told: Gist,
    /// When the subscribers were last given the news, and whether rules have been streamed since.
    told_at: Time,
    has_news: bool,
    /// What the client has been given to publish.
    indicated: Vec<Indicated>,
    /// The subscribers have been told that the fills from this slot on are void, or an earlier life's have.
    void_from: Option<Slot>,
}

impl Quoter {
    /// Goes on from the records, with these standing rules.
    pub fn load(maker: MakerId, mut own: BTreeMap<Asset, Rule>, line: &mut Line) -> Result<Self, StoreError> {
        let position = |asset| Position::new(asset, own.remove(&asset));
        let mut positions = Vec::from_iter((0..line.listing.limits.assets).map(Asset).map(position));
        let (mut before, mut counted) = (u64::MAX, VecDeque::new());
        'fills: while let fills @ [.., oldest] = &line.store.latest::<Fill>(before, FILLS_IN_A_READ)?[..] {
            for fill in fills {
                if fill.number <= line.mark.stops.forgiven {
                    break 'fills;
                }
                let asset = line.listing.asset(&fill.symbol).map_err(|_| StoreError::Damaged)?;
                let is_told_again = line.is_void(fill.result()) && !line.is_void(Slot(fill.slot));
                if !is_told_again && line.mark.stops.forgiven_in.get(&asset.0).is_none_or(|&last| last < fill.number) {
                    let lots = line.listing.units(asset).lots(fill.lots).ok_or(StoreError::Damaged)?;
                    positions[asset.index()].exposure.fill(Slot(fill.slot), opposite(fill.side), lots);
                }
                counted.push_front((fill.number, Slot(fill.slot)));
            }
            before = oldest.number;
        }
        if let Some(slot) = line.mark.stops.untold.latest() {
            // What a void result told may be false, and so any asset may have traded in the one before it.
            let may_have_traded =
                |it: &&mut Position| line.is_void(slot) || line.mark.stops.untold.has_quoted(it.asset);
            positions.iter_mut().filter(may_have_traded).for_each(|position| position.exposure.offer_unknown(slot));
        }
        let (announced, first_sent, packet, quoted, not_live, told) = Default::default();
        let (funds, trimmed, activity) = Default::default();
        let mut quoter = Self {
            maker,
            positions,
            counted,
            announced,
            first_sent,
            packet,
            untrimmed: Vec::new(),
            quoted,
            last_quotes: None,
            indicated: Vec::new(),
            not_live,
            funds,
            trimmed,
            activity,
            told,
            told_at: Time::default(),
            has_news: false,
            void_from: line.mark.void_from,
        };
        quoter.funds.learn(&line.listing, &line.tally, &Default::default(), &[]);
        line.hold.stops().add_to(&mut line.mark.stops);
        qm_account::editions::take_over_anchors(line)?;
        Ok(quoter)
    }

    /// As after a result whose quotes had these needs, and fell short in these holdings.
    #[cfg(feature = "testing")]
    pub fn learn_funds(&mut self, line: &Line, needs: &qm_market::Balances, short: &[qm_market::Holding]) {
        self.funds.learn(&line.listing, &line.tally, needs, short);
    }

    /// The owner's rules, which have not waited.
    #[cfg(feature = "testing")]
    pub fn stream(&mut self, line: &mut Line, now: Time, rules: &RuleSet) -> Result<Quoting, Problem> {
        self.stream_after(line, now, Duration::ZERO, rules, &User::owner())?;
        Ok(self.tell(line, now))
    }

    /// Takes rules that have waited so long for their turn. The packets that went meanwhile count towards their life, but
    /// for one that they missed only by the office's hush.
    ///
    /// It prices only their assets, which it gives, and leaves the subscribers to a later [tick](Keeper::tick).
    pub fn stream_after(
        &mut self,
        line: &mut Line,
        now: Time,
        waited: Duration,
        rules: &RuleSet,
        user: &User,
    ) -> Result<Vec<Asset>, Problem> {
        user.check_not_revoked()?;
        let checked = rules.checked(&line.listing)?;
        // A stop is taken however the daemon stands.
        if !rules.only_stops() {
            line.next_to_send(now)?;
        }
        let slot = line.next_to_quote(now).unwrap_or_default();
        let came = now - waited.saturating_sub(line.span(1) / HUSH_PART);
        let missed = line.timetable.map_or(0, |it| it.first_unfrozen(now).0.saturating_sub(it.first_unfrozen(came).0));
        let life = u64::from(rules.life_slots).saturating_sub(missed);
        let assets = Vec::from_iter(checked.keys().copied());
        for (asset, rule) in checked {
            let position = &mut self.positions[asset.index()];
            let lapses = if rule.spec.has_fills() { Slot(slot.0 + life) } else { NEVER };
            let rule = position.own.iter().fold(rule, Rule::bounded_by);
            line.mark.stops.streamed_until.insert(asset.0, if rule.on_lapse == OnLapse::Stop { NEVER } else { lapses });
            let (cap, unreported) =
                (rule.cap.filter(|_| lapses != NEVER), line.mark.stops.first_unreported(line.mark.next));
            line.mark.stops.stream_cap(asset, cap, slot..lapses, unreported);
            position.set_streamed(Some((rule, lapses)), slot);
            position.streamed_by.clone_from(&user.name);
        }
        self.reprice(line, now, Some(&assets));
        self.has_news = true;
        Ok(assets)
    }

    /// Halts all quoting until a reset.
    pub fn pull(&mut self, line: &mut Line, now: Time) -> Quoting {
        // One reset ends both, so whoever comes to end an earlier halt must see the pull.
        let why = line.mark.stops.halted.get_or_insert(PULLED.into());
        if !why.starts_with(PULLED) {
            *why = format!("{PULLED}, and {why}");
        }
        self.requote(line, now)
    }

    /// Pulls some of the quotes, or ends that. Neither a rule nor a reset does.
    pub fn set_pulled(
        &mut self,
        line: &mut Line,
        now: Time,
        scope: &Scope,
        is_pulled: bool,
    ) -> Result<Quoting, Problem> {
        let named = scope.symbol.as_deref().map(|symbol| line.listing.asset(symbol)).transpose()?;
        let pulled = &mut line.mark.stops.pulled;
        // A successor may list more assets.
        for asset in (0..MAX_ASSETS as u8).map(Asset).filter(|&asset| named.is_none_or(|named| named == asset)) {
            for side in Side::BOTH.into_iter().filter(|&side| scope.side.unwrap_or_default().face(side)) {
                _ = if is_pulled { pulled.insert((asset.0, side)) } else { pulled.remove(&(asset.0, side)) };
            }
        }
        Ok(self.requote(line, now))
    }

    /// Ends the stops that `reset` names.
    pub fn reset(&mut self, line: &mut Line, now: Time, reset: &Reset) -> Result<Quoting, Problem> {
        let stops = &mut line.mark.stops;
        match reset {
            Reset::Jump(symbol) => stops.accept_reference(line.listing.asset(symbol)?),
            Reset::Cap(symbol) => {
                let asset = line.listing.asset(symbol)?;
                stops.capped.remove(&asset.0);
                stops.forgiven_in.insert(asset.0, line.mark.entries);
                stops.forgiven_before.insert(asset.0, line.mark.next.max(self.first_sent).unwrap_or_default());
                self.positions[asset.index()].exposure.forgive();
            }
            Reset::Halts => {
                stops.halted = None;
                stops.skipped = Default::default();
                line.waive_doubts();
            }
        }
        Ok(self.requote(line, now))
    }

    /// Brings the next packet up to date, and tells the subscribers of any news.
    fn requote(&mut self, line: &mut Line, now: Time) -> Quoting {
        self.reprice(line, now, None);
        self.tell(line, now)
    }

    /// Brings the next packet up to date, if nothing has changed but the rules of some assets, or else in all.
    fn reprice(&mut self, line: &mut Line, now: Time, changed: Option<&[Asset]>) {
        line.mark.stops.has_had_cap |= self.has_cap();
        if let Some(slot) = line.next_to_quote(now) {
            self.fill_packet(line, slot, changed);
            self.indicate(line, slot);
        }
    }

    fn tell(&mut self, line: &mut Line, now: Time) -> Quoting {
        (self.told_at, self.has_news) = (now, false);
        let view = self.view(line);
        let rules =
            view.rules.iter().map(|it| (it.rule.clone(), it.lapses.is_some(), it.withheld.clone(), it.in_force));
        let short = [&view.not_live, &view.trimmed].map(|all| all.iter().map(|it| it.holding.clone()).collect());
        let gist = (view.halted.clone(), view.pulled.clone(), rules.collect(), short);
        if self.told != gist {
            self.told = gist;
            line.events.push(Event::Rules(view.clone()));
        }
        view
    }

    /// It follows only the rules and the public panels. If a cap, a balance or a pull changed it, anybody could see that.
    fn indicate(&mut self, line: &mut Line, slot: Slot) {
        let mut rungs = vec![Indicated::NONE; line.listing.limits.book_count()];
        for position in self.positions.iter().filter(|it| line.is_on_panel(it.asset, slot)) {
            let given = position.rule().into_iter().chain(&position.own).find_map(|rule| rule.indicated.as_ref());
            given.into_iter().flatten().for_each(|&(book, rung)| rungs[book.index()] = rung);
        }
        let has_begun = !self.indicated.is_empty() || rungs.iter().any(|it| it.rung().is_some());
        if has_begun && rungs != self.indicated {
            line.prompt_commands.push(Command::Indicate(self.maker, rungs.clone()));
            self.indicated = rungs;
        }
    }

    fn has_cap(&self) -> bool {
        self.positions.iter().any(|position| position.caps().next().is_some())
    }

    fn fill_packet(&mut self, line: &mut Line, slot: Slot, changed: Option<&[Asset]>) {
        self.announced = self.announced.split_off(&slot);
        let none = vec![Quote::default(); line.listing.limits.book_count()];
        let changed = changed.filter(|_| self.packet.as_ref().is_some_and(|&(of, _)| of == slot));
        let mut quotes = if changed.is_some() { std::mem::take(&mut self.untrimmed) } else { none.clone() };
        let references = self.references(Some(slot));
        for asset in changed.map_or_else(|| line.listing.assets().collect(), <[_]>::to_vec) {
            let own = Side::BOTH.into_iter().flat_map(|side| books(asset, side));
            own.for_each(|book| quotes[book.index()] = Quote::default());
            let position = &mut self.positions[asset.index()];
            position.lapse(slot, &line.listing);
            if let Some(reference) = self.announced.get(&slot).and_then(|announced| announced.prices.get(asset)) {
                line.mark.stops.guard(asset, position.rule(), slot, reference, line.mark.next.unwrap_or(slot));
            }
            let allowed = self.may_quote(line, asset, slot);
            let position = &mut self.positions[asset.index()];
            position.cuts.clear();
            position.withheld =
                allowed.and_then(|()| position.quote(line, slot, &references, &self.funds, &mut quotes)).err();
            position.untrimmed = (position.withheld.clone(), position.cuts.clone());
        }
        self.untrimmed.clone_from(&quotes);
        self.trim(line, slot, &references, &mut quotes);
        for position in &mut self.positions {
            position.exposure.offer(&line.listing.limits, position.asset, slot, &quotes);
        }
        self.activity.intend(slot, self.positions.iter().map(Position::intent).collect());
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

    fn references(&self, slot: Option<Slot>) -> ReferencePrices {
        slot.and_then(|slot| self.announced.get(&slot)).map(|announced| announced.prices.clone()).unwrap_or_default()
    }

    /// Cuts the quotes down to what the maker holds, and notes that for each asset that loses by it.
    fn trim(&mut self, line: &Line, slot: Slot, references: &ReferencePrices, quotes: &mut [Quote]) {
        let (whole, unreported) = (quotes.to_vec(), slot.0.saturating_sub(line.mark.next.unwrap_or(slot).0));
        let priority = |asset: Asset| self.positions[asset.index()].rule().map_or(0, |rule| rule.spec.priority);
        self.trimmed = self.funds.trim(&line.listing, references, unreported, priority, quotes);
        for position in &mut self.positions {
            let asset = position.asset;
            (position.withheld, position.cuts) = position.untrimmed.clone();
            for (side, why) in [
                (Side::Sell, "the bids are trimmed to the cash held"),
                (Side::Buy, "the asks are trimmed to the lots held"),
            ] {
                if fills(asset, side, quotes) < fills(asset, side, &whole) {
                    position.cuts.push((side, why.into()));
                }
            }
            if is_quoted(asset, &whole) && !is_quoted(asset, quotes) {
                position.withheld = Some("the maker holds too little for one fill".into());
            }
        }
    }

    /// Fails if something keeps a whole asset from being quoted.
    fn may_quote(&self, line: &Line, asset: Asset, slot: Slot) -> Result<(), String> {
        let (position, listing) = (&self.positions[asset.index()], &line.listing);
        let require = |holds: bool, otherwise: &str| if holds { Ok(()) } else { Err(otherwise.to_owned()) };
        require(!position.is_stopped(&line.mark.stops), STOPPED)?;
        let Some(rule) = position.rule().filter(|rule| rule.has_fills()) else { return Ok(()) };
        require(line.is_on_panel(asset, slot), "this maker is not on the asset's panel: ask the custodian")?;
        if let Some(jump) = line.mark.stops.jumps.get(&asset.0) {
            let ([from, to], symbol) =
                (jump.map(|price| listing.units(asset).show(qm_market::Price(price))), listing.symbol(asset));
            return Err(format!(
                "its reference jumped from {from} to {to}. If it is right now, run `quillmark rule reset {symbol}`"
            ));
        }
        line.hold.why().map_or(Ok(()), Err)?;
        require(line.mark.stops.halted.is_none(), "the maker is halted")?;
        line.mark.stops.capped.get(&asset.0).map_or(Ok(()), |halt| Err(halt.advice(listing.symbol(asset))))?;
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
            "the daemon lacks slots that may show a pull, a cap or a stop that it has lost. It waits for the ledger's word on those, or \
             for `quillmark rule reset`",
        )?;
        require(
            !lacks_fills(line),
            "the daemon lacks slots in which it may have traded, so no cap can be kept. It waits for one of those in `archives`, \
             or for `quillmark rule reset`",
        )?;
        position.check_window_is_read(line, slot)?;
        line.gate(qm_account::line::Purpose::Quote, slot).map_err(|closed| closed.why)?;
        let announced = self.announced.get(&slot).ok_or(UNANNOUNCED)?;
        require(announced.prices.get(asset).is_some(), "the venue has no reference for it")?;
        let is_fresh = announced.ages[asset.index()] <= rule.max_age;
        require(is_fresh, "its reference is older than max_reference_age_slots")?;
        rule.check_own_prices(listing, &announced.prices)?;
        require(announced.turn.service == Service::Trading, PAUSED)?;
        let held = position.held(line);
        require(held.is_some() || rule.spec.inventory.is_none(), "the venue has not yet stated its inventory")
    }

    /// The rules, what they quote, and why any does not.
    pub fn view(&self, line: &Line) -> Quoting {
        self.view_of(line, None)
    }

    /// The same, with the rules of just some assets, if any are named.
    pub fn view_of(&self, line: &Line, only: Option<&[Asset]>) -> Quoting {
        let (slot, quotes) = self.packet.as_ref().map(|(slot, quotes)| (*slot, &quotes[..])).unzip();
        let (references, cut_off, stops) = (self.references(slot), line.why_cut_off(), &line.mark.stops);
        let standing = |position: &Position| {
            // A restart loses the rule that stopped an asset, and the file may have none for it.
            let stop = position.is_stopped(stops).then(|| Rule::stop(position.asset, &line.listing));
            let (rule, own_reason) = (position.rule().or(stop.as_ref())?, position.withheld.as_deref());
            let withheld =
                own_reason.filter(|&why| why != UNANNOUNCED && why != PAUSED).or(cut_off.as_deref()).or(own_reason);
            Some(Standing {
                rule: rule.spec.clone(),
                lapses: position.streamed.as_ref().filter(|(_, lapses)| *lapses != NEVER).map(|(_, lapses)| lapses.0),
                stopped: position.is_stopped(stops),
                offer: rule.offer(&line.listing, &references, position.held(line), quotes.unwrap_or_default()),
                withheld: withheld.map(str::to_owned),
                waits: cut_off.is_none()
                    && (own_reason == Some(PAUSED) || slot.is_some_and(|slot| position.waits(slot))),
                reduced: position.cuts.iter().map(|(_, why)| why.clone()).collect(),
                in_force: position.in_force && cut_off.is_none(),
            })
        };
        let (shown, others): (Vec<_>, Vec<_>) =
            self.positions.iter().partition(|position| only.is_none_or(|only| only.contains(&position.asset)));
        let mut rules = Vec::from_iter(shown.into_iter().filter_map(standing));
        rules.sort_by(|one, other| one.rule.symbol.cmp(&other.rule.symbol));

        let symbol = |asset| line.listing.symbol(Asset(asset)).to_owned();
        let capped = stops.capped.iter().map(|(&asset, halt)| (symbol(asset), format!("{} {halt}", symbol(asset))));
        let (halted_only, reasons): (Vec<_>, Vec<_>) =
            if stops.halted.is_none() { capped.unzip() } else { Default::default() };
        let pulled = |Asset(asset)| match Side::BOTH.map(|side| stops.pulled.contains(&(asset, side)).then_some(side)) {
            [None, None] => None,
            [Some(side), None] | [None, Some(side)] => Some((asset, Sides::facing(side))),
            _ => Some((asset, Sides::Both)),
        };
        let pulled = line.listing.assets().filter_map(pulled);
        Quoting {
            slot: slot.map(|slot| slot.0),
            halted: if reasons.is_empty() { stops.halted.clone() } else { Some(reasons.join(", and ")) },
            halted_only,
            pulled: pulled.map(|(asset, side)| Scope { symbol: Some(symbol(asset)), side: Some(side) }).collect(),
            rules,
            partial: others.iter().any(|position| position.rule().is_some() || position.is_stopped(stops)),
            not_live: self.not_live.clone(),
            trimmed: self.trimmed.clone(),
        }
    }

    /// How each asset has fared in this life.
    pub fn activity(&self) -> Vec<Activity> {
        self.activity.view()
    }

    /// The last `most` fills whose numbers are below `before`, newest first.
    pub fn fills(line: &Line, before: u64, most: usize) -> Result<Vec<Fill>, StoreError> {
        let as_it_stands = |fill: Fill| Fill { void: line.is_void(fill.result()), ..fill };
        Ok(line.store.latest(before, most)?.into_iter().map(as_it_stands).collect())
    }

    /// Goes through the history once a halt is on disk, and so every fill from before it.
    fn tell_of_voids(&mut self, line: &mut Line) -> Result<(), StoreError> {
        let Some(first) = line.stored().void_from.filter(|&first| Some(first) != self.void_from) else { return Ok(()) };
        let undone = first..self.void_from.replace(first).unwrap_or(NEVER);
        for fill in line.store.snapshot::<Fill>()? {
            let fill = fill?;
            if !fill.void && undone.contains(&fill.result()) {
                line.events.push(Event::Fill(Fill { void: true, ..fill }));
            }
        }
        Ok(())
    }

    fn note_sent(&mut self, slot: Slot) {
        self.quoted = self.quoted.split_off(&slot.next());
        self.first_sent.get_or_insert(slot);
    }

    /// Shows the guard the references of a slot that it may have missed.
    fn guard_earlier(&self, line: &mut Line, settled: &Settled) {
        for position in &self.positions {
            if let Some(reference) = settled.verdict.references().and_then(|prices| prices.get(position.asset)) {
                line.mark.stops.guard_earlier(position.asset, position.rule(), settled.slot, reference);
            }
        }
    }

    /// Counts a result's quotes as filled in full, if it is the next that will tell of their trades.
    fn await_trades(&mut self, line: &mut Line, slot: Slot, own: &MakerOutcome) {
        // A predecessor's program says only that there were quotes.
        let (quotes, is_unknown) = (own.quotes.as_deref().unwrap_or_default(), own.quotes == Some(Vec::new()));
        let quoted = line.listing.assets().filter(|&asset| is_unknown || is_quoted(asset, quotes));
        let untold = &mut line.mark.stops.untold;
        untold.read(slot, own.cleared.slot, quoted.map(|asset| asset.0).collect(), &line.mark.gaps);
        for position in self.positions.iter_mut().filter(|_| untold.latest() == Some(slot)) {
            position.exposure.withdraw(slot);
            match untold.has_quoted(position.asset) {
                true if is_unknown => position.exposure.offer_unknown(slot),
                true => position.exposure.offer(&line.listing.limits, position.asset, slot, quotes),
                false => {}
            }
        }
    }

    fn read(&mut self, line: &mut Line, settled: &Settled) {
        self.guard_earlier(line, settled);
        let Some((own, references)) = settled.makers.first().zip(settled.verdict.references()) else { return };
        let (slot, cleared) = (settled.slot, &own.cleared);
        let made_in = cleared.slot.unwrap_or(slot);
        for (traded, price) in &cleared.lines {
            let units = line.listing.units(traded.book.asset);
            let fill = Fill {
                number: line.number(),
                slot: made_in.0,
                told_in: (made_in != slot).then_some(slot.0),
                symbol: line.listing.symbol(traded.book.asset).to_owned(),
                side: opposite(traded.book.side),
                orders: traded.fills,
                lots: units.size(traded.lots.0),
                price: units.show(*price),
                void: line.is_void(settled.slot),
                time_ms: line.close(made_in).map(|close| close.0 / 1000),
                reference: cleared.references.get(traded.book.asset).map(|price| units.show(price)),
            };
            self.counted.push_back((fill.number, made_in));
            line.entries.push(Entry::new(fill.number, None, &fill));
            line.events.push(Event::Fill(fill));
            self.positions[traded.book.asset.index()].exposure.fill(made_in, traded.book.side, traded.lots.0);
        }
        self.await_trades(line, slot, own);
        if !line.is_latest(settled.slot) {
            // Caps are judged in order of slot.
            if line.mark.stops.skipped.contains(slot) && !cleared.lines.is_empty() {
                line.mark
                    .stops
                    .halt_unsure(format!("its fills of slot {made_in} were read late, and may have reached a cap"));
            }
            return;
        }
        line.tally.add_maker(settled, own);
        let is_old = |(_, slot): &mut (u64, Slot)| slot.0 + u64::from(*WINDOW_SLOTS.end()) < settled.slot.0;
        while let Some((number, _)) = self.counted.pop_front_if(is_old) {
            line.mark.stops.forgiven = number;
        }

        let quotes = own.quotes.as_deref().unwrap_or_default();
        let before = self.last_quotes.replace((slot, quotes.to_vec())).filter(|(of, _)| *of == made_in);
        // A predecessor of formats 1 to 3 told of a slot's trades in its own result.
        let traded_on = before.as_ref().map(|(_, quotes)| &quotes[..]).or((made_in == slot).then_some(quotes));
        for position in &mut self.positions {
            if settled.verdict.refusal() != Some(Refusal::Paused) {
                position.in_force = position.since <= slot && is_quoted(position.asset, quotes);
            }
            position.judge_caps(line, made_in, traded_on.unwrap_or_default());
        }
        let needs = line.listing.ladder.standing_needs(&line.listing.limits, references, quotes);
        self.not_live = self.funds.learn(&line.listing, &line.tally, &needs, &own.short);
    }
}

impl Keeper for Quoter {
    const NOT_SAVED: &str = "it has acted, and those quotes are in no further packet, but the disk is slow and has not saved \
        it yet. A restart now might bring them back: ask again to see whether it is saved";

    fn hear(&mut self, line: &mut Line, now: Time, report: &Report) {
        match report {
            Report::Sent(slot) => self.note_sent(*slot),
            Report::References(announced) => _ = self.announced.insert(announced.slot, announced.clone()),
            Report::Settled(settled) if line.enter(settled.slot) => {
                self.read(line, settled);
                if !line.precedes_this_life(settled.slot) {
                    self.activity.read(&line.listing, self.maker, &self.positions, settled);
                }
                let untold = line.mark.stops.untold.latest();
                self.positions.iter_mut().for_each(|it| it.exposure.reported(settled.slot.next(), untold));
            }
            Report::Missing(slots)
                if line.mark.next.is_some_and(|next| next < slots.end)
                    && (self.has_cap() || line.mark.stops.has_had_cap) =>
            {
                line.mark.stops.skipped.insert(slots.clone());
            }
            Report::Cleared(_) | Report::LastWords(_) | Report::Trouble(_) | Report::Mismatch(..) => {}
            Report::Link(..) | Report::Silent(_) | Report::Halted(_) => {}
            _ => return,
        }
        self.requote(line, now);
    }

    fn recall(&mut self, line: &mut Line, _: Time, Recalled { settled, .. }: &Recalled) {
        if line.enter(settled.slot) {
            self.read(line, settled);
        }
    }

    fn tick(&mut self, line: &mut Line, now: Time) -> Result<(), StoreError> {
        let pause = NEWS_PAUSE_PER_ASSET * line.listing.symbols.len() as u32;
        if self.has_news && !(self.told_at..self.told_at + pause).contains(&now) {
            self.tell(line, now);
        }
        self.tell_of_voids(line)
    }

    fn give_up(&mut self, line: &mut Line) {
        for slot in std::mem::take(&mut self.quoted) {
            let quotes = vec![Quote::default(); line.listing.limits.book_count()];
            line.prompt_commands.push(Command::Quotes { maker: self.maker, slot, quotes });
        }
    }
}

impl Delegated for Quoter {
    fn brake_for(_: &str) -> Brake {
        Brake::EVERYTHING
    }

    /// The user's rules lapse at once. Its stops stay, as they would if its program died.
    fn cancel_for(&mut self, line: &mut Line, now: Time, user: &str) -> Result<(), Problem> {
        let (slot, unreported) =
            (line.next_to_quote(now).unwrap_or_default(), line.mark.stops.first_unreported(line.mark.next));
        for position in self.positions.iter_mut().filter(|position| position.streamed_by == user) {
            let Some((_, lapses)) = position.streamed.as_mut().filter(|(_, lapses)| *lapses != NEVER) else { continue };
            *lapses = slot.min(*lapses);
            let stops = &mut line.mark.stops;
            stops.stream_cap(position.asset, None, slot..slot, unreported);
            if let Some(until) = stops.streamed_until.get_mut(&position.asset.0).filter(|until| **until != NEVER) {
                *until = *lapses;
            }
        }
        self.requote(line, now);
        Ok(())
    }
}

/// Whether slots that were skipped while the maker had a cap have yet to be read.
fn lacks_fills(line: &Line) -> bool {
    line.mark.stops.skipped.ranges().iter().any(|slots| line.mark.gaps.meets(slots))
}

/// A book is named by the trader's side, and a fill by the maker's.
fn opposite(side: Side) -> Side {
    if side == Side::Buy { Side::Sell } else { Side::Buy }
}
