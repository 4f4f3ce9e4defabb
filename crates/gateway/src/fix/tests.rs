//! The codec and the session layer, on virtual time. The program's own tests run them against another engine.

use std::time::Duration;

use qm_client::{Label, Life, Report, Settled, TraderOutcome};
use qm_market::{Outcome, Side, Slot, Status, TraderId};
use qm_primitives::Time;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::reports::{Told, due};
use super::wire::timestamp;
use super::*;
use crate::{Listing, OrderState, Reason, Ticket};

const START: Time = Time(1_800_000_000_000_000);

/// Reads `type|tag=value|...`.
fn message(text: &str) -> Message {
    let mut parts = text.split('|');
    let kind = Message::new(parts.next().unwrap());
    parts
        .filter_map(|it| it.split_once('='))
        .fold(kind, |message, (tag, value)| message.with(tag.parse().unwrap(), value))
}

fn show(message: &Message, tags: &[u32]) -> String {
    let fields = tags.iter().filter_map(|&tag| Some(format!("|{tag}={}", message.get(tag)?)));
    message.kind.clone() + &String::from_iter(fields)
}

fn decode(bytes: &[u8]) -> Vec<Result<Message, Garbled>> {
    let mut decoder = Decoder::default();
    decoder.feed(bytes);
    decoder.collect()
}

fn from_client(text: &str, now: Time) -> Message {
    message(text).with(49, "FUND").with(56, "QUILLMARK").with(52, timestamp(now))
}

struct Rig {
    session: Session,
    kept: Vec<Sent>,
    now: Time,
    last_text: String,
}

impl Rig {
    fn open(logon: &str, numbers: Numbers) -> Self {
        let logon = Logon::read(&from_client(&format!("A|98=0|108=30|{logon}"), START), "QUILLMARK", START).unwrap();
        Self { session: Session::open(logon, numbers, START), kept: Vec::new(), now: START, last_text: String::new() }
    }

    /// The client's next number is 2, and the daemon's 3.
    fn logged_on() -> Self {
        let mut rig = Self::open("34=1", Numbers::default());
        assert_eq!(rig.written(), ["A|34=1", "1|34=2|112=2"]);
        rig
    }

    /// Whether it reaches the application.
    fn passes(&mut self, text: &str) -> bool {
        self.session.hear(Ok(from_client(text, self.now)), self.now).is_some()
    }

    fn answers(&mut self, text: &str) -> Vec<String> {
        assert!(!self.passes(text));
        self.written()
    }

    fn after(&mut self, seconds: u64) -> Vec<String> {
        self.now = self.now + Duration::from_secs(seconds);
        self.session.tick(self.now);
        self.written()
    }

    fn written(&mut self) -> Vec<String> {
        let mut bytes = Vec::new();
        for output in self.session.take() {
            match output {
                Output::Fresh(sent) => {
                    bytes.extend(self.session.encode(&sent));
                    self.kept.extend(sent.is_kept().then_some(sent));
                }
                Output::Again(range) => {
                    let kept = Vec::from_iter(self.kept.iter().filter(|it| range.contains(&it.number)).cloned());
                    bytes.extend(self.session.replay(range, &kept, self.now));
                }
            }
        }
        let messages = Vec::from_iter(decode(&bytes).into_iter().map(Result::unwrap));
        self.last_text = messages.last().and_then(|it| it.get(58)).unwrap_or_default().into();
        messages.iter().map(|it| show(it, &[34, 43, 7, 16, 36, 112, 141, 371, 373, 17])).collect()
    }
}

#[test]
fn messages_are_found_however_the_stream_is_cut_and_whatever_lies_between_them() {
    let sent = message("D|11=one|58=8=FIX.4.4");
    let mut wrong_sum = sent.encode();
    wrong_sum[20] ^= 1;
    let stream = [&sent.encode()[..], b"GET / 8=FIX.4.2", &sent.encode(), &wrong_sum, &sent.encode()].concat();
    for piece in 1..=stream.len() {
        let (mut decoder, mut found) = (Decoder::default(), Vec::new());
        for bytes in stream.chunks(piece) {
            decoder.feed(bytes);
            found.extend(decoder.by_ref());
        }
        let good = || Ok(sent.clone());
        assert!(found == [good(), Err(Garbled::Beginning), good(), Err(Garbled::Checksum), good()], "{piece}");
    }
}

#[test]
fn a_length_is_refused_before_anything_is_waited_for() {
    for length in ["8193\x01", "-1\x01", "\x01", "99999999999"] {
        assert!(decode(format!("8=FIX.4.4\x019={length}").as_bytes()) == [Err(Garbled::Length)]);
    }
}

#[test]
fn raw_data_may_hold_a_separator_and_text_cannot_add_a_field() {
    let raw = Message { kind: "A".into(), fields: vec![(95, "5".into()), (96, "\x0154=1".into())] };
    assert!(decode(&raw.encode()) == [Ok(raw)]);
    let text = Message::new("3").with(58, "a\x0154=1");
    assert_eq!(decode(&text.encode()).remove(0).unwrap().get(54), None);
}

#[test]
fn a_logon_that_cannot_be_used_is_told_what_to_change() {
    let advice = |text| Logon::read(&from_client(text, START), "QUILLMARK", START).err().unwrap();
    assert!(advice("D|34=1").contains("must be a Logon"));
    assert!(advice("A|34=1|98=0|108=0").contains("HeartBtInt (108) must be from 1 to 600"));
    assert!(advice("A|34=2|98=0|108=30|141=Y").contains("must be 1"));
    assert!(advice("A|34=1|108=30").contains("EncryptMethod (98) is missing"));
    assert!(advice("A|34=1|98=0|108=30|464=Y").contains("TestMessageIndicator (464) must be N"));
    let logon = from_client("A|34=1|98=0|108=30", START);
    assert_eq!(Logon::read(&logon, "OTHER", START).err().unwrap(), "TargetCompID (56) must be OTHER");
    assert!(
        Logon::read(&logon, "QUILLMARK", START + Duration::from_secs(121)).err().unwrap().contains("set the clock")
    );
}

#[test]
fn a_logon_goes_on_from_the_stored_numbers_unless_it_resets_them() {
    let stored = Numbers { next_in: 7, next_out: 20 };
    assert_eq!(Rig::open("34=7", stored).written(), ["A|34=20", "1|34=21|112=21"]);
    assert_eq!(Rig::open("34=9", stored).written(), ["A|34=20", "2|34=21|7=7|16=0"]);
    assert_eq!(Rig::open("34=1|141=Y", stored).written(), ["A|34=1|141=Y", "1|34=2|112=2"]);
    let mut low = Rig::open("34=6", stored);
    assert_eq!(low.written(), ["5|34=20"]);
    assert!(low.session.is_over() && low.last_text.contains("go on from 7"));
}

#[test]
fn a_client_that_answers_a_logon_with_a_logout_is_never_ready_for_reports() {
    let mut rig = Rig::logged_on();
    assert!(!rig.session.is_confirmed());
    assert_eq!(rig.answers("5|34=2"), ["5|34=3"]);
    assert!(!rig.session.is_confirmed() && rig.session.is_over());
}

#[test]
fn messages_after_a_gap_reach_the_application_once_and_in_order() {
    let (mut rig, again) = (Rig::logged_on(), format!("43=Y|122={}", timestamp(START)));
    assert_eq!(rig.answers("D|34=4"), ["2|34=3|7=2|16=0"]);
    assert!(rig.answers("D|34=5").is_empty());
    assert!(rig.answers("4|34=2|43=Y|123=Y|36=4").is_empty());
    assert!(rig.passes(&format!("D|34=4|{again}")) && rig.passes(&format!("D|34=5|{again}")));
    assert!(rig.answers(&format!("D|34=5|{again}")).is_empty());
    assert_eq!(rig.answers("D|34=7"), ["2|34=4|7=6|16=0"]);
    assert_eq!(rig.answers("D|34=5"), ["5|34=5"]);
}

#[test]
fn a_gap_that_stays_open_is_asked_for_again() {
    let mut rig = Rig::logged_on();
    assert_eq!(rig.answers("0|34=3"), ["2|34=3|7=2|16=0"]);
    rig.now = START + Duration::from_secs(71);
    assert!(rig.answers("0|34=4").is_empty());
    assert_eq!(rig.after(1), ["2|34=4|7=2|16=0"]);
}

#[test]
fn reports_are_resent_as_possible_duplicates_and_the_rest_is_filled_over() {
    let mut rig = Rig::logged_on();
    ["8|17=a", "S", "S", "8|17=b", "S"].into_iter().for_each(|text| rig.session.send(message(text), START));
    rig.written();
    let all = ["4|34=1|43=Y|36=3", "8|34=3|43=Y|17=a", "4|34=4|43=Y|36=6", "8|34=6|43=Y|17=b", "4|34=7|43=Y|36=8"];
    assert_eq!(rig.answers("2|34=2|7=1|16=0"), all);
    assert_eq!(rig.answers("2|34=3|7=3|16=4"), ["8|34=3|43=Y|17=a", "4|34=4|43=Y|36=5"]);
    // With a gap on both sides, the client is served first.
    assert_eq!(rig.answers("2|34=9|7=6|16=6"), ["8|34=6|43=Y|17=b", "2|34=8|7=4|16=0"]);
    assert_eq!(rig.answers("2|34=4|7=99|16=0"), ["3|34=9|371=7|373=5"]);
}

#[test]
fn a_sequence_reset_may_skip_ahead_and_never_back() {
    let mut rig = Rig::logged_on();
    assert!(rig.answers("4|34=1|36=50").is_empty() && rig.passes("D|34=50"));
    assert_eq!(rig.answers("4|34=51|36=50"), ["3|34=3|371=36|373=5"]);
    assert_eq!(rig.answers("4|34=51|36=18446744073709551615"), ["3|34=4|371=36|373=6"]);
    assert!(rig.passes("D|34=51"));
}

#[test]
fn a_silent_client_gets_a_heartbeat_then_a_test_request_then_a_logout() {
    let mut rig = Rig::logged_on();
    assert_eq!(rig.answers("1|34=2|112=hello"), ["0|34=3|112=hello"]);
    assert!(rig.after(29).is_empty());
    assert_eq!(rig.after(1), ["0|34=4"]);
    assert_eq!(rig.after(6), ["1|34=5|112=5"]);
    assert!(rig.answers("0|34=3|112=5").is_empty());
    assert_eq!(rig.after(36), ["1|34=6|112=6"]);
    assert_eq!(rig.after(36), ["5|34=7"]);
}

#[test]
fn a_garbled_message_uses_up_no_number_and_three_in_a_row_end_the_connection() {
    let mut rig = Rig::logged_on();
    rig.session.hear(Err(Garbled::Checksum), START);
    assert_eq!(rig.written(), ["B|34=3"]);
    assert!(rig.last_text.contains("CheckSum (10) must be") && rig.passes("D|34=2"));
    (0..3).for_each(|_| _ = rig.session.hear(Err(Garbled::Length), START));
    assert_eq!(rig.written(), ["B|34=4", "B|34=5", "5|34=6"]);
}

#[test]
fn an_order_is_read_exactly_or_refused_with_what_to_change() {
    let read = |change: &str| {
        let mut order = from_client("D|34=2|11=a|55=ACME|54=1|38=250.00|40=2|44=101.25|59=4", START);
        let changed = message(&format!("D|{change}")).fields;
        order.fields.retain(|field| changed.iter().all(|it| it.0 != field.0));
        order.fields.extend(changed);
        match Request::read(&order, &Listing::example()) {
            Ok(Request::Order { request, .. }) => format!("{} at {}", request.size, request.limit),
            Ok(Request::BadOrder { why, advice, .. }) => format!("103={}: {advice}", why as u8),
            Ok(_) => unreachable!(),
            Err(flaw) => format!("373={}: {}", flaw.reason as u8, flaw.advice),
        }
    };
    for (change, answer) in [
        ("", "250 at 101.25"),
        ("55=NOPE", "103=1: \"NOPE\" is not listed: use one of ACME, BOLT"),
        ("44=101.255", "103=99: \"101.255\" has too many decimals"),
        ("38=2.5", "103=13: OrderQty (38) must be a whole number"),
        ("38=70000", "103=13"),
        ("59=0", "103=11: only fill-or-kill"),
        ("54=5", "373=5: Side (54) must be 1"),
        ("44=1|44=2", "373=13: Price (44) comes more than once"),
        ("11=", "373=4: ClOrdID (11) is empty"),
    ] {
        assert!(read(change).starts_with(answer), "{change}: {}", read(change));
    }
}

fn read_order(more: &str) -> Result<Request, Flaw> {
    Request::read(&from_client(&format!("D|11=a|55=ACME|54=1|38=1|40=2|44=5|59=4|{more}"), START), &Listing::example())
}

#[test]
fn an_order_with_a_field_that_is_not_honoured_is_rejected_by_its_name() {
    let fields = "167=OPT 65=PRA 15=JPY 48=JP3633400001 423=9 126=20200101-00:00:00 168=20990101-00:00:00 1=FUND \
                  18=6 99=4 128=OTHER 152=100 453=1 854=1 63=6 9999=x";
    for field in fields.split(' ') {
        let Ok(Request::BadOrder { advice, .. }) = read_order(&format!("167=CS|{field}")) else { panic!("{field}") };
        assert!(advice.contains(&format!("tag {}:", field.split('=').next().unwrap())), "{advice}");
    }
    assert!(matches!(read_order("21=1|50=desk|58=hello|60=20200101-00:00:00|167=CS|423=2"), Ok(Request::Order { .. })));
    let quote = Request::read(&from_client("R|131=q|146=1|55=ACME|167=OPT", START), &Listing::example());
    assert!(matches!(quote, Ok(Request::Refused(answer)) if answer.get(58).unwrap().contains("tag 167")));
}

#[test]
fn an_order_that_its_application_sends_again_is_as_old_as_it_says() {
    let earlier = START - Duration::from_secs(3600);
    let (then, now) = (timestamp(earlier), timestamp(START));
    for more in
        [format!("97=Y|60={then}"), format!("97=Y|122={then}|60={now}"), format!("97=Y|43=Y|122={now}|60={then}")]
    {
        assert!(matches!(read_order(&more), Ok(Request::Order { first_sent, .. }) if first_sent == earlier), "{more}");
    }
    assert!(read_order("97=Y").is_err_and(|flaw| flaw.advice.contains("TransactTime (60) is missing")));
}

fn ticket(state: OrderState, receipts: u8, reason: Option<Reason>) -> Ticket {
    Ticket {
        number: 7,
        id: "a".into(),
        side: Side::Buy,
        size: 5,
        symbol: "ACME".into(),
        limit: "2.00".into(),
        retry_slots: 0,
        taken_ms: 0,
        state,
        slot: 1,
        try_slot: 1,
        last_slot: 1,
        tries: 1,
        receipts,
        reason,
        why: None,
        stopped: false,
        price: (state == OrderState::Filled).then(|| "1.50".into()),
        reference: None,
        proof: None,
        revision: 1,
        done: false,
    }
}

#[test]
fn the_reports_are_the_same_whether_a_client_follows_an_order_or_comes_back_to_it() {
    let reports = |tickets: &[Ticket]| {
        let (mut told, mut reports) = (Told::Nothing, Vec::new());
        for ticket in tickets {
            reports.extend(due(told, ticket, START).iter().map(|it| show(it, &[17, 150, 39, 14, 151, 31, 103])));
            told = told.max(Told::all_of(ticket));
        }
        reports
    };
    for (end, last) in [
        (ticket(OrderState::Filled, 7, None), "8|17=7-0-end|150=F|39=2|14=5|151=0|31=1.50"),
        (ticket(OrderState::Unfilled, 7, Some(Reason::NoQuote)), "8|17=7-0-end|150=4|39=4|14=0|151=0"),
        (ticket(OrderState::Unfilled, 7, Some(Reason::Unfunded)), "8|17=7-0-end|150=8|39=8|14=0|151=0|103=3"),
        (ticket(OrderState::Lost, 7, None), "8|17=7-0-end|150=9|39=9|14=0|151=5"),
    ] {
        let all = ["8|17=7-0-taken|150=A|39=A|14=0|151=5", "8|17=7-0-placed|150=0|39=0|14=0|151=5", last];
        let (queued, placed) = (ticket(OrderState::Queued, 0, None), ticket(OrderState::Placed, 3, None));
        assert_eq!(reports(&[queued, placed.clone(), end.clone(), placed, end.clone()]), all);
        assert_eq!(reports(&[end]), all);
    }
}

#[test]
fn two_orders_that_a_restore_gave_one_number_share_no_order_id_and_no_exec_id() {
    let ids = |id: &str, taken_ms, now| {
        let order = |state| Ticket { id: id.into(), taken_ms, ..ticket(state, 7, None) };
        let reports =
            [due(Told::Nothing, &order(OrderState::Filled), now), due(Told::Outcome, &order(OrderState::Void), now)];
        Vec::from_iter(
            reports.iter().flatten().flat_map(|it| [37, 17, 19].map(|tag| it.get(tag).map(str::to_owned))).flatten(),
        )
    };
    let (before, after) = (ids("a", 1_000, START), ids("b", 9_000, START));
    assert!(before.len() == 9 && before.iter().all(|id| !after.contains(id)), "{before:?}, {after:?}");
    // A report that a backup makes again is known for the same one.
    assert_eq!(ids("a", 1_000, START + Duration::from_secs(60)), before);
}

#[test]
fn a_session_that_was_told_of_a_fill_is_told_once_that_a_halt_has_undone_it() {
    let folder = tempfile::tempdir().unwrap();
    let journal = super::journal::Journal::open(&folder.path().join("fix")).unwrap();
    let tell = |told, state| {
        let reports = due(told, &Ticket { price: Some("1.50".into()), ..ticket(state, 7, None) }, START);
        let kept =
            Vec::from_iter(reports.iter().map(|body| super::session::Sent { number: 1, at_us: 0, body: body.clone() }));
        journal.commit("FUND", &Default::default(), &kept, false).unwrap();
        Vec::from_iter(reports.iter().map(|it| show(it, &[17, 19, 150, 39, 14, 32])))
    };
    tell(Told::Placed, OrderState::Filled);
    assert_eq!(["FUN", "FUND"].map(|client| journal.fills(client).unwrap()), [vec![], vec!["a".to_owned()]]);
    assert_eq!(tell(Told::Outcome, OrderState::Void), ["8|17=7-0-void|19=7-0-end|150=H|39=4|14=0|32=5"]);
    assert!(journal.fills("FUND").unwrap().is_empty() && tell(Told::Void, OrderState::Void).is_empty());
    // This journal may be a backup from before the fill was told.
    let both = ["8|17=7-0-void|19=7-0-end|150=H|39=4|14=0|32=5", "8|17=7-0-canceled|150=4|39=4|14=0"];
    assert_eq!(tell(Told::Placed, OrderState::Void), both);
}

/// A real acceptor, whose desk has no relays and hears only what the test tells it. It gives its
/// address, and the Logon to send.
async fn serve(
    folder: &std::path::Path,
    prepare: impl FnOnce(&mut Acceptor),
) -> (crate::Desk, std::net::SocketAddr, String) {
    let stage = qm_ledger::testing::Stage::new(|it| it.relays = vec!["127.0.0.1:1".into(); 2]);
    let desk = crate::Desk::start(crate::testing::first_trader(stage, folder), TraderId(0)).unwrap();
    let token = crate::http::Token::random();
    let logon = format!("A|34=1|98=0|108=600|554={}", token.expose());
    let settings = FixSettings { name: "QUILLMARK".into(), token, journal: folder.join("fix") };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let mut acceptor = Acceptor::open(desk.clone(), settings).unwrap();
    prepare(&mut acceptor);
    tokio::spawn(acceptor.serve(listener));
    (desk, address, logon)
}

#[tokio::test]
async fn a_daemon_that_cannot_write_its_fix_journal_says_that_it_has_stopped() {
    let folder = tempfile::tempdir().unwrap();
    let (desk, address, logon) = serve(folder.path(), |it| it.journal.spoil()).await;
    let log_on = async || {
        let (mut socket, mut bytes) = (tokio::net::TcpStream::connect(address).await.unwrap(), Vec::new());
        socket.write_all(&from_client(&logon, Time::now()).encode()).await.unwrap();
        tokio::time::timeout(Duration::from_secs(100), socket.read_to_end(&mut bytes)).await.unwrap().unwrap();
        Vec::from_iter(decode(&bytes).into_iter().map(|it| show(&it.unwrap(), &[58])))
    };
    assert!(desk.status().await.is_ok() && log_on().await.is_empty());
    assert_eq!(desk.status().await.err().map(|problem| problem.code), Some(crate::Code::Stopped));
    assert_eq!(log_on().await, [format!("5|58={}", crate::office::stopped().message)]);
}

async fn make_ready(desk: &crate::Desk) {
    let hear = desk.call(|blotter, line| {
        // Slot 9 has just begun, and outlasts the test.
        let schedule = qm_protocol::Schedule::new(Time::now() - Duration::from_secs(9 * 3600 + 200), 3_600_000);
        let reports = [
            Report::Link(qm_protocol::RelayId(1), true),
            Report::Rescheduled(schedule),
            Report::Bounded(Slot(0)),
            Report::Cleared(Slot(0)),
            Report::Life(Life { trader: TraderId(0), began: Slot(0), cleared_from: Slot(0), is_own: true }),
            Report::Settled(crate::testing::result(8, Time::now()).into()),
            Report::Sent(Slot(9)),
        ];
        reports.iter().for_each(|report| line.take_in(blotter, Time::now(), report));
        Ok(())
    });
    hear.await.unwrap();
}

/// Has the desk take these orders, of 1, 2 and 3 lots, and hear that they have filled.
async fn fill(desk: &crate::Desk, ids: [&'static str; 3]) {
    use crate::Keeper;

    let fill = desk.call(move |blotter, line| {
        let (now, mut orders) = (Time::now(), std::collections::BTreeMap::new());
        for (size, id) in (1..).zip(ids) {
            let (id, symbol, limit) = (id.into(), "ACME".into(), "101.25".into());
            let request = crate::OrderRequest { id, side: Side::Buy, size, symbol, limit, retry_slots: 0 };
            let order = request.order(&line.listing)?;
            orders.insert(blotter.submit(line, now, request)?.0.slot, order);
        }
        for slot in 9..=*orders.keys().last().unwrap() {
            for _ in 0..crate::office::ROUNDS {
                blotter.tick(line, now)?;
                line.commit()?;
            }
            let order = orders.get(&slot).copied();
            let filled =
                Outcome { status: Status::Filled, fill: Some(qm_market::Fill { price: qm_market::Price(10_010) }) };
            let outcome = order.map_or(Outcome::unfilled(Status::Cover), |_| filled);
            let traders =
                vec![TraderOutcome { trader: TraderId(0), order, label: None, outcome, receipts: 7, statement: None }];
            line.take_in(
                blotter,
                now,
                &Report::Settled(Settled { traders, ..crate::testing::result(slot, now) }.into()),
            );
        }
        line.prompt_commands.clear();
        Ok(())
    });
    fill.await.unwrap();
}

/// F6, a known issue. The journal has told of b's fill, and the records are older. "d" is this life's own.
#[tokio::test]
#[should_panic(expected = "the client keeps a fill that is undone")]
async fn a_fill_that_only_the_fix_journal_knows_of_gets_a_trade_cancel() {
    let folder = tempfile::tempdir().unwrap();
    let mark = journal::Mark { watched: [("d".into(), Told::Placed)].into(), ..Default::default() };
    let fill = [Sent { number: 1, at_us: 0, body: message("8|11=b|150=F") }];
    journal::Journal::open(&folder.path().join("fix")).unwrap().commit("FUND", &mark, &fill, false).unwrap();
    let (desk, address, logon) = serve(folder.path(), |_| {}).await;
    make_ready(&desk).await;
    let halt = desk.call(move |blotter, line| {
        for (id, slot) in [("b", 3), ("d", 9)] {
            let (number, mut it) = (line.number(), ticket(OrderState::Unfilled, 0, Some(Reason::Refused)));
            (it.number, it.id, it.slot, it.try_slot, it.last_slot, it.done) =
                (number, id.into(), slot, slot, slot + 1, true);
            line.entries.push(crate::store::Entry::new(number, Some(id), &it));
        }
        line.take_in(blotter, Time::now(), &Report::Halted(qm_protocol::Halt { void_from: Slot(3) }));
        Ok(())
    });
    halt.await.unwrap();

    let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
    let sent = [logon.as_str(), "H|34=2|11=b|55=ACME|54=1"].map(|text| from_client(text, Time::now()).encode());
    socket.write_all(&sent.concat()).await.unwrap();
    let (mut decoder, mut bytes, mut told) = (Decoder::default(), [0; 4096], Vec::<String>::new());
    while !told.iter().any(|it| it == "8|11=d|150=4") {
        let count = tokio::time::timeout(Duration::from_secs(100), socket.read(&mut bytes)).await.unwrap().unwrap();
        assert!(count > 0, "{told:?}");
        decoder.feed(&bytes[..count]);
        told.extend(decoder.by_ref().map(|it| show(&it.unwrap(), &[11, 150])));
    }
    assert!(told.iter().any(|it| it == "8|11=b|150=H"), "the client keeps a fill that is undone: {told:?}");
}

/// The records are a backup that had all of them working. "a" ended before the halt, and "d" is this life's own.
#[tokio::test]
async fn an_earlier_lifes_order_that_a_halt_has_ended_unread_gets_a_trade_cancel() {
    let folder = tempfile::tempdir().unwrap();
    let orders =
        [("a", 1, Reason::Refused), ("b", 2, Reason::Missed), ("c", 3, Reason::Refused), ("d", 9, Reason::Refused)];
    let mark = journal::Mark { watched: orders.map(|it| (it.0.into(), Told::Placed)).into(), ..Default::default() };
    journal::Journal::open(&folder.path().join("fix")).unwrap().commit("FUND", &mark, &[], false).unwrap();
    let (desk, address, logon) = serve(folder.path(), |_| {}).await;
    make_ready(&desk).await;
    let halt = desk.call(move |blotter, line| {
        for (id, slot, reason) in orders {
            let (number, mut it) = (line.number(), ticket(OrderState::Unfilled, 0, Some(reason)));
            (it.number, it.id, it.slot, it.try_slot, it.last_slot, it.done) =
                (number, id.into(), slot, slot, slot + 1, true);
            line.entries.push(crate::store::Entry::new(number, Some(id), &it));
        }
        line.take_in(blotter, Time::now(), &Report::Halted(qm_protocol::Halt { void_from: Slot(3) }));
        Ok(())
    });
    halt.await.unwrap();

    let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
    let sent = [logon.as_str(), "H|34=2|11=a|55=ACME|54=1"].map(|text| from_client(text, Time::now()).encode());
    socket.write_all(&sent.concat()).await.unwrap();
    let (mut decoder, mut bytes, mut told) = (Decoder::default(), [0; 4096], Vec::<String>::new());
    while !told.iter().any(|it| it.contains("11=d") && it.contains("150=4")) {
        let count = tokio::time::timeout(Duration::from_secs(100), socket.read(&mut bytes)).await.unwrap().unwrap();
        assert!(count > 0, "{told:?}");
        decoder.feed(&bytes[..count]);
        let events = decoder.by_ref().map(Result::unwrap).filter(|it| it.get(150).is_some_and(|what| what != "I"));
        told.extend(events.map(|it| show(&it, &[11, 17, 19, 150])));
    }
    let expected = [
        "8|11=a|17=1-0-end|150=4",
        "8|11=b|17=2-0-void|19=2-0-end|150=H",
        "8|11=b|17=2-0-canceled|150=4",
        "8|11=c|17=3-0-void|19=3-0-end|150=H",
        "8|11=c|17=3-0-canceled|150=4",
        "8|11=d|17=4-0-end|150=4",
    ];
    assert_eq!(told, expected);
}

/// The session was told of three fills, and "c" is no longer watched. Its first message repeats an order.
#[tokio::test]
async fn a_client_that_comes_back_after_a_halt_is_told_once_of_each_fill_that_is_undone() {
    let (ids, folder) = (["c", "b", "a"], tempfile::tempdir().unwrap());
    let mark = journal::Mark { watched: ["b", "a"].map(|id| (id.into(), Told::Outcome)).into(), ..Default::default() };
    let told = ids.map(|id| Sent { number: 0, at_us: 0, body: message(&format!("8|11={id}|150=F")) });
    journal::Journal::open(&folder.path().join("fix")).unwrap().commit("FUND", &mark, &told, false).unwrap();
    let (desk, address, logon) = serve(folder.path(), |_| {}).await;
    make_ready(&desk).await;
    fill(&desk, ids).await;
    let halt = desk.call(|blotter, line| {
        line.take_in(blotter, Time::now(), &Report::Halted(qm_protocol::Halt { void_from: Slot(9) }));
        Ok(())
    });
    halt.await.unwrap();

    let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
    let (mut decoder, mut bytes, mut undone) = (Decoder::default(), [0; 4096], Vec::new());
    for sent in [&[&logon, "D|34=2|11=a|55=ACME|54=1|38=3|40=2|44=101.25|59=4"][..], &["H|34=3|11=a|55=ACME|54=1"]] {
        socket
            .write_all(&Vec::from_iter(sent.iter().flat_map(|text| from_client(text, Time::now()).encode())))
            .await
            .unwrap();
        let mut is_answered = false;
        while !is_answered {
            let count = tokio::time::timeout(Duration::from_secs(100), socket.read(&mut bytes)).await.unwrap().unwrap();
            assert!(count > 0, "{undone:?}");
            decoder.feed(&bytes[..count]);
            for report in decoder.by_ref().map(Result::unwrap) {
                is_answered |= report.get(150) == Some("I");
                undone.extend(report.get(11).filter(|_| report.get(150) == Some("H")).map(str::to_owned));
            }
        }
    }
    assert_eq!(undone, ids);
}

/// The session was told that three orders were taken. Their ids sort the other way round from their slots.
#[tokio::test]
async fn a_client_that_comes_back_is_told_of_endings_in_the_order_of_their_slots() {
    let (ids, seconds) = (["c", "b", "a"], Duration::from_secs);
    for first in ["0|34=2|112=2", "D|34=2|11=a|55=ACME|54=1|38=3|40=2|44=101.25|59=4"] {
        let folder = tempfile::tempdir().unwrap();
        let mark = journal::Mark { watched: ids.map(|id| (id.into(), Told::Taken)).into(), ..Default::default() };
        journal::Journal::open(&folder.path().join("fix")).unwrap().commit("FUND", &mark, &[], false).unwrap();
        let (desk, address, logon) = serve(folder.path(), |_| {}).await;
        make_ready(&desk).await;
        fill(&desk, ids).await;

        let sent = [&logon, first].map(|text| from_client(text, Time::now()).encode());
        let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
        socket.write_all(&sent.concat()).await.unwrap();
        let (mut decoder, mut bytes, mut fills) = (Decoder::default(), [0; 4096], Vec::new());
        while fills.len() < ids.len() {
            let count = tokio::time::timeout(seconds(100), socket.read(&mut bytes)).await.unwrap().unwrap();
            assert!(count > 0, "{fills:?}");
            decoder.feed(&bytes[..count]);
            let all = decoder.by_ref().map(Result::unwrap).filter(|it| it.get(150) == Some("F"));
            fills.extend(all.map(|it| it.get(11).unwrap().to_owned()));
        }
        assert_eq!(fills, ids, "{first}");
    }
}

/// The desk is ready, and its records are a backup that has only the order "kept".
#[tokio::test]
async fn an_order_that_an_earlier_life_may_have_called_canceled_is_not_taken_when_it_is_resent() {
    resend_by_a_clock(Time::now() + Duration::from_secs(100)).await;
    resend_by_a_clock(Time::now() - Duration::from_secs(15)).await;
}

async fn resend_by_a_clock(now: Time) {
    let folder = tempfile::tempdir().unwrap();
    let (desk, address, logon) = serve(folder.path(), |it| it.opened -= Duration::from_secs(10)).await;
    make_ready(&desk).await;
    let (id, symbol, limit) = ("kept".into(), "ACME".into(), "101.25".into());
    desk.submit(crate::OrderRequest { id, side: Side::Buy, size: 2, symbol, limit, retry_slots: 0 }).await.unwrap();
    let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
    socket.write_all(&from_client(&logon, now).encode()).await.unwrap();

    let seconds = Duration::from_secs;
    let resent = |clock: Time, age| format!("43=Y|122={}", timestamp(clock - seconds(age)));
    let (stale, taken) = ("8|150=8|103=8", "8|150=A");
    let cases = [
        ("kept", now, resent(now, 100), "8|150=I"),
        ("canceled", now, resent(now, 100), stale),
        ("by-the-application", now, format!("97=Y|60={}", timestamp(now - seconds(100))), stale),
        ("lost-in-this-life", now, resent(now, 5), taken),
        ("lost-since-the-logon", now + seconds(15), resent(now, 0), taken),
        ("fresh", now, String::new(), taken),
    ];
    let (mut decoder, mut bytes) = (Decoder::default(), [0; 4096]);
    for (number, (id, clock, more, wanted)) in (2..).zip(cases) {
        let order = format!("D|34={number}|11={id}|55=ACME|54=1|38={number}|40=2|44=101.25|59=4|{more}");
        socket.write_all(&from_client(&order, clock).encode()).await.unwrap();
        let answer = loop {
            if let Some(answer) = decoder.by_ref().map(Result::unwrap).find(|it| it.get(11) == Some(id)) {
                break answer;
            }
            let count = tokio::time::timeout(seconds(100), socket.read(&mut bytes)).await.unwrap().unwrap();
            assert!(count > 0, "{id}");
            decoder.feed(&bytes[..count]);
        };
        assert_eq!(show(&answer, &[150, 103]), wanted, "{id}: {:?}", answer.get(58));
        let is_had = wanted != stale;
        assert_eq!((answer.get(37) != Some("NONE"), desk.order(id.into()).await.is_ok()), (is_had, is_had), "{id}");
    }
}

#[tokio::test]
async fn no_order_is_called_rejected_or_unknown_until_the_desk_knows_that_it_has_not_traded() {
    let folder = tempfile::tempdir().unwrap();
    let (desk, address, logon) = serve(folder.path(), |it| it.opened -= Duration::from_secs(10)).await;
    let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
    let mut decoder = Decoder::default();
    let mut exchange = async |sent: &[String], awaited: usize| {
        let bytes = sent.iter().flat_map(|text| from_client(text, Time::now()).encode());
        socket.write_all(&Vec::from_iter(bytes)).await.unwrap();
        let (mut reports, mut bytes) = (Vec::new(), [0; 4096]);
        while reports.len() < awaited {
            let count = tokio::time::timeout(Duration::from_secs(100), socket.read(&mut bytes)).await.unwrap().unwrap();
            assert!(count > 0, "{reports:?}");
            decoder.feed(&bytes[..count]);
            let all = decoder.by_ref().map(Result::unwrap).filter(|it| it.kind == "8");
            reports.extend(all.map(|it| show(&it, &[11, 150, 39, 103])));
        }
        reports
    };
    let resent = |number: u32, id: &str, age: u64| {
        let first = timestamp(Time::now() - Duration::from_secs(age));
        format!("D|34={number}|43=Y|122={first}|11={id}|55=ACME|54=1|38=250|40=2|44=101.25|59=4")
    };
    let status = |number: u32, id: &str| format!("H|34={number}|11={id}|55=ACME|54=1");
    let sent =
        [logon, "0|34=2|112=2".into(), resent(3, "a", 1), resent(4, "b", 1), resent(5, "c", 600), status(6, "d")];
    assert_eq!(exchange(&sent, 4).await, ["a", "b", "c", "d"].map(|id| format!("8|11={id}|150=I|39=A")));

    let request = Request::read(&from_client(&resent(0, "a", 0), Time::now()), desk.listing());
    let Ok(Request::Order { request, .. }) = request else { unreachable!() };
    let (order, label) = (request.order(desk.listing()).ok(), Some(Label::of("a")));
    let outcome = Outcome { status: Status::Filled, fill: Some(qm_market::Fill { price: qm_market::Price(10_010) }) };
    let traders = vec![TraderOutcome { trader: TraderId(0), order, label, outcome, receipts: 7, statement: None }];
    let settled = Report::Settled(Settled { traders, ..crate::testing::result(8, Time::now()) }.into());
    let hear = desk.call(move |blotter, line| {
        let reports = [settled, Report::Bounded(Slot(9)), Report::Cleared(Slot(9)), Report::Sent(Slot(9))];
        reports.iter().for_each(|report| line.take_in(blotter, Time::now(), report));
        Ok(())
    });
    hear.await.unwrap();
    let known = ["8|11=a|150=I|39=9", "8|11=b|150=8|39=8|103=2", "8|11=c|150=8|39=8|103=8", "8|11=d|150=I|39=8|103=5"];
    assert_eq!(exchange(&[], 4).await, known);
    assert_eq!(exchange(&[status(7, "a"), resent(8, "a", 1), resent(9, "a", 600)], 3).await, [known[0]; 3]);
    let mistyped = |number: u32, id: &str| resent(number, id, 1).replace("ACME", "ACNE");
    assert_eq!(exchange(&[mistyped(10, "a"), mistyped(11, "e")], 2).await, [known[0], "8|11=e|150=8|39=8|103=1"]);
    assert_eq!(exchange(&[resent(12, "a", 100)], 1).await, [known[0]]);
}

/// "old" was rejected in an earlier life, and the Logon resets the numbers.
#[tokio::test]
async fn an_order_that_was_told_rejected_is_not_taken_when_it_is_resent() {
    let (folder, now) = (tempfile::tempdir().unwrap(), Time::now());
    let told = [Sent { number: 1, at_us: 0, body: message("8|11=old|150=8") }];
    journal::Journal::open(&folder.path().join("fix"))
        .unwrap()
        .commit("FUND", &Default::default(), &told, false)
        .unwrap();
    let (desk, address, logon) = serve(folder.path(), |_| {}).await;
    make_ready(&desk).await;
    let link = |is_up| {
        desk.call(move |blotter, line| {
            line.take_in(blotter, Time::now(), &Report::Link(qm_protocol::RelayId(1), is_up));
            Ok(())
        })
    };
    let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
    let logon = if logon.contains("141=Y") { logon } else { logon + "|141=Y" };
    socket.write_all(&from_client(&logon, now).encode()).await.unwrap();
    let (mut decoder, mut numbers) = (Decoder::default(), 2..);
    let mut exchange = async |orders: &[&str]| {
        let sent = orders.iter().zip(&mut numbers).flat_map(|(order, number)| {
            let terms = format!("54=1|38={number}|40=2|44=101.25|59=4|60={}", timestamp(now));
            from_client(&format!("D|34={number}|{order}|{terms}"), now).encode()
        });
        socket.write_all(&Vec::from_iter(sent)).await.unwrap();
        let (mut reports, mut bytes) = (Vec::new(), [0; 4096]);
        while reports.len() < orders.len() {
            let count = tokio::time::timeout(Duration::from_secs(100), socket.read(&mut bytes)).await.unwrap().unwrap();
            assert!(count > 0, "{reports:?}");
            decoder.feed(&bytes[..count]);
            let all = decoder.by_ref().map(Result::unwrap).filter(|it| it.kind == "8");
            reports.extend(all.map(|it| show(&it, &[150, 103])));
        }
        reports
    };
    let (stale, taken) = ("8|150=8|103=8", "8|150=A");
    link(false).await.unwrap();
    assert_eq!(exchange(&["11=a|55=ACME"]).await, ["8|150=8|103=2"]);
    link(true).await.unwrap();
    let by_the_engine = format!("43=Y|122={}|11=a|55=ACME", timestamp(now));
    assert_eq!(exchange(&["97=Y|11=a|55=ACME", &by_the_engine, "97=Y|11=old|55=ACME"]).await, [stale; 3]);
    // The first rejection is not on disk when the second message is read.
    assert_eq!(exchange(&["11=b|55=ACNE", "97=Y|11=b|55=ACME"]).await, ["8|150=8|103=1", stale]);
    assert!(desk.history(None, 1).await.unwrap().is_empty());
    assert_eq!(exchange(&["11=a|55=ACME", "97=Y|11=c|55=ACME"]).await, [taken; 2]);
}
