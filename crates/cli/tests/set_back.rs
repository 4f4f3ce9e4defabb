//! `quillmark audit`, on a venue whose time was set back.

#![allow(clippy::unwrap_used, reason = "these are tests")]

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use qm_ledger::testing::{BLOCK_TIME, Stage};
use qm_market::Slot;
use qm_matching::Matching;
use qm_net::{Settings, Shell};
use qm_primitives::Time;
use qm_proof::Params;
use qm_protocol::{Action, Blueprint, Core, Event, LedgerMessage, Message, Peer, Transaction};
use qm_record::{Record, Segment};

/// Seven blocks. From the first on, the steady time is a day ahead of the clock.
fn set_back(adjust: impl FnOnce(&mut Blueprint)) -> Stage {
    let mut stage = Stage::new(|it| {
        it.proof = Params::secure(&Matching::new(it.shape, it.limits, it.ladder.clone()).unwrap().circuit());
        adjust(it);
    });
    stage.now = Time::now() + Duration::from_hours(24);
    stage.block(Vec::new());
    stage.now = Time::now() - Duration::from_hours(1);
    stage.block(vec![Transaction::SetBack]);
    (0..5).for_each(|_| _ = stage.block(Vec::new()));
    stage
}

/// Makes blocks and serves them, once somebody has asked for the first. Only the audit itself does, at a validator.
struct Server {
    stage: Stage,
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

/// Only one server is up: the first relay, or the first validator.
async fn assert_audit_reads_on(is_relay: bool) {
    let host = format!("127.0.79.{}", 1 + u8::from(is_relay));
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
    let _server = Shell::start(Server { stage, followers: BTreeMap::new(), due: None }, settings).unwrap();

    let mut audit = Command::new(env!("CARGO_BIN_EXE_quillmark"));
    audit.args(["audit", "--json", "--genesis"]).arg(genesis.path());
    let output = tokio::task::spawn_blocking(move || audit.output()).await.unwrap().unwrap();
    let [said, complaint] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(output.status.success(), "{said}{complaint}");
    let report: serde_json::Value = serde_json::from_str(&said).unwrap();
    assert!(report["blocks"][0][1].as_u64().unwrap() > 7, "it ended early, and passed: {said}");
}

#[tokio::test]
async fn an_audit_does_not_end_early_if_no_validator_answers_at_its_start() {
    assert_audit_reads_on(false).await;
}

#[tokio::test]
async fn nor_if_it_reaches_only_a_relay() {
    assert_audit_reads_on(true).await;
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
