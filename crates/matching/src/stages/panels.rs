//! Who has which place on each panel.
//!
//! Quotes are read, ordered and counted by **place**, so their cost follows the size of a panel, and not the number of
//! makers. A panel's members take its places in the order of the makers' public lottery, and the rest stay empty.
//!
//! What belongs to a maker as a whole, such as its cash, is by its **draw** in that lottery. A venue without panels has
//! one for all assets, on which a place is a draw.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::Secret;
use qm_circuit::maps::Pick;
use qm_market::{Asset, MakerId};
use qm_primitives::Word;

use crate::sealed::{Input, Inputs};
use crate::{Matching, QUOTE_WORDS, Sealed};

/// One slot's places.
pub struct Places {
    /// By draw.
    pub makers: Vec<MakerId>,
    /// By maker.
    pub draws: Vec<usize>,
    /// `[place, panel]`.
    pub members: Vec<Option<MakerId>>,
    /// `[maker, panel]`: where `members` has it.
    homes: Vec<Option<usize>>,
    panels: usize,
}

impl Places {
    pub fn draw(matching: &Matching, sealed: &Sealed) -> Self {
        let (makers, panels) = (matching.shape.maker_draw(&sealed.lottery), matching.panels());
        let mut draws = vec![0; makers.len()];
        makers.iter().enumerate().for_each(|(draw, maker)| draws[usize::from(maker.0)] = draw);
        let (mut members, mut homes) = (vec![None; matching.panel() * panels], vec![None; makers.len() * panels]);
        for panel in 0..panels {
            let on_it = makers.iter().filter(|&&it| sealed.panels.admits(&matching.limits, Asset(panel as u8), it));
            for (place, &maker) in on_it.enumerate() {
                members[place * panels + panel] = Some(maker);
                homes[usize::from(maker.0) * panels + panel] = Some(place * panels + panel);
            }
        }
        Self { makers, draws, members, homes, panels }
    }

    /// A maker's place on an asset's panel, if it has one.
    pub fn of(&self, maker: usize, asset: usize) -> Option<usize> {
        self.homes[maker * self.panels + asset % self.panels].map(|home| home / self.panels)
    }

    /// Who has each place of an asset's panel.
    pub fn on_panel(&self, asset: usize) -> impl Iterator<Item = Option<MakerId>> {
        self.members.iter().copied().skip(asset % self.panels).step_by(self.panels)
    }

    /// For each place, what `pick` makes of its maker and its panel.
    fn picks(&self, pick: impl Fn(usize, usize) -> Option<usize>) -> impl Iterator<Item = Word> {
        let members = self.members.iter().enumerate();
        members.map(move |(at, member)| or_none(member.and_then(|maker| pick(maker.0.into(), at % self.panels))))
    }
}

fn or_none(pick: Option<usize>) -> Word {
    pick.map_or(Pick::NONE, Word::from_usize)
}

/// From `[place, panel and word]` to `[draw, panel and word]`. A maker has zeros for the panels that it is not on.
pub fn by_draw<'b>(matching: &Matching, by_place: &Secret<'b>) -> Secret<'b> {
    let words = by_place.size() / matching.panel();
    match matching.limits.panel {
        None => by_place.reshape(&[matching.makers(), words]),
        Some(_) => by_place.map(&[matching.makers(), words], Input::PlacesByDraw.rows(0, words / matching.panels())),
    }
}

/// From `[draw]` to the same as a wire, and to `[place, panel]` as a wire, in one round.
pub fn wired<'b>(matching: &Matching, by_draw: &Secret<'b>) -> [Secret<'b>; 2] {
    let (own, shape) = (by_draw.wire(), [matching.panel(), matching.panels()]);
    match matching.limits.panel {
        None => [own.clone(), own.reshape(&shape)],
        Some(_) => [own, by_draw.map(&shape, Input::DrawsByPlace.rows(0, 1)).wire()],
    }
}

/// From `[draw, word]` to `[maker, word]`. It is not early.
pub fn by_maker<'b>(by_draw: &Secret<'b>) -> Secret<'b> {
    by_draw.map(by_draw.shape(), Input::DrawsByMaker.rows(0, by_draw.shape()[1]))
}

/// From the makers' packets to `[place, book, word]`. An absent maker's are zeros.
pub fn quotes<'b>(matching: &Matching, packets: &Secret<'b>) -> Secret<'b> {
    let books = matching.limits.book_count();
    let pick = Pick { stride: QUOTE_WORDS, ..Input::QuotesByPlace.rows(0, books / matching.panels() * QUOTE_WORDS) };
    packets.map(&[matching.panel(), books, QUOTE_WORDS], pick)
}

/// From `[maker, account + 1]` to the lots as `[place, asset]`, and the cash as `[draw, limb]`.
pub fn balances<'b>(matching: &Matching, makers: &Secret<'b>) -> [Secret<'b>; 2] {
    let assets = matching.assets();
    let lots = Pick { stride: 1, ..Input::LotsByPlace.rows(0, assets / matching.panels()) };
    let cash = Pick { stride: assets + 3, ..Input::MakersByDraw.rows(assets, 3) };
    [makers.map(&[matching.panel(), assets], lots), makers.map(&[matching.makers(), 3], cash)]
}

pub fn publish(matching: &Matching, sealed: &Sealed, places: &Places, inputs: &mut Inputs) {
    let (books, panels) = (matching.limits.book_count(), matching.panels());
    let packet = |maker: usize, panel: usize| {
        (sealed.quoting.get(maker) == Some(&true)).then_some(maker * (books + 1) + panel * books / panels)
    };
    inputs.extend(Input::QuotesByPlace, places.picks(packet));
    inputs.extend(Input::LotsByPlace, places.picks(|maker, panel| Some(maker * (matching.assets() + 3) + panel)));
    inputs.extend(Input::DrawsByPlace, places.picks(|maker, _| Some(places.draws[maker])));
    inputs.numbers(Input::Names, places.members.iter().map(|member| member.unwrap_or_default().0.into()));
    let homes = places.makers.iter().flat_map(|maker| &places.homes[usize::from(maker.0) * panels..][..panels]);
    inputs.extend(Input::PlacesByDraw, homes.copied().map(or_none));
    inputs.numbers(Input::MakersByDraw, places.makers.iter().map(|maker| maker.0.into()));
    inputs.numbers(Input::DrawsByMaker, places.draws.iter().copied());
}
