//! A result leaves its makers to be cleared. Whatever comes next, they are the same makers, and they are told.

use qm_circuit::Circuit;
use qm_circuit::clear::{Evaluation, Loaded, evaluate};
use qm_market::plain::Accounts;
use qm_market::*;
use qm_matching::{Cleared, Inheritance, Matching, PriceList, Seating, Shape, Uncleared};
use qm_primitives::{Digest, Word};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::scene::{Scene, keys_of, one_of, opening_accounts, opening_state, spendable};
use crate::{CROWDED, with_assets, with_panels};

/// A market after some slots, and the plain matcher beside it.
#[derive(Clone)]
struct After {
    matching: Matching,
    state: Vec<Word>,
    seating: Seating,
    accounts: Accounts,
    uncleared: Uncleared,
}

fn run(
    matching: &Matching,
    circuit: &Circuit,
    scene: &Scene,
    (state, seating): (&[Word], &Seating),
    seed: u64,
) -> Evaluation {
    let public = matching.public_inputs(&scene.sealed(seating)).unwrap();
    evaluate(circuit, public, &scene.input(), state, &mut Loaded { rng: ChaCha8Rng::seed_from_u64(seed), ones: 0.5 })
}

impl After {
    /// One slot in which many makers tie, and several are filled.
    fn ties(seed: u64) -> Self {
        Self::ties_in(with_assets(CROWDED, 2), seed)
    }

    fn ties_in(matching: Matching, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut rich = Balances { cash: 1 << 42, ..Balances::default() };
        rich.lots[..2].fill(Lots(100_000));
        let accounts = Accounts { traders: vec![rich.clone(); 190], makers: vec![rich; 7] };
        let (state, seating) = (opening_state(&matching, &accounts), Seating::opening(&CROWDED));
        let (circuit, opening) =
            (matching.circuit(), Self { matching, state, seating, accounts, uncleared: Uncleared::default() });
        loop {
            let mut after = opening.clone();
            after.play(&circuit, &Scene::deep(&opening.matching, Slot(7), 40, &opening.accounts, &mut rng), seed);
            if after.uncleared.trades.iter().filter(|lines| !lines.is_empty()).count() > 2 {
                return after;
            }
        }
    }

    fn any_scene(&self, slot: u64, rng: &mut ChaCha8Rng) -> Scene {
        Scene::draw(&self.matching, Slot(slot), 40, &spendable(&self.accounts, &self.uncleared), rng)
    }

    /// Holds a slot's reports and balances to the plain matcher's, and gives what each maker is told of its trades.
    fn play(&mut self, circuit: &Circuit, scene: &Scene, seed: u64) -> Vec<Cleared> {
        let Self { matching, state, seating, accounts, uncleared } = self;
        let run = run(matching, circuit, scene, (state, seating), seed);
        let keys = keys_of(matching, circuit, |bits| run.values[bits.0].clone());
        let expected = scene.plain(matching, (seating, &keys), accounts, uncleared);
        (*state, *seating) = (run.state, seating.next(matching.shape(), &scene.lottery, &scene.tested()));
        assert!(matching.balances(state, seating).unwrap() == *accounts);
        let told = |party| matching.read_report(&run.outcomes[matching.outcome_range(party)]).unwrap().0;
        let told = Vec::from_iter((expected.outcomes.len()..matching.public_party()).map(told));
        assert_eq!(told, expected.reports);
        told.into_iter().map(|report| report.cleared).collect()
    }

    /// As a market with so many assets should tell of them.
    fn pending(&self, assets: u8) -> Vec<Cleared> {
        let lines = self.matching.pending_fills(&self.state).unwrap();
        let references = ReferencePrices::from_iter((0..assets).map(|it| self.uncleared.references.get(Asset(it))));
        let cleared = |lines| Cleared { slot: self.uncleared.slot, references: references.clone(), lines };
        lines.into_iter().map(cleared).collect()
    }

    fn inheritance(&self) -> Inheritance {
        Inheritance::of(&self.matching, self.seating.clone())
    }

    /// The same state in a larger market, whose bands and ladder are others.
    fn succeeded(mut self) -> Self {
        // In the clear every mask is one, and another circuit takes the words with their products of masks.
        let excess = self.matching.circuit().state_excess(&vec![Word::new(1); self.matching.state_len()]);
        self.state.iter_mut().zip(excess).for_each(|(word, more)| *word += more);
        let shape =
            Shape { traders: 250, makers: 12, block: 16, blocks: 4, groups: 4, stretch: 2, benches: 3, ..CROWDED };
        let ladder = Ladder { rungs: (-3..9).collect(), most_fills: 3, ..Ladder::usual(3) };
        self.matching = Matching::new(shape, Limits::with_bands(3, [1, 2, 3, 4].map(Lots)), ladder).unwrap();
        self.accounts.traders.resize(250, Balances::default());
        self.accounts.makers.resize(12, Balances::default());
        Self { seating: Seating::opening(&shape), ..self }
    }
}

/// A refused slot leaves no state, and a halt voids the later ones. So any later slot may be the next, on any tape.
#[test]
fn every_attempt_at_a_later_slot_clears_the_same_makers_and_tells_them_though_they_are_absent() {
    for seed in 0..6 {
        let (after, mut rng) = (After::ties(seed), ChaCha8Rng::seed_from_u64(seed));
        let circuit = after.matching.circuit();
        for slot in [8, 9, 1 << 40] {
            let mut scene = after.any_scene(slot, &mut rng);
            scene.quoting.retain(|_| slot == 8);
            assert_eq!(after.clone().play(&circuit, &scene, rng.random()), after.pending(2));
        }
    }
}

/// The verdict is public. It is the one that the whole balance gives, with and without the trades that were then pending.
#[test]
fn a_withdrawal_that_was_set_aside_has_one_verdict_whatever_its_maker_quotes() {
    let mut swayed_without = 0;
    for seed in 0..4 {
        let (before, mut rng) = (After::ties(seed), ChaCha8Rng::seed_from_u64(seed));
        let (matching, circuit) = (&before.matching, before.matching.circuit());
        let free = spendable(&before.accounts, &before.uncleared);
        for _ in 0..6 {
            let (maker, holding) =
                (rng.random_range(0..7), one_of(&[Holding::Cash, Holding::Lots(Asset(0))], &mut rng));
            let (whole, free) = (before.accounts.makers[maker].get(holding), free.makers[maker].get(holding));
            let amount = one_of(&[whole + 1, whole, whole, free, free / 2], &mut rng);
            let account = Account::Maker(MakerId(maker as u16));
            let withdrawal = vec![Transfer { account, holding, amount, direction: Direction::Withdrawal }];
            let mut scene = |slot| Scene::deep(matching, Slot(slot), 40, &before.accounts, &mut rng);
            let (mut first, second) = (scene(8), Scene { transfers: withdrawal.clone(), ..scene(9) });
            let verdict = |first: &Scene| {
                let mut after = before.clone();
                after.play(&circuit, first, seed);
                let outcomes = run(matching, &circuit, &second, (&after.state, &after.seating), seed).outcomes;
                outcomes[matching.outcome_range(matching.public_party())][0] == Word::new(1)
            };
            swayed_without += usize::from(verdict(&first) != (whole >= amount));
            let due = whole.min(before.uncleared.before[maker].get(holding)) >= amount;
            first.set_aside = withdrawal;
            for is_quoting in [true, false] {
                first.quoting[maker] = is_quoting;
                assert_eq!(verdict(&first), due, "seed {seed}");
            }
        }
    }
    assert!(swayed_without > 3, "{swayed_without}");
}

/// How often a refused withdrawal changes what anybody is told, in its two slots. Its `amount` is given the balance
/// without the trades that are pending, and with them.
fn changed_by_refusals(amount: impl Fn(u64, u64) -> Option<u64>) -> usize {
    let (mut tried, mut changed) = (0, 0);
    for seed in 0..4 {
        let (before, mut rng) = (After::ties(seed), ChaCha8Rng::seed_from_u64(seed));
        let (matching, circuit) = (&before.matching, before.matching.circuit());
        for (maker, holding) in (0..7).flat_map(|it| [(it, Holding::Cash), (it, Holding::Lots(Asset(0)))]) {
            let [without, with] = [&before.uncleared.before, &before.accounts.makers].map(|it| it[maker].get(holding));
            let Some(amount) = amount(without, with).filter(|_| rng.random_ratio(1, 2)) else { continue };
            let account = Account::Maker(MakerId(maker as u16));
            let withdrawal = [Transfer { account, holding, amount, direction: Direction::Withdrawal }];
            let mut scenes = [8, 9].map(|slot| Scene::deep(matching, Slot(slot), 40, &before.accounts, &mut rng));
            let mut told = |asked: &[Transfer]| {
                (scenes[0].set_aside, scenes[1].transfers) = (asked.into(), asked.into());
                let mut after = before.clone();
                let told = scenes.each_ref().map(|scene| {
                    let outcomes = run(matching, &circuit, scene, (&after.state, &after.seating), seed).outcomes;
                    after.play(&circuit, scene, seed);
                    outcomes
                });
                (told.concat(), after.accounts)
            };
            let ((mut words, accounts), unasked) = (told(&withdrawal), told(&[]));
            let verdict = matching.outcomes_len() + matching.outcome_range(matching.public_party()).start;
            assert_eq!(std::mem::replace(&mut words[verdict], Word::new(1)), Word::new(0), "it is refused");
            (tried, changed) = (tried + 1, changed + usize::from((words, accounts) != unasked));
        }
    }
    assert!(tried > 3, "{tried}");
    changed
}

#[test]
fn a_withdrawal_of_more_than_its_maker_has_been_told_that_it_holds_is_refused_and_changes_no_word_but_its_verdict() {
    assert_eq!(changed_by_refusals(|without, with| Some(without.max(with) + 1)), 0);
    assert_eq!(changed_by_refusals(|without, with| (with > without).then_some(without + 1)), 0);
}

/// Its slot's quotes are judged before the pending fills are cleared. So they must leave room, as if it were to be paid.
#[test]
#[should_panic(expected = "it stops the quotes")]
fn a_withdrawal_that_only_pending_fills_leave_uncovered_changes_no_word_but_its_verdict() {
    assert_eq!(changed_by_refusals(|without, with| (with < without).then_some(without)), 0, "it stops the quotes");
}

#[test]
fn the_last_resort_pays_pending_fills_to_those_makers() {
    for after in (0..6).map(After::ties) {
        let read = after.inheritance().balances(&after.state).unwrap();
        assert!(read == after.accounts);
        let total = |holding| read.traders.iter().chain(&read.makers).map(|held| held.get(holding)).sum::<u64>();
        assert_eq!(Vec::from_iter(Holding::all(2).map(total)), [197 << 42, 197 * 100_000, 197 * 100_000]);
    }
}

#[test]
fn a_successor_with_another_ladder_clears_the_same_makers_at_the_old_prices() {
    for seed in 0..6 {
        let (old, mut rng) = (After::ties(seed), ChaCha8Rng::seed_from_u64(seed));
        let mut new = old.clone().succeeded();
        let told = new.play(&new.matching.first_circuit(&old.inheritance()), &new.any_scene(99, &mut rng), seed);
        assert!(told[..7] == old.pending(3) && told[7..].iter().all(|it| it.lines.is_empty()));
        new.play(&new.matching.circuit(), &new.any_scene(100, &mut rng), seed);
    }
}

/// The state names the makers themselves, so it matters neither who is on the next slot's panels, nor whether it has any.
#[test]
fn a_successor_with_128_assets_and_other_panels_clears_the_same_makers() {
    for (seed, (before, panel)) in (0..).zip([(Some(5), None), (None, Some(2)), (Some(4), Some(9))]) {
        let old = before.map_or(with_assets(CROWDED, 2), |panel| with_panels(CROWDED, 2, panel));
        let (old, mut rng) = (After::ties_in(old, seed), ChaCha8Rng::seed_from_u64(seed));
        let mut new = old.clone().succeeded();
        let limits = Limits { assets: 128, panel, ..Limits::default() };
        new.matching = Matching::new(*new.matching.shape(), limits, Ladder::even(128)).unwrap();
        let told = new.play(&new.matching.first_circuit(&old.inheritance()), &new.any_scene(99, &mut rng), seed);
        assert!(told[..7] == old.pending(128) && told[7..].iter().all(|it| it.lines.is_empty()));
        new.play(&new.matching.circuit(), &new.any_scene(100, &mut rng), seed);
    }
}

#[test]
fn a_state_that_ends_with_its_makers_is_read_and_inherited() {
    let mut old = After::ties(0);
    let inheritance = Inheritance { depth: None, ..old.inheritance() };
    // Those formats had paid the makers already.
    let (len, makers) = (inheritance.state_len(), 7 * (2 + 3));
    old.state = [&old.state[..len - makers], &opening_state(&old.matching, &old.accounts)[len - makers..len]].concat();
    old.uncleared = Uncleared::default();
    assert!(inheritance.balances(&old.state).unwrap() == old.accounts);

    let (mut new, mut rng) = (old.succeeded(), ChaCha8Rng::seed_from_u64(0));
    let told = new.play(&new.matching.first_circuit(&inheritance), &new.any_scene(99, &mut rng), 0);
    assert!(told.iter().all(|cleared| cleared.slot.is_none() && cleared.lines.is_empty()));
    new.play(&new.matching.circuit(), &new.any_scene(100, &mut rng), 0);
}

#[test]
fn an_outline_has_the_products_of_masks_that_its_state_was_left_with() {
    let (after, mut rng) = (After::ties(0), ChaCha8Rng::seed_from_u64(0));
    let masks = Vec::from_iter(after.state.iter().map(|_| Word::new(rng.random_range(0..1 << 30))));
    let excess = after.matching.circuit().state_excess(&masks);
    for inheritance in [after.inheritance(), Inheritance { depth: None, ..after.inheritance() }] {
        let (outline, len) = (inheritance.outline().unwrap(), inheritance.state_len());
        assert!(outline.state_len() == len && outline.state_excess(&masks[..len]) == excess[..len]);
    }
}

#[test]
fn an_order_that_is_not_filled_changes_no_word_that_anybody_else_is_told() {
    // Without keys, ties keep their order when a lane is left out. Every order has a seat and a lane.
    let shape = Shape { traders: 24, seats: 8, blocks: 3, groups: 1, group_lanes: 24, key_bits: 0, ..CROWDED };
    let matching = with_assets(shape, 1);
    let (circuit, seating, mut tried) = (matching.circuit(), Seating::opening(&shape), [0; Status::ALL.len()]);
    for seed in 0..24 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let accounts = opening_accounts(&matching, &mut rng);
        let draw = if seed % 2 == 0 { Scene::draw } else { Scene::deep };
        let (mut scene, state) =
            (draw(&matching, Slot(1), 24, &accounts, &mut rng), opening_state(&matching, &accounts));
        let second = Scene { lottery: Digest([1; 32]), ..Scene::deep(&matching, Slot(2), 24, &accounts, &mut rng) };
        let told = |scene: &Scene| {
            let first = run(&matching, &circuit, scene, (&state, &seating), seed);
            let seating = seating.next(&shape, &scene.lottery, &scene.tested());
            [run(&matching, &circuit, &second, (&first.state, &seating), seed).outcomes, first.outcomes]
        };
        let with_all = told(&scene);
        for trader in 0..24 {
            let own = matching.outcome_range(trader);
            let status = matching.read_outcome(&with_all[1][own.clone()]).unwrap().0.status;
            if [Status::Cover, Status::Filled].contains(&status) {
                continue;
            }
            let order = std::mem::replace(&mut scene.packets[trader], matching.packet(None, &PriceList::default(), 1));
            for (mut without, with_it) in told(&scene).into_iter().zip(&with_all) {
                without[own.clone()].copy_from_slice(&with_it[own.clone()]);
                assert!(without == *with_it, "seed {seed}, trader {trader}");
            }
            (scene.packets[trader], tried[status as usize]) = (order, tried[status as usize] + 1);
        }
    }
    assert!(
        [Status::NoQuote, Status::Unfunded, Status::Invalid].iter().all(|&it| tried[it as usize] > 10),
        "{tried:?}"
    );
}
