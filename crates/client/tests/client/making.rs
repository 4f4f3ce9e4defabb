//! A maker's sealed quotes: when they count, and what the maker can check.

use qm_client::{Command, Config, Declined, Feed, Report, Trouble};
use qm_market::{Account, Asset, MakerId, Outcome, Price, Quote, QuoteError, Slot, Status};
use qm_protocol::{MemoryDisk, Message, ToClient};
use qm_sim::world::MachineId;

use crate::rig::{ASK, MAKER, Program, Rig, USUAL, buy, quotes};

fn declined(rig: &Rig, maker: MachineId) -> Vec<Declined> {
    rig.picked(maker, |report| if let Report::Declined(_, why) = report { Some(*why) } else { None })
}

fn mismatches(rig: &Rig, maker: MachineId) -> Vec<u64> {
    rig.picked(maker, |report| if let Report::Mismatch(slot, _) = report { Some(slot.0) } else { None })
}

fn outcomes(rig: &Rig, trader: MachineId) -> Vec<Outcome> {
    rig.answers(trader).into_iter().map(|(_, answer)| answer.outcome).collect()
}

fn quote(rig: &mut Rig, maker: MachineId, slot: u64, quotes: Vec<Quote>) {
    rig.tell(maker, Command::Quotes { maker: MakerId(0), slot: Slot(slot), quotes });
}

const NO_QUOTE: Outcome = Outcome { status: Status::NoQuote, fill: None };

#[test]
fn an_echo_follows_the_news_that_the_packet_has_gone_which_quotes_came_too_late_for() {
    let mut rig = Rig::new();
    let maker = rig.lone_maker();
    rig.run_to(1, -510);
    quote(&mut rig, maker, 1, quotes(1, USUAL));
    rig.tell(maker, Command::Echo);
    rig.run_to(1, -400);
    let heard = rig.picked(maker, |report| match report {
        Report::Sent(Slot(1)) => Some("sent"),
        Report::Declined(_, Declined::TooLate(Slot(1))) => Some("too late"),
        Report::Echo => Some("echo"),
        _ => None,
    });
    assert_eq!(heard, ["sent", "too late", "echo"]);
}

#[test]
fn quotes_last_one_slot_and_can_be_replaced_or_pulled_until_it_is_frozen() {
    let mut rig = Rig::new();
    let (alice, maker) = (rig.alice(Config::default(), None), rig.lone_maker());
    (1..5).for_each(|slot| rig.order(alice, slot, buy(1)));
    rig.run_to(1, -600);
    quote(&mut rig, maker, 1, quotes(1, USUAL + 1));
    rig.run_to(1, -400);
    quote(&mut rig, maker, 1, quotes(1, USUAL));
    quote(&mut rig, maker, 2, vec![Quote::default(); 8]);
    rig.run_to(2, -100);
    rig.program = Program::Silent;
    rig.run_to(4, 400);

    assert_eq!(outcomes(&rig, alice), [Outcome::filled(Price(1020)), NO_QUOTE, Outcome::filled(ASK), NO_QUOTE]);
    assert_eq!(declined(&rig, maker), [Declined::TooLate(Slot(1))]);
    let [quoted, told] = [1, 2].map(|slot| rig.settled(maker)[slot].makers[0].clone());
    let prices = Vec::from_iter(told.cleared.lines.iter().map(|(_, price)| *price));
    assert_eq!(
        (quoted.quotes, told.cleared.slot, prices),
        (Some(quotes(1, USUAL + 1)), Some(Slot(1)), vec![Price(1020)])
    );
}

#[test]
fn a_maker_that_stops_has_no_quotes_from_its_next_packet_on() {
    let mut rig = Rig::new();
    let (alice, maker) = (rig.alice(Config::default(), None), rig.lone_maker());
    (1..4).for_each(|slot| rig.order(alice, slot, buy(1)));
    rig.run_to(2, -600);
    rig.world.kill(maker);
    rig.run_to(3, 400);
    assert_eq!(outcomes(&rig, alice), [Outcome::filled(ASK), NO_QUOTE, NO_QUOTE]);
}

#[test]
fn quotes_out_of_bounds_or_for_a_slot_whose_references_are_unknown_are_declined() {
    let mut rig = Rig::new();
    let maker = rig.lone_maker();
    rig.run_to(1, -900);
    quote(&mut rig, maker, 3, quotes(1, USUAL));
    quote(&mut rig, maker, 2, quotes(1, 8));
    rig.run_for(10);
    let declined = declined(&rig, maker);
    assert!(
        matches!(declined[..], [Declined::Unannounced(Slot(3)), Declined::Quote(QuoteError::Rung { .. })]),
        "{declined:?}"
    );
}

/// The relays must keep a verdict from everybody to do so.
fn keep_references_of_slot_3(rig: &mut Rig) {
    for relay in 0..2 {
        rig.corrupt_relay(relay, |message| {
            let is_for_3 =
                |it: &_| matches!(it, qm_protocol::Bulletin::References(announced) if announced.slot == Slot(3));
            match &message {
                Message::ToClient(ToClient::Certificate(it)) if it.header.bulletins.iter().any(is_for_3) => Vec::new(),
                _ => vec![message],
            }
        });
    }
}

/// No client would send an order for that slot either, so the nodes make one up.
#[test]
fn a_maker_from_whom_the_relays_keep_the_references_quotes_nothing() {
    for (slot, outcome) in [(2, Outcome::filled(ASK)), (3, NO_QUOTE), (4, Outcome::filled(ASK))] {
        let mut rig = Rig::new();
        keep_references_of_slot_3(&mut rig);
        rig.backstage().nodes.conduct.forged = Some((Slot(slot), buy(1)));
        let maker = rig.lone_maker();
        rig.run_to(3, -700);
        quote(&mut rig, maker, 3, quotes(1, USUAL));
        rig.run_to(4, 400);
        assert_eq!(Vec::from_iter(rig.backstage().nodes.served.values().map(|&(_, outcome)| outcome)), [outcome]);
    }
}

#[test]
fn a_trader_from_whom_they_keep_them_holds_its_order_back() {
    let mut rig = Rig::new();
    keep_references_of_slot_3(&mut rig);
    let (alice, _) = (rig.alice(Config::default(), None), rig.lone_maker());
    (2..5).for_each(|slot| rig.order(alice, slot, buy(1)));
    rig.run_to(4, 400);
    assert_eq!(Vec::from_iter(rig.backstage().nodes.served.keys().map(|(_, slot)| slot.0)), [2, 4]);
    assert_eq!(declined(&rig, alice), [Declined::Unannounced(Slot(3))]);
}

/// One with secrets waits for that seal in any case, and its header repeats the references.
#[test]
fn a_late_seal_keeps_no_order_back_from_a_client_without_secrets() {
    let mut rig = Rig::new();
    let alice = rig.alice(Config::default(), None);
    (2..7).for_each(|slot| rig.order(alice, slot, buy(1)));
    rig.run_to(2, 400);
    rig.backstage().nodes.conduct.unsealing = true;
    rig.run_to(5, -10);
    rig.backstage().nodes.conduct.unsealing = false;
    rig.run_to(7, 400);
    assert_eq!(declined(&rig, alice), []);
    assert!(rig.statuses(alice).contains(&(5, qm_market::Status::Filled)));
}

/// The source says 10 for 1,000, at the last moment before a close. A maker that prices from a fair value of its own
/// trades at that value, or not at all.
#[test]
fn a_wrong_reference_costs_a_maker_with_its_own_price_nothing() {
    let mut rig = Rig::new();
    rig.program = Program::Asks(ASK);
    let (alice, maker) = (rig.alice(Config::default(), None), rig.lone_maker());
    (1..8).for_each(|slot| rig.order(alice, slot, buy(10)));
    let source = Feed::new(&rig.venue, rig.keyring.price_source().identity);
    for (slot, reference) in [(1, 10), (4, 1000)] {
        rig.run_to(slot, -50);
        rig.tell(rig.crowd, source.references(Slot(slot), vec![(Asset(0), Price(reference))]));
    }
    rig.run_to(7, 400);

    let seen = rig.picked(maker, |it| if let Report::References(it) = it { it.prices.get(Asset(0)) } else { None });
    assert_eq!(seen[..8], [1000, 1000, 1000, 10, 10, 10, 1000, 1000].map(Price));
    let filled = Outcome::filled(ASK);
    assert_eq!(outcomes(&rig, alice), [filled, filled, NO_QUOTE, NO_QUOTE, NO_QUOTE, filled, filled]);
    assert_eq!(rig.backstage().nodes.balances().makers[0].cash, crate::rig::funds().cash + 40 * u64::from(ASK.0));
}

#[test]
fn a_maker_notices_a_proof_that_used_another_pad() {
    let mut rig = Rig::new();
    let maker = rig.lone_maker();
    rig.run_to(0, 900);
    rig.backstage().nodes.conduct.cheat = Some(MAKER);
    rig.run_to(1, 900);
    assert_eq!((rig.proved(maker), mismatches(&rig, maker)), (vec![0], vec![1]));
}

#[test]
fn a_maker_notices_quotes_that_the_nodes_forged_even_while_it_was_away() {
    let (mut rig, disk) = (Rig::new(), MemoryDisk::default());
    let (maker, account) = (rig.lone_maker(), vec![(MAKER, rig.keyring.maker(0))]);
    rig.start(maker, account.clone(), Config::default(), Some(&disk));
    rig.backstage().nodes.conduct.forged_quotes = vec![Slot(1), Slot(4)];
    rig.run_to(2, 400);
    rig.world.kill(maker);
    rig.run_to(6, 0);
    rig.start(maker, account, Config::default(), Some(&disk));
    rig.run_to(12, 400);
    let foreign = |slot| Trouble::ForeignPacket(Slot(slot), Account::Maker(MakerId(0)));
    assert_eq!((rig.troubles(maker), mismatches(&rig, maker)), (vec![&foreign(1), &foreign(4)], vec![1, 4]));
}

/// It stops the order of slot 2, and the quotes of every packet after it has seen slot 2.
#[derive(Default)]
struct FromSlotTwo(std::sync::OnceLock<()>);

impl qm_client::Veto for FromSlotTwo {
    fn stops_orders(&self, slot: Slot) -> bool {
        slot == Slot(2) && self.0.set(()).is_ok()
    }

    fn stopped_books(&self, books: Vec<qm_market::Book>) -> Vec<qm_market::Book> {
        self.0.get().map_or(Vec::new(), |()| books)
    }
}

#[test]
fn a_veto_takes_an_order_or_quotes_out_of_a_packet_which_goes_all_the_same() {
    let mut rig = Rig::new();
    let (maker, alice) = (rig.lone_maker(), rig.machine());
    let own = vec![(Account::Maker(MakerId(0)), rig.keyring.maker(0))];
    for (machine, accounts) in [(maker, own), (alice, rig.traders(0..1))] {
        let client = rig.client(machine, accounts, Config::default(), None);
        rig.world.start(machine, client.with_veto(std::sync::Arc::new(FromSlotTwo::default())));
    }
    (1..4).for_each(|slot| rig.order(alice, slot, buy(1)));
    rig.run_to(4, 400);

    assert_eq!(outcomes(&rig, alice), [Outcome::filled(ASK), NO_QUOTE]);
    let heard = rig.picked(alice, |report| match report {
        Report::Cancelled(_, Slot(2)) => Some("cancelled"),
        Report::Sent(Slot(2)) => Some("sent"),
        _ => None,
    });
    assert_eq!(heard, ["cancelled", "sent"]);
}
