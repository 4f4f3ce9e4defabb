//! Four validators on the deterministic runtime, with cores that only keep count.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::SystemTime;

use commonware_runtime::deterministic::{self, Context};
use commonware_runtime::{Blob, Handle, Listener, Runner as _, Sink, Stream, Supervisor, WriteOptions};
use commonware_storage::archive::{Archive as _, Identifier};
use commonware_utils::sync::Mutex;
use futures::StreamExt;
use qm_protocol::ordering::{Reply, Request, Witnesses};

use super::blocks::KEPT_BLOCKS;
use super::*;

mod aside;
mod hostility;
mod recovery;

const SECOND: Duration = Duration::from_secs(1);

/// What the cores have seen, across all their lives.
#[derive(Default)]
struct Record {
    /// Each height's block, who was given it, and when the first was.
    chain: BTreeMap<u64, (u64, BTreeSet<usize>, SystemTime)>,
    /// The highest block that a quorum was given, or any after it.
    certified: u64,
    /// How often each was asked to propose or vet.
    asked: [u64; 4],
    /// The last block that each was given.
    given: [u64; 4],
    proposals: u64,
    /// Who has been told of its vote to finalise, by height, view and block.
    finalising: BTreeMap<(u64, u64, u64), BTreeSet<usize>>,
    /// Whose proposals the others find unsound.
    distrusted: Option<usize>,
    /// The last header that validator 0 signs, if it is hostile.
    signs_up_to: Option<u64>,
    /// The last block that validator 3's core stores, if it gets no further.
    stores_up_to: Option<u64>,
    /// How much longer each core takes to propose or vet.
    slowness: [Duration; 4],
}

impl Record {
    /// A hostile validator does not wait for certificates.
    fn stored_at(&self, index: usize) -> u64 {
        match (index, self.signs_up_to, self.stores_up_to) {
            (0, Some(_), _) => self.certified.max(self.given[0]),
            (3, _, Some(last)) => last,
            _ => self.certified,
        }
    }
}

struct Venue {
    context: Context,
    record: Arc<Mutex<Record>>,
    running: [Option<Handle<Stopped>>; 4],
    /// A second validator 0, which ends with the first.
    twin: Option<Handle<Stopped>>,
    cut: [Arc<AtomicBool>; 4],
    /// Unless it is zero, validator 2 is cut off when it has sent and received so many more messages.
    fuse: Arc<AtomicU64>,
    boots: u8,
    /// Those that are booted from now on are told to recover.
    recover: bool,
    /// Their operators vouch for their disks.
    vouched: bool,
    /// What their cores say of the nodes.
    nodes: Witnesses,
    /// If it is set, those that are booted are called through a proxy, which holds all back for so many milliseconds.
    delay_ms: Option<Arc<AtomicU64>>,
    /// The host at which one validator looks for another, if that is not the usual one.
    routes: BTreeMap<(usize, usize), &'static str>,
    desks: [Option<Desk<u64>>; 4],
}

impl Venue {
    fn start(context: Context, record: Arc<Mutex<Record>>, members: &[usize]) -> Self {
        let mut venue = Self {
            context,
            record,
            running: Default::default(),
            twin: None,
            cut: Default::default(),
            fuse: Arc::default(),
            boots: 0,
            recover: false,
            vouched: false,
            nodes: Witnesses::Unopposed,
            delay_ms: None,
            routes: BTreeMap::new(),
            desks: Default::default(),
        };
        members.iter().for_each(|&index| venue.boot(index, "first"));
        venue
    }

    fn boot(&mut self, index: usize, disk: &str) {
        self.boot_with(index, disk, false);
    }

    fn boot_with(&mut self, index: usize, disk: &str, damaged: bool) {
        let config = Config { damaged, ..self.place(index, &format!("host{index}"), disk) };
        self.running[index] = Some(self.launch(index, config));
    }

    /// Gives a new life of a validator its address.
    fn place(&mut self, index: usize, host: &str, disk: &str) -> Config {
        let key = |index: usize| Secrets::from_seed(&[index as u8; 32]);
        let (cut, fuse) = (self.cut[index].clone(), self.fuse.clone());
        let burns_out =
            move || fuse.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |it| it.checked_sub(1)) == Ok(1);
        // This runtime never frees a port, so each life has a new address behind the same name.
        self.boots += 1;
        let ip = Ipv4Addr::new(10, 0, 0, self.boots);
        let front = Ipv4Addr::new(10, 0, self.delay_ms.is_some().into(), self.boots);
        if let Some(delay_ms) = self.delay_ms.clone() {
            self.context.child("proxy").spawn(move |context| proxy(context, front, ip, delay_ms));
        }
        self.context.resolver_register(host, Some(vec![front.into()]));
        let host_of = |other| self.routes.get(&(index, other)).map_or(format!("host{other}"), |&host| host.into());
        Config {
            venue: Digest([7; 32]),
            secrets: key(index),
            validators: (0..4).map(|other| (key(other).identity.public(), host_of(other), 9000)).collect(),
            listen: (ip, 9000).into(),
            partition: format!("{disk}{index}"),
            damaged: false,
            founding: disk == "first",
            vouched: self.vouched,
            recover: self.recover,
            cut_off: Arc::new(move || cut.fetch_or(index == 2 && burns_out(), Ordering::Relaxed)),
            meter: qm_net::Meter::default(),
        }
    }

    fn launch(&mut self, index: usize, config: Config) -> Handle<Stopped> {
        let record = self.record.clone();
        let life = self.context.child("validator").with_attribute("index", index);
        let (requests, inbox) = futures::channel::mpsc::unbounded();
        let desk = Desk::new(move |request| drop(requests.unbounded_send(request)));
        desk.note_witnesses(self.nodes);
        self.desks[index] = Some(desk.clone());
        life.spawn(move |context| async move {
            let core = desk.clone();
            context.child("core").spawn(move |context| count_blocks(context, index, record, core, inbox));
            run(context.child("consensus"), config, desk, Box::new(|| Ok(()))).await
        })
    }

    fn standing(&self, index: usize) -> Standing {
        self.desks[index].as_ref().unwrap().standing()
    }

    async fn kill(&mut self, index: usize) {
        let task = self.running[index].take().unwrap();
        self.twin.take_if(|_| index == 0).iter().for_each(Handle::abort);
        task.abort();
        let _ = task.await;
        self.context.sleep(Duration::from_millis(10)).await;
    }

    /// How many blocks were certified in the next `span`.
    async fn blocks_in(&self, span: Duration) -> u64 {
        let before = self.record.lock().certified;
        self.context.sleep(span).await;
        self.record.lock().certified - before
    }

    async fn assert_takes_part(&self, index: usize) {
        let asked = self.record.lock().asked[index];
        assert!(self.blocks_in(SECOND).await >= 10);
        let record = self.record.lock();
        assert!(record.asked[index] >= asked + 10);
        assert!(record.given[index] + 2 >= record.certified);
    }
}

async fn proxy(context: Context, front: Ipv4Addr, behind: Ipv4Addr, delay_ms: Arc<AtomicU64>) {
    let mut listener = context.bind((front, 9000).into()).await.unwrap();
    while let Ok((_, to_caller, from_caller)) = listener.accept().await {
        let Ok((to_called, from_called)) = context.dial((behind, 9000).into()).await else { continue };
        for (mut from, mut to) in [(from_caller, to_called), (from_called, to_caller)] {
            let (delay_ms, (send, mut under_way)) = (delay_ms.clone(), futures::channel::mpsc::unbounded());
            context.child("take").spawn(move |context| async move {
                while let Ok(bytes) = from.recv(from.peek(usize::MAX).len().max(1)).await {
                    let due = context.current() + Duration::from_millis(delay_ms.load(Ordering::Relaxed));
                    let _ = send.unbounded_send((due, bytes));
                }
            });
            context.child("give").spawn(move |context| async move {
                while let Some((due, bytes)) = under_way.next().await {
                    context.sleep_until(due).await;
                    let _ = to.send(bytes).await;
                }
            });
        }
    }
}

/// A core that proposes a new number after 50 ms, and learns of certified blocks as the real one does, from its peers.
async fn count_blocks(
    context: Context,
    index: usize,
    record: Arc<Mutex<Record>>,
    desk: Desk<u64>,
    mut inbox: futures::channel::mpsc::UnboundedReceiver<Request<u64>>,
) {
    context.child("store").spawn({
        let (record, desk) = (record.clone(), desk.clone());
        move |context| async move {
            loop {
                let stored = record.lock().stored_at(index);
                desk.reply(Reply::Stored(stored));
                context.sleep(Duration::from_millis(400)).await;
            }
        }
    });
    while let Some(request) = inbox.next().await {
        let mut record = record.lock();
        match request {
            Request::Propose { ticket, .. } => {
                record.asked[index] += 1;
                record.proposals += 1;
                let (block, desk) = (Arc::new(record.proposals * 4 + index as u64), desk.clone());
                let slowness = record.slowness[index];
                context.child("pace").spawn(move |context| async move {
                    context.sleep(Duration::from_millis(50) + slowness).await;
                    desk.reply(Reply::Proposed { ticket, block });
                });
            }
            Request::Vet { ticket, block } => {
                record.asked[index] += 1;
                let reply = Reply::Vetted { ticket, sound: record.distrusted != Some(*block as usize % 4) };
                let (slowness, desk) = (record.slowness[index], desk.clone());
                if slowness.is_zero() {
                    desk.reply(reply);
                } else {
                    context
                        .child("slow")
                        .spawn(move |context| context.sleep(slowness).map(move |()| desk.reply(reply)));
                }
            }
            Request::Allow(_) => {}
            Request::Finalising { view, height, block } => {
                record.finalising.entry((height, view, *block)).or_default().insert(index);
            }
            Request::Final { height, block } => {
                let votes = record.finalising.range((height, 0, 0)..(height + 1, 0, 0));
                for (&(.., pledged), _) in votes.filter(|(_, voters)| voters.len() >= 3) {
                    assert_eq!(pledged, *block, "a quorum pledged another block at height {height}");
                }
                let signs_up_to = record.signs_up_to;
                let (first, given, _) = record.chain.entry(height).or_insert((*block, [].into(), context.current()));
                assert_eq!(*first, *block, "two blocks are final at height {height}");
                if index != 0 || signs_up_to.is_none_or(|last| height <= last) {
                    given.insert(index);
                }
                if given.len() >= 3 {
                    record.certified = record.certified.max(height);
                }
                record.given[index] = height;
            }
        }
    }
}

fn runner(seed: u64) -> deterministic::Runner {
    let config = deterministic::Config::new().with_seed(seed).with_cycle(Duration::from_micros(100));
    deterministic::Runner::new(config.with_timeout(Some(600 * SECOND)))
}

/// Runs `test` on four validators that have been running for a while.
fn with_venue<F: Future<Output = ()>>(test: impl Fn(Venue) -> F) {
    runner(1).start(|context| async {
        let venue = Venue::start(context, Arc::default(), &[0, 1, 2, 3]);
        assert!(venue.blocks_in(3 * SECOND).await >= 20);
        test(venue).await;
    });
}

#[test]
fn a_quorum_is_told_of_its_votes_to_finalise_nearly_every_block() {
    with_venue(|venue| async move {
        let record = venue.record.lock();
        let pledged = record.finalising.values().filter(|voters| voters.len() >= 3).count();
        assert!(10 * pledged >= 9 * record.chain.len(), "{pledged} of {}", record.chain.len());
    });
}

#[test]
fn a_dead_leader_is_soon_skipped() {
    with_venue(|mut venue| async move {
        let healthy = venue.blocks_in(2 * SECOND).await;
        venue.kill(2).await;
        assert!(venue.blocks_in(3 * SECOND / 2).await >= 10);
        assert!(venue.blocks_in(2 * SECOND).await >= healthy * 9 / 10);
        let times: Vec<_> = venue.record.lock().chain.values().map(|(.., time)| *time).collect();
        let longest = times.windows(2).map(|pair| pair[1].duration_since(pair[0]).unwrap()).max().unwrap();
        assert!(longest < LEADER_TIMEOUT + Duration::from_millis(100), "{longest:?}");
    });
}

#[test]
fn a_block_that_the_others_find_unsound_is_never_final() {
    with_venue(|venue| async move {
        venue.record.lock().distrusted = Some(1);
        venue.blocks_in(SECOND / 2).await;
        let from = venue.record.lock().certified + 1;
        assert!(venue.blocks_in(2 * SECOND).await >= 20);
        assert!(venue.record.lock().chain.range(from..).all(|(_, (block, ..))| block % 4 != 1));
    });
}

#[test]
fn a_validator_rejoins_with_its_own_disk_an_empty_one_or_an_old_one() {
    with_venue(|mut venue| async move {
        for disk in ["first", "empty", "first"] {
            venue.kill(3).await;
            venue.blocks_in(2 * SECOND).await;
            venue.boot(3, disk);
            venue.blocks_in(2 * SECOND).await;
            venue.assert_takes_part(3).await;
        }
    });
}

#[test]
fn a_validator_that_is_needed_goes_on_from_its_journal() {
    with_venue(|mut venue| async move {
        venue.kill(0).await;
        venue.blocks_in(2 * SECOND).await;
        venue.kill(3).await;
        venue.blocks_in(SECOND).await;
        venue.boot(3, "first");
        venue.blocks_in(3 * SECOND).await;
        venue.assert_takes_part(3).await;

        // This one is far behind, but its peers have seen no vote that its journal lacks.
        venue.kill(1).await;
        venue.boot(0, "first");
        venue.blocks_in(6 * SECOND).await;
        venue.assert_takes_part(0).await;
    });
}

#[test]
fn a_validator_that_has_forgotten_an_open_vote_does_not_vote_even_if_it_is_needed() {
    for disk in ["empty", "first"] {
        with_venue(|mut venue| async move {
            venue.kill(3).await;
            venue.boot(3, "second");
            venue.blocks_in(3 * SECOND).await;
            // With two of the others gone it votes in a view that cannot end. Then it loses that disk.
            venue.kill(0).await;
            venue.kill(1).await;
            venue.blocks_in(2 * SECOND).await;
            venue.kill(3).await;
            venue.boot(1, "first");
            venue.boot(3, disk);
            let asked = venue.record.lock().asked[3];
            venue.blocks_in(SECOND).await;
            assert_eq!(venue.blocks_in(8 * SECOND).await, 0);
            assert_eq!(venue.record.lock().asked[3], asked);

            venue.boot(0, "first");
            venue.blocks_in(5 * SECOND).await;
            venue.assert_takes_part(3).await;
        });
    }
}

#[test]
fn nothing_final_is_lost_when_all_lose_power() {
    for seed in 0..4 {
        let record = Arc::<Mutex<Record>>::default();
        let mut power = runner(seed);
        for life in 0..4 {
            let record = record.clone();
            let ((), disks) = power.start_and_recover(|context| async move {
                let venue = Venue::start(context, record, &[0, 1, 2, 3]);
                // The cut comes at a different moment of a view each time.
                assert!(venue.blocks_in(4 * SECOND + Duration::from_millis(13 * (4 * seed + life))).await >= 10);
            });
            power = disks.into();
        }
        let record = record.lock();
        assert!(record.chain.keys().copied().eq(1..=record.chain.len() as u64));
    }
}

/// In the worst case only the two that lose their disks saw the last block become final. `count_blocks` checks that no
/// height ever gets a second block.
#[test]
fn two_lost_disks_lose_no_final_block_once_all_four_are_told_to_recover() {
    for seed in 0..12 {
        runner(seed).start(|context| async move {
            let mut venue = Venue::start(context, Arc::default(), &[0, 1, 2, 3]);
            assert!(venue.blocks_in(3 * SECOND + Duration::from_millis(13 * seed)).await >= 20);
            if seed % 2 == 0 {
                venue.cut[3].store(true, Ordering::Relaxed);
                venue.blocks_in(SECOND).await;
                // Validator 2 is cut off after one message, then after two, until that falls just after its vote.
                for messages in (1..40).cycle() {
                    venue.fuse.store(messages, Ordering::Relaxed);
                    venue.blocks_in(SECOND / 2).await;
                    if venue.record.lock().chain.values().next_back().is_some_and(|(_, given, _)| !given.contains(&2)) {
                        break;
                    }
                    venue.cut[2].store(false, Ordering::Relaxed);
                    venue.blocks_in(SECOND).await;
                }
            }
            for index in 0..4 {
                venue.kill(index).await;
                venue.cut[index].store(false, Ordering::Relaxed);
            }
            let disks = ["empty", "empty", "first", "first"];
            (0..4).for_each(|index| venue.boot(index, disks[index]));
            venue.blocks_in(4 * SECOND).await;
            assert_eq!(venue.blocks_in(4 * SECOND).await, 0);

            venue.recover = true;
            for (index, disk) in disks.into_iter().enumerate() {
                assert_eq!(venue.blocks_in(SECOND).await, 0, "it went on without validator {index}");
                venue.kill(index).await;
                venue.boot(index, disk);
            }
            venue.blocks_in(3 * SECOND).await;
            // A validator on which the setting was left rejoins like any other.
            venue.kill(2).await;
            venue.boot(2, "first");
            venue.blocks_in(3 * SECOND).await;
            for index in 0..4 {
                venue.assert_takes_part(index).await;
            }
        });
    }
}

#[test]
fn three_lost_disks_are_not_recovered_from() {
    with_venue(|mut venue| async move {
        for index in 0..4 {
            venue.kill(index).await;
        }
        venue.recover = true;
        let asked = venue.record.lock().asked;
        (0..4).for_each(|index| venue.boot(index, if index == 0 { "first" } else { "empty" }));
        venue.blocks_in(10 * SECOND).await;
        assert_eq!(venue.record.lock().asked, asked);
    });
}

#[test]
fn old_blocks_are_pruned_and_a_validator_that_was_cut_off_skips_them() {
    with_venue(|mut venue| async move {
        venue.cut[3].store(true, Ordering::Relaxed);
        while venue.record.lock().certified < KEPT_BLOCKS + 3 * storage::ITEMS_PER_SECTION.get() {
            assert!(venue.blocks_in(2 * SECOND).await > 0);
        }
        let sections = venue.context.scan("first0-blocks-value").await.unwrap().len() as u64;
        assert!(sections <= KEPT_BLOCKS / storage::ITEMS_PER_SECTION.get() + 2, "{sections}");
        assert!(venue.context.scan("first0-votes").await.unwrap().len() < 32);

        venue.cut[3].store(false, Ordering::Relaxed);
        venue.blocks_in(3 * SECOND).await;
        venue.kill(0).await;
        venue.blocks_in(2 * SECOND).await;
        venue.assert_takes_part(3).await;
    });
}

#[test]
fn a_damaged_disk_is_thrown_away_once_the_others_have_moved_on() {
    with_venue(|mut venue| async move {
        venue.kill(3).await;
        for partition in ["first3-votes", "first3-blocks-value", "first3-marshal-application-metadata"] {
            for name in venue.context.scan(partition).await.unwrap() {
                let (blob, length) = venue.context.open(partition, &name).await.unwrap();
                blob.write_at(0, vec![0xa5; length as usize], WriteOptions::default()).await.unwrap();
                blob.sync().await.unwrap();
            }
        }
        venue.boot_with(3, "first", true);
        venue.blocks_in(2 * SECOND).await;
        venue.assert_takes_part(3).await;
    });
}

#[test]
fn a_wipe_leaves_nothing() {
    runner(1).start(|context| async move {
        let empty = context.storage_audit();
        let mut venue = Venue { vouched: true, ..Venue::start(context, Arc::default(), &[]) };
        (0..3).for_each(|index| venue.boot(index, "first"));
        assert!(venue.blocks_in(4 * SECOND).await > 0);
        for index in 0..3 {
            venue.kill(index).await;
            Partitions::new(&format!("first{index}")).wipe(&venue.context).await.unwrap();
        }
        assert_eq!(venue.context.storage_audit(), empty);
    });
}

#[test]
fn a_disk_that_takes_no_more_writes_is_reported() {
    let config = deterministic::Config::new().with_catch_panics(true).with_timeout(Some(60 * SECOND));
    deterministic::Runner::new(config).start(|context| async move {
        let mut venue = Venue::start(context, Arc::default(), &[0, 1, 2, 3]);
        assert!(venue.blocks_in(3 * SECOND).await > 0);
        venue.context.storage_fault_config().write().sync_rate = Some(commonware_utils::probability!(1.0));
        let (stopped, ..) = select_all(venue.running.iter_mut().flatten()).await;
        assert!(matches!(stopped, Ok(Stopped::Storage(_))), "{stopped:?}");
    });
}

#[test]
fn a_disk_that_takes_no_more_writes_is_not_reported_as_a_panic() {
    let mut test = std::process::Command::new(std::env::current_exe().unwrap());
    let output = test.args(["--exact", "tests::a_disk_that_takes_no_more_writes_is_reported", "--nocapture"]);
    let output = output.output().unwrap();
    let [said, errors] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(said.contains("1 passed") && !errors.contains("panicked"), "{said}{errors}");
}

/// Validator 0 is hostile, and validator 3 is restarted with its own, whole disk. Meanwhile validator 0 votes for `run`
/// blocks without voting to finalise any, so that none of them has a finalization of its own. It lets the last become
/// final, and signs all but the last few headers. Once validator 3 is back it falls silent for good.
async fn restart_beside_a_hostile_validator(mut venue: Venue, run: u64) {
    make_a_run_without_finalizations(&mut venue, run).await;
    venue.boot(3, "first");
    venue.blocks_in(SECOND).await;
    venue.kill(0).await;
    venue.blocks_in(20 * SECOND).await;
    let blocks = venue.blocks_in(20 * SECOND).await;
    // Nor does it help to restart the three.
    venue.vouched = true;
    for index in 1..4 {
        venue.kill(index).await;
        venue.boot(index, "first");
    }
    venue.blocks_in(20 * SECOND).await;
    let later = venue.blocks_in(20 * SECOND).await;
    assert!(blocks > 0 && later > 0, "three honest validators made {blocks} blocks, and {later} after a restart");
}

async fn make_a_run_without_finalizations(venue: &mut Venue, run: u64) {
    venue.kill(0).await;
    let disk = format!("hostile{run}-");
    venue.boot(0, &disk);
    while venue.record.lock().certified < KEPT_BLOCKS + 2 * storage::ITEMS_PER_SECTION.get() {
        assert!(venue.blocks_in(2 * SECOND).await > 0);
    }
    venue.kill(3).await;
    hostile::withhold_finalizations(&format!("{disk}0"), true);
    venue.blocks_in(SECOND / 10).await;
    let last_final = venue.record.lock().certified;
    let proposals = venue.record.lock().proposals;
    venue.record.lock().signs_up_to = Some(last_final + run);
    while venue.record.lock().proposals < proposals + run + 4 {
        assert_eq!(venue.blocks_in(SECOND / 20).await, 0);
    }
    hostile::withhold_finalizations(&format!("{disk}0"), false);
    // The cores store 256 blocks at a time.
    assert_eq!(venue.blocks_in(SECOND / 2 * (1 + run as u32 / 256)).await, run);
}

#[test]
fn a_validator_restarts_beside_a_hostile_one_that_keeps_back_a_few_finalizations() {
    with_venue(|venue| restart_beside_a_hostile_validator(venue, 20));
}

#[test]
fn a_validator_restarts_beside_a_hostile_one_that_keeps_back_forty_finalizations() {
    with_venue(|venue| restart_beside_a_hostile_validator(venue, 40));
}

#[test]
fn a_validator_restarts_beside_a_hostile_one_that_keeps_back_more_finalizations_than_blocks_are_kept() {
    with_venue(|venue| restart_beside_a_hostile_validator(venue, KEPT_BLOCKS + 2 * storage::ITEMS_PER_SECTION.get()));
}

/// It is given the end of the run out of turn. The core would sign it, and a power cut would then take it off the disk.
#[test]
fn a_validator_that_catches_up_is_given_no_block_that_is_not_on_its_disk() {
    with_venue(|mut venue| async move {
        make_a_run_without_finalizations(&mut venue, 10).await;
        let given = venue.record.lock().given[3];
        hostile::withhold("unsynced3", hostile::Withheld::Syncs);
        venue.boot(3, "unsynced");
        venue.blocks_in(3 * SECOND).await;
        assert_eq!(venue.record.lock().given[3], given);
    });
}

/// It has signed for blocks that its core has not stored, so they are only in consensus's files.
#[test]
fn a_validator_that_restarts_beside_a_moving_ledger_keeps_the_blocks_that_it_signed() {
    with_venue(|mut venue| async move {
        let stored = venue.record.lock().certified;
        venue.record.lock().stores_up_to = Some(stored);
        assert!(venue.blocks_in(SECOND / 4).await > 0);
        venue.kill(3).await;
        let signed = venue.record.lock().given[3];
        let has_block = async |context: &Context| {
            let partitions = Partitions::new("first3");
            let blocks = partitions.archive::<_, Entry<u64>>(context.child("reader"), "blocks", ()).await.unwrap();
            blocks.get(Identifier::Index(signed)).await.unwrap().is_some()
        };
        assert!(signed > stored && has_block(&venue.context).await);
        // The others prune them meanwhile. Otherwise it would fetch them again within moments.
        while venue.record.lock().certified < KEPT_BLOCKS + 3 * storage::ITEMS_PER_SECTION.get() {
            assert!(venue.blocks_in(2 * SECOND).await > 0);
        }
        venue.boot(3, "first");
        venue.blocks_in(3 * SECOND).await;
        venue.kill(3).await;
        assert!(has_block(&venue.context).await, "the blocks that it signed are not on its disk");
    });
}

#[test]
fn timeouts_grow_until_blocks_are_final_over_slow_links_and_shrink_again() {
    runner(1).start(|context| async move {
        let (mut venue, delay_ms) = (Venue::start(context, Arc::default(), &[]), Arc::<AtomicU64>::default());
        venue.delay_ms = Some(delay_ms.clone());
        (0..4).for_each(|index| venue.boot(index, "first"));
        assert!(venue.blocks_in(3 * SECOND).await >= 20);
        for (each_way_ms, blocks) in [(200, 30), (1000, 6)] {
            delay_ms.store(each_way_ms, Ordering::Relaxed);
            venue.blocks_in(15 * SECOND).await;
            let made = venue.blocks_in(20 * SECOND).await;
            assert!(made >= blocks, "{made} blocks with {each_way_ms} ms each way");
            assert!(venue.standing(0).slowdown > 1);
        }

        // One comes back over such links, with an empty disk, and is then needed.
        venue.kill(3).await;
        venue.boot(3, "empty");
        venue.blocks_in(60 * SECOND).await;
        venue.kill(0).await;
        venue.blocks_in(30 * SECOND).await;
        assert!(venue.blocks_in(30 * SECOND).await >= 6);

        delay_ms.store(0, Ordering::Relaxed);
        venue.blocks_in(10 * SECOND).await;
        assert!((1..4).all(|index| venue.standing(index).slowdown == 1));
        venue.assert_takes_part(3).await;
    });
}

#[test]
fn timeouts_do_not_keep_growing_in_an_outage() {
    with_venue(|mut venue| async move {
        venue.kill(0).await;
        venue.blocks_in(2 * SECOND).await;
        venue.kill(1).await;
        venue.blocks_in(20 * SECOND).await;
        // It may begin just after the dead leader's turn.
        assert!([2, 3].iter().all(|&index| venue.standing(index).slowdown <= 2));

        venue.boot(1, "first");
        venue.blocks_in(5 * SECOND).await;
        assert!((1..4).all(|index| venue.standing(index).slowdown == 1));
        venue.assert_takes_part(1).await;
    });
}

#[test]
fn timeouts_do_not_grow_in_an_outage_that_comes_all_at_once() {
    with_venue(|venue| async move {
        venue.cut[..2].iter().for_each(|cut| cut.store(true, Ordering::Relaxed));
        venue.blocks_in(20 * SECOND).await;
        assert!((0..4).all(|index| venue.standing(index).slowdown == 1));
    });
}

#[test]
fn validators_with_empty_disks_never_found_the_chain_again() {
    with_venue(|mut venue| async move {
        for index in 0..4 {
            venue.kill(index).await;
        }
        let asked = venue.record.lock().asked;
        venue.vouched = true;
        (0..3).for_each(|index| venue.boot(index, "empty"));
        venue.blocks_in(10 * SECOND).await;
        assert_eq!(venue.record.lock().asked, asked);

        for index in 0..3 {
            venue.kill(index).await;
            venue.boot(index, "first");
        }
        venue.blocks_in(5 * SECOND).await;
        venue.assert_takes_part(0).await;
    });
}

/// To these three it looks just like a power cut after which the fourth stays down. The nodes know no better.
#[test]
fn a_quorum_with_old_disks_waits_though_nobody_who_knows_better_is_up() {
    assert_old_disks_wait(false, Witnesses::Unopposed);
}

/// Fewer than five nodes answer, or else one of them has a later block.
#[test]
fn a_quorum_with_old_disks_waits_though_its_operators_vouch_for_backups() {
    assert_old_disks_wait(true, Witnesses::Wanting);
}

/// A known issue. Nothing that they can read or hear contradicts that word.
#[test]
#[should_panic(expected = "a quorum went on from old disks")]
fn a_quorum_with_old_disks_waits_though_it_is_vouched_for_and_five_nodes_know_no_better() {
    assert_old_disks_wait(true, Witnesses::Unopposed);
}

#[test]
fn validators_that_restart_while_one_is_down_need_no_word_if_the_nodes_bear_their_disks_out() {
    for restarted in [1..3, 0..3] {
        with_venue(|mut venue| {
            let restarted = restarted.clone();
            async move {
                venue.kill(3).await;
                venue.nodes = Witnesses::Confirming;
                for index in restarted.clone() {
                    venue.kill(index).await;
                }
                restarted.for_each(|index| venue.boot(index, "first"));
                venue.blocks_in(5 * SECOND).await;
                venue.assert_takes_part(1).await;
            }
        });
    }
}

/// Of the two that answer, one might lie, and feed the other old certificates as if they were news.
#[test]
fn a_validator_with_no_journal_does_not_vote_until_every_peer_has_answered() {
    runner(1).start(|context| async move {
        let mut venue = Venue::start(context, Arc::default(), &[]);
        venue.routes = [((0, 3), "to3"), ((3, 0), "to0")].into();
        let route =
            |venue: &Venue, host, last: u8| venue.context.resolver_register(host, Some(vec![[10, 0, 0, last].into()]));
        route(&venue, "to0", 1);
        route(&venue, "to3", 4);
        (0..4).for_each(|index| venue.boot(index, "first"));
        assert!(venue.blocks_in(4 * SECOND).await >= 20);
        venue.kill(3).await;
        route(&venue, "to0", 99);
        venue.boot(3, "empty");
        assert!(venue.blocks_in(10 * SECOND).await >= 100);
        assert!(!venue.standing(3).is_voting, "it took its last vote from two peers");

        route(&venue, "to0", 1);
        route(&venue, "to3", 5);
        venue.blocks_in(5 * SECOND).await;
        venue.assert_takes_part(3).await;
    });
}

/// To these three it looks just like the first start, with the fourth still to come.
#[test]
fn a_quorum_whose_backups_are_from_before_the_first_block_does_not_found_the_ledger_again() {
    assert_not_founded_again(3);
}

/// A known issue. To them it is the first start in every way.
#[test]
#[should_panic(expected = "they founded the chain again")]
fn the_ledger_is_not_founded_again_if_every_validators_backup_is_from_before_the_first_block() {
    assert_not_founded_again(4);
}

fn assert_not_founded_again(restored: usize) {
    with_venue(|mut venue| async move {
        for index in 0..4 {
            venue.kill(index).await;
        }
        // The chain is forgotten, so that the cores take the second.
        *venue.record.lock() = Record::default();
        for index in 0..restored {
            let config = Config { founding: true, ..venue.place(index, &format!("host{index}"), "empty") };
            venue.running[index] = Some(venue.launch(index, config));
        }
        assert_eq!(venue.blocks_in(5 * SECOND).await, 0, "they founded the chain again");
        // The last one knows better.
        venue.boot(3, "first");
        assert_eq!(venue.blocks_in(5 * SECOND).await, 0, "they founded the chain again");
    });
}

fn assert_old_disks_wait(vouched: bool, nodes: Witnesses) {
    with_venue(|mut venue| async move {
        for index in 0..3 {
            venue.kill(index).await;
            venue.boot(index, "second");
            venue.blocks_in(2 * SECOND).await;
        }
        for index in 0..4 {
            venue.kill(index).await;
        }
        let asked = venue.record.lock().asked;
        (venue.vouched, venue.nodes) = (vouched, nodes);
        (0..3).for_each(|index| venue.boot(index, "first"));
        // It looks often, so as to see a quorum go on before the cores see the second history that follows.
        for _ in 0..1000 {
            venue.blocks_in(SECOND / 100).await;
            assert_eq!(venue.record.lock().asked, asked, "a quorum went on from old disks");
        }
    });
}

/// A corrupt one would say the same as this one, which has kept running.
#[test]
fn one_colleagues_word_does_not_end_that_wait_and_the_last_validators_or_the_operators_does() {
    for by_operators in [false, true] {
        with_venue(|mut venue| async move {
            for index in 1..4 {
                venue.kill(index).await;
            }
            (1..3).for_each(|index| venue.boot(index, "first"));
            venue.blocks_in(SECOND).await;
            assert_eq!(venue.blocks_in(10 * SECOND).await, 0);
            if by_operators {
                venue.vouched = true;
                for index in 1..3 {
                    venue.kill(index).await;
                    venue.boot(index, "first");
                }
            } else {
                venue.boot(3, "first");
            }
            venue.blocks_in(5 * SECOND).await;
            venue.assert_takes_part(1).await;
        });
    }
}

#[test]
fn a_validator_that_keeps_up_without_voting_says_so() {
    with_venue(|mut venue| async move {
        assert!((0..4).all(|index| venue.standing(index).is_voting));
        // Its core still fetches the blocks.
        venue.cut[3].store(true, Ordering::Relaxed);
        venue.blocks_in(10 * SECOND).await;
        assert!(!venue.standing(3).is_voting);

        venue.kill(3).await;
        venue.boot(3, "empty");
        venue.blocks_in(SECOND).await;
        assert!(!venue.standing(3).is_voting);
        venue.cut[3].store(false, Ordering::Relaxed);
        venue.blocks_in(5 * SECOND).await;
        assert!(venue.standing(3).is_voting);
    });
}

/// Trading must resume within 30 s, and a slot takes some of those.
#[test]
fn blocks_come_within_25_s_of_the_end_of_slow_and_lossy_links_though_a_validator_is_then_lost() {
    let seconds_waited = |seed: u64| {
        runner(seed).start(|context| async move {
            let (mut venue, delay_ms) = (Venue::start(context, Arc::default(), &[]), Arc::<AtomicU64>::default());
            venue.delay_ms = Some(delay_ms.clone());
            (0..4).for_each(|index| venue.boot(index, "first"));
            assert!(venue.blocks_in(3 * SECOND).await >= 20);
            delay_ms.store(1000, Ordering::Relaxed);
            for _ in 0..900 {
                let dice = rand_core::Rng::next_u32(&mut venue.context).to_le_bytes();
                (0..3).for_each(|index| venue.cut[index].store(dice[index] < 40, Ordering::Relaxed));
                venue.blocks_in(SECOND / 10).await;
            }
            (0..3).for_each(|index| venue.cut[index].store(false, Ordering::Relaxed));
            delay_ms.store(0, Ordering::Relaxed);
            venue.kill(3).await;
            let mut waited = 0;
            while venue.blocks_in(SECOND).await < 5 && waited < 90 {
                waited += 1;
            }
            waited
        })
    };
    let waits = Vec::from_iter((0..100).map(seconds_waited));
    assert!(waits.iter().all(|&seconds| seconds <= 25), "the ledger stood still for {waits:?} s");
}

/// A leader's vote is behind its block on the link. If two of four have given up before it comes, neither side has a quorum.
#[test]
#[should_panic(expected = "a view was lost")]
fn links_to_two_validators_that_stall_for_a_retransmission_cost_no_whole_view() {
    const STALL_MS: u64 = 230;
    runner(1).start(|context| async {
        let (mut venue, delay_ms) = (Venue::start(context, Arc::default(), &[2, 3]), Arc::new(AtomicU64::new(0)));
        venue.delay_ms = Some(delay_ms.clone());
        [0, 1].into_iter().for_each(|index| venue.boot(index, "first"));
        assert!(venue.blocks_in(3 * SECOND).await >= 20);
        let from = venue.record.lock().certified;
        for _ in 0..12 {
            // The stall begins as the next proposal does.
            let proposals = venue.record.lock().proposals;
            while venue.record.lock().proposals == proposals {
                venue.context.sleep(Duration::from_millis(1)).await;
            }
            venue.context.sleep(Duration::from_millis(45)).await;
            delay_ms.store(STALL_MS, Ordering::Relaxed);
            venue.context.sleep(Duration::from_millis(15)).await;
            delay_ms.store(0, Ordering::Relaxed);
            venue.blocks_in(SECOND).await;
        }
        let times = Vec::from_iter(venue.record.lock().chain.range(from..).map(|(_, (.., time))| *time));
        let longest = times.windows(2).map(|pair| pair[1].duration_since(pair[0]).unwrap()).max().unwrap();
        assert!((STALL_MS..STALL_MS + 120).contains(&(longest.as_millis() as u64)), "a view was lost: {longest:?}");
    });
}
