//! A venue that dies, and the successor that takes it over.

use std::sync::Arc;
use std::time::Duration;

use qm_client::{Client, Config, Report};
use qm_ledger::Ledger;
use qm_matching::Uncleared;
use qm_node::{Heirlooms, late_releases};
use qm_primitives::NODES;
use qm_protocol::{Conclusion, Disk, Genesis, Venue};

use crate::cast::{Cast, TRADER_CLIENTS};
use crate::promises::market::replay;
use crate::run::{Run, on_one_thread};
use crate::{Harm, Plan, Record, Role};

const DOWN_FOR: Duration = Duration::from_mins(10);

/// Runs `old` until its ledger `dies`, when every process stops at once. The same parties then run its successor, by the plan
/// that `new` gives for its first slot. That plan counts its slots and its faults from slot 0 too. A kill
/// that `old` had yet to end does its damage to the disk in between.
pub fn simulate_succession(old: &Plan, dies: fn(&Ledger) -> bool, new: impl FnOnce(u64) -> Plan + Send) -> [Record; 2] {
    on_one_thread(|| {
        let (mut old, old_cast) = Run::new(old).play_until(dies);
        for fault in old.plan.faults.iter().filter(|fault| fault.ms.end > old.ms(old.ledger.time())) {
            if let Harm::Kill(leftovers) = fault.harm {
                old_cast.leave(fault.role, leftovers).expect("a disk in memory never fails");
            }
        }
        let venue = successor(&old.ledger, &old_cast);
        let plan = Plan { seed: old.plan.seed, ..new(venue.first_slot().0) };
        let run = Run::of(&plan, Some(venue.clone()), old.ledger.time() + DOWN_FOR);
        let heirlooms = Heirlooms::of(&venue);
        for &role in run.cast.roles().iter().filter(|role| !matches!(role, Role::Validator(_) | Role::Newcomer(_))) {
            let (from, to) = (old_cast.disk(role), run.cast.disk(role));
            let copy = |name: &String| to.write(name, &from.read(name)?.unwrap_or_default());
            let names = from.list("").unwrap_or_default();
            let mut kept = names.iter().filter(|name| !role.is_node() || heirlooms.contains(name));
            kept.try_for_each(copy).expect("a disk in memory never fails");
        }
        let opening = old.balances.clone().expect("the last resort gives the old balances");
        let mut new = run.play();
        (new.opening, new.uncleared) = (opening, left_uncleared(&mut old, &old_cast, &venue.genesis.conclusion));
        [old, new]
    })
}

/// What the dead venue's last result left to be cleared. Its clients may not have heard of that one, and read it now.
fn left_uncleared(old: &mut Record, cast: &Cast, conclusion: &Conclusion) -> Uncleared {
    let heard = old.reports.clone();
    for role in (0..TRADER_CLIENTS).map(Role::Traders).chain([Role::Makers]) {
        let (venue, link) = (old.ledger.venue().clone(), cast.secrets(role).identity.public());
        let client = Client::new(venue, link, cast.accounts(role), Config::default(), None, [0; 32]);
        let (mut client, last) =
            (client.expect("it is set up right"), old.settled(role).next_back().map(|it| it.1.slot));
        for record in old.ledger.slots().filter(|record| Some(record.slot) > last) {
            let read = client.read_result(&old.ledger, record, conclusion.nonces.get(&record.slot), None);
            let report = read.map(|read| (old.ledger.time(), Report::Settled(Arc::new(read.settled))));
            old.reports.entry(role).or_default().extend(report);
        }
    }
    let left = replay(old, &mut Vec::new());
    old.reports = heard;
    left
}

fn successor(ledger: &Ledger, cast: &Cast) -> Arc<Venue> {
    let estate = ledger.estate().expect("the ledger has its last state");
    let release = |role| late_releases(&estate, &cast.secrets(role), cast.disk(role)).ok();
    let (nonces, _) = estate.gather_releases(&Vec::from_iter(Role::nodes(0..NODES).filter_map(release)));
    let conclusion = Conclusion { accepted: estate.unfinished.iter().map(|result| result.slot).collect(), nonces };
    let genesis = Genesis { conclusion, ..ledger.venue().genesis.clone() };
    Arc::new(Venue::new(genesis.succeeding(estate)).expect("a venue can succeed itself"))
}
