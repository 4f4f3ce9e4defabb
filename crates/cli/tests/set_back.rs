//! The commands, on a venue whose time was set back.

#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::collections::BTreeMap;
use std::io::Write;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use qm_ledger::testing::{BLOCK_TIME, Stage};
use qm_market::Slot;
use qm_matching::Matching;
use qm_net::{Settings, Shell};
use qm_primitives::{Digest, Time};
use qm_proof::Params;
use qm_protocol::{Action, Blueprint, Core, Event, LedgerMessage, Message, Peer, Reached, Transaction, ValidatorId};
use qm_record::{Record, Segment};
use tempfile::TempDir;

/// Seven blocks. From the first on, the steady time is a day ahead of the clock.
fn set_back(adjust: impl FnOnce(&mut Blueprint)) -> Stage {
    let mut stage = Stage::new(|it| {
        it.proof = Params::secure(&Matching::new(it.shape, it.limits.clone(), it.ladder.clone()).unwrap().circuit());
        adjust(it);
    });
    stage.now = Time::now() + Duration::from_hours(24);
    stage.block(Vec::new());
    stage.now = Time::now() - Duration::from_hours(1);
    stage.block(vec![Transaction::SetBack]);
    (0..5).for_each(|_| _ = stage.block(Vec::new()));
    stage
}

/// What a validator answers when it is asked how far it has signed.
fn answer<Note>(stage: &Stage, validator: u8, peer: Peer, nonce: Digest, height: usize) -> Action<Note> {
    let reached = Reached { validator: ValidatorId(validator), nonce, height: height as u64 };
    let reached = stage.keyring.validator(validator.into()).identity.sign(&stage.venue.id, reached);
    Action::Send(vec![peer], Message::Ledger(LedgerMessage::Reached(reached)))
}

/// Makes blocks and serves them, once somebody has asked for the first. Only the audit itself does, at a validator.
struct Server {
    stage: Stage,
    /// How many validators' answers it brings.
    answers: u8,
    /// The block that each wants next.
    followers: BTreeMap<Peer, u64>,
    due: Option<Time>,
}

impl Core for Server {
    type Note = ();

    fn handle(&mut self, now: Time, event: Event<()>, out: &mut Vec<Action<()>>) {
        if let Event::Message(peer, Message::Ledger(LedgerMessage::Follow(height))) = event {
            self.followers.insert(peer, height.max(1));
            self.due = self.due.or((height == 1).then_some(now));
        }
        if let Event::Message(peer, Message::Ledger(LedgerMessage::HowFar(nonce))) = event {
            out.extend((0..self.answers).map(|id| answer(&self.stage, id, peer, nonce, self.stage.blocks.len())));
        }
        if self.due.is_some_and(|due| due <= now) {
            (self.stage.now, self.due) = (now, Some(now + BLOCK_TIME));
            self.stage.block(Vec::new());
            for (&peer, next) in &mut self.followers {
                while let Some(block) = self.stage.blocks.get(*next as usize - 1) {
                    out.push(Action::Send(vec![peer], Message::Ledger(LedgerMessage::Block(block.clone()))));
                    *next += 1;
                }
            }
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.due
    }
}

/// Only one server is up: the first relay, or the first validator. Gives whether it passed, and what it printed.
async fn audit(host: u8, is_relay: bool, answers: u8) -> (bool, String, String) {
    let host = format!("127.0.79.{host}");
    let address = TcpListener::bind((host, 0)).unwrap().local_addr().unwrap().to_string();
    let stage = set_back(|it| {
        it.validators = (1..=4).map(|nth| format!("127.0.79.3:{}", 2 * nth)).collect();
        it.relays = (1..=2).map(|nth| format!("127.0.79.4:{nth}")).collect();
        let addresses = if is_relay { &mut it.relays } else { &mut it.validators };
        addresses[0].clone_from(&address);
    });
    let genesis = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&genesis, stage.venue.genesis.to_json()).unwrap();
    let secrets = if is_relay { stage.keyring.relay(0) } else { stage.keyring.validator(0) };
    let settings = Settings::taking_everything(secrets.identity, stage.venue.id).listen(&address);
    let _server = Shell::start(Server { stage, answers, followers: BTreeMap::new(), due: None }, settings).unwrap();

    let mut audit = Command::new(env!("CARGO_BIN_EXE_quillmark"));
    audit.args(["audit", "--json", "--genesis"]).arg(genesis.path());
    let output = tokio::task::spawn_blocking(move || audit.output()).await.unwrap().unwrap();
    let [said, complaint] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    (output.status.success(), said, complaint)
}

async fn assert_audit_reads_on(is_relay: bool) {
    let (has_passed, said, complaint) = audit(1 + u8::from(is_relay), is_relay, 3).await;
    assert!(has_passed, "{said}{complaint}");
    let report: serde_json::Value = serde_json::from_str(&said).unwrap();
    assert!(report["blocks"][0][1].as_u64().unwrap() > 7, "it ended early, and passed: {said}");
}

#[tokio::test]
async fn an_audit_does_not_end_early_if_no_validator_answers_at_its_start() {
    assert_audit_reads_on(false).await;
}

#[tokio::test]
async fn an_audit_does_not_end_early_if_it_reaches_only_a_relay() {
    assert_audit_reads_on(true).await;
}

/// For all that it can tell, these blocks are from before a later set-back.
#[tokio::test]
async fn an_audit_does_not_pass_on_the_word_of_fewer_than_three_validators() {
    let (has_passed, said, complaint) = audit(5, false, 2).await;
    assert!(!has_passed, "{said}{complaint}");
    assert!(said.contains(r#""passes":false"#) && said.contains(r#""doubt":""#), "{said}{complaint}");
}

/// The last block cannot say what the steady time is.
#[test]
fn an_audit_does_not_end_early_and_pass_if_the_last_block_is_damaged() {
    let stage = set_back(|_| {});
    let mut blocks = stage.blocks.clone();
    Arc::make_mut(&mut blocks.last_mut().unwrap().block).time.0 += 1;

    let folder = tempfile::tempdir().unwrap();
    let location = folder.path().join("record").display().to_string();
    let record = Record::create(&location, &stage.venue).unwrap();
    record.put_segment(Slot(0), &Segment { blocks, ..Segment::default() }).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_quillmark")).args(["audit", &location]).output().unwrap();
    let [said, complaint] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(!output.status.success() && said.contains("1 to 6"), "{said}{complaint}");
}

#[derive(Clone, Copy, PartialEq)]
enum Conduct {
    /// Plays the blocks that are dated ahead, and nothing after.
    Corrupt,
    /// Is slower to answer.
    Honest,
    /// Is honest, and somebody lets those blocks through at their own pace.
    Slowed,
}

/// Sends each block when it is due, and reports the slots that it is sent prices for.
struct Player {
    id: u8,
    stage: Stage,
    /// The blocks that were made while the ledger's time was ahead.
    ahead: std::ops::Range<usize>,
    conduct: Conduct,
    /// How many blocks each has had.
    followers: BTreeMap<Peer, usize>,
    /// When it begins to answer, and when it next does.
    times: Option<(Time, Time)>,
}

impl Core for Player {
    type Note = Slot;

    fn handle(&mut self, now: Time, event: Event<Slot>, out: &mut Vec<Action<Slot>>) {
        match event {
            Event::Message(peer, Message::Ledger(LedgerMessage::Follow(height))) => {
                self.followers.insert(peer, height.saturating_sub(1) as usize);
                let begins = now + Duration::from_secs(if self.conduct == Conduct::Honest { 3 } else { 0 });
                self.times.get_or_insert((begins, begins));
            }
            Event::Message(peer, Message::Ledger(LedgerMessage::HowFar(nonce))) => {
                let height = if self.conduct == Conduct::Corrupt { self.ahead.start } else { self.stage.blocks.len() };
                out.push(answer(&self.stage, self.id, peer, nonce, height));
            }
            Event::Message(_, Message::Ledger(LedgerMessage::Submit(Transaction::References(prices)))) => {
                out.push(Action::Report(prices.body.from));
            }
            _ => {}
        }
        let Some((begins, due)) = self.times.as_mut().filter(|(_, due)| *due <= now) else { return };
        *due = now + BLOCK_TIME;
        while self.stage.now <= now {
            self.stage.block(Vec::new());
        }
        let played = self.ahead.start + now.since(*begins).div_duration_f64(BLOCK_TIME) as usize;
        let end = match self.conduct {
            Conduct::Corrupt => played.min(self.ahead.end),
            Conduct::Slowed if played < self.ahead.end => played,
            _ => self.stage.blocks.len(),
        };
        for (&peer, next) in &mut self.followers {
            for block in self.stage.blocks.iter().take(end).skip(std::mem::replace(next, end.max(*next))) {
                out.push(Action::Send(vec![peer], Message::Ledger(LedgerMessage::Block(block.clone()))));
            }
        }
    }

    fn wake_at(&self) -> Option<Time> {
        self.times.map(|(_, due)| due)
    }
}

/// A venue that has opened, been an hour ahead, and just been set back. The first validator is corrupt, the next
/// are these `others`, and the rest are down. The folder is the price source's.
fn replay(first_host: u8, others: &[Conduct]) -> (Stage, Vec<Shell<Slot>>, TempDir) {
    let free =
        |nth| TcpListener::bind(format!("127.0.79.{}:0", first_host + nth)).unwrap().local_addr().unwrap().to_string();
    let (addresses, began) = (Vec::from_iter((0..4).map(free)), Time::now());
    let history = || {
        let mut stage = Stage::new(|it| {
            it.proof =
                Params::secure(&Matching::new(it.shape, it.limits.clone(), it.ladder.clone()).unwrap().circuit());
            it.validators.clone_from(&addresses);
            it.relays = (1..=2).map(|nth| format!("127.0.79.4:{nth}")).collect();
        });
        stage.now = began - Duration::from_mins(5);
        let mut stage = stage.open();
        let first = stage.blocks.len();
        stage.now = began + Duration::from_hours(1);
        // Alone, it has a minute of them, so that a command that is held up still sees them move.
        (0..if others.is_empty() { 1200 } else { 60 }).for_each(|_| _ = stage.block(Vec::new()));
        let ahead = first..stage.blocks.len();
        stage.now = began;
        stage.block(vec![Transaction::SetBack]);
        (stage, ahead)
    };
    let start = |(nth, &conduct)| {
        let (stage, ahead) = history();
        let settings = Settings::taking_everything(stage.keyring.validator(nth).identity, stage.venue.id);
        let player = Player { id: nth as u8, stage, ahead, conduct, followers: BTreeMap::new(), times: None };
        Shell::start(player, settings.listen(&addresses[nth])).unwrap()
    };
    let (stage, folder) = (history().0, tempfile::tempdir().unwrap());
    let write = |name, text: &str| std::fs::write(folder.path().join(name), text).unwrap();
    write("genesis.json", &stage.venue.genesis.to_json());
    write("config.toml", "genesis = 'genesis.json'");
    write("key", &hex::encode(stage.keyring.price_source().seed()));
    std::fs::set_permissions(folder.path().join("key"), PermissionsExt::from_mode(0o600)).unwrap();
    (stage, Vec::from_iter([Conduct::Corrupt].iter().chain(others).enumerate().map(start)), folder)
}

fn status(folder: &TempDir) -> [String; 2] {
    let mut status = Command::new(env!("CARGO_BIN_EXE_quillmark"));
    let output = status.args(["status", "--json", "--genesis", "genesis.json"]).current_dir(folder).output().unwrap();
    [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap())
}

fn assert_status_is_new(first_host: u8, others: &[Conduct]) {
    let (stage, _validators, folder) = replay(first_host, others);
    let [said, complaint] = status(&folder);
    let status: serde_json::Value = serde_json::from_str(&said).expect(&complaint);
    assert!(status["height"].as_u64().unwrap() >= stage.ledger.height(), "it shows an old ledger: {said}");
}

#[test]
fn one_validator_cannot_pass_off_blocks_from_before_a_set_back_as_the_latest() {
    assert_status_is_new(20, &[Conduct::Honest; 3]);
}

#[test]
fn a_validator_cannot_pass_off_old_blocks_though_the_links_to_the_others_are_slowed_to_their_pace() {
    assert_status_is_new(50, &[Conduct::Slowed; 3]);
}

#[test]
fn a_validator_cannot_pass_off_old_blocks_though_no_other_is_in_reach() {
    let (_, _validators, folder) = replay(30, &[]);
    let [said, complaint] = status(&folder);
    assert!(said.is_empty() && complaint.contains("too few validators"), "it shows an old ledger: {said}{complaint}");
}

#[tokio::test]
async fn a_validator_cannot_have_prices_signed_for_a_slot_that_is_long_past() {
    let (stage, mut validators, folder) = replay(40, &[Conduct::Honest; 3]);
    let mut prices = tokio::process::Command::new(env!("CARGO_BIN_EXE_quillmark"));
    let (input, mut feed) = std::io::pipe().unwrap();
    let _prices = prices.args(["prices", "."]).current_dir(&folder).stdin(input).kill_on_drop(true).spawn().unwrap();
    writeln!(feed, "{} 10 {}", stage.venue.genesis.symbols[0], Time::now().0).unwrap();
    let slot = tokio::time::timeout(Duration::from_secs(120), validators[1].report()).await.unwrap().unwrap();
    let open = stage.ledger.schedule().unwrap().open_slot(stage.ledger.time());
    assert!(slot >= open, "it signed for slot {slot}, and not {open}");
}
