//! Payments, against one validator whose blocks are staged.

use std::net::TcpListener;
use std::sync::Mutex;
use std::time::Duration;

use qm_home::reader::End;
use qm_ledger::testing::Stage;
use qm_market::{Holding, Slot};
use qm_net::{Meter, Settings, Shell};
use qm_protocol::{Action, Core, Event, LedgerMessage, Message};
use tempfile::TempDir;

use super::*;

const PATIENCE: Duration = Duration::from_secs(60);

/// Puts each payment in a block, just after `rival`.
struct Validator {
    stage: Stage,
    rival: Option<Transaction>,
    /// How many blocks its follower has, once that has called.
    sent: Option<usize>,
    /// It stalls while this is held.
    gate: Arc<Mutex<()>>,
}

impl Core for Validator {
    type Note = ();

    fn handle(&mut self, _: Time, event: Event<()>, out: &mut Vec<Action<()>>) {
        let Event::Message(peer, Message::Ledger(message)) = event else { return };
        drop(self.gate.lock());
        match message {
            LedgerMessage::Follow(height) => self.sent = Some(height as usize - 1),
            LedgerMessage::Submit(payment) if self.stage.ledger.check(&payment).is_ok() => {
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
    gate: Arc<Mutex<()>>,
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
        let gate = Arc::new(Mutex::new(()));
        let validator = Shell::start(Validator { stage, rival, sent: None, gate: gate.clone() }, settings).unwrap();
        let servers = venue.genesis.validators.iter().chain(&venue.genesis.relays);
        let via = servers.map(|server| (server.address.clone(), address.clone())).collect();
        let reader = Reader::after(End { ledger, is_stalled: false }, via, &Meter::default()).unwrap();

        let (books, audit) = (Books::default(), AuditFolder::of_custodian(&folder));
        let session = Session {
            folder,
            venue,
            key,
            reader,
            books,
            turn: None,
            waits: true,
            prompt_within: PATIENCE,
            audit,
            archive: None,
        };
        Self { session, slot, gate, _kept: (validator, home) }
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
    assert!(scene.session.reader.ledger.is_unpaid(0), "any copy of the books would list it as paid");
}

/// As in a stall, or at Ctrl-C, the command ends before it has read the block that takes its payment.
#[tokio::test]
async fn a_payment_that_the_ledger_takes_after_its_command_gave_up_is_owed_and_then_paid_once() {
    let mut scene = Scene::new(|_| None);
    scene.session.books.note_taken(0);
    books::write(&scene.session.folder.0, &mut scene.session.books).unwrap();
    let gate = scene.gate.clone();
    {
        let _stall = gate.lock().unwrap();
        let mut context = std::task::Context::from_waker(std::task::Waker::noop());
        assert!(std::pin::pin!(scene.book_payment()).poll(&mut context).is_pending());
    }
    let session = &mut scene.session;
    session.reader.until(|it| (!it.is_unpaid(0)).then_some(()).ok_or(String::new())).await.unwrap();
    let backup = books::open(&session.folder.0, &session.venue).unwrap();
    session.books = backup.clone();
    assert_eq!(session.item(0).unwrap().told, Told::Nobody);

    assert_eq!(scene.book_payment().await.unwrap(), None, "there is no doubt");
    assert!(scene.book_payment().await.unwrap().unwrap().starts_with("You have been told this before"));
    scene.session.books = backup;
    assert_eq!(scene.session.item(0).unwrap().told, Told::Elsewhere, "a backup would have it paid twice");
}

/// A stall, a failover to a copy of the folder, and a return to the first.
#[tokio::test]
async fn books_that_gave_a_payment_up_learn_that_a_standby_has_since_said_to_pay() {
    let mut scene = Scene::new(|_| None);
    scene.session.books.note_taken(0);
    books::write(&scene.session.folder.0, &mut scene.session.books).unwrap();
    let (gate, file) = (scene.gate.clone(), scene.session.folder.0.join("books.jsonl"));
    let standby = std::fs::read(&file).unwrap();
    {
        let _stall = gate.lock().unwrap();
        let mut context = std::task::Context::from_waker(std::task::Waker::noop());
        assert!(std::pin::pin!(scene.book_payment()).poll(&mut context).is_pending());
    }
    scene.session.reader.until(|it| (!it.is_unpaid(0)).then_some(()).ok_or(String::new())).await.unwrap();
    let first = std::fs::read(&file).unwrap();

    for books in [standby, first] {
        std::fs::write(&file, books).unwrap();
        let doubt = scene.book_payment().await.unwrap().expect("it says to pay, with no doubt");
        assert!(doubt.starts_with("You may have been told this before"), "{doubt}");
    }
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

/// A known issue: SIGKILL or a power cut leaves the books of a backup from just before "Pay".
#[tokio::test]
#[should_panic(expected = "it is left in doubt")]
async fn a_payment_whose_command_was_killed_as_it_posted_it_is_paid_with_no_doubt() {
    let mut scene = Scene::new(|_| None);
    scene.session.books.note_taken(0);
    books::write(&scene.session.folder.0, &mut scene.session.books).unwrap();
    let (gate, file) = (scene.gate.clone(), scene.session.folder.0.join("books.jsonl"));
    let at_the_kill = {
        let (_stall, mut payment) = (gate.lock().unwrap(), std::pin::pin!(scene.book_payment()));
        assert!(payment.as_mut().poll(&mut std::task::Context::from_waker(std::task::Waker::noop())).is_pending());
        std::fs::read(&file).unwrap()
    };
    std::fs::write(&file, at_the_kill).unwrap();
    scene.session.reader.until(|it| (!it.is_unpaid(0)).then_some(()).ok_or(String::new())).await.unwrap();
    assert_eq!(scene.book_payment().await.unwrap(), None, "it is left in doubt");
}

/// The block that it then reads is old, and a standby may have said to pay since.
#[tokio::test]
async fn a_command_that_was_frozen_after_it_sent_its_payment_says_so() {
    let mut scene = Scene::new(|_| None);
    scene.session.books.note_taken(0);
    books::write(&scene.session.folder.0, &mut scene.session.books).unwrap();
    let (gate, freeze) = (scene.gate.clone(), Duration::from_millis(200));
    scene.session.prompt_within = freeze;
    let mut payment = std::pin::pin!(scene.book_payment());
    {
        let _stall = gate.lock().unwrap();
        assert!(payment.as_mut().poll(&mut std::task::Context::from_waker(std::task::Waker::noop())).is_pending());
    }
    std::thread::sleep(freeze);
    assert!(payment.await.unwrap().expect("it says to pay, with no doubt").contains("WAS HELD UP"));
}

#[test]
fn an_accepted_new_key_is_described() {
    let (mut stage, books) = (Stage::opened(), Books::default());
    let rekey = Measure::Rekey(Account::Trader(TraderId(2)), stage.keyring.trader(20).account_keys());
    stage.block(vec![stage.measure(rekey.clone())]);
    let said = wording::accepted(&books, &stage.ledger, books.unaccepted(&stage.ledger));
    assert_eq!(said, [format!("Accepted, and recorded: instruction 0: {}", rekey.in_words(&stage.venue.genesis))]);
}
