//! A life learns what was last said for its account, says nothing before that, and shows nobody what it has learnt.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use qm_client::{Author, Command, Config, Declined, Label, LastWord, LastWords, Report, Said, Silence, Trouble};
use qm_market::{Account, Slot, Status, TraderId};
use qm_protocol::{Bulletin, Disk, MemoryDisk, Message, PacketWords, RelayId, Subject, ToClient, ToRelay, is_idle};
use qm_sim::world::MachineId;

use crate::rig::{MAKER, Program, Rig, Tampering, buy};

const ALICE: TraderId = TraderId(0);
const TRADER: Account = Account::Trader(ALICE);

/// One life of a trader or a maker.
struct Life {
    machine: MachineId,
    account: Account,
    /// The first and the last row of each packet.
    sent: Arc<Mutex<BTreeMap<u64, [PacketWords; 2]>>>,
    /// While it is set, its packets get no further than the relays.
    is_dropped: Arc<Mutex<bool>>,
}

fn keeping_words() -> Config {
    Config { keeps_words: true, ..Config::default() }
}

fn on_relay(relay: u16) -> Config {
    Config { relays: vec![RelayId(relay)], ..keeping_words() }
}

fn word(brakes: u32, told_before: u64) -> LastWord {
    LastWord { brakes, told_before: Slot(told_before) }
}

impl Life {
    fn first(rig: &mut Rig, account: Account, config: Config) -> Self {
        let machine = if account == MAKER { rig.lone_maker() } else { rig.machine() };
        Self::start(rig, machine, account, config, &MemoryDisk::default())
    }

    /// It ends this one, and has an empty disk.
    fn next(&self, rig: &mut Rig, config: Config) -> Self {
        Self::start(rig, self.machine, self.account, config, &MemoryDisk::default())
    }

    fn start(rig: &mut Rig, machine: MachineId, account: Account, config: Config, disk: &MemoryDisk) -> Self {
        rig.has_secrets = true;
        rig.reports.remove(&machine);
        let secrets = if account == MAKER { rig.keyring.maker(0) } else { rig.keyring.trader(0) };
        let life = Self { machine, account, sent: Arc::default(), is_dropped: Arc::default() };
        let (sent, is_dropped) = (life.sent.clone(), life.is_dropped.clone());
        let watch = move |message: Message| {
            let (slot, rows) = match &message {
                Message::ToRelay(ToRelay::Packets(packets)) => (packets[0].slot, &packets[0].words[..]),
                Message::ToRelay(ToRelay::Quotes(packets)) => (packets[0].slot, &packets[0].words[..]),
                _ => return vec![message],
            };
            sent.lock().unwrap().insert(slot.0, [rows[0], rows[rows.len() - 1]]);
            Vec::from_iter((!*is_dropped.lock().unwrap()).then_some(message))
        };
        let client = rig.client(machine, vec![(account, secrets)], config, Some(disk));
        rig.world.start(machine, Tampering(client, watch));
        life
    }

    fn drop_packets(&self, is_dropped: bool) {
        *self.is_dropped.lock().unwrap() = is_dropped;
    }

    fn heard<'a>(&self, rig: &'a Rig) -> Vec<&'a LastWords> {
        rig.picked(self.machine, |it| if let Report::LastWords(words) = it { Some(words) } else { None })
    }

    fn finals(&self, rig: &Rig) -> Vec<(Slot, LastWord)> {
        self.heard(rig).into_iter().filter(|it| it.is_final).map(|it| (it.as_of, it.words[0].1)).collect()
    }

    /// Runs until its next final report.
    fn learn(&self, rig: &mut Rig) -> LastWord {
        let earlier = self.finals(rig).len();
        for _ in 0..400 {
            rig.run_for(50);
            if let Some(&(_, word)) = self.finals(rig).get(earlier) {
                return word;
            }
        }
        panic!("it never has its turn");
    }

    fn sealed(&self, rig: &Rig) -> Vec<(u64, u32)> {
        rig.picked(self.machine, |it| match *it {
            Report::WordSealed { slot, brakes, .. } => Some((slot.0, brakes)),
            _ => None,
        })
    }

    /// The slots of its packets that were not idle.
    fn spoke_in(&self) -> Vec<u64> {
        self.sent.lock().unwrap().iter().filter(|(_, [first, _])| !is_idle(*first)).map(|(&slot, _)| slot).collect()
    }

    fn said(&self, rig: &Rig) -> Vec<(u64, Said)> {
        rig.settled(self.machine).iter().flat_map(|it| it.packets.iter().map(|&said| (it.slot.0, said))).collect()
    }
}

#[test]
fn a_life_with_no_disk_learns_the_last_word_from_relays_that_know_only_a_checkpoint() {
    for account in [TRADER, MAKER] {
        let mut rig = Rig::new();
        let first = Life::first(&mut rig, account, keeping_words());
        assert_eq!(first.learn(&mut rig), word(LastWord::NO_BRAKES, 0));
        rig.say(first.machine, 7);
        (account == TRADER).then(|| rig.order(first.machine, 8, buy(1)));
        // A maker quotes two slots ahead.
        rig.run_to(6, 400);
        rig.program = Program::Silent;
        rig.run_to(9, 400);
        rig.say(first.machine, 8);
        rig.run_to(11, 400);
        assert!(first.sealed(&rig).ends_with(&[(8, 7), (9, 7), (10, 8), (11, 8)]));

        rig.world.kill(first.machine);
        rig.run_to(40, 0);
        rig.prune();
        (0..2).for_each(|relay| rig.start_relay(relay, Default::default()));
        let second = first.next(&mut rig, keeping_words());
        assert_eq!(second.learn(&mut rig), word(8, 9));
        rig.run_to(50, 0);
        let cleared = rig.picked(second.machine, |it| if let Report::Cleared(from) = it { Some(from.0) } else { None });
        assert_eq!(second.spoke_in(), Vec::from_iter(cleared[0]..=50), "the word makes a start no longer");
    }
}

#[test]
fn a_life_that_has_not_answered_or_keeps_no_words_leaves_the_brakes_as_they_are() {
    let mut rig = Rig::new();
    let first = Life::first(&mut rig, TRADER, keeping_words());
    first.learn(&mut rig);
    rig.say(first.machine, 7);
    rig.run_to(6, 400);

    let silent = first.next(&mut rig, keeping_words());
    silent.learn(&mut rig);
    let (as_of, _) = silent.finals(&rig)[0];
    rig.tell(silent.machine, Command::Word { account: TRADER, as_of: Slot(as_of.0 - 1), brakes: 99 });
    rig.order(silent.machine, 14, buy(1));
    rig.run_to(15, 400);
    let is_declined = |it: &Report| matches!(it, Report::Declined(TRADER, Declined::Unanswered(Slot(14))));
    assert!(rig.reports[&silent.machine].iter().any(is_declined) && rig.answers(silent.machine).is_empty());
    assert!(silent.sealed(&rig).ends_with(&[(14, 7), (15, 7)]));

    let plain = silent.next(&mut rig, Config::default());
    rig.order(plain.machine, 23, buy(1));
    rig.run_to(25, 400);
    assert!(rig.statuses(plain.machine) == [(23, Status::Filled)] && plain.heard(&rig).is_empty());
    assert_eq!(plain.next(&mut rig, keeping_words()).learn(&mut rig), word(7, 24));
}

#[test]
fn a_word_is_confirmed_and_kept_though_its_slot_is_refused_and_not_while_its_packets_are_lost() {
    let mut rig = Rig::new();
    let first = Life::first(&mut rig, TRADER, keeping_words());
    first.learn(&mut rig);
    rig.run_to(6, 400);
    rig.backstage().nodes.conduct.stall = true;
    rig.say(first.machine, 7);
    rig.run_to(7, 900);
    assert_eq!(first.sealed(&rig).last(), Some(&(7, 7)), "the seal is enough");
    rig.run_to(8, 400);
    first.drop_packets(true);
    rig.say(first.machine, 8);
    rig.run_to(20, 400);
    assert!(rig.backstage().verdict(Slot(7)).unwrap().refusal().is_some());
    assert_eq!(first.sealed(&rig).last(), Some(&(8, 7)));

    let second = first.next(&mut rig, keeping_words());
    rig.run_to(26, 0);
    assert_eq!(second.heard(&rig).last().map(|it| (it.is_final, it.words[0].1)), Some((false, word(7, 0))));
    rig.backstage().nodes.conduct.stall = false;
    assert_eq!(second.learn(&mut rig), word(7, 0));
}

#[test]
fn labels_are_read_back_whole_and_retired_ones_wait_for_cover_and_go_again_until_a_result_has_them() {
    let mut rig = Rig::new();
    let first = Life::first(&mut rig, TRADER, keeping_words());
    first.learn(&mut rig);
    rig.say(first.machine, 7);
    rig.run_to(6, 400);
    let [label, lost, other] = ["a", "b", "c"].map(|name| Label::of(name).with_mark(Label::MARKS - 1));
    rig.tell(first.machine, Command::Order { trader: ALICE, order: buy(1), label, slot: Some(Slot(8)) });
    [lost, other].into_iter().for_each(|label| rig.tell(first.machine, Command::Retire(ALICE, label)));
    first.drop_packets(true);
    rig.run_to(7, 400);
    first.drop_packets(false);
    rig.run_to(13, 400);

    let second = first.next(&mut rig, Config { resume: Some(Slot(6)), ..keeping_words() });
    assert_eq!(second.learn(&mut rig), word(7, 11));
    let retired = second.said(&rig).into_iter().filter_map(|(slot, said)| Some((slot, said.retired?)));
    assert_eq!(Vec::from_iter(retired), [(9, other), (10, lost)]);
    assert_eq!(rig.answers(second.machine)[0].1.label, Some(label));
    assert!(!label.is_short() && label.short() == Label::from_bits(label.bits() % 4096));
}

/// Each of the 96 bits of the differences is as often one as zero, within five standard deviations.
#[track_caller]
fn assert_uniform(pairs: &[(PacketWords, PacketWords)]) {
    let differences = Vec::from_iter(pairs.iter().map(|(one, other)| [0, 1, 2].map(|at| one[at] ^ other[at])));
    assert!(pairs.len() >= 64 && BTreeSet::from_iter(differences.as_flattened()).len() == 3 * pairs.len());
    for (at, bit) in (0..3).flat_map(|at| (0..32).map(move |bit| (at, bit))) {
        let ones = differences.iter().filter(|row| row[at] >> bit & 1 == 1).count();
        assert!((2 * ones).abs_diff(pairs.len()).pow(2) < 25 * pairs.len(), "bit {bit} of word {at}");
    }
}

#[test]
fn rows_differ_uniformly_between_two_lives_with_one_journal_and_from_slot_to_slot() {
    for account in [TRADER, MAKER] {
        let (mut rig, disk) = (Rig::new(), MemoryDisk::default());
        let machines = [if account == MAKER { rig.lone_maker() } else { rig.machine() }, rig.machine()];
        let first = Life::start(&mut rig, machines[0], account, on_relay(0), &disk);
        first.learn(&mut rig);
        rig.say(first.machine, 7);
        rig.run_to(6, 400);
        first.drop_packets(true);
        let second = Life::start(&mut rig, machines[1], account, on_relay(1), &copy(&disk));
        second.learn(&mut rig);
        rig.say(second.machine, 7);
        rig.run_to(80, 400);

        let spoke = [&first, &second].map(Life::spoke_in);
        assert!(spoke[0].last() < spoke[1].first() && spoke[1].len() > 64, "{spoke:?}");
        let rows = |life: &Life| life.sent.lock().unwrap().iter().map(|(&slot, rows)| (slot, rows[1])).collect();
        let [first, second]: [BTreeMap<_, _>; 2] = [&first, &second].map(rows);
        let pairs = |one: &BTreeMap<u64, PacketWords>, other: &BTreeMap<u64, PacketWords>, later| {
            Vec::from_iter(one.iter().filter_map(|(slot, &row)| Some((row, *other.get(&(slot + later))?))))
        };
        [pairs(&first, &second, 0), pairs(&first, &first, 1), pairs(&second, &second, 1)]
            .iter()
            .for_each(|pairs| assert_uniform(pairs));
    }
}

fn copy(disk: &MemoryDisk) -> MemoryDisk {
    let copy = MemoryDisk::default();
    for name in disk.list("").unwrap() {
        copy.write(&name, &disk.read(&name).unwrap().unwrap()).unwrap();
    }
    copy
}

#[test]
fn a_restore_has_the_same_traffic_and_marks_whatever_was_said_after_the_backup_and_whether_or_not_it_holds() {
    let observe = |has_later_order: bool, brakes: u32, answers: bool| {
        let (mut rig, disk) = (Rig::new(), MemoryDisk::default());
        let (machine, config) = (rig.machine(), Config { whole_history: true, ..keeping_words() });
        rig.world.tap();
        let first = Life::start(&mut rig, machine, TRADER, config.clone(), &disk);
        first.learn(&mut rig);
        rig.say(first.machine, 7);
        rig.run_to(6, 400);
        let backup = copy(&disk);
        rig.say(first.machine, brakes);
        if has_later_order {
            rig.order(machine, 8, buy(1));
            rig.tell(machine, Command::Retire(ALICE, Label::of("a")));
        }
        rig.run_to(12, 400);
        let second = Life::start(&mut rig, machine, TRADER, Config { resume: Some(Slot(7)), ..config }, &backup);
        assert_eq!(second.learn(&mut rig), word(brakes, if has_later_order { 9 } else { 0 }));
        answers.then(|| rig.say(second.machine, 9));
        rig.order(machine, 20, buy(1));
        rig.run_to(22, 400);
        assert_eq!(rig.statuses(machine).contains(&(20, Status::Filled)), answers);
        (rig.world.trace().to_vec(), first.spoke_in(), second.spoke_in())
    };
    let plain = observe(false, 7, true);
    for (has_later_order, brakes, answers) in [(true, 7, true), (false, 8, false), (true, 8, false)] {
        assert!(plain == observe(has_later_order, brakes, answers));
    }
}

/// What a relay does with each message that shows a register, given those of the last seal before a newer word.
type Attack = fn(Message, &[Message]) -> Vec<Message>;

#[test]
fn relays_cannot_pass_an_older_word_off_as_the_last_and_one_cannot_hold_a_start_up() {
    let replay: Attack = |_, old| old.to_vec();
    let redate: Attack = |mut message, old| {
        if let (Message::ToClient(ToClient::Openings(new)), Message::ToClient(ToClient::Openings(old))) =
            (&mut message, &old[0])
        {
            (new.root, new.bytes) = (old.root, old.bytes.clone());
        }
        vec![message]
    };
    let graft: Attack = |mut message, old| {
        if let (Message::ToClient(ToClient::Openings(new)), Message::ToClient(ToClient::Openings(old))) =
            (&mut message, &old[0])
        {
            new.bytes.clone_from(&old.bytes);
        }
        vec![message]
    };
    for (attack, corrupt) in [replay, redate, graft].into_iter().flat_map(|attack| [(attack, 1), (attack, 2)]) {
        let mut rig = Rig::new();
        let first = Life::first(&mut rig, TRADER, keeping_words());
        first.learn(&mut rig);
        rig.say(first.machine, 7);
        rig.run_to(6, 400);
        let old = {
            let stage = rig.backstage();
            let seals = |it: &Bulletin| matches!(it, Bulletin::Sealed { .. });
            let block = stage.blocks.iter().rfind(|it| it.certificate.header.bulletins.iter().any(seals)).unwrap();
            let pages = stage.ledger.last_words().pages();
            let path = qm_protocol::Openings::cut(&rig.venue, Slot(6), Subject::Words, &pages, [TRADER]);
            [ToClient::Openings(path), ToClient::Certificate(block.certificate.clone().into())].map(Message::ToClient)
        };
        rig.say(first.machine, 8);
        rig.run_to(7, 400);
        for relay in 0..corrupt {
            let old = old.clone();
            rig.corrupt_relay(relay, move |message| match &message {
                Message::ToClient(ToClient::Openings(it)) if it.subject == Subject::Words => attack(message, &old),
                _ => vec![message],
            });
        }
        let second = first.next(&mut rig, keeping_words());
        rig.run_to(20, 400);
        let finals = Vec::from_iter(second.finals(&rig).into_iter().map(|(_, word)| word.brakes));
        assert_eq!(finals, if corrupt == 1 { vec![8] } else { vec![] });
        assert_eq!(second.spoke_in().is_empty(), corrupt == 2);
        assert!(second.heard(&rig).iter().all(|it| it.words[0].1.brakes == 8 || it.as_of == Slot(6)));
    }
}

/// Slot 15 holds the first life's packet, and slot 16 the standby's. Each sends for the next slot before it hears of the other's.
#[test]
fn a_life_that_returns_reads_its_standbys_very_last_word_before_it_says_anything() {
    for account in [TRADER, MAKER] {
        let (mut rig, muted) = (Rig::new(), Arc::new(Mutex::new(None)));
        for (relay, muted) in [(0, muted.clone()), (1, muted.clone())] {
            rig.corrupt_relay(relay, move |message| {
                let is_kept_back = matches!(message, Message::ToClient(_)) && *muted.lock().unwrap() == Some(relay);
                Vec::from_iter((!is_kept_back).then_some(message))
            });
        }
        let first = Life::first(&mut rig, account, on_relay(0));
        first.learn(&mut rig);
        rig.say(first.machine, 7);
        rig.run_to(6, 400);
        first.drop_packets(true);
        let machine = rig.machine();
        let standby = Life::start(&mut rig, machine, account, on_relay(1), &MemoryDisk::default());
        assert_eq!(standby.learn(&mut rig).brakes, 7);
        rig.say(standby.machine, 8);
        rig.run_to(14, 400);
        rig.say(first.machine, 99);
        rig.say(standby.machine, 9);
        for (slot, is_the_standbys, mute) in [(15, false, Some(1)), (16, true, Some(1)), (17, false, Some(0))] {
            first.drop_packets(is_the_standbys);
            standby.drop_packets(!is_the_standbys);
            *muted.lock().unwrap() = mute;
            rig.run_to(slot, -10);
        }
        *muted.lock().unwrap() = None;
        rig.run_to(26, 400);
        assert_eq!(standby.sealed(&rig).last(), Some(&(16, 9)));
        assert_eq!(first.finals(&rig).last().unwrap().1.brakes, 9);
        assert!(first.sealed(&rig).iter().all(|&(slot, brakes)| brakes == if slot < 7 { 7 } else { 9 }));
        assert_eq!(first.sealed(&rig).last(), Some(&(26, 9)));
        assert!(first.spoke_in().iter().all(|slot| !standby.spoke_in().contains(slot)));
    }
}

#[test]
fn an_order_from_a_copy_of_the_journal_is_an_alarm_unless_a_standby_was_declared_and_a_strangers_always_is() {
    for (has_standby, is_copy) in [(false, true), (true, true), (true, false)] {
        let (mut rig, disk) = (Rig::new(), MemoryDisk::default());
        let machines = [rig.machine(), rig.machine()];
        let first = Life::start(&mut rig, machines[0], TRADER, Config { has_standby, ..on_relay(0) }, &disk);
        rig.run_to(6, 400);
        first.drop_packets(true);
        let disk = if is_copy { copy(&disk) } else { MemoryDisk::default() };
        let second = Life::start(&mut rig, machines[1], TRADER, on_relay(1), &disk);
        second.learn(&mut rig);
        rig.say(second.machine, 8);
        rig.order(second.machine, 15, buy(1));
        rig.run_to(17, 400);
        let by = if is_copy { Author::ThisJournal } else { Author::Stranger };
        assert!(first.said(&rig).contains(&(15, Said { account: TRADER, by, word: Some(word(8, 16)), retired: None })));
        assert!(first.said(&rig).iter().all(|(slot, said)| (said.by == Author::ThisLife) == (*slot <= 6)));
        let is_quiet = has_standby && is_copy;
        assert_eq!(rig.troubles(first.machine).contains(&&Trouble::ForeignPacket(Slot(15), TRADER)), !is_quiet);
        assert_eq!(rig.proved(first.machine).contains(&15), is_quiet);
    }
}

#[test]
fn a_life_that_has_left_costs_its_standby_no_slot_and_reads_its_word_when_it_is_back() {
    let mut rig = Rig::new();
    let first = Life::first(&mut rig, TRADER, keeping_words());
    first.learn(&mut rig);
    rig.run_to(6, 400);
    rig.tell(first.machine, Command::Leave(true));
    let machine = rig.machine();
    let standby = Life::start(&mut rig, machine, TRADER, keeping_words(), &MemoryDisk::default());
    standby.learn(&mut rig);
    rig.say(standby.machine, 8);
    rig.run_to(20, 400);
    assert!(standby.sealed(&rig).iter().map(|it| it.0).eq(standby.spoke_in()[0]..=20));
    assert!(rig.reports[&first.machine].iter().any(|it| matches!(it, Report::Silent(Silence::Left))));
    assert_eq!(first.sent.lock().unwrap().keys().last(), Some(&6));

    rig.world.kill(machine);
    rig.tell(first.machine, Command::Leave(false));
    assert_eq!(first.learn(&mut rig), word(8, 0));
}
