//! Desks with two machines, which fail over, hand back and are rolled back at drawn steps, while they work orders and blocks.
//!
//! Whichever daemon a desk is using, nothing trades after it was told to have ended, and nothing fills more than its size. Its
//! owner confirms every hold, waives no doubt, and keeps sending old requests again.

use std::collections::BTreeMap;

use qm_api::{LegRequest, ParentRequest};

use super::*;

const DESKS: u32 = 12;
const SLOTS: u64 = 160;
const BLOCK_LOTS: u32 = 40;

type Seen = BTreeMap<&'static str, usize>;

struct Desk {
    /// The first is the one in use.
    daemons: [Daemon; 2],
    dice: ChaCha8Rng,
    /// The last snapshot of the one in use.
    snapshot: Option<Backup>,
    orders: Vec<OrderRequest>,
    blocks: Vec<ParentRequest>,
    /// Each order's id has a limit of its own, and so has each block's. By that limit: the id, and the most that it may fill.
    ids: BTreeMap<String, (String, u32)>,
    /// By id, the last slot that can have been frozen when it was first told to have ended.
    ended: BTreeMap<String, Slot>,
    /// The blocks that it was told were working, until a cancel of all has been confirmed.
    taken: Vec<String>,
    is_cancelling: bool,
}

impl Desk {
    fn new(venue: &mut Venue, id: u32) -> Self {
        let mut daemons = [(); 2].map(|()| Daemon::new(&mut venue.rig, TraderId(id), Duration::ZERO));
        daemons.iter_mut().for_each(|daemon| (daemon.has_standby, daemon.resumes) = (true, false));
        let archives = venue.endpoints();
        daemons[0].start(&mut venue.rig, archives);
        let (dice, (orders, blocks, ids, ended, taken)) =
            (ChaCha8Rng::seed_from_u64(venue.dice.random()), Default::default());
        Self { daemons, dice, snapshot: None, orders, blocks, ids, ended, taken, is_cancelling: false }
    }

    fn once_in(&mut self, slots: u64) -> bool {
        self.dice.random_range(0..slots * STEPS_IN_A_SLOT) == 0
    }

    fn call(&mut self, listing: &Listing) {
        let [orders, blocks, repeats, stops, cancels, confirms] = [5, 12, 1, 4, 25, 2].map(|slots| self.once_in(slots));
        let office = self.daemons[0].office.as_mut().unwrap();
        let (number, status) = (self.ids.len() as u64, office.line.status());
        let id = OrderRequest::dated_id(status.settled.unwrap_or(0), &number.to_string());
        let (side, symbol, limit) = (Side::Buy, listing.symbols[0].clone(), listing.cash(1100 + number));
        if orders {
            self.ids.insert(limit.clone(), (id.clone(), 5));
            self.orders.push(OrderRequest {
                id,
                side,
                size: 5.into(),
                symbol,
                limit,
                retry_slots: self.dice.random_range(0..4),
            });
            office.inputs.extend(self.orders.last().cloned().map(Input::Submit));
        } else if blocks {
            self.ids.insert(limit.clone(), (id.clone(), BLOCK_LOTS));
            let (size, limit, slice) = (BLOCK_LOTS.into(), Some(limit), Some(5.into()));
            let legs = vec![LegRequest { side, size, symbol, limit, limit_bps: None, slice, min_slice: None }];
            self.blocks.push(ParentRequest { id, legs, slots: None, over_seconds: Some(90) });
            office.inputs.extend(self.blocks.last().cloned().map(Input::Parent));
        }
        if repeats {
            office.inputs.extend(self.orders.iter().rev().take(4).cloned().map(Input::Submit));
        }
        office.inputs.extend(
            self.orders.last().filter(|_| stops || (orders && number % 2 == 0)).map(|it| Input::Stop(it.id.clone())),
        );
        office.inputs.extend(cancels.then_some(Input::CancelAll));
        self.is_cancelling |= cancels;
        if confirms && status.held.is_some() {
            office.inputs.push_back(Input::Call(|_, line| _ = line.confirm_brakes()));
        }
    }

    fn upset(&mut self, venue: &mut Venue, seen: &mut Seen) {
        let [copies, snaps, moves, rolls_back] = [30, 6, 25, 70].map(|slots| self.once_in(slots));
        let ([used, spare], archives, rig) = (&mut self.daemons, venue.endpoints(), &mut venue.rig);
        // A backup from before the journal's first write would rightly raise the alarm.
        if used.journal.used_bytes() == 0 || used.office.as_ref().unwrap().line.status().sent.is_none() {
            return;
        }
        if snaps {
            self.snapshot = Some(used.back_up());
        }
        if spare.office.is_none() && (copies || spare.journal.used_bytes() == 0) {
            spare.roll_back(rig, &used.back_up());
        }
        let what = if moves {
            match &mut used.office {
                Some(office) if self.dice.random() => {
                    office.is_frozen = true;
                    rig.world.pause(used.machine);
                }
                _ => used.kill(rig),
            }
            let what = if let Some(office) = &mut spare.office {
                office.is_frozen = false;
                rig.world.resume(spare.machine);
                "returns to a paused daemon"
            } else {
                spare.start(rig, archives);
                "starts on the other machine"
            };
            self.daemons.swap(0, 1);
            self.snapshot = None;
            what
        } else if let Some(snapshot) = self.snapshot.as_ref().filter(|_| rolls_back) {
            used.roll_back(rig, snapshot);
            used.start(rig, archives);
            "snapshots"
        } else {
            return;
        };
        self.is_cancelling = false;
        *seen.entry(what).or_default() += 1;
    }

    fn listen(&mut self, rig: &mut Rig, seen: &mut Seen) {
        let (daemon, now) = (&mut self.daemons[0], rig.schedule().open_slot(rig.world.now()));
        daemon.work(rig);
        let orders = daemon.words.tickets.drain(..).map(|(_, ticket)| ticket);
        let mut ended = Vec::from_iter(orders.filter(|it| it.state == qm_api::OrderState::Unfilled).map(|it| it.id));
        for parent in daemon.words.parents.drain(..) {
            self.taken.extend((parent.revision == 1).then(|| parent.id.clone()));
            ended.extend((!parent.state.is_working()).then_some(parent.id));
        }
        let office = daemon.office.as_ref().unwrap();
        let is_idle = office.inputs.is_empty() && office.blotter.working().iter().all(|it| it.parent.is_none());
        if self.is_cancelling
            && is_idle
            && office.blotter.check_parents_stopped(&office.line, &office.blotter.cancelled_parents()).is_ok()
        {
            // Those that it has are told of by themselves, and may have been taken since.
            let lacked = self.taken.extract_if(.., |id| qm_desk::Blotter::block(&office.line, id).unwrap().is_none());
            let lacked = Vec::from_iter(lacked.filter(|id| !self.ended.contains_key(id)));
            *seen.entry("blocks that a cancel of all did not know of").or_default() += lacked.len();
            ended.extend(lacked);
            self.is_cancelling = false;
        }
        ended.into_iter().for_each(|id| _ = self.ended.entry(id).or_insert(now));
    }

    fn check(&self, rig: &Rig, listing: &Listing, seen: &mut Seen) -> Result<(), String> {
        let (backstage, mut filled) = (rig.backstage(), BTreeMap::<&str, u32>::new());
        for (&(trader, slot), (order, outcome)) in &backstage.nodes.served {
            let stands = backstage.verdict(slot).is_some_and(|verdict| verdict.refusal().is_none());
            if trader == self.daemons[0].trader && outcome.fill.is_some() && stands {
                let (id, most) = &self.ids[&listing.cash(order.limit.0)];
                let total = filled.entry(id).or_default();
                *total += order.size.0;
                require!(*total <= *most, "{id} filled {total} of {most}, by slot {slot}");
                let ended = self.ended.get(id).filter(|&&ended| ended < slot);
                require!(ended.is_none(), "{id} filled in slot {slot}, and had ended by {ended:?}");
                *seen.entry("fills").or_default() += 1;
            }
        }
        Ok(())
    }
}

/// The odd ones have hours, and close after a minute and a half.
fn play(seed: u64) -> Result<Seen, String> {
    let (zone, hours) = ("UTC0".into(), vec!["Mon-Sun 05:00-06:00".into()]);
    let calendar = (seed % 2 == 1).then_some(Calendar { zone, hours, holidays: Vec::new(), closed_every_ms: 4000 });
    let (mut venue, mut seen) = (Venue::paced(seed, Pacing { calendar, outage_seconds: None }), Seen::new());
    let listing = Listing::of(&venue.rig.venue.genesis);
    venue.rig.schedule();
    let mut desks = Vec::from_iter((rig::TRADERS..rig::TRADERS + DESKS).map(|id| Desk::new(&mut venue, id)));
    for step in 0..SLOTS * STEPS_IN_A_SLOT {
        if step % STEPS_IN_A_SLOT == 0 {
            venue.trouble();
        }
        for desk in &mut desks {
            desk.upset(&mut venue, &mut seen);
            desk.call(&listing);
            desk.listen(&mut venue.rig, &mut seen);
        }
        venue.rig.reports.remove(&venue.rig.crowd);
        venue.rig.run_for(STEP_MS + 1);
    }
    for desk in &desks {
        let trader = desk.daemons[0].trader.0;
        desk.check(&venue.rig, &listing, &mut seen).map_err(|why| format!("venue {seed}, trader {trader}: {why}"))?;
    }
    Ok(seen)
}

#[test]
fn nothing_trades_after_its_ending_through_drawn_failovers_hand_backs_and_snapshots() {
    let pool = rayon::ThreadPoolBuilder::new().build().unwrap();
    let played: Vec<_> =
        pool.install(|| Vec::from_iter(venues("0..4")).into_par_iter().with_max_len(1).map(play).collect());
    let broken = Vec::from_iter(played.iter().filter_map(|it| it.as_ref().err()));
    assert!(broken.is_empty(), "{broken:#?}");
    let mut seen = Seen::new();
    played.into_iter().flatten().flatten().for_each(|(what, count)| *seen.entry(what).or_default() += count);
    println!("{seen:?}");
    assert!(seen.values().all(|&count| count >= 10), "the schedules are too tame: {seen:?}");
}
