//! The same faults, while each daemon is asked every question after each input. Each answer must be true by the ledger, or say
//! that it is not known.
//!
//! The questions go through the real HTTP paths and a FIX session, and the stream's events count as answers too. The command
//! line, Python and the page have no other source.

use std::collections::{BTreeMap, BTreeSet};

use qm_account::line::{DAY_US, Line};
use qm_api::{Code, Holdings, OrderState, Ticket};
use qm_desk::{Blotter, Limit};
use qm_fix::engine::{Engine, Habit};
use qm_fix::{Conversation, Decoder, Logon, Next, Visitor};
use qm_web::http::lent::Door;

use super::*;

/// A daemon is questioned for this many slots of each life, and whenever it lacks slots.
const QUESTIONED_SLOTS: u64 = 10;

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Answer {
    /// To a question of this kind.
    NotKnown(&'static str),
    /// The order with this id has filled.
    Filled(String),
    /// It has not, and never will.
    Unfilled(String),
    Cash(u64),
    Lots(u64),
    /// By the limits, the position is at most this.
    MostLots(u64),
    /// And the day's fills are worth at most this.
    MostValue(u64),
    /// The slots of all the fills of that day until this time.
    Fills(Time, Vec<u64>),
    /// The whole history: the slots of its fills, and the ids whose outcomes are still to come.
    History(Vec<u64>, Vec<String>),
    /// Only these ids can have an outcome in this slot or a later one.
    Working(Slot, Vec<String>),
}

fn units(amount: &str) -> u64 {
    amount.replace('.', "").parse().unwrap()
}

fn of_ticket(ticket: Ticket) -> Answer {
    match ticket.state {
        OrderState::Filled => Answer::Filled(ticket.id),
        state if state.is_working() => Answer::NotKnown("an order"),
        _ => Answer::Unfilled(ticket.id),
    }
}

pub fn of_holdings(held: &Holdings, listing: &Listing) -> [Answer; 2] {
    let cash = held.cash.as_ref().map_or(Answer::NotKnown("cash"), |cash| Answer::Cash(units(cash)));
    [cash, held.lots[&listing.symbols[0]].map_or(Answer::NotKnown("lots"), |held| Answer::Lots(held.whole().unwrap()))]
}

fn working_ids(tickets: Vec<Ticket>) -> Vec<String> {
    tickets.into_iter().filter(|ticket| ticket.state.is_working()).map(|ticket| ticket.id).collect()
}

/// `ids` has all that were ever sent.
pub fn ask(
    door: &mut Door<Blotter>,
    blotter: &mut Blotter,
    line: &mut Line,
    clock: Time,
    ids: &BTreeMap<String, Slot>,
) -> Vec<Answer> {
    if line.uptime > line.span(QUESTIONED_SLOTS) && line.knows_its_balances() && line.mark.gaps.count() == 0 {
        return Vec::new();
    }
    let mut answers = ask_over_fix(blotter, line, clock, ids);
    answers.extend(ids.keys().map(|id| match door.get(blotter, line, &format!("orders/{id}")) {
        Ok(ticket) => of_ticket(ticket),
        Err(it) if it.code == Code::NotFound || it.message.contains("did not trade") => Answer::Unfilled(id.clone()),
        Err(_) => Answer::NotKnown("an id"),
    }));
    answers.push(door.get(blotter, line, "orders?count=1000").map_or(
        Answer::NotKnown("the history"),
        |all: Vec<Ticket>| {
            let fills = all.iter().filter(|ticket| ticket.state == OrderState::Filled).map(|ticket| ticket.slot);
            Answer::History(fills.collect(), working_ids(all))
        },
    ));
    let (working, unheard) = (door.get(blotter, line, "working"), line.mark.next.unwrap_or_default());
    answers.push(working.map_or(Answer::NotKnown("what is working"), |all| Answer::Working(unheard, working_ids(all))));
    answers.extend(of_holdings(&door.get(blotter, line, "balances").unwrap(), &line.listing));
    answers.extend(door.get::<Vec<Limit>>(blotter, line, "limits").unwrap().into_iter().map(
        |limit| match limit.used {
            Some(used) if limit.name == "day_value" => Answer::MostValue(units(&used)),
            Some(used) => Answer::MostLots(units(&used)),
            None => Answer::NotKnown("a limit"),
        },
    ));
    let date = chrono::DateTime::from_timestamp_micros(clock.0 as i64).unwrap().date_naive().to_string();
    answers.push(match qm_account::trades::prepare(line, &date, false, clock) {
        Ok(export) => Answer::Fills(clock, export(&|| true).unwrap().iter().map(|trade| trade.slot).collect()),
        Err(_) => Answer::NotKnown("the day's fills"),
    });
    answers
}

/// In a session of which nothing is kept.
fn ask_over_fix(blotter: &mut Blotter, line: &mut Line, clock: Time, ids: &BTreeMap<String, Slot>) -> Vec<Answer> {
    let mut engine = Engine::new("ASKER", Habit::Resets);
    let logon = Logon::read(&engine.log_on("108=30", clock), "QUILLMARK", clock).unwrap();
    let mut conversation = Conversation::open(line, logon, Visitor::default(), Decoder::default(), clock).unwrap();
    let mut unasked = ids.keys();
    loop {
        conversation.feed(&std::mem::take(&mut engine.outbox));
        let (bytes, next) = conversation.turn(blotter, line, clock).unwrap();
        line.changes.clear();
        engine.read(&bytes, clock);
        unasked.by_ref().for_each(|id| engine.send(&format!("H|11={id}|55=X|54=1"), clock));
        if next == Next::Read && engine.outbox.is_empty() {
            break;
        }
    }
    let statuses = Vec::from_iter(engine.told.iter().filter(|report| report.get(150) == Some("I")));
    assert!(ids.keys().all(|id| statuses.iter().any(|status| status.get(11) == Some(id))));
    let read = |status: &&qm_fix::Message| {
        let asked = status.get(11).unwrap();
        let in_force = status.get(41).unwrap_or(asked);
        match status.get(39).unwrap() {
            "2" => vec![Answer::Filled(in_force.into())],
            "4" | "8" | "C" => vec![Answer::Unfilled(asked.into()), Answer::Unfilled(in_force.into())],
            _ => vec![Answer::NotKnown("a status")],
        }
    };
    statuses.iter().flat_map(read).collect()
}

impl Trader {
    fn write_loose_limits(&self, venue: &Venue) {
        let symbol = &Listing::of(&venue.rig.venue.genesis).symbols[0];
        let text = format!("day_value = 1000000\n[asset.{symbol}]\nmax_position = 100000000");
        std::fs::write(self.daemon.folder.path().join("limits.toml"), text).unwrap();
    }

    fn manage_under_questions(&mut self, listing: &Listing) {
        self.daemon.words.answers.get_or_insert_default();
        self.manage(listing);
    }

    fn check_answers(&self, rig: &mut Rig) -> Result<(), String> {
        let (words, schedule, backstage) = (&self.daemon.words, rig.schedule(), rig.backstage());
        let opening = &rig.venue.genesis.traders[self.daemon.trader.0 as usize].1;
        // Each fill's place in `given`, its slot and its id. And the lots and the value so far, before and after each.
        let (mut fills, mut sums) = (Vec::new(), vec![(u64::from(opening.lots[0].0), 0)]);
        for (&(trader, slot), (order, outcome)) in &backstage.nodes.served {
            let is_settled = backstage.verdict(slot).is_some_and(|verdict| verdict.refusal().is_none());
            if let Some(fill) = outcome.fill.filter(|_| trader == self.daemon.trader && is_settled) {
                let at = words.given.iter().position(|(at, held, _)| (*at, held) == (slot, order)).unwrap();
                let ((lots, value), size) = (sums[fills.len()], u64::from(order.size.0));
                fills.push((at, slot, &words.given[at].2));
                sums.push((lots + size, value + size * u64::from(fill.price.0)));
            }
        }
        for (earlier, answer) in words.answers.iter().flatten() {
            let since = &sums[fills.iter().rposition(|(at, ..)| at < earlier).map_or(0, |last| last + 1)..];
            let mut inherited = fills.iter().filter(|(at, ..)| at < earlier);
            let is_true = match answer {
                Answer::NotKnown(_) => true,
                Answer::Filled(id) => fills.iter().any(|(.., filled)| *filled == id),
                Answer::Unfilled(id) => fills.iter().all(|(.., filled)| *filled != id),
                Answer::Cash(cash) => since.iter().any(|(_, value)| opening.cash - value == *cash),
                Answer::Lots(held) => since.iter().any(|(lots, _)| lots == held),
                Answer::MostLots(most) => since[0].0 <= *most,
                Answer::MostValue(most) => since[0].1 <= *most,
                Answer::History(slots, working) => {
                    inherited.all(|(_, slot, id)| slots.contains(&slot.0) || working.contains(id))
                        && slots.len() == fills.iter().filter(|(_, slot, _)| slots.contains(&slot.0)).count()
                }
                Answer::Working(from, ids) => inherited.all(|(_, slot, id)| slot < from || ids.contains(id)),
                Answer::Fills(time, slots) => {
                    let day = Time(time.0 - time.0 % DAY_US)..=*time;
                    let mut due = fills.iter().filter(|(_, slot, _)| day.contains(&schedule.close(*slot)));
                    due.all(|(_, slot, _)| slots.contains(&slot.0))
                        && slots.is_sorted_by(|one, next| one < next)
                        && slots.iter().all(|listed| fills.iter().any(|(_, slot, _)| slot.0 == *listed))
                }
            };
            require!(is_true, "{answer:?} is false: it had the fills {fills:?}, and the sums {since:?}");
        }
        Ok(())
    }
}

#[test]
fn every_question_after_every_step_of_a_restore_gets_the_truth_or_not_known() {
    let play = |seed| {
        let (mut venue, traders, mut broken) =
            play_with(seed, Trader::write_loose_limits, Trader::manage_under_questions);
        broken.extend(traders.iter().filter_map(|trader| {
            Some(format!(
                "venue {seed}, trader {}: {}",
                trader.daemon.trader.0,
                trader.check_answers(&mut venue.rig).err()?
            ))
        }));
        let answers = Vec::from_iter(traders.iter().flat_map(|trader| trader.daemon.words.answers.iter().flatten()));
        let kinds = BTreeSet::from_iter(answers.iter().map(|(_, answer)| match answer {
            Answer::NotKnown(what) => (*what).to_owned(),
            known => format!("{:?}", std::mem::discriminant(known)),
        }));
        println!("venue {seed}: {} distinct answers", answers.len());
        broken.extend((kinds.len() < 18).then(|| format!("venue {seed} has only the answers {kinds:?}")));
        broken
    };
    let pool = rayon::ThreadPoolBuilder::new().build().unwrap();
    let broken: Vec<_> =
        pool.install(|| Vec::from_iter(venues("0..2")).into_par_iter().with_max_len(1).flat_map(play).collect());
    assert!(broken.is_empty(), "{broken:#?}");
}
