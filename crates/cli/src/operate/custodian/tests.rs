//! Payments, against one validator whose blocks are staged.

use std::net::TcpListener;
use std::time::Duration;

use qm_ledger::testing::Stage;
use qm_market::Holding;
use qm_net::{Meter, Settings, Shell};
use qm_protocol::{Action, Core, Event, LedgerMessage, Message};
use tempfile::TempDir;

use super::*;
use crate::reader::End;

const PATIENCE: Duration = Duration::from_secs(60);

/// Puts each payment in a block, just after `rival`.
struct Validator {
    stage: Stage,
    rival: Option<Transaction>,
    /// How many blocks its follower has, once that has called.
    sent: Option<usize>,
}

impl Core for Validator {
    type Note = ();

    fn handle(&mut self, _: Time, event: Event<()>, out: &mut Vec<Action<()>>) {
        let Event::Message(peer, Message::Ledger(message)) = event else { return };
        match message {
            LedgerMessage::Follow(height) => self.sent = Some(height as usize - 1),
            LedgerMessage::Submit(payment) if self.stage.ledger.is_unpaid(0) => {
                self.stage.block(self.rival.take().into_iter().chain([payment]).collect());
            }
            _ => {}
        }
        if let Some(sent) = &mut self.sent {
            let blocks = self.stage.blocks[*sent..].iter().cloned().map(LedgerMessage::Block);
            out.extend(blocks.map(|block| Action::Send(vec![peer], Message::Ledger(block))));
            *sent = self.stage.blocks.len();
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

fn transfer(direction: Direction) -> Command {
    Command::Transfer(Transfer { account: Account::Trader(TraderId(0)), holding: Holding::Cash, amount: 5, direction })
}

/// A command with no books, which has read that instruction 0 is a covered withdrawal.
struct Scene {
    session: Session,
    slot: Slot,
    _kept: (Shell<()>, TempDir),
}

impl Scene {
    /// `later` goes on with the ledger, and may give a rival for the payment.
    fn new(later: impl FnOnce(&mut Stage) -> Option<Transaction>) -> Self {
        let (mut stage, home) = (Stage::opened(), TempDir::new().unwrap());
        stage.block(vec![stage.instruct(transfer(Direction::Withdrawal), &[stage.keyring.trader(0)])]);
        stage.until(|ledger| ledger.settled_transfers().count() == 1);
        let (venue, ledger, folder) = (stage.venue.clone(), stage.ledger.clone(), Folder(home.path().into()));
        let slot = ledger.settled_transfers().next().unwrap().slot;

        let address = TcpListener::bind("127.0.77.9:0").unwrap().local_addr().unwrap().to_string();
        let settings = Settings::taking_everything(stage.keyring.validator(0).identity, venue.id).listen(&address);
        let (key, rival) = (stage.keyring.custodian().identity, later(&mut stage));
        let validator = Shell::start(Validator { stage, rival, sent: None }, settings).unwrap();
        let servers = venue.genesis.validators.iter().chain(&venue.genesis.relays);
        let via = servers.map(|server| (server.address.clone(), address.clone())).collect();
        let reader = Reader::after(End { ledger, is_stalled: false }, via, &Meter::default()).unwrap();

        let (books, audit) = (Books::default(), AuditFolder::of_custodian(&folder));
        let session = Session { folder, venue, key, reader, books, turn: None, waits: true, audit, archive: None };
        Self { session, slot, _kept: (validator, home) }
    }

    async fn book_payment(&mut self) -> Result<Option<String>> {
        self.session.book_payment(0, self.slot, &Report { covered: [0..=99].into(), ..Report::default() }).await
    }
}

#[tokio::test]
async fn a_payment_from_books_that_lack_its_withdrawal_says_that_they_may_be_behind() {
    let doubt = Scene::new(|_| None).book_payment().await.unwrap().unwrap();
    assert!(doubt.contains("THESE BOOKS MAY BE BEHIND"), "{doubt}");
}

#[tokio::test]
async fn an_unknown_deposit_that_comes_just_before_a_payment_holds_it() {
    let mut scene = Scene::new(|stage| Some(stage.instruct(transfer(Direction::Deposit), &[])));
    let refusal = scene.book_payment().await.expect_err("it says to pay beside an unknown deposit").to_string();
    assert!(refusal.contains("UNKNOWN DEPOSIT: pay nothing") && !scene.session.books.has_paid(0), "{refusal}");
}

#[tokio::test]
async fn an_unknown_deposit_is_seen_while_a_withdrawal_waits_for_its_auditor() {
    let Scene { session, slot, .. } = &mut Scene::new(|stage| {
        stage.block(vec![stage.instruct(transfer(Direction::Deposit), &[])]);
        None
    });
    let (_auditor, began) = (session.audit.take().unwrap(), std::time::Instant::now());
    let refusal = loop {
        assert!(began.elapsed() < PATIENCE, "it has not read the deposit");
        if let Ok(cleared) = tokio::time::timeout(Duration::from_millis(100), session.clear_payment(0, *slot)).await {
            break cleared.unwrap_err().to_string();
        }
    };
    assert!(refusal.contains("UNKNOWN DEPOSIT: pay nothing") && session.reader.ledger.is_unpaid(0), "{refusal}");
}
