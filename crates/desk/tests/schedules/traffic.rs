//! The same faults twice, with orders and without. A daemon must send the same sizes at the same times, and be sent the
//! same sizes.
//!
//! The records' writes take no time here. The last test has one that does.

use qm_sim::world::Transmission;

use super::*;

const WATCHED: u32 = 6;
const SLOTS: u64 = 40;

/// What the daemons' links carried, and how many orders were served. The caller has dice of its own.
fn observe(venue: fn(u64) -> Venue, seed: u64, call: fn(&mut Trader, &Listing)) -> (Vec<Transmission>, usize) {
    let (mut venue, mut callers_dice) = (venue(seed), ChaCha8Rng::seed_from_u64(!seed));
    let listing = Listing::of(&venue.rig.venue.genesis);
    venue.rig.schedule();
    venue.rig.world.set_weather(Weather { jitter_us: 0, ..Weather::FAIR });
    venue.rig.world.tap();
    let mut traders =
        Vec::from_iter((rig::TRADERS..rig::TRADERS + WATCHED).map(|id| Trader::new(&mut venue, id, Duration::ZERO)));
    traders.iter_mut().for_each(|trader| trader.start(&mut venue));
    for step in 0..SLOTS * STEPS_IN_A_SLOT {
        venue.step = step;
        if step % STEPS_IN_A_SLOT == 0 {
            venue.trouble();
        }
        for trader in &mut traders {
            trader.heal(&mut venue, step);
            if trader.daemon.office.is_some() && trader.once_in(8) {
                trader.backups.push(trader.daemon.back_up());
            }
            if trader.once_in(40)
                && let Some(backup) = trader.backups.choose(&mut trader.dice)
            {
                trader.daemon.restore(&mut venue.rig, backup);
                trader.harm(&mut venue, Harm::Down);
            }
            if trader.once_in(15) {
                use Harm::*;
                let harm = *[Down, Frozen, CutOff, Clock, FullJournal].choose(&mut trader.dice).unwrap();
                trader.harm(&mut venue, harm);
            }
            std::mem::swap(&mut trader.dice, &mut callers_dice);
            (0..3).for_each(|_| call(trader, &listing));
            std::mem::swap(&mut trader.dice, &mut callers_dice);
            trader.daemon.work(&mut venue.rig);
        }
        venue.rig.run_for(STEP_MS + 1);
    }
    let served = venue.rig.backstage().nodes.served.len();
    let is_watched = |machine| traders.iter().any(|it| it.daemon.machine == machine);
    let mut seen = Vec::from_iter(venue.rig.world.trace().iter().copied());
    seen.retain(|sent| is_watched(sent.from) || is_watched(sent.to));
    // An order can change which of two daemons the world takes first in one instant, and so the delays that it draws.
    seen.iter_mut().filter(|sent| is_watched(sent.to)).for_each(|sent| sent.at = Time(0));
    seen.sort_by_key(|sent| (sent.from, sent.to));
    (seen, served)
}

#[test]
fn a_daemons_traffic_is_the_same_with_orders_and_without_through_drawn_faults() {
    orders_do_not_show(Venue::new);
}

#[test]
fn a_daemons_traffic_is_the_same_while_it_holds_orders_for_a_slow_pace() {
    orders_do_not_show(Venue::closed);
}

fn orders_do_not_show(venue: fn(u64) -> Venue) {
    let mut differences = Vec::new();
    for seed in venues("0..1") {
        let (idle, _) = observe(venue, seed, |_, _| {});
        for (busy, served) in [Trader::call, Trader::manage, Trader::work_blocks].map(|call| observe(venue, seed, call))
        {
            assert!(served > 0, "venue {seed} shows nothing");
            println!("venue {seed}: {} messages, {served} orders served", idle.len());
            let first = (0..idle.len().max(busy.len())).find(|&at| idle.get(at) != busy.get(at));
            differences.extend(first.map(|at| format!("venue {seed}: {:?}, but {:?}", idle.get(at), busy.get(at))));
        }
    }
    assert!(differences.is_empty(), "{differences:#?}");
}

/// What the relays send after a start shows where the client has told them that it goes on from.
#[test]
fn a_crash_while_the_records_are_behind_does_not_show_that_an_order_held_them_up() {
    let resume = |write_ms: u64, has_order: bool| {
        let mut rig = Rig::new();
        rig.has_secrets = true;
        let listing = Listing::of(&rig.venue.genesis);
        let mut daemon = Daemon::new(&mut rig, TraderId(0), Duration::from_millis(write_ms));
        daemon.start(&mut rig, Vec::new());
        for step in 0..9 * STEPS_IN_A_SLOT {
            rig.run_to(0, (step * STEP_MS) as i64);
            if has_order && step == 7 * STEPS_IN_A_SLOT {
                let (symbol, limit) = (listing.symbols[0].clone(), listing.cash(1100u32));
                let request =
                    OrderRequest { id: "a".into(), side: Side::Buy, size: 5.into(), symbol, limit, retry_slots: 0 };
                daemon.office.as_mut().unwrap().inputs.push_back(Input::Submit(request));
            }
            daemon.work(&mut rig);
        }
        assert!(daemon.words.refused.is_empty());
        rig.world.tap();
        daemon.start(&mut rig, Vec::new());
        let records_end = daemon.office.as_ref().unwrap().line.resume();
        rig.run_for(5000);
        let own = rig.world.trace().iter().filter(|sent| [sent.from, sent.to].contains(&daemon.machine));
        (records_end, Vec::from_iter(own.copied()))
    };
    assert_eq!(resume(0, false), resume(0, true), "the disk is quick");
    let [(idle_end, idle), (busy_end, busy)] = [false, true].map(|has_order| resume(2800, has_order));
    assert!(busy_end < idle_end && !idle.is_empty(), "the order did not hold the records up");
    assert!(idle == busy, "the relays can tell");
}
