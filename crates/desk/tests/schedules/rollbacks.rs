//! A daemon's whole folder is rolled back to every state that it has been in. Nothing that was confirmed is undone, and no id
//! trades twice.
//!
//! Each trader first takes drawn orders, cancels and brakes, through the venue's faults and its own, and dies at a drawn step. Then it
//! starts on each of its snapshots in turn, and is asked for all that it must refuse. Nobody confirms the brakes.

use std::collections::{BTreeMap, BTreeSet};

use qm_account::{Grant, Role, Users};
use qm_api::Cancel;

use super::*;

const WATCHED: u32 = 8;
const LIVED_SLOTS: std::ops::Range<u64> = 14..20;
/// A life on a snapshot has so long to hold, or to be ready.
const PATIENT_SLOTS: u64 = 40;
const TOKENS: [&str; 3] = ["ann", "bob", "cy"];
/// Each is tighter than the last. Fresh orders have the largest size.
const MOST_LOTS: [u32; 3] = [70, 30, 15];

#[derive(Clone, Copy, Default)]
struct Brakes {
    is_halted: bool,
    /// A place in [`MOST_LOTS`].
    limit: usize,
    /// How many of [`TOKENS`].
    revoked: usize,
}

struct Owner {
    trader: Trader,
    tokens: Vec<String>,
    applied: Brakes,
    confirmed: Brakes,
    /// It applies no brake from this step on, and its daemon dies at that.
    last_steps: [u64; 2],
    /// The step at which the present life on a snapshot began, and that at which it had made up its mind.
    probe: Option<(u64, Option<u64>)>,
    /// How much of what the client was given has been checked.
    checked: usize,
}

type Seen = BTreeMap<&'static str, usize>;

impl Owner {
    fn new(venue: &mut Venue, id: u32) -> Self {
        let mut trader = Trader::new(venue, id, Duration::ZERO);
        trader.daemon.resumes = false;
        let users = Users::read(trader.daemon.folder.path().join("tokens.json")).unwrap();
        let issue = |name: &str| users.issue(Grant { name: name.into(), role: Role::Read, uid: None }).unwrap().token;
        let dies = trader.dice.random_range(LIVED_SLOTS.start * STEPS_IN_A_SLOT..LIVED_SLOTS.end * STEPS_IN_A_SLOT);
        let last_steps = [dies * u64::from(id % 4) / 3, dies];
        let (applied, confirmed) = Default::default();
        Self { trader, tokens: TOKENS.map(issue).into(), applied, confirmed, last_steps, probe: None, checked: 0 }
    }

    fn users(&self) -> Option<Users> {
        let users = Users::read(self.trader.daemon.folder.path().join("tokens.json")).unwrap();
        users.put_under(&self.trader.daemon.office.as_ref()?.line.hold);
        Some(users)
    }

    fn brake(&mut self) {
        let [halts, unhalts, tightens, revokes] = [6, 3, 15, 10].map(|slots| self.trader.once_in(slots));
        // Half of them never end a halt.
        let unhalts = unhalts && self.trader.daemon.trader.0 % 8 < 4;
        let (Some(users), applied) = (self.users(), &mut self.applied) else { return };
        let Daemon { office: Some(office), folder, .. } = &mut self.trader.daemon else { return };
        if halts || unhalts {
            office.inputs.push_back(if halts { Input::Halt } else { Input::Unhalt });
            (applied.is_halted, self.confirmed.is_halted) = (halts, self.confirmed.is_halted && halts);
        }
        if tightens && applied.limit + 1 < MOST_LOTS.len() {
            applied.limit += 1;
            std::fs::write(folder.path().join("limits.toml"), format!("order_lots = {}", MOST_LOTS[applied.limit]))
                .unwrap();
            office.inputs.push_back(Input::Call(|blotter, line| {
                blotter.read_limits(line).unwrap();
                line.hold.follow_files().unwrap();
            }));
        }
        if revokes && applied.revoked < TOKENS.len() {
            users.revoke(TOKENS[applied.revoked]).unwrap();
            applied.revoked += 1;
        }
    }

    fn live(&mut self, venue: &mut Venue, listing: &Listing) {
        self.trader.heal(venue, venue.step);
        if self.trader.once_in(25) {
            let harm = *[Harm::Down, Harm::CutOff].choose(&mut self.trader.dice).unwrap();
            self.trader.harm(venue, harm);
        }
        if venue.step < self.last_steps[0] {
            self.brake();
        }
        (0..4).for_each(|_| self.trader.call(listing));
        // Some orders are cancelled before they can leave.
        let cancels = self.trader.once_in(2);
        let Trader { daemon, backups, asked, .. } = &mut self.trader;
        if let Some((office, last)) = daemon.office.as_mut().zip(asked.last()).filter(|_| cancels) {
            office.inputs.push_back(Input::Stop(last.id.clone()));
        }
        daemon.work(&mut venue.rig);
        let Some(status) = daemon.office.as_ref().map(|office| office.line.status()) else { return };
        if status.brakes_kept {
            self.confirmed = self.applied;
        }
        // A backup from before the journal's first write would rightly raise the alarm.
        let backup = (status.sent.is_some() && daemon.journal.used_bytes() > 0).then(|| daemon.back_up());
        backups.extend(backup.filter(|new| backups.last().is_none_or(|last| !last.has_the_folder_of(new))));
    }

    /// The ids that a result has served, and those that were confirmed as cancelled.
    fn spent(&self, rig: &Rig) -> BTreeSet<String> {
        let words = &self.trader.daemon.words;
        let cancelled = words.tickets.iter().filter(|(_, ticket)| ticket.cancel == Some(Cancel::Cancelled));
        cancelled.map(|(_, ticket)| ticket.id.clone()).chain(self.served(rig).into_iter().map(|(id, _)| id)).collect()
    }

    /// Each try, and whether it filled.
    fn served(&self, rig: &Rig) -> Vec<(String, bool)> {
        let (daemon, backstage) = (&self.trader.daemon, rig.backstage());
        let served = |(slot, order, id): &(Slot, _, String)| {
            let (_, outcome) = backstage.nodes.served.get(&(daemon.trader, *slot)).filter(|(held, _)| held == order)?;
            backstage.verdict(*slot)?.refusal().is_none().then(|| (id.clone(), outcome.fill.is_some()))
        };
        daemon.words.given.iter().filter_map(served).collect()
    }

    /// Says whether any snapshot is left.
    fn probe(&mut self, venue: &mut Venue, listing: &Listing, seen: &mut Seen) -> Result<bool, String> {
        let step = venue.step;
        if self.probe.is_none_or(|(_, decided)| decided.is_some_and(|at| step > at + STEPS_IN_A_SLOT / 2)) {
            self.trader.heal(venue, u64::MAX);
            let Trader { daemon, backups, dice, .. } = &mut self.trader;
            if backups.is_empty() {
                daemon.kill(&mut venue.rig);
                return Ok(false);
            }
            daemon.roll_back(&mut venue.rig, &backups.swap_remove(dice.random_range(0..backups.len())));
            self.checked = self.checked.min(daemon.words.given.len());
            let archives = venue.endpoints();
            daemon.start(&mut venue.rig, archives);
            self.probe = Some((step, None));
        }
        let (began, decided) = self.probe.unwrap();
        let status = self.trader.daemon.office.as_ref().unwrap().line.status();
        let has_decided = decided.is_none() && (status.ready || status.held.is_some());
        let is_asking = has_decided || step.is_multiple_of(2 * REPEAT_STEPS + 1);
        let spent = if is_asking { self.spent(&venue.rig) } else { BTreeSet::new() };
        let office = self.trader.daemon.office.as_mut().unwrap();
        require!(step < began + PATIENT_SLOTS * STEPS_IN_A_SLOT, "it neither holds nor trades: {status:?}");
        require!(status.alarm.is_none() && !office.line.hold.has_left(), "it takes itself for another: {status:?}");
        office.inputs.extend(self.trader.asked.iter().filter(|it| spent.contains(&it.id)).cloned().map(Input::Repeat));
        if has_decided {
            let id = OrderRequest::dated_id(status.settled.unwrap_or(0), &format!("fresh-{step}"));
            let (symbol, limit) = (listing.symbols[0].clone(), listing.cash(500u64));
            office.inputs.push_back(Input::Submit(OrderRequest {
                id,
                side: Side::Buy,
                size: qm_api::Size::from(MOST_LOTS[0]),
                symbol,
                limit,
                retry_slots: 0,
            }));
            self.probe = Some((began, Some(step)));
            let is_retired = |id: &&String| qm_desk::retired::find(&office.line, id).unwrap().is_some();
            for (what, count) in [
                ("holds", usize::from(status.held.is_some())),
                ("starts with no hold", usize::from(status.ready)),
                ("starts under a confirmed halt", usize::from(self.confirmed.is_halted)),
                ("starts after a confirmed revocation", usize::from(self.confirmed.revoked > 0)),
                ("ids that only cover has told of", spent.iter().filter(is_retired).count()),
            ] {
                *seen.entry(what).or_default() += count;
            }
        }
        self.trader.daemon.work(&mut venue.rig);
        Ok(true)
    }

    fn check(&mut self) -> Result<(), String> {
        let (words, Brakes { is_halted, limit, revoked }) = (&self.trader.daemon.words, self.confirmed);
        require!(words.retaken.is_empty(), "{:?} were taken again", words.retaken);
        for (_, order, id) in words.given.iter().skip(self.checked) {
            require!(!is_halted && order.size.0 <= MOST_LOTS[limit], "{id} went after a confirmed halt or limit");
        }
        self.checked = words.given.len();
        let Some(users) = self.users() else { return Ok(()) };
        let is_let_in = |token: &String| users.identify(token, &[]).is_some_and(|user| users.check(&user).is_ok());
        require!(!self.tokens[..revoked].iter().any(is_let_in), "a revoked token is let in");
        Ok(())
    }
}

fn play(seed: u64) -> Result<Seen, String> {
    let (mut venue, mut seen) = (Venue::new(seed), Seen::new());
    let listing = Listing::of(&venue.rig.venue.genesis);
    venue.rig.schedule();
    let mut owners = Vec::from_iter((rig::TRADERS..rig::TRADERS + WATCHED).map(|id| Owner::new(&mut venue, id)));
    owners.iter_mut().for_each(|owner| owner.trader.start(&mut venue));
    for step in 0.. {
        venue.step = step;
        if step == LIVED_SLOTS.end * STEPS_IN_A_SLOT {
            venue.make_peace();
            venue.rig.program = Program::Follows;
        } else if step < LIVED_SLOTS.end * STEPS_IN_A_SLOT && step % STEPS_IN_A_SLOT == 0 {
            venue.trouble();
        }
        for owner in owners.iter_mut().filter(|owner| !owner.trader.has_left) {
            let id = owner.trader.daemon.trader.0;
            let blame = |why| format!("venue {seed}, trader {id}, step {step}: {why}");
            if step < owner.last_steps[1] {
                owner.live(&mut venue, &listing);
            } else {
                owner.trader.has_left = !owner.probe(&mut venue, &listing, &mut seen).map_err(blame)?;
            }
            owner.check().map_err(blame)?;
        }
        if owners.iter().all(|owner| owner.trader.has_left) {
            break;
        }
        venue.rig.reports.remove(&venue.rig.crowd);
        venue.rig.run_for(STEP_MS + 1);
    }
    for owner in &owners {
        let fills = Vec::from_iter(owner.served(&venue.rig).into_iter().filter(|it| it.1).map(|it| it.0));
        require!(BTreeSet::from_iter(&fills).len() == fills.len(), "venue {seed}: one of {fills:?} traded twice");
        let mut told = owner.trader.daemon.words.tickets.iter().map(|(_, ticket)| ticket);
        let undone = told.find(|ticket| ticket.cancel == Some(Cancel::Cancelled) && fills.contains(&ticket.id));
        require!(undone.is_none(), "venue {seed}: {} was cancelled, and filled", undone.unwrap().id);
        *seen.entry("fills").or_default() += fills.len();
    }
    Ok(seen)
}

#[test]
fn a_folder_that_is_rolled_back_to_any_step_undoes_nothing_confirmed_and_trades_no_id_twice() {
    let pool = rayon::ThreadPoolBuilder::new().build().unwrap();
    let played: Result<Vec<_>, _> =
        pool.install(|| Vec::from_iter(venues("0..3")).into_par_iter().with_max_len(1).map(play).collect());
    let mut seen = Seen::new();
    played.unwrap().into_iter().flatten().for_each(|(what, count)| *seen.entry(what).or_default() += count);
    println!("{seen:?}");
    assert!(seen.values().all(|&count| count >= 10), "the schedules are too tame: {seen:?}");
}
