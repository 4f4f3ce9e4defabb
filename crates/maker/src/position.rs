//! All that is kept for one asset: which rule stands for it, and what is left of that rule's quotes after pulls and caps.

use qm_account::line::Line;
use qm_account::mark::Cap;
use qm_account::mark::{CapHalt, NEVER, Stops};
use qm_api::{Listing, OnLapse, Sides};
use qm_market::{Asset, Holding, Quote, ReferencePrices, Side, Slot};

use super::activity::Intent;
use super::funds::Funds;
use super::protection::{Exposure, Room, books};
use super::rule::{Cut, Rule};

const TAKEN_UP: &str = "its cap is taken up by quotes whose reports have not come";

pub(super) struct Position {
    pub asset: Asset,
    /// The file's.
    pub own: Option<Rule>,
    /// With the first slot that it is not for. A stop has no fills, and never lapses.
    pub streamed: Option<(Rule, Slot)>,
    /// The user who sent that.
    pub streamed_by: String,
    /// The first slot for which the standing rule was the same as now.
    pub since: Slot,
    pub in_force: bool,
    /// Why the next packet has nothing, or less than the rule asks for.
    pub withheld: Option<String>,
    pub cuts: Vec<Cut>,
    /// The same two, before the quotes of all assets were trimmed to the maker's holdings.
    pub untrimmed: (Option<String>, Vec<Cut>),
    pub exposure: Exposure,
}

impl Position {
    pub fn new(asset: Asset, own: Option<Rule>) -> Self {
        let (streamed, streamed_by, since, in_force, withheld, cuts, untrimmed, exposure) = Default::default();
        Self { asset, own, streamed, streamed_by, since, in_force, withheld, cuts, untrimmed, exposure }
    }

    pub fn rule(&self) -> Option<&Rule> {
        self.streamed.as_ref().map(|(rule, _)| rule).or(self.own.as_ref())
    }

    /// A program that streams rules cannot lift the file's cap.
    pub fn caps(&self) -> impl Iterator<Item = (Cap, &Rule)> {
        let rules = self.own.iter().chain(self.streamed.as_ref().map(|(rule, _)| rule));
        rules.filter_map(|rule| Some((rule.cap?, rule)))
    }

    /// Fails while a cap's window has slots that the records lack, as their fills may have used it up.
    pub fn check_window_is_read(&self, line: &Line, slot: Slot) -> Result<(), String> {
        let forgiven = line.mark.stops.forgiven_before.get(&self.asset.0).copied().unwrap_or_default();
        let window = |cap: Cap| Slot((slot.0 + 1).saturating_sub(cap.window_slots.into())).max(forgiven)..slot;
        if self.caps().map(|(cap, _)| window(cap)).any(|slots| !slots.is_empty() && line.mark.gaps.meets(&slots)) {
            return Err(format!(
                "the daemon lacks slots of its cap's window. It waits until they have passed out of that, for one of those in \
                 `archives`, or for `quillmark rule reset --cap {}`",
                line.listing.symbol(self.asset)
            ));
        }
        Ok(())
    }

    pub fn held(&self, line: &Line) -> Option<u64> {
        line.tally.get(Holding::Lots(self.asset))
    }

    /// A rule that stops when it lapses is a stop in the records from the start. So a restart, which loses the rule, stops too.
    pub fn is_stopped(&self, stops: &Stops) -> bool {
        let has_live_rule = self.streamed.as_ref().is_some_and(|&(_, lapses)| lapses != NEVER);
        stops.streamed_until.get(&self.asset.0) == Some(&NEVER) && !has_live_rule
    }

    pub fn set_streamed(&mut self, streamed: Option<(Rule, Slot)>, from: Slot) {
        let before = self.rule().map(|rule| rule.spec.clone());
        self.streamed = streamed;
        if self.rule().map(|rule| &rule.spec) != before.as_ref() {
            (self.since, self.in_force) = (from, false);
        }
    }

    /// Ends a streamed rule that is not for this slot.
    pub fn lapse(&mut self, slot: Slot, listing: &Listing) {
        let Some((lapsed, _)) = self.streamed.as_ref().filter(|(_, lapses)| *lapses <= slot) else { return };
        let stop = || (self.own.iter().fold(Rule::stop(self.asset, listing), Rule::bounded_by), NEVER);
        self.set_streamed((lapsed.on_lapse == OnLapse::Stop).then(stop), slot);
    }

    /// Writes the asset's quotes and notes what they lack, or says why it has none.
    pub fn quote(
        &mut self,
        line: &Line,
        slot: Slot,
        references: &ReferencePrices,
        funds: &Funds,
        quotes: &mut [Quote],
    ) -> Result<(), String> {
        let (asset, listing) = (self.asset, &line.listing);
        let Some(rule) = self.rule().filter(|rule| rule.has_fills()) else { return Ok(()) };
        let mut withheld = None;
        let mut if_none_is_left =
            |quotes: &[Quote], why| withheld = withheld.or((!is_quoted(asset, quotes)).then_some(why));

        let mut cuts = rule.quote(listing, references, self.held(line), quotes);
        if_none_is_left(quotes, "all its prices are wider than the ladder");

        cuts.extend(self.caps().flat_map(|(cap, _)| rule.drop_beyond(cap, listing, quotes)));
        if_none_is_left(quotes, "its cap is smaller than one fill of any band that it quotes");

        for side in Side::BOTH.into_iter().filter(|&side| line.mark.stops.pulled.contains(&(asset.0, side))) {
            books(asset, side).for_each(|book| quotes[book.index()] = Quote::default());
            cuts.push((side, format!("the {}s are pulled", Sides::facing(side).name())));
        }
        if_none_is_left(quotes, "it is pulled");

        let whole = Side::BOTH.map(|side| fills(asset, side, quotes));
        let rooms = self.caps().map(|(cap, _)| self.exposure.room(cap, slot));
        let can_pay = |book| funds.covers_a_fill(listing, references, book);
        rooms.fold(Room::default(), Room::least).trim(&listing.limits, asset, can_pay, quotes);
        for side in Side::BOTH.into_iter().filter(|&side| fills(asset, side, quotes) < whole[side.index()]) {
            cuts.push((side, format!("the {}s are cut to the room that its cap leaves", Sides::facing(side).name())));
        }
        let is_used = |cap| self.exposure.room_after_fills(cap, slot).exhausted(rule.smallest_fill(listing)).is_some();
        if self.caps().any(|(cap, _)| is_used(cap)) {
            if_none_is_left(quotes, "its cap has no room left for one fill of any band that it quotes");
        }
        if_none_is_left(quotes, TAKEN_UP);

        // The file's cap and a streamed one may say the same.
        cuts.sort();
        cuts.dedup();
        self.cuts = cuts;
        withheld.map_or(Ok(()), |why| Err(why.to_owned()))
    }

    /// Whether the packet for this slot is empty only while the one before it, which had quotes, is unreported.
    pub fn waits(&self, slot: Slot) -> bool {
        self.withheld.as_deref() == Some(TAKEN_UP) && self.exposure.is_out(Slot(slot.0.saturating_sub(1)))
    }

    /// For each side that is meant to be quoted, why the next packet has no quote there, if it turns out to have none.
    pub fn intent(&self) -> Intent {
        Side::BOTH.map(|side| {
            let Some(rule) = self.rule().filter(|rule| rule.has_fills()) else { return self.withheld.clone() };
            if !rule.faces(side) {
                return None;
            }
            let cuts = Vec::from_iter(self.cuts.iter().filter(|(of, _)| *of == side).map(|(_, why)| why.as_str()));
            let cuts =
                if cuts.is_empty() { "its quotes came too late for the packet".into() } else { cuts.join(", and ") };
            Some(self.withheld.clone().unwrap_or(cuts))
        })
    }

    /// Halts the asset if the fills up to this slot have reached a cap, and ends a halt whose pause is over if they have not.
    /// The rule that the slot's `quotes` were made by may have lapsed or been replaced since, or have been lost in a restart.
    pub fn judge_caps(&self, line: &mut Line, slot: Slot, quotes: &[Quote]) {
        let all_books = Side::BOTH.into_iter().flat_map(|side| books(self.asset, side));
        let quoted = all_books.filter(|book| quotes.get(book.index()).is_some_and(|quote| quote.fills > 0));
        let least_quoted = quoted.map(|book| u64::from(line.listing.limits.sizes(book).1.0)).min();
        let former = line
            .mark
            .stops
            .streamed_caps
            .get(&self.asset.0)
            .into_iter()
            .flatten()
            .filter(|(_, slots)| slots.contains(&slot));
        let caps = self.caps().map(|(cap, rule)| (cap, Some(rule))).chain(former.map(|&(cap, _)| (cap, None)));
        let reached = caps.filter_map(|(cap, rule)| {
            let least = self.rule().into_iter().chain(rule).map(|rule| rule.smallest_fill(&line.listing));
            // A rule with no fills is there only for its bounds.
            let least = least.chain(least_quoted).filter(|&lots| lots > 0).min()?;
            let bound = self.exposure.room_after_fills(cap, slot).exhausted(least)?.to_owned();
            let until = cap.pause_slots.map_or(NEVER, |pause| Slot(slot.0 + u64::from(pause)));
            Some(CapHalt { bound, slot, until })
        });
        let reached = reached.max_by_key(|halt| halt.until);
        let capped = &mut line.mark.stops.capped;
        match (capped.get(&self.asset.0), reached) {
            (None, Some(new)) => _ = capped.insert(self.asset.0, new),
            (Some(old), Some(new)) if old.pause() < new.pause() => _ = capped.insert(self.asset.0, new),
            (Some(old), None) if old.until <= slot => _ = capped.remove(&self.asset.0),
            _ => {}
        }
    }
}

/// How many orders of traders on this side the quotes take.
pub fn fills(asset: Asset, side: Side, quotes: &[Quote]) -> u32 {
    books(asset, side).filter_map(|book| quotes.get(book.index())).map(|quote| u32::from(quote.fills)).sum()
}

/// Whether they take any order in this asset.
pub fn is_quoted(asset: Asset, quotes: &[Quote]) -> bool {
    Side::BOTH.into_iter().any(|side| fills(asset, side, quotes) > 0)
}
