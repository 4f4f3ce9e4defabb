//! Commands, against one validator whose blocks are staged.

use std::net::TcpListener;
use std::sync::Mutex;
use std::time::Duration;

use qm_audit::{Finding, Kind};
use qm_custody::checked;
use qm_home::reader::End;
use qm_ledger::testing::Stage;
use qm_market::{Holding, Slot, Transfer};
use qm_net::{Meter, Settings, Shell};
use qm_primitives::SigningKey;
use qm_protocol::{Action, Core, Event, LedgerMessage, Message, Payee, PaymentTerms, Voucher, Withdrawal};
use serde_json::json;
use tempfile::TempDir;

use super::answers::State;
use super::*;
use crate::audit::countersigning::{Countersigner, countersignatures};
use crate::operate::voucher;

const PATIENCE: Duration = Duration::from_secs(60);
const TRADER: Account = Account::Trader(TraderId(0));
const DEPOSIT: Transfer =
    Transfer { account: TRADER, holding: Holding::Cash, amount: 5, direction: Direction::Deposit };

/// Puts each transaction in a block, just after `rival`. The other auditors then countersign.
struct Validator {
    stage: Stage,
    rival: Option<Transaction>,
    /// How many blocks each follower has.
    sent: Vec<(qm_protocol::Peer, usize)>,
    /// It stalls while this is held.
    gate: Arc<Mutex<()>>,
}

impl Core for Validator {
    type Note = ();

    fn handle(&mut self, _: Time, event: Event<()>, out: &mut Vec<Action<()>>) {
        let Event::Message(peer, Message::Ledger(message)) = event else { return };
        drop(self.gate.lock());
        match message {
            LedgerMessage::Follow(height) => {
                self.sent.retain(|(follower, _)| *follower != peer);
                self.sent.push((peer, height as usize - 1));
            }
            LedgerMessage::Submit(transaction) if self.stage.ledger.check(&transaction).is_ok() => {
                self.stage.block(self.rival.take().into_iter().chain([transaction]).collect());
                self.stage.block(self.stage.countersignatures());
            }
            _ => {}
        }
        for (follower, sent) in &mut self.sent {
            let blocks = self.stage.blocks[*sent..].iter().cloned().map(LedgerMessage::Block);
            out.extend(blocks.map(|block| Action::Send(vec![*follower], Message::Ledger(block))));
            *sent = self.stage.blocks.len();
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

/// Instruction 0 is a covered withdrawal, which no auditor has countersigned.
struct Scene {
    ledger: Ledger,
    terms: PaymentTerms,
    slot: Slot,
    keyring: qm_protocol::Keyring,
    address: String,
    gate: Arc<Mutex<()>>,
    home: TempDir,
    _validator: Shell<()>,
}

impl Scene {
    /// `later` goes on with the ledger, and may give a rival for the first transaction.
    fn new(later: impl FnOnce(&mut Stage) -> Option<Transaction>) -> Self {
        let (mut stage, payee) =
            (Stage::new(|it| it.auditors = 2).open(), Payee { text: "DE89 3704".into(), salt: [3; 16] });
        let (holding, expires) = (Holding::Cash, Time(u64::MAX));
        let withdrawal = Withdrawal { account: TRADER, holding, amount: 5, number: 0, payee: payee.digest(), expires };
        stage.block(vec![stage.instruct(Command::Withdraw(withdrawal), &[stage.keyring.trader(0)])]);
        stage.until(|ledger| ledger.settled_transfers().count() == 1);
        let (ledger, keyring) = (stage.ledger.clone(), stage.keyring.clone());
        let (slot, venue) = (ledger.settled_transfers().next().unwrap().slot, stage.venue.id);

        let address = TcpListener::bind("127.0.77.9:0").unwrap().local_addr().unwrap().to_string();
        let settings = Settings::taking_everything(keyring.validator(0).identity, venue).listen(&address);
        let (rival, gate) = (later(&mut stage), Arc::new(Mutex::new(())));
        let _validator =
            Shell::start(Validator { stage, rival, sent: Vec::new(), gate: gate.clone() }, settings).unwrap();
        let (terms, home) = (PaymentTerms { venue, withdrawal, payee }, TempDir::new().unwrap());
        Self { ledger, terms, slot, keyring, address, gate, home, _validator }
    }

    /// A command in a copy of the folder, whose auditor has this report.
    fn command(&self, copy: &str, report: &Report) -> Session {
        let (venue, secrets, path) =
            (self.ledger.venue().clone(), self.keyring.custodian(), self.home.path().join(copy));
        if !path.exists() {
            Folder::create(path.clone(), &Default::default(), std::slice::from_ref(&secrets)).unwrap();
        }
        let folder = Folder(path);
        let audit = AuditFolder::of_custodian(&folder);
        issue_auditor_key(&folder).unwrap();
        std::fs::create_dir_all(&audit.0).unwrap();
        std::fs::write(audit.0.join("report.json"), checked::document(&(venue.id.to_string(), report))).unwrap();

        let servers = venue.genesis.validators.iter().chain(&venue.genesis.relays);
        let via = servers.map(|server| (server.address.clone(), self.address.clone())).collect();
        let reader =
            Reader::after(End { ledger: self.ledger.clone(), is_stalled: false }, via, &Meter::default()).unwrap();
        let books = books::open(&folder.0, &venue).unwrap();
        Session {
            folder,
            venue,
            secrets,
            reader,
            books,
            books_length: None,
            turn: None,
            waits: false,
            prints_voucher: true,
            audit,
            archive: None,
        }
    }

    async fn issue(&self, session: &mut Session) -> Result<Voucher> {
        Ok(session.issue(0, self.slot, &self.terms).await?.0)
    }

    fn is_sound(&self, voucher: &Voucher) -> bool {
        voucher.check(&self.ledger.posts().custodian, &self.ledger.posts().auditors) == Ok(self.terms.id())
    }

    fn auditor(&self) -> SigningKey {
        self.keyring.auditor(0).identity
    }
}

fn verified() -> Report {
    Report { covered: [0..=99].into(), ..Report::default() }
}

fn poll_once(future: std::pin::Pin<&mut impl Future>) {
    assert!(future.poll(&mut std::task::Context::from_waker(std::task::Waker::noop())).is_pending());
}

#[tokio::test]
async fn an_unknown_deposit_that_comes_just_before_the_countersignatures_holds_the_voucher() {
    let scene = Scene::new(|stage| Some(stage.transfer(DEPOSIT)));
    let refusal = scene.issue(&mut scene.command("first", &verified())).await.unwrap_err().to_string();
    assert!(refusal.contains("UNKNOWN DEPOSIT: pay nothing"), "{refusal}");
}

#[tokio::test]
async fn an_unknown_deposit_is_seen_while_a_withdrawal_waits_for_its_auditor() {
    let scene = Scene::new(|stage| {
        stage.block(vec![stage.transfer(DEPOSIT)]);
        None
    });
    let mut session = scene.command("first", &Report::default());
    let (_auditor, began) = (session.audit.take().unwrap(), std::time::Instant::now());
    let refusal = loop {
        assert!(began.elapsed() < PATIENCE, "it has not read the deposit");
        if let Ok(issued) = tokio::time::timeout(Duration::from_millis(100), scene.issue(&mut session)).await {
            break issued.unwrap_err().to_string();
        }
    };
    assert!(refusal.contains("UNKNOWN DEPOSIT: pay nothing"), "{refusal}");
}

/// SIGKILL or a power cut runs none of the command's code, so it is forgotten and not dropped.
#[tokio::test]
async fn a_payment_whose_command_was_killed_as_it_posted_it_is_paid_with_no_doubt() {
    let scene = Scene::new(|_| None);
    let mut killed = scene.command("first", &verified());
    {
        let (_stall, mut issuing) = (scene.gate.lock().unwrap(), Box::pin(scene.issue(&mut killed)));
        poll_once(issuing.as_mut());
        std::mem::forget(issuing);
    }
    killed.reader.until(|it| it.vouchers()[&0].is_complete.then_some(()).ok_or(String::new())).await.unwrap();
    let mut repeat = scene.command("first", &verified());
    assert!(scene.is_sound(&scene.issue(&mut repeat).await.unwrap()));
    let listed = wording::transfers(&repeat.review(&verified())).concat();
    assert!(listed.ends_with("has not been printed here"), "it is listed as paid, or in doubt: {listed}");
}

#[tokio::test]
async fn a_command_that_was_frozen_gives_the_voucher_that_a_standby_has_given_meanwhile() {
    let scene = Scene::new(|_| None);
    let mut first = scene.command("first", &verified());
    let mut frozen = std::pin::pin!(scene.issue(&mut first));
    {
        let _stall = scene.gate.lock().unwrap();
        poll_once(frozen.as_mut());
    }
    let standbys = scene.issue(&mut scene.command("standby", &verified())).await.unwrap();
    let [early, late] = [standbys, frozen.await.unwrap()].map(|it| voucher::to_json(&scene.ledger, &it));
    assert_eq!(early, late);
}

#[tokio::test]
async fn a_false_proof_yields_no_countersignature_and_no_voucher() {
    let scene = Scene::new(|_| None);
    let finding = Finding { kind: Kind::FalseProof, first: scene.slot, last: scene.slot, detail: String::new() };
    let found = Report { findings: vec![finding], ..verified() };
    let signs =
        [&found, &Report::default(), &verified()].map(|it| countersignatures(&scene.ledger, it, &scene.auditor()));
    assert_eq!(signs.map(|it| it.is_some()), [false, false, true]);

    let mut session = scene.command("first", &found);
    let _auditor = session.audit.take().unwrap();
    let refusal = scene.issue(&mut session).await.unwrap_err().to_string();
    assert!(refusal.starts_with("NOT VERIFIED: pay nothing"), "{refusal}");
    assert!(session.reader.ledger.vouchers()[&0].countersignatures.is_empty());
}

#[test]
fn the_custodians_auditor_countersigns_nothing_beside_a_deposit_that_the_books_lack() {
    for (is_minted, mut stage) in [false, true].map(|is_minted| (is_minted, Stage::opened())) {
        stage.block(vec![stage.transfer(Transfer { direction: Direction::Withdrawal, ..DEPOSIT })]);
        stage.slots(2);
        stage.block(Vec::from_iter(is_minted.then(|| stage.transfer(DEPOSIT))));
        let home = TempDir::new().unwrap();
        let folder = Folder::create(home.path().join("it"), &Default::default(), &[stage.keyring.custodian()]).unwrap();
        issue_auditor_key(&folder).unwrap();
        let mut tenancy = AuditFolder::of_custodian(&folder).take().unwrap().unwrap();
        let signed = Countersigner::default().due(&stage.ledger, &verified(), &mut tenancy).unwrap();
        assert_eq!(Vec::from_iter(signed), if is_minted { Vec::new() } else { stage.countersignatures() });
    }
}

#[tokio::test]
async fn a_deposit_whose_number_goes_to_another_is_sent_again_and_credited_once() {
    let scene = Scene::new(|stage| Some(stage.instruct(Command::SetFloor(3), &[])));
    for (copy, reference) in [("first", "wire 4471"), ("first", "wire \u{61c}4471"), ("standby", "wire4471")] {
        let (mut session, reference) = (scene.command(copy, &verified()), &reference.parse().unwrap());
        session.deposit(DEPOSIT, reference, false).await.unwrap();
        let ledger = &session.reader.ledger;
        assert_eq!(Vec::from_iter(ledger.queued_transfers().iter().map(|it| it.sequence)), [2]);
        assert!(session.books.unaccepted(ledger).is_empty() && session.books.displaced(ledger).is_empty());
        let refusal = session.deposit(Transfer { amount: 6, ..DEPOSIT }, reference, false).await.unwrap_err();
        assert!(refusal.to_string().contains("that reference has other terms"), "{refusal}");
    }
}

fn requests(all: impl IntoIterator<Item = serde_json::Value>) -> Vec<batch::Request> {
    all.into_iter().map(|it| serde_json::from_value(it).unwrap()).collect()
}

fn deposit(account: &str, amount: &str, reference: &str) -> serde_json::Value {
    json!({"deposit": {"account": account, "amount": amount, "holding": "cash", "reference": reference}})
}

async fn states(session: &mut Session, all: impl IntoIterator<Item = serde_json::Value>) -> Vec<State> {
    session.answer_all(&requests(all)).await.unwrap().iter().map(|it| it.state).collect()
}

#[tokio::test]
async fn a_request_that_the_ledger_may_have_taken_is_never_called_refused() {
    let scene = Scene::new(|stage| {
        let [key, auditor] = [20, 21].map(|it| stage.keyring.trader(it).identity.public());
        stage.block(vec![stage.transfer(DEPOSIT)]);
        stage.block(vec![stage.decree(qm_protocol::Appointment::PriceSource(key))]);
        stage.block(vec![stage.decree(qm_protocol::Appointment::SecondAuditor(auditor))]);
        None
    });
    let mut session = scene.command("first", &verified());
    session.reader.until(|it| (it.posts().next_decree == 2).then_some(()).ok_or(String::new())).await.unwrap();
    let mut twin = deposit("trader0", "0.05", "wire 1");
    assert_eq!(states(&mut session, [twin.clone()]).await, [State::Unanswered], "the books lack the other's reference");
    twin["deposit"]["never_credited"] = true.into();
    assert_eq!(states(&mut session, [twin]).await, [State::Waiting]);

    let replaced_key = "ab".repeat(32);
    for (reference, state) in [("wire 1", State::Unanswered), ("wire 2", State::Refused)] {
        let unreadable = [deposit(&replaced_key, "0.05", reference), deposit("trader0", "25.000", reference)];
        assert_eq!(states(&mut session, unreadable).await, [state; 2]);
    }
}

#[tokio::test]
async fn a_voucher_that_the_service_hands_out_is_in_the_books_on_disk() {
    let scene = Scene::new(|stage| {
        stage.block(stage.countersignatures());
        None
    });
    let mut session = scene.command("first", &verified());
    session.reader.until(|it| it.vouchers()[&0].is_complete.then_some(()).ok_or(String::new())).await.unwrap();
    let mut consent = json!(crate::operate::consent::OwnersTerms::of(&scene.terms));
    (consent["number"], consent["signature"]) = (0.into(), "".into());
    let request = json!({"withdraw": {"account": "trader0", "amount": "0.05", "holding": "cash", "consent": consent}});
    assert_eq!(states(&mut session, [request]).await, [State::Debited]);
    assert!(books::open(&session.folder.0, &session.venue).unwrap().has_issued(0));
}

#[tokio::test]
async fn the_answer_to_a_transaction_that_was_not_waited_out_is_not_taken_for_the_next_ones() {
    let mut earlier = None;
    let scene = Scene::new(|stage| {
        earlier = Some(stage.instruct(Command::SetFloor(3), &[]));
        None
    });
    let mut session = scene.command("first", &verified());
    session.reader.send(earlier.unwrap()).await.unwrap();
    let answers = states(&mut session, [deposit("trader0", "1", "wire 1"), deposit("trader1", "1", "wire 2")]).await;
    assert_eq!((answers, session.reader.ledger.next_instruction()), (vec![State::Waiting; 2], 4));
    assert_eq!(session.books.next_instruction(), 4);
}

#[test]
fn strangers_deposits_through_a_vault_leave_a_batch_its_room() {
    let queue = |first| {
        Vec::from_iter((first..first + 2048).map(|sequence| qm_ledger::Instructed {
            sequence,
            transfer: DEPOSIT,
            reference: 0,
        }))
    };
    assert_eq!([0, qm_protocol::Arrival::sequence(0)].map(|first| batch::is_full(&queue(first))), [true, false]);
}

/// A signal is seen, and another command gets its turn, only where the batch yields.
#[tokio::test]
async fn a_long_batch_of_refusals_gives_up_the_turn_before_its_end_and_leaves_nothing_in_the_books() {
    let scene = Scene::new(|_| None);
    let mut session = scene.command("first", &verified());
    let (folder, count) = (session.folder.0.clone(), 2 * batch::MOST_IN_A_ROUND);
    let refused = requests((0..count).map(|nth| deposit("trader0", "0", &format!("wire {nth}"))));
    let mut giving = std::pin::pin!(session.give_all(&refused, None));
    poll_once(giving.as_mut());
    assert!(Turn::take(&folder).unwrap().is_some());
    assert!(
        giving
            .await
            .iter()
            .all(|it| matches!(it, batch::Outcome::Refused(why) if why.ends_with("cash must be more than 0")))
    );
    assert!(!std::fs::read_to_string(folder.join(books::BOOKS)).unwrap().contains("wire"));
}

#[tokio::test]
async fn a_vouchers_json_passes_only_as_it_was_printed() {
    let scene = Scene::new(|_| None);
    let issued = scene.issue(&mut scene.command("first", &verified())).await.unwrap();
    let (json, id) = (voucher::to_json(&scene.ledger, &issued), scene.terms.id().to_string());
    let passes = |text: &str| voucher::from_json(&scene.ledger, text).is_ok_and(|read| scene.is_sound(&read));
    assert!(passes(&json) && passes(&json.replace(',', ",\r\n  ")), "{json}");
    let changes = [
        (id.as_str(), &"0".repeat(32)[..]),
        ("trader0", "trader1"),
        ("0.05", "0.50"),
        ("DE89", "GB29"),
        ("{", r#"{"pay_to":"a thief","#),
        ("{", r#"{"amount":"9.00","#),
        ("{", r#"{"payee":"a thief","#),
    ]
    .map(|(old, new)| json.replacen(old, new, 1));
    changes.iter().for_each(|changed| assert!(!passes(changed), "{changed}"));

    let with_the_same_keys = Stage::new(|it| (it.auditors, it.terms.bond) = (2, 70)).ledger;
    assert_eq!(
        [&scene.ledger, &with_the_same_keys].map(|it| voucher::check_venue(it, &issued.terms).is_ok()),
        [true, false]
    );
}

#[test]
fn an_accepted_new_key_is_described() {
    let (mut stage, books) = (Stage::opened(), Books::default());
    let rekey = Measure::Rekey(Account::Trader(TraderId(2)), stage.keyring.trader(20).account_keys());
    stage.block(vec![stage.measure(rekey.clone())]);
    let said = wording::accepted(&books, &stage.ledger, books.unaccepted(&stage.ledger));
    assert_eq!(
        said,
        [format!(
            "Accepted, and recorded: instruction 0: {}",
            rekey.in_words(&stage.venue.genesis, stage.ledger.catalog())
        )]
    );
}
