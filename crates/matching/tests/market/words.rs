//! Packets, outcomes and public inputs, at their edges.

use p3_field::PrimeCharacteristicRing;
use qm_market::*;
use qm_matching::{Garbled, Matching, PriceList, Sealed, SealedError, Seating, Shape, ShapeError};
use qm_primitives::{MODULUS, Word};

use crate::scene::empty_slot;
use crate::{CROWDED, with_assets};

#[test]
fn a_valid_order_decodes_to_itself_and_any_other_to_an_invalid_one() {
    let matching = with_assets(CROWDED, 5);
    for asset in [0, 4, 5, 32, 255].map(Asset) {
        for size in [0, 1, 100, 101, 65_535, 65_536, (1 << 22) + 1, u32::MAX].map(Lots) {
            for (limit, side) in
                [0, PRICE_BOUND - 1, PRICE_BOUND, u32::MAX].iter().flat_map(|&p| Side::BOTH.map(|s| (Price(p), s)))
            {
                let order = Order { asset, side, size, limit };
                let decoded = matching
                    .decode_packet(matching.packet(Some(order), &PriceList::default(), 7 << 40))
                    .map(|sent| sent.order)
                    .unwrap();
                assert!(if matching.limits().book_of(&order).is_ok() {
                    decoded == order
                } else {
                    decoded.size == Lots(0)
                });
            }
        }
    }
}

#[test]
fn a_packet_accepts_just_the_rungs_within_its_limit() {
    let matching = with_assets(CROWDED, 4);
    let references = ReferencePrices::from_iter([Some(Price(1_000)), None, Some(Price(1)), Some(Price(1_234_567))]);
    let (list, ladder, limits) = (matching.price_list(&references), matching.ladder(), matching.limits());
    for book in limits.books() {
        let prices = ladder.prices(book, &references).map_or(Vec::new(), |rungs| rungs.prices);
        for limit in prices.iter().flat_map(|price| price.0 - 1..=price.0 + 1).chain([0, PRICE_BOUND - 1]) {
            let order = Order { asset: book.asset, side: book.side, size: limits.sizes(book).0, limit: Price(limit) };
            let within = prices.iter().filter(|&&price| book.side.cost(price) <= book.side.cost(order.limit)).count();
            let sent = matching.decode_packet(matching.packet(Some(order), &list, 1));
            assert!(sent == Some(Request { order, reach: within as u16 }), "{book:?} at {limit}");
        }
    }
}

#[test]
fn no_random_number_turns_an_order_into_cover_or_cover_into_zero() {
    let matching = with_assets(CROWDED, 1);
    let order = Order { asset: Asset(0), side: Side::Sell, size: Lots(1), limit: Price(1) };
    for random in [0, 1, (1 << 31) - 1, u64::MAX] {
        assert_eq!(
            matching.decode_packet(matching.packet(Some(order), &PriceList::default(), random)).map(|sent| sent.order),
            Some(order)
        );
        let cover = matching.packet(None, &PriceList::default(), random);
        assert!(matching.decode_packet(cover).map(|sent| sent.order).is_none() && cover[0] != Word::ZERO);
    }
}

#[test]
fn words_unmasked_with_the_wrong_keys_are_garbled() {
    let matching = with_assets(CROWDED, 1);
    for words in [[6, 0], [1, 0], [2 + 8 * 5, 0], [8, 0], [1 + (8 << 26), 0]] {
        assert_eq!(matching.read_outcome(&words.map(Word::new)), Err(Garbled));
    }
    assert_eq!(matching.read_outcome(&[]), Err(Garbled));
    assert_eq!(matching.read_report(&vec![Word::new(32); matching.report_words()]), Err(Garbled));
    assert_eq!(matching.read_verdicts(&[Word::TWO; 24]), Err(Garbled));
    assert_eq!(
        matching.balances(&vec![Word::NEG_ONE; matching.state_len()], &Seating::opening(&CROWDED)),
        Err(Garbled)
    );
}

#[test]
fn a_slot_that_does_not_fit_is_an_error() {
    let (matching, parent) = (with_assets(CROWDED, 2), Seating::opening(&CROWDED));
    let references = ReferencePrices::default();
    let sealed = empty_slot(&references, &parent);
    let error = |sealed: Sealed| matching.public_inputs(&sealed).err();
    let good = Transfer {
        account: Account::Maker(MakerId(6)),
        holding: Holding::Cash,
        amount: 1,
        direction: Direction::Deposit,
    };
    assert_eq!(error(Sealed { transfers: &[good], ..sealed }), None);
    assert_eq!(error(Sealed { transfers: &[good; 25], ..sealed }), Some(SealedError::Transfers));
    for bad in [
        good,
        Transfer { account: Account::Maker(MakerId(7)), ..good },
        Transfer { account: Account::Trader(TraderId(190)), ..good },
        Transfer { holding: Holding::Lots(Asset(2)), ..good },
        Transfer { holding: Holding::Lots(Asset(1)), amount: LOTS_BOUND, ..good },
    ] {
        assert_eq!(error(Sealed { transfers: &[good, bad], ..sealed }), Some(SealedError::Transfer(1)));
    }
    let other = Seating::opening(&Shape { groups: 4, ..CROWDED });
    assert_eq!(error(Sealed { parent: &other, ..sealed }), Some(SealedError::Seating));
}

#[test]
fn every_quote_decodes_to_itself_and_one_word_out_of_bounds_spoils_the_packet() {
    for stretch in 2..=128 {
        let rungs = (256 / i32::from(stretch)).min(32) * i32::from(stretch);
        let (limits, ladder) =
            (Limits { assets: 1, ..Limits::default() }, Ladder { rungs: (0..rungs).collect(), ..Ladder::usual(1) });
        let matching = Matching::new(Shape { stretch, ..CROWDED }, limits, ladder).unwrap();
        for rung in 0..rungs {
            let quotes = vec![Quote { rung: rung as u8, fills: rung as u8 % 9 }; BOOKS_PER_ASSET];
            assert_eq!(matching.decode_quotes(&matching.encode_quotes(&quotes)), Some(quotes));
        }
        for (at, bound) in [rungs as u32 / u32::from(stretch), stretch.into(), 9].into_iter().enumerate() {
            for junk in [bound, 256, MODULUS - 1] {
                let mut words = Word::zero_vec(matching.quote_packet_words());
                words[3 + at] = Word::new(junk);
                assert_eq!(matching.decode_quotes(&words), None);
            }
        }
    }
}

#[test]
fn a_ladder_must_be_whole_stretches() {
    let ladder = Ladder { rungs: (0..30).collect(), ..Ladder::usual(32) };
    assert_eq!(Matching::new(CROWDED, Limits::default(), ladder), Err(ShapeError::Stretches { stretch: 4 }));
}
