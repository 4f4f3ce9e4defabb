//! The auditor, on histories with true proofs.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use qm_audit::{Acceptance, Activity, Auditor, Event, Fetched, Kind, Next, Report, Scope, Source, Standing, Step};
use qm_audit::{Entry, Place, Slots, Unverified, Viewer};
use qm_ledger::{Ledger, ProofError};
use qm_market::{Account, Slot, TraderId};
use qm_primitives::{Digest, NodeSet, Time};
use qm_protocol::{Bulletin, FinalBlock, ViewingKeys};
use qm_sim::adversary::Misbehaviour;
use qm_sim::{Harm, Plan, Pricing, Record, Role, simulate};

use crate::keeps_its_promises;

/// One run serves every test. It has two epochs, and more than two checkpoints' worth of slots.
static RUN: LazyLock<(Record, Vec<FinalBlock>)> = LazyLock::new(|| {
    let record = keeps_its_promises(&Plan { new_epoch: Some((4, NodeSet::EMPTY)), ..Plan::calm(1, 70) });
    let blocks = record.final_blocks();
    (record, blocks)
});

/// That run's history, up to some block, with some proofs left out.
struct History {
    height: usize,
    withheld: BTreeSet<Digest>,
    fetched: BTreeSet<Digest>,
}

impl History {
    fn whole() -> Self {
        Self { height: RUN.1.len(), withheld: BTreeSet::new(), fetched: BTreeSet::new() }
    }

    fn without_proof_of(slot: u64) -> Self {
        Self { withheld: [proof_of(slot)].into(), ..Self::whole() }
    }
}

impl Source for History {
    fn next(&mut self, height: u64) -> io::Result<Next> {
        Ok(RUN.1[..self.height].get(height as usize - 1).cloned().map_or(Next::Wait, Next::Block))
    }

    fn proof(&mut self, digest: &Digest) -> io::Result<Fetched> {
        self.fetched.insert(*digest);
        let proof = RUN.0.proofs.get(digest).filter(|_| !self.withheld.contains(digest));
        Ok(proof.cloned().map_or(Fetched::Missing, Fetched::Found))
    }
}

fn proof_of(wanted: u64) -> Digest {
    let mut bulletins = RUN.1.iter().flat_map(|block| &block.certificate.header.bulletins);
    let proof = bulletins.find_map(|bulletin| match *bulletin {
        Bulletin::Proved { slot, proof, .. } if slot.0 == wanted => Some(proof),
        _ => None,
    });
    proof.expect("the slot has a result")
}

/// A custodian's auditor, and what it keeps on disk.
struct Follower {
    auditor: Auditor,
    place: Option<Arc<Place>>,
    now: Time,
}

impl Follower {
    fn start(report: Report, place: Option<Arc<Place>>) -> Self {
        let scope = Scope { needs_every_proof: true, ..Scope::default() };
        let auditor = Auditor::resume(RUN.0.ledger.venue().clone(), scope, report, place.as_deref());
        Self { auditor: auditor.expect("the place is its own"), place, now: RUN.0.ledger.time() }
    }

    fn restart(self) -> Self {
        Self::start(self.auditor.report().clone(), self.place)
    }

    /// Goes on until it has read all that there is, and has asked again for what it lacks.
    fn follow(&mut self, history: &mut History) -> &Report {
        for _ in 0..2 {
            while self.auditor.step(history, self.now).expect("it can be read") == Step::Worked {}
            self.now = self.now + Duration::from_secs(1);
        }
        for event in self.auditor.take_events() {
            if let Event::Place(place) = event {
                self.place = Some(place);
            }
        }
        self.auditor.report()
    }

    fn accept(&mut self, slot: u64) {
        assert_eq!(self.auditor.report().check_acceptance(&(slot..=slot)), Ok(()));
        let (by, reason, at) = Default::default();
        self.auditor.set_accepted(vec![Acceptance { first: Slot(slot), last: Slot(slot), by, reason, at }]);
    }
}

#[test]
fn an_auditor_keeps_its_place_and_verifies_each_result_once() {
    let mut follower = Follower::start(Report::default(), None);
    let half = follower.follow(&mut History { height: RUN.1.len() * 3 / 4, ..History::whole() }).first_unverified();
    assert!(half > Slot(35) && follower.auditor.report().vouches_for(half) == Err(Unverified::NotYet(half)));

    let (mut follower, mut history) = (follower.restart(), History::whole());
    assert!(follower.auditor.ledger().next_verdict() >= Slot(25), "it does not start again");
    let report = follower.follow(&mut history);
    assert!(report.findings.is_empty() && report.vouches_for(Slot(69)).is_ok());
    assert_eq!(report.verified as usize, RUN.0.proved.len());
    assert!(!history.fetched.contains(&proof_of(half.0 - 1)) && history.fetched.contains(&proof_of(half.0)));
}

#[test]
fn a_missing_proof_stops_payments_from_its_slot_on_and_its_alarm_outlasts_a_restart_and_the_proof_itself() {
    let mut follower = Follower::start(Report::default(), None);
    let report = follower.follow(&mut History::without_proof_of(7));
    let finding = report.findings[0].clone();
    assert_eq!((finding.kind, finding.slots(), report.findings.len()), (Kind::ProofMissing, 7..=7, 1));
    assert!(report.vouches_for(Slot(6)).is_ok() && report.covered.contains(&60));
    assert!([7, 60].iter().all(|&slot| report.vouches_for(Slot(slot)) == Err(Unverified::Found(finding.clone()))));

    let mut follower = follower.restart();
    assert_eq!(follower.follow(&mut History::without_proof_of(7)).standing(&finding), Standing::Open);

    let report = follower.follow(&mut History::whole());
    assert_eq!((report.standing(&finding), report.vouches_for(Slot(60))), (Standing::Mended, Ok(())));
    assert_eq!(report.alarms().count(), 1);
    follower.accept(7);
    assert_eq!(follower.auditor.report().alarms().count(), 0);
}

#[test]
fn a_follower_keeps_asking_for_every_missing_proof_however_many_there_are() {
    let mut follower = Follower::start(Report::default(), None);
    let results = RUN.0.proved.len();
    assert!(results > 64, "it holds only so many statements");
    let mut bare = History { withheld: RUN.0.proofs.keys().copied().collect(), ..History::whole() };
    assert_eq!(follower.follow(&mut bare).verified, 0);
    (0..40).for_each(|_| _ = follower.follow(&mut History::whole()));
    let report = follower.auditor.report();
    assert_eq!((report.verified as usize, report.vouches_for(Slot(69))), (results, Ok(())));
}

#[test]
fn a_follower_whose_clock_was_an_hour_fast_keeps_asking_for_missing_proofs() {
    let mut follower = Follower::start(Report::default(), None);
    let right = follower.now;
    follower.now = right + Duration::from_hours(1);
    follower.follow(&mut History { withheld: RUN.0.proofs.keys().copied().collect(), ..History::whole() });
    follower.now = right;
    (0..40).for_each(|_| _ = follower.follow(&mut History::whole()));
    assert_eq!(follower.auditor.report().verified as usize, RUN.0.proved.len());
}

#[test]
fn an_accepted_gap_lets_payments_go_on_and_excuses_no_other_slot() {
    let mut history = History { withheld: [proof_of(7), proof_of(8)].into(), ..History::whole() };
    let mut follower = Follower::start(Report::default(), None);
    assert!(follower.follow(&mut history).check_acceptance(&(7..=500)).is_err());
    follower.accept(7);
    let report = follower.follow(&mut history);
    assert!(report.vouches_for(Slot(7)).is_ok() && report.vouches_for(Slot(8)).is_err());
    assert!(report.alarms().count() == 1 && !report.covered.contains(&7));
}

/// Verdicts that are not those of the proof look like the proof's own, read with other nonces.
#[test]
fn the_verdicts_on_transfers_are_held_to_the_public_partys_fingerprint() {
    let (mut ledger, mut released) = (Ledger::new(RUN.0.ledger.venue().clone()), Vec::new());
    for block in &RUN.1 {
        for bulletin in ledger.apply(&block.block).header.bulletins {
            let Bulletin::Proved { slot, .. } = bulletin else { continue };
            released.extend(ledger.proved(slot).zip(ledger.nonces(slot)));
        }
    }
    let at = released.iter().position(|(result, _)| !result.attempt().transfers.is_empty()).expect("money has moved");
    let check = |nonces| {
        released[at]
            .0
            .verify(ledger.venue(), &BTreeSet::new(), Some(nonces), |digest| RUN.0.proofs.get(digest).cloned())
    };
    assert_eq!(check(&released[at].1), Ok(()));
    let outcome = check(&released[at + 1].1);
    assert!(matches!(&outcome, Err(ProofError::False { subject, .. }) if subject.contains("verdicts")), "{outcome:?}");
}

/// Audits slots 0 to 69 with the keys of `holder`, for the epochs from `first` to `last`, as those of trader 0.
fn view(holder: usize, first: u32, last: u32) -> Auditor {
    let (venue, account) = (RUN.0.ledger.venue(), Account::Trader(TraderId(0)));
    let committees = RUN.0.ledger.epochs().iter().filter_map(|record| record.committee.as_deref());
    let committees = committees.filter(|committee| (first..=last).contains(&committee.epoch.0));
    let keys = ViewingKeys::new(venue.id, account, &RUN.0.keyring.trader(holder), committees).expect("they are points");
    let scope = Scope { to: Some(Slot(69)), ..Scope::default() };
    let mut auditor = Auditor::new(venue.clone(), scope, vec![Viewer::new(account, keys.keys)]);
    let mut history = History::whole();
    while auditor.step(&mut history, Time::default()).expect("it can be read") == Step::Worked {}
    auditor
}

#[test]
fn viewing_keys_give_a_whole_history_and_a_key_for_other_epochs_does_not_fail_a_sound_record() {
    let orders = |auditor: &Auditor| {
        let orders = auditor.viewers()[0].entries().filter_map(|entry| match entry.activity {
            Activity::Order { order, .. } if entry.is_proved => Some((entry.slot, order)),
            _ => None,
        });
        BTreeMap::from_iter(orders)
    };
    let own = RUN.0.asked.iter().filter(|((_, trader), _)| trader.0 == 0);
    let mut asked = BTreeMap::from_iter(own.map(|(&(slot, _), &order)| (slot, order)));
    let whole = view(0, 0, u32::MAX);
    assert!(whole.report().passes() && *whole.viewers()[0].slots_read() == [0..=69].into());
    // An order that does not fit a packet is read as it was sent, and not as it was asked.
    assert!(orders(&whole).keys().eq(asked.keys()));
    asked = orders(&whole);

    let rotation = RUN.0.ledger.epochs()[1].first_slot().expect("the second epoch has served");
    let later = asked.split_off(&rotation);
    assert!(!asked.is_empty() && !later.is_empty());
    for (auditor, expected) in [(view(0, 0, 0), asked), (view(0, 1, u32::MAX), later)] {
        assert!(auditor.report().passes() && orders(&auditor) == expected);
    }

    let stranger = view(1, 0, u32::MAX);
    assert!(stranger.report().passes() && orders(&stranger).is_empty());
    assert!(!stranger.viewers()[0].false_keys().is_empty());
}

#[test]
fn a_makers_viewing_key_shows_the_quotes_that_it_gave_in_every_slot() {
    let (venue, maker) = (RUN.0.ledger.venue(), qm_market::MakerId(1));
    let committees = RUN.0.ledger.epochs().iter().filter_map(|record| record.committee.as_deref());
    let keys = ViewingKeys::new(venue.id, Account::Maker(maker), &RUN.0.keyring.maker(1), committees);
    let viewer = Viewer::new(Account::Maker(maker), keys.expect("they are points").keys);
    let mut auditor = Auditor::new(venue.clone(), Scope { to: Some(Slot(69)), ..Scope::default() }, vec![viewer]);
    let mut history = History::whole();
    while auditor.step(&mut history, Time::default()).expect("it can be read") == Step::Worked {}
    assert!(auditor.report().passes());

    let (mut standing, mut fills) = (BTreeMap::new(), 0);
    for slot in (0..70).map(Slot) {
        for entry in auditor.viewers()[0].entries().filter(|entry| entry.slot == slot && entry.is_proved) {
            match entry.activity {
                Activity::Quote { book, spread, fills, .. } => _ = standing.insert(book, (spread, fills)),
                Activity::Fill { .. } => fills += 1,
                _ => {}
            }
        }
        let given = venue.genesis.limits.books().zip(&RUN.0.quoted[&(slot, maker)][0]);
        let given = given.map(|(book, quote)| (book, (venue.genesis.ladder.spread(book, quote.rung), quote.fills)));
        assert_eq!(standing, BTreeMap::from_iter(given), "slot {slot}");
    }
    assert!(fills > 5);
}

/// As `quillmark viewing-key` makes them.
fn makers_keys(epochs: RangeInclusive<u32>, maker: u16) -> ViewingKeys {
    let (venue, account) = (RUN.0.ledger.venue(), Account::Maker(qm_market::MakerId(maker)));
    let (records, secrets) = (RUN.0.ledger.epochs(), RUN.0.keyring.maker(maker.into()));
    let committees = records.iter().filter(|it| epochs.contains(&it.epoch.0)).filter_map(|it| it.committee.as_deref());
    let mut keys = ViewingKeys::new(venue.id, account, &secrets, committees).expect("they are points");
    let first = &records[*epochs.start() as usize];
    if let Some((committee, (tape, before))) = first.committee.as_ref().zip(first.bridge) {
        let earlier = records[before.0 as usize].keys.as_ref();
        keys = keys.without(venue, &secrets, committee, tape, earlier).expect("they are points");
    }
    ViewingKeys::from_text(&keys.to_text()).expect("it is read back")
}

/// A maker's fills in these slots, by its keys for these epochs, and the slots that those read.
fn makers_fills(slots: RangeInclusive<u64>, epochs: RangeInclusive<u32>, maker: u16) -> (Vec<Entry>, Slots) {
    fills_by_files(slots, vec![makers_keys(epochs, maker)])
}

fn fills_by_files(slots: RangeInclusive<u64>, files: Vec<ViewingKeys>) -> (Vec<Entry>, Slots) {
    let scope = Scope { from: Slot(*slots.start()), to: Some(Slot(*slots.end())), ..Scope::default() };
    let mut auditor =
        Auditor::new(RUN.0.ledger.venue().clone(), scope, vec![Viewer::with_files(files[0].account, files)]);
    let mut history = History::whole();
    while auditor.step(&mut history, Time::default()).expect("it can be read") == Step::Worked {}
    let viewer = &auditor.viewers()[0];
    assert!(auditor.report().passes() && viewer.entries().all(|it| slots.contains(&it.slot.0)));
    assert!(viewer.false_keys().is_empty());
    let fills = viewer.entries().filter(|it| matches!(it.activity, Activity::Fill { .. }));
    (fills.copied().collect(), viewer.slots_read() & &auditor.report().asked)
}

fn first_slot_of_epoch_1() -> u64 {
    RUN.0.ledger.epochs()[1].first_slot().expect("the second epoch has served").0
}

#[test]
fn a_makers_fills_are_in_the_history_of_the_slots_in_which_they_traded_wherever_a_range_is_cut() {
    let fills = |slots| makers_fills(slots, 0..=u32::MAX, 1);
    let ((all, read), schedule) = (fills(0..=30), RUN.0.ledger.schedule().expect("it has opened"));
    assert!(all.len() > 2 && read == [0..=30].into());
    for fill in &all {
        assert!(matches!(fill.activity, Activity::Fill { told_in, .. } if told_in == fill.slot.next()));
        assert!(fill.is_proved && fill.time == Some(schedule.close(fill.slot)));
    }
    let cut = all[1].slot.0;
    assert_eq!([fills(0..=cut).0, fills(cut + 1..=30).0].concat(), all);

    let next = first_slot_of_epoch_1();
    assert_eq!(makers_fills(0..=next, 0..=0, 1).1, [0..=next - 2].into(), "only the next key reads the last fills");
}

/// An epoch's first result reports the fills of the one before.
#[test]
fn a_makers_fill_is_not_proved_by_the_result_that_only_tells_of_it() {
    let fill = makers_fills(0..=30, 0..=u32::MAX, 1).0[0];
    let (keys, scope) = (makers_keys(0..=u32::MAX, 1), Scope { to: Some(Slot(30)), ..Scope::default() });
    let mut auditor =
        Auditor::new(RUN.0.ledger.venue().clone(), scope, vec![Viewer::with_files(keys.account, vec![keys])]);
    let mut history = History::without_proof_of(fill.slot.0);
    while auditor.step(&mut history, Time::default()).expect("it can be read") == Step::Worked {}
    assert!(auditor.viewers()[0].entries().any(|it| *it == Entry { is_proved: false, ..fill }));
}

#[test]
fn a_makers_viewing_key_opens_no_fill_of_an_earlier_epoch() {
    let (ledger, last) = (&RUN.0.ledger, first_slot_of_epoch_1() - 1);
    let (first, _) = ledger.epochs()[1].bridge.expect("it has had a result");
    let (mut hidden, mut shown) = (0, 0);
    for maker in 0..ledger.roster().makers {
        assert!(makers_fills(last..=last, 1..=1, maker).0.is_empty(), "it opens an earlier fill");
        hidden += makers_fills(last..=last, 0..=1, maker).0.len();
        let later = last + 1..=last + 9;
        let own = makers_fills(later.clone(), 1..=1, maker);
        assert_eq!(own, makers_fills(later, 0..=1, maker));
        shown += own.0.len();

        // The viewer does not try, but its holder could.
        let (secrets, party) = (RUN.0.keyring.maker(maker.into()), Account::Maker(qm_market::MakerId(maker)));
        let (party, public) = (ledger.venue().matching.party(party), ledger.epochs()[1].keys.as_ref().unwrap());
        let whole = qm_mpc::PartyKeys::new(public, party, &secrets.exchange).unwrap();
        let narrow = makers_keys(1..=1, maker).narrow.unwrap().1.keys(party);
        let nonces = qm_mpc::testing::Dealer::new(0, 1).revealed(qm_mpc::Purpose::Nonce(first));
        let [whole, narrow] = [whole, narrow].map(|keys| keys.outcome_masks(&nonces, 40).masks().to_vec());
        assert!(whole.iter().zip(narrow).all(|(&whole, narrow)| whole != narrow));
    }
    assert!(hidden > 0 && shown > 0, "{hidden} and {shown}");
}

#[test]
fn a_makers_viewing_keys_for_two_epochs_read_together_what_one_key_for_both_does() {
    let (last, mut fills) = (first_slot_of_epoch_1() - 1, 0);
    for maker in 0..RUN.0.ledger.roster().makers {
        let apart = fills_by_files(last..=last + 1, vec![makers_keys(0..=0, maker), makers_keys(1..=1, maker)]);
        assert_eq!(apart, makers_fills(last..=last + 1, 0..=1, maker));
        fills += apart.0.iter().filter(|fill| fill.slot.0 == last).count();
    }
    assert!(fills > 0);
}

/// All of another run's history.
struct Whole<'a>(&'a Record, Vec<FinalBlock>);

impl Source for Whole<'_> {
    fn next(&mut self, height: u64) -> io::Result<Next> {
        Ok(self.1.get(height as usize - 1).cloned().map_or(Next::Wait, Next::Block))
    }

    fn proof(&mut self, digest: &Digest) -> io::Result<Fetched> {
        Ok(self.0.proofs.get(digest).cloned().map_or(Fetched::Missing, Fetched::Found))
    }
}

#[test]
fn a_makers_history_lists_only_changes_of_its_quotes_though_slots_are_proved_out_of_order() {
    let plan = Plan { pricing: Pricing::Steady, ..Plan::calm(2, 10) };
    let record = simulate(&plan.with(2000..5000, Role::nodes([1, 4]), Harm::Misbehave(Misbehaviour::Forget(2700))));
    let blocks = record.final_blocks();
    let bulletins = blocks.iter().flat_map(|block| &block.certificate.header.bulletins);
    let proved = bulletins.filter_map(|it| if let Bulletin::Proved { slot, .. } = it { Some(*slot) } else { None });
    assert!(!proved.is_sorted());

    let (venue, maker) = (record.ledger.venue(), Account::Maker(qm_market::MakerId(1)));
    let committees = record.ledger.epochs().iter().filter_map(|record| record.committee.as_deref());
    let keys = ViewingKeys::new(venue.id, maker, &record.keyring.maker(1), committees);
    let viewer = Viewer::new(maker, keys.expect("they are points").keys);
    let mut auditor = Auditor::new(venue.clone(), Scope { to: Some(Slot(9)), ..Scope::default() }, vec![viewer]);
    let mut history = Whole(&record, blocks);
    while auditor.step(&mut history, Time::default()).expect("it can be read") == Step::Worked {}

    let mut standing = BTreeMap::new();
    for entry in auditor.viewers()[0].entries() {
        if let Activity::Quote { book, spread, fills, .. } = entry.activity {
            assert_ne!(standing.insert(book, (spread, fills)), Some((spread, fills)), "slot {}", entry.slot);
        }
    }
    assert!(auditor.report().passes() && !standing.is_empty());
}

#[test]
fn results_on_spare_sheets_are_verified_and_a_viewing_key_shows_their_orders() {
    let plan = Plan { demand: qm_sim::Demand::Flood, ..Plan::calm(79, 18) };
    let record = keeps_its_promises(&crate::reserve::outage(plan, 1500..9000, 4));
    let (venue, account) = (record.ledger.venue(), Account::Trader(TraderId(0)));
    let committees = record.ledger.epochs().iter().filter_map(|record| record.committee.as_deref());
    let keys = ViewingKeys::new(venue.id, account, &record.keyring.trader(0), committees).expect("they are points");
    let scope = Scope { to: Some(Slot(17)), needs_every_proof: true, ..Scope::default() };
    let mut auditor = Auditor::new(venue.clone(), scope, vec![Viewer::new(account, keys.keys)]);
    let mut history = Whole(&record, record.final_blocks());
    while auditor.step(&mut history, Time::default()).expect("it can be read") == Step::Worked {}
    let orders =
        auditor.viewers()[0].entries().filter(|it| it.is_proved && matches!(it.activity, Activity::Order { .. }));
    let shown = BTreeSet::from_iter(orders.map(|entry| entry.slot));
    assert!(auditor.report().passes() && record.spares.len() == 4);
    assert!(record.spares.keys().all(|slot| shown.contains(slot)), "{shown:?}");
}
