//! A rule in the venue's units, and the quotes that it comes to.
//!
//! A rule gives the worst price that the maker accepts in each book. Its quote is on the tightest rung that is at least
//! that good for the maker. If even the widest is not, there is no quote. Whatever is finer than the venue's units is
//! rounded in the maker's favour.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use qm_account::mark::Cap;
use qm_api::{BandOffer, Code, Listing, Number, Offer, OnLapse, Problem, RuleSet, RuleSpec, Sides, Units};
use qm_market::{Asset, Book, Holding, PRICE_BOUND, Price, Quote, ReferencePrices, Side};
use qm_protocol::Indicated;

use super::guard::is_far;
use super::protection::Room;

const MILLION: i128 = 1_000_000;
const UNIT: i128 = MILLION * MILLION;
const MILLIONTHS_IN_A_BASIS_POINT: f64 = 100.0;
/// A program's arithmetic leaves errors below this part of a unit, and they round nothing up.
const NOISE: f64 = 1e-6;
/// Rounding is remarked on once it adds more than this many basis points to a quote, and this share of what was asked.
const MARKEDLY_WIDER: (f64, f64) = (2.0, 0.1);
const NEXT_RUNG: &str = "that is the ladder's next rung";
const LIFE_SLOTS: RangeInclusive<u32> = 1..=3600;
pub(super) const WINDOW_SLOTS: RangeInclusive<u32> = 1..=3600;
/// References are announced two slots ahead, so none is younger than that.
const REFERENCE_AGES: RangeInclusive<u32> = 2..=3600;

/// What some rules come to at given reference prices, with each inventory on its target and nothing traded.
pub struct RuleCheck {
    /// For each rule.
    pub prices: Vec<Offer>,
    /// What the maker must hold for all the quotes to be live. Assets with no reference add nothing to the cash.
    pub needs: Vec<(Holding, u64)>,
    /// Each symbol whose rule asks for a quote that would not be made, and why not.
    pub left_out: Vec<(String, String)>,
}

/// A rule that is in bounds, in the venue's units. Distances are in millionths.
#[derive(Clone)]
pub struct Rule {
    pub(crate) spec: RuleSpec,
    pub(crate) asset: Asset,
    pub(crate) max_jump: Option<i64>,
    pub(crate) max_age: u32,
    pub(crate) on_lapse: OnLapse,
    targets: Vec<Target>,
    floor: Option<Price>,
    ceiling: Option<Price>,
    inventory: Option<Inventory>,
    pub(crate) cap: Option<Cap>,
    /// What it publishes, if it says.
    pub(crate) indicated: Option<Vec<(Book, Indicated)>>,
}

/// A rule's, in lots and millionths.
#[derive(Clone, Copy)]
struct Inventory {
    target: i64,
    range: i64,
    skew: i64,
}

/// What a rule asks for in one book.
#[derive(Clone, Copy)]
struct Target {
    book: Book,
    /// The maker's own price that it stands on, if that is not the reference.
    own: Option<FinePrice>,
    /// From there, against the trader.
    distance: i64,
    fills: u8,
}

/// Millionths of a cash unit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct FinePrice(u64);

impl FinePrice {
    fn read(name: &str, number: &Number, written: Units) -> Result<Self, String> {
        let value = number.value().map_err(|advice| format!("{name}: {advice}"))?;
        let scale = 10f64.powi(written.places().abs().into());
        let units = if written.places() < 0 { value / scale } else { value * scale };
        if !(1.0 - NOISE / 2.0..=f64::from(PRICE_BOUND - 1)).contains(&units) {
            let [least, most] = [1, PRICE_BOUND - 1].map(|units| written.show(Price(units)));
            return Err(format!("{name}: {value:?} is out of range: prices go from {least} to {most}"));
        }
        Ok(Self((units * MILLION as f64).round() as u64))
    }

    fn down(self) -> Price {
        Price((self.0 / MILLION as u64) as u32)
    }

    fn up(self) -> Price {
        Price(self.0.div_ceil(MILLION as u64) as u32)
    }
}

/// Why one side of an asset has less than its rule asks for. The side is the trader's.
pub(super) type Cut = (Side, String);

/// What a maker's daemon makes of some rules.
#[easy_ext::ext(RuleChecks)]
pub impl RuleSet {
    /// Each in the venue's units, if all are in bounds.
    fn checked(&self, listing: &Listing) -> Result<BTreeMap<Asset, Rule>, Problem> {
        within("life_slots", self.life_slots, LIFE_SLOTS).map_err(|advice| Code::BadRule.because(advice))?;
        let mut rules = BTreeMap::new();
        for spec in &self.rule {
            let asset = listing.asset(&spec.symbol)?;
            let rule = Rule::new(spec, asset, self.on_lapse, listing);
            let rule = rule.map_err(|advice| Code::BadRule.because(format!("{}: {advice}", spec.symbol)))?;
            if rules.insert(asset, rule).is_some() {
                return Err(Code::BadRule.because(format!("{} has two rules: remove one", spec.symbol)));
            }
        }
        Ok(rules)
    }

    /// Checks the rules' bounds, and prices them as a daemon would.
    fn check(&self, listing: &Listing, references: &ReferencePrices) -> Result<RuleCheck, Problem> {
        let (rules, limits) = (self.checked(listing)?, &listing.limits);
        let mut quotes = vec![Quote::default(); limits.book_count()];
        let mut left_out = Vec::new();
        for rule in rules.values() {
            let wrong = |advice| Code::BadRule.because(format!("{}: {advice}", rule.spec.symbol));
            rule.check_own_prices(listing, references).map_err(wrong)?;
            let mut cuts = rule.quote(listing, references, None, &mut quotes);
            if let Some(cap) = rule.cap {
                cuts.extend(rule.drop_beyond(cap, listing, &mut quotes));
                Room::whole(cap).trim(limits, rule.asset, |_| true, &mut quotes);
            }
            left_out.extend(cuts.into_iter().map(|(_, why)| (rule.spec.symbol.clone(), why)));
        }
        let prices = rules.values().map(|rule| rule.offer(listing, references, None, &quotes)).collect();
        // Asks need their lots whatever the price turns out to be.
        for rule in rules.values().filter(|rule| references.get(rule.asset).is_none()) {
            rule.targets.iter().for_each(|target| quotes[target.book.index()].fills = target.fills);
        }
        let needs = listing.ladder.standing_needs(limits, references, &quotes);
        let needs = Holding::all(limits.assets).map(|holding| (holding, needs.get(holding)));
        Ok(RuleCheck { prices, needs: needs.filter(|&(_, amount)| amount > 0).collect(), left_out })
    }
}

impl Rule {
    /// The error says which number to change.
    fn new(spec: &RuleSpec, asset: Asset, on_lapse: OnLapse, listing: &Listing) -> Result<Self, String> {
        let units = listing.units(asset);
        let lots =
            |name, size, least| units.lots_within(size, least, u32::MAX).map_err(|advice| format!("{name} {advice}"));
        let price =
            |name, number: &Option<Number>| number.as_ref().map(|it| FinePrice::read(name, it, units)).transpose();
        within("max_reference_age_slots", spec.max_reference_age_slots, REFERENCE_AGES)?;
        let mut rule = Self {
            spec: spec.clone(),
            asset,
            max_jump: Some(round_up(distance("max_jump_bps", spec.max_jump_bps)?)).filter(|&jump| jump > 0),
            max_age: spec.max_reference_age_slots,
            on_lapse,
            targets: targets(spec, asset, listing)?,
            floor: price("floor", &spec.floor)?.map(FinePrice::up),
            ceiling: price("ceiling", &spec.ceiling)?.map(FinePrice::down),
            inventory: None,
            cap: None,
            indicated: None,
        };
        rule.indicated = spec.indicative_bps.as_ref().map(|spreads| rule.indicate(spreads, listing)).transpose()?;
        if rule.has_own_prices() {
            rule.max_age = u32::MAX;
        }
        if let Some(inventory) = spec.inventory {
            rule.inventory = Some(Inventory {
                target: lots("inventory.target_lots", inventory.target_lots, 0)?.into(),
                range: lots("inventory.range_lots", inventory.range_lots, 1)?.into(),
                skew: round_up(distance("inventory.skew_bps", inventory.skew_bps)?),
            });
        }
        if let Some(cap) = spec.cap {
            within("cap.window_slots", cap.window_slots, WINDOW_SLOTS)?;
            cap.pause_slots.map_or(Ok(()), |slots| within("cap.pause_slots", slots, WINDOW_SLOTS))?;
            if cap.lots.or(cap.net_lots).is_none() {
                return Err("a cap needs cap.lots, cap.net_lots or both".into());
            }
            let least = rule.smallest_fill(listing);
            let bound = |name, size: Option<_>| match size.map(|size| lots(name, size, 0)).transpose()? {
                Some(lots) if u64::from(lots) < least => Err(format!(
                    "{name} must be at least {}, which one fill of the smallest quoted band can take",
                    units.size(least)
                )),
                lots => Ok(lots),
            };
            let (lots, net_lots) = (bound("cap.lots", cap.lots)?, bound("cap.net_lots", cap.net_lots)?);
            rule.cap = Some(Cap { window_slots: cap.window_slots, lots, net_lots, pause_slots: cap.pause_slots });
        }
        Ok(rule)
    }

    /// For each book that it quotes in, the tightest rung that is no tighter than the spread to publish.
    fn indicate(&self, spreads: &qm_api::SidePrices, listing: &Listing) -> Result<Vec<(Book, Indicated)>, String> {
        let rung = |book: Book, spread: &Number| {
            let spread = spread.value().map_err(|advice| format!("indicative_bps: {advice}"))?;
            let quote = listing.ladder.quote_at_spread(book, round_up(distance("indicative_bps", spread)?) as i32, 1);
            let too_wide = || format!("indicative_bps: {spread} is wider than the ladder of {}", name(book, listing));
            (quote.fills > 0).then_some((book, Indicated(quote.rung))).ok_or_else(too_wide)
        };
        self.targets.iter().filter_map(|it| Some(rung(it.book, spreads.of_band(it.book.band)?))).collect()
    }

    /// One with no fills.
    pub fn stop(asset: Asset, listing: &Listing) -> Self {
        let (max_jump, max_age, on_lapse, targets, floor, ceiling, inventory, cap, indicated) = Default::default();
        let spec = RuleSpec::stop(listing.symbol(asset).into());
        Self { spec, asset, max_jump, max_age, on_lapse, targets, floor, ceiling, inventory, cap, indicated }
    }

    /// The same rule, with each of `file`'s bounds that is tighter than its own.
    pub fn bounded_by(self, file: &Self) -> Self {
        // A file with its own prices lets those do without a fresh reference, and no others.
        let files_age = if self.has_own_prices() { file.max_age } else { file.spec.max_reference_age_slots };
        Self {
            floor: self.floor.max(file.floor),
            ceiling: self.ceiling.into_iter().chain(file.ceiling).min(),
            max_jump: self.max_jump.into_iter().chain(file.max_jump).min(),
            max_age: self.max_age.min(files_age),
            on_lapse: self.on_lapse.max(file.on_lapse),
            ..self
        }
    }

    /// Whether it stands on the maker's own prices, so that the reference only says where the ladder is.
    pub fn has_own_prices(&self) -> bool {
        self.targets.iter().any(|target| target.own.is_some())
    }

    /// Fails if one of the maker's own prices is as far from the reference as a jump. One of them is then wrong, and the
    /// quotes would go at the ladder's very end.
    pub fn check_own_prices(&self, listing: &Listing, references: &ReferencePrices) -> Result<(), String> {
        let Some((reference, most)) = references.get(self.asset).zip(self.max_jump) else { return Ok(()) };
        let mut prices = self.targets.iter().filter_map(|target| Some((target.book.side, target.own?.down())));
        let Some((side, own)) = prices.find(|&(_, own)| is_far(reference, own, most)) else { return Ok(()) };
        let name = if self.spec.fair.is_some() { "fair price" } else { Sides::facing(side).name() };
        let [own, reference] = [own, reference].map(|price| listing.units(self.asset).show(price));
        Err(format!("its {name} of {own} is further than max_jump_bps from the reference of {reference}"))
    }

    /// The top of the smallest band that it quotes: the least room in which it can quote at all.
    pub fn smallest_fill(&self, listing: &Listing) -> u64 {
        self.targets.iter().map(|target| listing.limits.sizes(target.book).1.0.into()).min().unwrap_or(0)
    }

    /// Whether it would quote anything.
    pub fn has_fills(&self) -> bool {
        !self.targets.is_empty()
    }

    /// Whether it would quote to traders on this side.
    pub fn faces(&self, side: Side) -> bool {
        self.targets.iter().any(|target| target.book.side == side)
    }

    /// The worst price that a maker accepts who holds this many lots, or is on its target.
    fn worst(&self, target: &Target, references: &ReferencePrices, held: Option<u64>) -> Option<Price> {
        let exact = self.exact_worst(target, references, held)?;
        let worst = if target.book.side == Side::Buy { -(-exact).div_euclid(UNIT) } else { exact.div_euclid(UNIT) };
        u32::try_from(worst).ok().map(Price)
    }

    /// The same before it is rounded, with [`UNIT`] for a cash unit.
    fn exact_worst(&self, target: &Target, references: &ReferencePrices, held: Option<u64>) -> Option<i128> {
        let reference = references.get(self.asset).map(|price| i128::from(price.0) * MILLION);
        let centre = target.own.map(|own| own.0.into()).or(reference)?;
        let raise = self.inventory.zip(held).map_or(0, |(Inventory { target, range, skew }, held)| {
            skew * (target - held as i64).clamp(-range, range) / range
        });
        let exactly = |price: Price| i128::from(price.0) * UNIT;
        Some(match target.book.side {
            Side::Buy => (centre * (MILLION + i128::from(raise + target.distance))).max(self.floor.map_or(0, exactly)),
            Side::Sell => {
                (centre * (MILLION + i128::from(raise - target.distance))).min(self.ceiling.map_or(i128::MAX, exactly))
            }
        })
    }

    /// Writes its books' quotes, and says which the ladder has no rung for.
    pub fn quote(
        &self,
        listing: &Listing,
        references: &ReferencePrices,
        held: Option<u64>,
        quotes: &mut [Quote],
    ) -> Vec<Cut> {
        let mut cuts = Vec::new();
        for target @ &Target { book, fills, .. } in &self.targets {
            let rungs = listing.ladder.prices(book, references);
            let rung = rungs.zip(self.worst(target, references, held)).and_then(|(rungs, worst)| rungs.rung_for(worst));
            quotes[book.index()] = rung.map(|rung| Quote { rung, fills }).unwrap_or_default();
            if rung.is_none() && references.get(self.asset).is_some() {
                cuts.push((book.side, format!("{} is wider than the ladder", name(book, listing))));
            }
        }
        cuts
    }

    /// Takes out the quotes of which even one fill would pass this cap, and says which.
    pub(super) fn drop_beyond(&self, cap: Cap, listing: &Listing, quotes: &mut [Quote]) -> Vec<Cut> {
        let cut = |&Target { book, .. }: &Target| {
            let bound = Room::whole(cap).exhausted(listing.limits.sizes(book).1.0.into())?;
            quotes[book.index()] = Quote::default();
            Some((book.side, format!("{} could pass {bound} in one fill", name(book, listing))))
        };
        self.targets.iter().filter_map(cut).collect()
    }

    /// Its asset's part of a maker's quotes.
    pub fn offer(&self, listing: &Listing, references: &ReferencePrices, held: Option<u64>, quotes: &[Quote]) -> Offer {
        let units = listing.units(self.asset);
        let priced = |book: Book| {
            let quote = quotes.get(book.index()).filter(|quote| quote.fills > 0)?;
            Some((listing.ladder.prices(book, references)?.prices[usize::from(quote.rung)], quote.fills))
        };
        let quoted = |book| priced(book).map(|(price, fills)| (units.show(price), fills));
        let bps = |book: Book, exact: i128| {
            let above = exact as f64 / (i128::from(references.get(self.asset)?.0) * UNIT) as f64 - 1.0;
            Some(
                (1e6 * if book.side == Side::Buy { above } else { -above }).round() / MILLIONTHS_IN_A_BASIS_POINT + 0.0,
            )
        };
        let charged = |book| bps(book, i128::from(priced(book)?.0.0) * UNIT);
        let remark = |target: &Target| {
            let (book, Some(_)) = (target.book, references.get(self.asset)) else {
                return self.remark_on_rung(target, listing);
            };
            let asked = bps(book, self.exact_worst(target, references, held)?)?;
            let cause = if priced(book)?.0 == self.worst(target, references, held)? {
                format!("prices go in steps of {}", units.show(Price(1)))
            } else {
                NEXT_RUNG.into()
            };
            widening(&name(book, listing), asked, charged(book)?, &cause)
        };
        let wanted = |book| {
            let target = self.targets.iter().find(|target| target.book == book)?;
            Some(units.show(self.worst(target, references, held)?))
        };
        let band = |(band, largest): (u8, qm_market::Lots)| {
            let books = [Side::Sell, Side::Buy].map(|side| Book { asset: self.asset, side, band });
            let [(bid, bid_fills), (ask, ask_fills)] = books.map(|book| quoted(book).unzip());
            let [bid_fills, ask_fills] = [bid_fills, ask_fills].map(Option::unwrap_or_default);
            let [wanted_bid, wanted_ask] = books.map(wanted);
            let [bid_bps, ask_bps] = books.map(charged);
            BandOffer {
                up_to: units.size(largest.0),
                bid,
                bid_fills,
                ask,
                ask_fills,
                wanted_bid,
                wanted_ask,
                bid_bps,
                ask_bps,
            }
        };
        Offer {
            symbol: self.spec.symbol.clone(),
            reference: references.get(self.asset).map(|price| units.show(price)),
            bands: (0..).zip(listing.limits.bands(self.asset)).map(band).collect(),
            widened: self.targets.iter().filter_map(remark).collect(),
        }
    }

    /// With no reference, only the ladder's part of the rounding is known, and only for a quote that stands on the reference.
    fn remark_on_rung(&self, &Target { book, own, distance, .. }: &Target, listing: &Listing) -> Option<String> {
        let quote = Some(listing.ladder.quote_at_spread(book, distance as i32, 1)).filter(|_| own.is_none())?;
        let [asked, charged] = [distance as f64, listing.ladder.spread(book, quote.rung).into()]
            .map(|it| it / MILLIONTHS_IN_A_BASIS_POINT);
        widening(&name(book, listing), asked, charged, NEXT_RUNG)
    }
}

fn widening(quote: &str, asked_bps: f64, charged_bps: f64, cause: &str) -> Option<String> {
    let (least, share) = MARKEDLY_WIDER;
    (charged_bps - asked_bps > least.max(share * asked_bps.abs()))
        .then(|| format!("{quote} is {charged_bps} bps out where the rule asks for {asked_bps}, as {cause}"))
}

/// Such as "the ask for up to 100 ACME".
fn name(book: Book, listing: &Listing) -> String {
    let units = listing.units(book.asset);
    let what = listing.symbol(book.asset);
    format!("the {} for up to {} {what}", Sides::facing(book.side).name(), units.size(listing.limits.sizes(book).1.0))
}

/// What a rule asks for, in each book that it quotes in.
fn targets(spec: &RuleSpec, asset: Asset, listing: &Listing) -> Result<Vec<Target>, String> {
    let has_prices = spec.bid.is_some() || spec.ask.is_some();
    if has_prices && (spec.spread_bps.is_some() || spec.fair.is_some()) {
        return Err("bid and ask are the prices themselves: remove spread_bps and fair".into());
    } else if !has_prices && spec.spread_bps.is_none() && spec.has_fills() {
        return Err("give spread_bps, or a bid and an ask".into());
    }
    let spread = distance("spread_bps", spec.spread_bps.unwrap_or(0.0))?;
    let (widen, skew) = (distance("widen_bps", spec.widen_bps)?, millionths("skew_bps", spec.skew_bps)?);
    let fair = spec.fair.as_ref().map(|fair| FinePrice::read("fair", fair, listing.units(asset))).transpose()?;
    let (ladder, mut targets) = (&listing.ladder, Vec::new());
    for (band, &fills) in (0..).zip(&spec.fills).filter(|&(_, &fills)| fills > 0) {
        within(&format!("fills[{band}]"), fills, 0..=ladder.most_fills.into())?;
        for (side, lean, prices) in [(Side::Buy, skew, &spec.ask), (Side::Sell, -skew, &spec.bid)] {
            let given = prices.as_ref().and_then(|prices| prices.of_band(band));
            let given =
                given.map(|it| FinePrice::read(Sides::facing(side).name(), it, listing.units(asset))).transpose()?;
            if !spec.sides.face(side) || (has_prices && given.is_none()) {
                continue;
            }
            let (book, widened) = (Book { asset, side, band }, spread + widen * f64::from(band));
            let (distance, widest) =
                (round_up(widened + lean), ladder.spread(book, (ladder.rungs.len() - 1) as u8).into());
            // One that would be wider than the ladder even at rest is a mistake.
            if distance > widest {
                let advice = match () {
                    () if round_up(spread) > widest => "lower spread_bps",
                    () if round_up(widened) > widest => "lower widen_bps",
                    () => "bring skew_bps nearer to zero",
                };
                let [far, most] = [distance, widest].map(|it| it as f64 / MILLIONTHS_IN_A_BASIS_POINT);
                return Err(format!(
                    "{} is {far} bps out, and the ladder ends at {most}: {advice}",
                    name(book, listing)
                ));
            }
            targets.push(Target { book, own: given.or(fair), distance, fills: fills as u8 });
        }
    }
    let own = |side| targets.iter().filter(move |target| target.book.side == side).filter_map(|target| target.own);
    if own(Side::Sell).max().zip(own(Side::Buy).min()).is_some_and(|(bid, ask)| bid > ask) {
        return Err("its bid is above its ask, so anybody could buy from it and sell back for more".into());
    }
    Ok(targets)
}

fn within(name: &str, value: u32, bounds: RangeInclusive<u32>) -> Result<(), String> {
    bounds
        .contains(&value)
        .then_some(())
        .ok_or_else(|| format!("{name} must be from {} to {}", bounds.start(), bounds.end()))
}

fn distance(name: &str, basis_points: f64) -> Result<f64, String> {
    let distance = millionths(name, basis_points)?;
    (distance > -NOISE).then_some(distance).ok_or_else(|| format!("{name} must not be negative"))
}

fn millionths(name: &str, basis_points: f64) -> Result<f64, String> {
    let millionths = basis_points * MILLIONTHS_IN_A_BASIS_POINT;
    (millionths.abs() < MILLION as f64).then_some(millionths).ok_or_else(|| format!("{name} must be below 10000"))
}

fn round_up(millionths: f64) -> i64 {
    (millionths - NOISE).ceil() as i64
}
