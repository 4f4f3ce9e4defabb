//! The codec and the session layer, on virtual time. The program's own tests run them against another engine.

mod blocks;
mod chains;
mod conversations;
mod copies;
mod crowds;
mod indications;
mod management;
mod restores;
mod sessions;
mod upgrade;

use std::time::Duration;

use qm_api::{Listing, OrderState, Reason, Ticket};
use qm_market::Side;
use qm_primitives::Time;

use super::engine::{message, show};
use super::reports::{self, Subject, Told};
use super::*;

const START: Time = Time(1_800_000_000_000_000);

fn decode(bytes: &[u8]) -> Vec<Result<Message, Garbled>> {
    let mut decoder = Decoder::default();
    decoder.feed(bytes);
    decoder.collect()
}

fn from_client(text: &str, now: Time) -> Message {
    let body = message(text);
    Message::new(&body.kind).with(49, "FUND").with(56, "QUILLMARK").with(52, timestamp(now)).with_all(body.fields)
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
fn a_message_that_can_never_be_read_is_rejected_and_holds_up_no_later_one() {
    let long = |bytes| from_client(&format!("E|34=2|58={}", "x".repeat(bytes)), START);
    let mut broken = from_client("D|34=2|43=Y", START);
    broken.fields.push((58, "a\x01b".into()));
    for unreadable in [long(8192), long(3_000_000), broken] {
        for piece in [1, 4096, usize::MAX] {
            let (mut rig, mut decoder, mut heard) = (Rig::logged_on(), Decoder::default(), Vec::new());
            for bytes in [unreadable.encode(), from_client("F|34=3", START).encode()].concat().chunks(piece) {
                decoder.feed(bytes);
                heard.extend(decoder.by_ref().filter_map(|found| rig.session.hear(found, START)).map(|it| it.kind));
            }
            let answers = if unreadable.kind == "E" { "B|34=3 3|34=4|373=99" } else { "3|34=3|373=99" };
            assert_eq!((rig.written().join(" "), heard), (answers.into(), vec!["F".into()]));
        }
    }
}

#[test]
fn a_long_message_that_was_damaged_on_the_way_is_not_counted() {
    let mut damaged = from_client(&format!("E|34=2|58={}", "x".repeat(9000)), START).encode();
    damaged[8500] ^= 1;
    assert!(decode(&[damaged, message("0").encode()].concat()) == [Err(Garbled::Length), Ok(message("0"))]);
}

#[test]
fn a_length_that_is_far_too_high_swallows_no_later_message() {
    let (wrong, cancel) = (b"8=FIX.4.4\x019=99999\x0135=0\x0110=000\x01".to_vec(), message("F|11=x|41=a"));
    assert!(decode(&[wrong, cancel.encode()].concat()) == [Err(Garbled::Length), Ok(cancel)]);
}

#[test]
fn raw_data_may_hold_a_separator_and_text_cannot_add_a_field() {
    let raw = Message { kind: "A".into(), fields: vec![(95, "5".into()), (96, "\x0154=1".into())] };
    assert!(decode(&raw.encode()) == [Ok(raw)]);
    let text = Message::new("3").with(58, "a\x0154=1");
    assert_eq!(decode(&text.encode()).remove(0).unwrap().get(54), None);
}

#[test]
fn a_value_is_echoed_byte_for_byte_in_any_encoding_though_it_was_stored_meanwhile() {
    for value in [b"M\xfcller", "Müller".as_bytes(), b"\x93\x8c\x8b\x9e\xc3", "\u{10fffc}".as_bytes()] {
        let body = [b"35=D\x01448=", value, b"\x01"].concat();
        let mut bytes = [format!("8=FIX.4.4\x019={}\x01", body.len()).into_bytes(), body].concat();
        bytes.extend(format!("10={:03}\x01", bytes.iter().copied().fold(0, u8::wrapping_add)).bytes());
        let stored = serde_json::to_vec(&decode(&bytes).remove(0).unwrap()).unwrap();
        assert_eq!(serde_json::from_slice::<Message>(&stored).unwrap().encode(), bytes);
    }
}

#[test]
fn a_logon_that_cannot_be_used_is_told_what_to_change() {
    let advice = |text| Logon::read(&from_client(text, START), "QUILLMARK", START).err().unwrap();
    assert!(advice("D|34=1").contains("must be a Logon"));
    assert!(advice("A|34=1|98=0|108=0").contains("HeartBtInt (108) must be from 1 to 600"));
    assert!(advice("A|34=2|98=0|108=30|141=Y").contains("must be 1"));
    assert!(advice("A|34=1|108=30").contains("EncryptMethod (98) is missing"));
    assert!(advice("A|34=1|98=0|108=30|464=Y").contains("TestMessageIndicator (464) must be N"));
    assert!(Logon::read(&from_client("A|34=001|98=00|108=030|141=Y", START), "QUILLMARK", START).is_ok());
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
fn a_logon_that_says_which_number_it_expects_is_sent_the_rest_unasked() {
    let stored = Numbers { next_in: 7, next_out: 20 };
    assert_eq!(Rig::open("34=7|789=18", stored).written(), ["A|34=20", "4|34=18|43=Y|36=21", "1|34=21|112=21"]);
    assert_eq!(Rig::open("34=7|789=20", stored).written(), ["A|34=20", "1|34=21|112=21"]);
    assert_eq!(Rig::open("34=7|789=30", stored).written(), ["A|34=30", "1|34=31|112=31"]);
    assert_eq!(Rig::open("34=1|141=Y|789=30", stored).written(), ["A|34=1|141=Y", "1|34=2|112=2"]);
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
fn a_gap_fill_that_names_its_own_number_stands_for_that_one() {
    let mut rig = Rig::logged_on();
    assert!(rig.answers("4|34=2|43=Y|123=Y|36=2").is_empty() && rig.passes("D|34=3"));
    assert_eq!(rig.answers("4|34=4|43=Y|123=Y|36=3"), ["3|34=3|371=36|373=5"]);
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
        match Request::read(&order, &Listing::example(), &Profile::default()) {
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
        ("59=1", "103=11: TimeInForce (59) must be"),
        ("40=1", "103=11: only limit orders"),
        ("59=6", "103=11: good till date (59=6) needs"),
        ("110=251", "103=13: MinQty"),
        ("110=100|59=3", "103=11: MinQty (110) asks for a fill in part"),
        ("110=100|59=0", "103=11: MinQty (110) asks for a fill in part"),
        ("110=100", "250 at"),
        ("110=100|59=3|18=G", "250 at"),
        ("110=250.000|59=3", "250 at"),
        ("110=0|59=3", "250 at"),
        ("38=0250.|44=0101.250|423=02|854=00", "250 at 0101.250"),
        ("38=250.000|44=.5", "250 at .5"),
        ("54=5", "103=11: Side (54) must be 1"),
        ("54=Z", "373=5: Side (54) must be 1"),
        ("44=1|44=2", "373=13: Price (44) comes more than once"),
        ("11=", "373=4: ClOrdID (11) is empty"),
    ] {
        assert!(read(change).starts_with(answer), "{change}: {}", read(change));
    }
}

fn read_order(more: &str) -> Result<Request, Flaw> {
    Request::read(
        &from_client(&format!("D|11=a|55=ACME|54=1|38=1|40=2|44=5|59=4|{more}"), START),
        &Listing::example(),
        &Profile::default(),
    )
}

#[test]
fn an_order_with_a_field_that_is_not_honoured_is_rejected_by_its_name() {
    let fields = "167=OPT 65=PRA 15=JPY 48=JP3633400001 423=9 126=20200101-00:00:00 168=20990101-00:00:00 1=FUND \
                  18=6 99=4 128=OTHER 152=100 78=1 854=1 63=6 9999=x";
    for field in fields.split(' ') {
        let Ok(Request::BadOrder { advice, .. }) = read_order(&format!("167=CS|{field}")) else { panic!("{field}") };
        assert!(advice.contains(&tag::name(field.split('=').next().unwrap().parse().unwrap())), "{advice}");
    }
    assert!(matches!(read_order("21=1|50=desk|58=hello|60=20200101-00:00:00|167=CS|423=2"), Ok(Request::Order { .. })));
    let quote =
        Request::read(&from_client("R|131=q|146=1|55=ACME|167=OPT", START), &Listing::example(), &Profile::default());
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
        size: 5.into(),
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
        placed_before: false,
        due_ms: None,
        placed_ms: None,
        cancel_ms: None,
        cancel_came_first: false,
        reason,
        why: None,
        stopped: false,
        user: None,
        session: None,
        cancel: None,
        cancelled_by: None,
        replaces: None,
        replaced_by: None,
        expires_ms: None,
        timed_out: false,
        parent: None,
        arrival: None,
        price: (state == OrderState::Filled).then(|| "1.50".into()),
        reference: None,
        proof: None,
        revision: 1,
        done: false,
    }
}

fn subject(ticket: &Ticket) -> Subject<'_> {
    Subject {
        ticket,
        account: Some("me".into()),
        traded: START,
        notes: Default::default(),
        is_old: false,
        leaves_more: false,
    }
}

fn due(told: Told, ticket: &Ticket, now: Time) -> Vec<Message> {
    reports::due(told, &subject(ticket), now)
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
        (ticket(OrderState::Filled, 7, None), "8|17=me-1-end|150=F|39=2|14=5|151=0|31=1.50"),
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
fn an_order_that_is_held_for_the_pace_says_until_when() {
    let text = |due_ms| {
        let held = Ticket { due_ms, ..ticket(OrderState::Queued, 0, None) };
        Vec::from_iter(due(Told::Nothing, &held, START).iter().map(|it| show(it, &[150, 58])))
    };
    assert_eq!(text(Some(1_800_000_029_500)), ["8|150=A|58=slot 1: queued until 20270115-08:00:29.500"]);
    assert_eq!(text(None), ["8|150=A|58=slot 1: queued"]);
}

#[test]
fn two_orders_that_a_restore_gave_one_number_share_no_order_id_and_no_exec_id() {
    let ids = |id: &str, taken_ms, now| {
        let order = Ticket { id: id.into(), taken_ms, slot: taken_ms / 1000, ..ticket(OrderState::Filled, 7, None) };
        let undone = reports::trade_cancel(&reports::fill(&subject(&order), order.slot), order.slot);
        let reports = [due(Told::Nothing, &order, now), vec![undone]];
        Vec::from_iter(
            reports.iter().flatten().flat_map(|it| [37, 17, 19].map(|tag| it.get(tag).map(str::to_owned))).flatten(),
        )
    };
    let (before, after) = (ids("a", 1_000, START), ids("b", 9_000, START));
    assert!(before.len() == 9 && before.iter().all(|id| !after.contains(id)), "{before:?}, {after:?}");
    // A report that a backup makes again is known for the same one.
    assert_eq!(ids("a", 1_000, START + Duration::from_secs(60)), before);
}
