//! The spreads that makers publish.

use qm_ledger::testing::Stage;
use qm_market::{Account, Asset, MakerId, Panels, Slot};
use qm_protocol::*;

use crate::{accept, is_invalid, is_obsolete};

/// It gives these rungs for the first books, and none for the others.
fn saying(stage: &Stage, maker: u16, first: &[u8]) -> Indication {
    let mut rungs = vec![Indicated::NONE; stage.venue.genesis.limits.book_count()];
    rungs.iter_mut().zip(first).for_each(|(rung, &given)| *rung = Indicated(given));
    Indication { maker: MakerId(maker), slot: stage.ledger.next_seal(), rungs }
}

fn signed(stage: &Stage, signer: usize, indication: Indication) -> Transaction {
    Transaction::Indication(stage.keyring.maker(signer).identity.sign(&stage.venue.id, indication))
}

/// The first three books of each page in so many more slots.
fn pages(stage: &mut Stage, slots: u64) -> Vec<[Option<u8>; 3]> {
    let all = |stage: &Stage| {
        let pages = stage.bulletins().filter_map(|it| if let Bulletin::Indications(it) = it { Some(it) } else { None });
        Vec::from_iter(pages.map(|page| [0, 1, 2].map(|book| page.rungs[0][book].rung())))
    };
    let before = all(stage).len();
    stage.slots(slots as _);
    let mut new = all(stage).split_off(before);
    new.dedup();
    new
}

#[test]
fn clients_are_shown_the_best_that_makers_indicate_until_that_lapses_and_nothing_otherwise() {
    let mut stage = Stage::opened();
    let life = stage.venue.genesis.indication_life();
    assert!(pages(&mut stage, 5).is_empty());
    for (maker, rungs) in [(0, [9, 12]), (1, [11, 10])] {
        let indication = signed(&stage, maker.into(), saying(&stage, maker, &rungs));
        accept(&mut stage, indication);
    }
    assert_eq!(pages(&mut stage, life - 2), [[Some(9), Some(10), None]]);
    assert_eq!(pages(&mut stage, life + 8).last(), Some(&[None; 3]));
    assert!(pages(&mut stage, 5).is_empty());
}

#[test]
fn a_maker_that_is_off_a_panel_is_left_out_of_that_assets_indications() {
    let panels = Panels([(Asset(0), [MakerId(0)].into())].into());
    let mut stage = Stage::new(|it| (it.limits.panel, it.panels) = (Some(2), panels.clone())).open();
    for (maker, rungs) in [(0, [9, 12]), (1, [11, 10])] {
        let indication = signed(&stage, maker.into(), saying(&stage, maker, &rungs));
        accept(&mut stage, indication);
    }
    assert_eq!(pages(&mut stage, 10), [[Some(9), Some(12), None]]);
}

#[test]
fn only_a_maker_indicates_for_itself_and_for_the_present_and_not_often() {
    let mut stage = Stage::opened();
    stage.slots(25);
    let (sound, next) = (saying(&stage, 0, &[9]), stage.ledger.next_seal().0);
    let short = Indication { rungs: vec![Indicated(9)], ..sound.clone() };
    for (signer, wrong) in [(1, sound.clone()), (0, short), (0, saying(&stage, 0, &[32])), (0, saying(&stage, 99, &[]))]
    {
        assert!(is_invalid(&stage, &signed(&stage, signer, wrong)));
    }
    let dated = |stage: &Stage, slot| signed(stage, 0, Indication { slot: Slot(slot), ..sound.clone() });
    assert!([0, next + 11, u64::MAX].into_iter().all(|slot| is_obsolete(&stage, &dated(&stage, slot))));
    let first = dated(&stage, next);
    accept(&mut stage, first);
    assert!([next - 1, next, next + 4].into_iter().all(|slot| is_obsolete(&stage, &dated(&stage, slot))));
    assert!(stage.ledger.check(&dated(&stage, next + 5)).is_ok());
    let freeze = stage.measure(Measure::Freeze(Account::Maker(MakerId(0))));
    accept(&mut stage, freeze);
    assert!(is_obsolete(&stage, &dated(&stage, next + 5)));
}
