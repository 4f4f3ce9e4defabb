use qm_client::{Command, MakerOutcome, Report};
use qm_market::{Asset, Book, Holding, Lots, Price, Quote, ReportLine, Side, Slot};
use qm_primitives::Word;

use super::*;
use crate::testing::Rig;
use crate::{Event, Listing};

const ME: MakerId = MakerId(0);
const FILE: &str = "[[rule]]\nsymbol = 'ACME'\nspread_bps = 10\nwiden_bps = 5\nskew_bps = -2\nfills = [8, 4, 0, 0]";

fn rules(from: &str, to: &str) -> RuleSet {
    RuleSet::from_toml(&FILE.replace(from, to)).unwrap()
}

fn rig() -> Rig<Quoter> {
    Rig::new(Account::Maker(ME), |line| Quoter::new(ME, &rules("", ""), &line.listing).unwrap())
}

impl Rig<Quoter> {
    /// The quotes that it gives in answer.
    fn announce(&mut self, slot: u64) -> Vec<Quote> {
        let prices = [Some(Price(10_000)); 2].into_iter().collect();
        self.hear(Report::References(qm_protocol::Announced { slot: Slot(slot), prices, ages: vec![0; 2] }));
        let Some(Command::Quotes { quotes, .. }) = self.commands.last() else { panic!("it gave none") };
        quotes.clone()
    }
}

#[test]
fn a_rule_widens_with_size_leans_with_its_skew_and_needs_its_worst_case() {
    let check = rules("", "").check(&Listing::example(), |_| Some(Price(10_000))).unwrap();
    let prices = Vec::from_iter(check.prices[0].bands.iter().map(|band| band.bid.as_deref().zip(band.ask.as_deref())));
    assert_eq!(prices, [Some(("99.86", "100.10")), Some(("99.81", "100.14")), None, None]);
    assert_eq!(check.needs, [(Holding::Cash, 800 * 10_033 + 4_000 * 10_067), (Holding::Lots(Asset(0)), 4_800)]);
    let asks_only = rules("fills", "sides = 'ask'\nfills").check(&Listing::example(), |_| None).unwrap();
    assert_eq!(asks_only.needs, [(Holding::Lots(Asset(0)), 4_800)]);
}

#[test]
fn a_bad_rule_is_told_what_to_change() {
    let cases = [
        ("ACME", "ACNE", "use one of ACME, BOLT"),
        ("= 5", "= 495", "the ask for up to 1000 lots is 503 bps from the reference, and the venue allows 235"),
        ("= 5", "= 0.125", "at most two decimals"),
        ("= 5", "= nan", "at most two decimals"),
        ("= 10", "= -1", "use skew_bps"),
        ("[8,", "[256,", "at most 8"),
        ("[[rule]]", "life_slots = 1\n[[rule]]", "from 4 to 3600"),
        ("skew_bps", "skew", "line 5"),
    ];
    for (from, to, advice) in cases {
        let read = RuleSet::from_toml(&FILE.replace(from, to)).and_then(|set| set.rules(&Listing::example()));
        assert!(read.as_ref().is_err_and(|problem| problem.message.contains(advice)), "{read:?}");
    }
}

#[test]
fn a_streamed_rule_lapses_and_the_daemons_own_comes_back() {
    let mut rig = rig();
    rig.keeper.stream(&mut rig.line, rig.now, &RuleSet { life_slots: 4, ..rules("[8,", "[1,") }).unwrap();
    assert_eq!([12, 13, 14].map(|slot| rig.announce(slot)[0].fills), [1, 1, 8]);
}

#[test]
fn a_fill_has_its_price_and_the_maker_is_told_what_was_not_live() {
    let mut rig = rig();
    let lines =
        vec![ReportLine { book: Book { asset: Asset(0), side: Side::Buy, band: 1 }, fills: 2, lots: Lots(500) }];
    let report = qm_market::Report { lines, short: vec![Holding::Cash] };
    let (quotes, prices) = (Some(rig.announce(10)), vec![Price(10_013); 16]);
    rig.settle(9, |it| it.makers.push(MakerOutcome { maker: ME, quotes, prices, report, statement: Word::default() }));

    let Some(Event::Rules(quoting)) = rig.events.iter().rfind(|it| matches!(it, Event::Rules(_))) else { panic!() };
    assert!(quoting.rules[0].in_force);
    assert!(quoting.not_live == [Shortfall { holding: "cash".into(), needs: Some("482944.00".into()) }]);
    let fills: Vec<Fill> = rig.crash(20).line.store.latest(u64::MAX, 10).unwrap();
    assert_eq!(
        Vec::from_iter(fills.iter().map(|it| (it.side, it.lots, it.price.as_deref()))),
        [(Side::Sell, 500, Some("100.13"))]
    );
}
