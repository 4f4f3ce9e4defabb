//! Deposits and withdrawals. They take effect at the start of the slot.
//!
//! The account and the amount are public, so reading and writing the balance are public maps. Every transfer is the
//! same test: does the balance plus the signed amount stay at or above zero? Lots are treated as a high limb with no
//! low one. A spare transfer reads nothing, writes nothing, and passes.

use p3_field::PrimeCharacteristicRing;
use qm_circuit::Secret;
use qm_circuit::gadgets::Split;
use qm_market::{Account, Direction, Holding};
use qm_primitives::Word;

use super::cash::is_covered;
use crate::sealed::{Input, Inputs};
use crate::state::{HIGH_BITS, limbs};
use crate::{Matching, Sealed};

pub struct Transfers<'b> {
    /// `[transfer]`: whether it takes effect. Nothing opens this: it is the public party's outcome.
    pub verdicts: Secret<'b>,
    /// What to add to the traders' table. Not early.
    pub to_traders: Secret<'b>,
    /// What to add to the makers' accounts. Not early.
    pub to_makers: Secret<'b>,
}

/// The parts of what a transfer reads of a trader, each with a word for every seat of the trader's old block.
const SEAT_TAKEN: usize = 0;
const SEAT_CHANGES: usize = 1;
/// Only the first word is used, for each limb.
const TABLE: usize = 3;
const PARTS: usize = 5;

pub fn check<'b>(matching: &Matching, carry: &Secret<'b>, makers: &Secret<'b>) -> Transfers<'b> {
    let builder = carry.builder();
    builder.stage("transfers");
    let (count, seats) = (matching.shape.transfers as usize, matching.shape.seats as usize);

    // The table waits for the verdicts, so a trader's balance is put together here from the parts of the old state.
    let read = carry.map(&[PARTS, count, seats], Input::TransferReads.entries());
    let wires = read.slice(0, 0..TABLE).wire();
    let rest = makers.map(&[count, 2], Input::TransferMakerReads.entries())
        + builder.public(&[count, 2], Input::TransferAmounts.constant());
    let [low, high] = [0, 1].map(|limb| {
        let change = wires.at(0, SEAT_TAKEN).dot(&wires.at(0, SEAT_CHANGES + limb));
        change + read.at(0, TABLE + limb).at(1, 0) + rest.at(1, limb)
    });
    let low = Split::new(low);
    let verdicts = is_covered(&low, high);

    // The carry is taken whatever the verdict, or deposits would make the low limb grow without bound.
    let effects = Secret::stack(1, &[verdicts.clone(), low.rough(HIGH_BITS)]);
    let table = [matching.shape.places(), matching.layout().account];
    let to_traders = effects.map(&table, Input::TransferTraderWrites.entries());
    Transfers { verdicts, to_traders, to_makers: effects.map(makers.shape(), Input::TransferMakerWrites.entries()) }
}

pub fn publish(matching: &Matching, sealed: &Sealed, places: &[usize], inputs: &mut Inputs) {
    let (shape, layout) = (&matching.shape, matching.layout());
    let (count, seats) = (shape.transfers as usize, shape.seats as usize);
    let old_places = if sealed.transfers.is_empty() { Vec::new() } else { sealed.parent.places() };
    for (at, transfer) in sealed.transfers.iter().enumerate() {
        let (columns, amounts) = match transfer.holding {
            Holding::Cash => ([Some(layout.low), Some(layout.high)], limbs(transfer.amount)),
            Holding::Lots(asset) => ([None, Some(asset.index())], [0, transfer.amount as i64]),
        };
        let amounts = amounts.map(|limb| if transfer.direction == Direction::Deposit { limb } else { -limb });
        let columns = (0..2).filter_map(|limb| Some((limb, columns[limb]?)));
        inputs.extend(Input::TransferAmounts, amounts.map(Word::from_i64));

        let (writes, start) = match transfer.account {
            Account::Trader(trader) => {
                let place = old_places[trader.0 as usize];
                let changes = layout.changes + place / shape.block as usize * seats * layout.account;
                let mut read = |part: usize, seat: usize, from: usize| {
                    inputs.entry(Input::TransferReads, (part * count + at) * seats + seat, from, 1);
                };
                (0..seats).for_each(|seat| read(SEAT_TAKEN, seat, place * seats + seat));
                for (limb, column) in columns.clone() {
                    (0..seats)
                        .for_each(|seat| read(SEAT_CHANGES + limb, seat, changes + seat * layout.account + column));
                    read(TABLE + limb, 0, layout.table + shape.row_of(place) * layout.account + column);
                }
                (Input::TransferTraderWrites, shape.row_of(places[trader.0 as usize]) * layout.account)
            }
            Account::Maker(maker) => {
                let start = usize::from(maker.0) * layout.account;
                for (limb, column) in columns.clone() {
                    inputs.entry(Input::TransferMakerReads, 2 * at + limb, start + column, 1);
                }
                (Input::TransferMakerWrites, start)
            }
        };
        let (verdict, carry) = (2 * at, 2 * at + 1);
        columns.for_each(|(limb, column)| inputs.entry(writes, start + column, verdict, amounts[limb]));
        if transfer.holding == Holding::Cash {
            inputs.entry(writes, start + layout.low, carry, -(1 << HIGH_BITS));
            inputs.entry(writes, start + layout.high, carry, 1);
        }
    }
}
