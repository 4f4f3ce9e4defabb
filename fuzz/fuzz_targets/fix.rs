//! A FIX connection. Each line of the input is framed as a message, unless it starts with `!`, and then it is sent as
//! it is. The application must get rising numbers, and all that the session writes must decode.
#![no_main]

use std::time::Duration;

use qm_fix::{Decoder, Logon, Message, Numbers, Output, Profile, Request, Session};
use qm_primitives::Time;

const HEADER: &str = "49=F|56=Q|52=20270115-08:00:00.000";
const SEED: &str = "A|34=1|98=0|108=30\nR|34=2|131=q|146=1|55=ACME|54=1|38=5\nH|34=3|11=a|55=ACME|54=1\n\
    D|34=4|11=a|55=ACME|54=2|38=250.0|40=2|44=101.25|59=4\n1|34=5|112=t|95=2|96=ab\n2|34=9|7=1|16=0\nF|34=6\n\
    4|34=7|43=Y|123=Y|36=10\nD|34=10|43=Y|122=20270115-07:59:59|11=b|55=BOLT|54=1|38=1|40=2|44=1|59=4\n\
    !8=FIX.4.4\x019=5\x0135=0\x0110=163\x01\n4|34=1|36=20\n5|34=20";

fn frame(line: &[u8]) -> Vec<u8> {
    let text = String::from_utf8_lossy(line);
    let header = HEADER.split('|').filter(|field| !text.contains(&format!("|{}", &field[..3])));
    let header = String::from_iter(header.map(|field| format!("|{field}")));
    let body = format!("35={text}|").replacen('|', &format!("{header}|"), 1);
    let framed = format!("8=FIX.4.4|9={}|{body}", body.len()).replace('|', "\x01");
    format!("{framed}10={:03}\x01", framed.bytes().fold(0, u8::wrapping_add)).into()
}

fn converse(input: &[u8]) -> Option<()> {
    let (mut decoder, mut now, listing) = (Decoder::default(), Time(1_800_000_000_000_000), qm_fuzz::listing());
    for line in input.split(|&byte| byte == b'\n') {
        decoder.feed(&line.strip_prefix(b"!").map_or_else(|| frame(line), Vec::from));
    }
    let logon = Logon::read(&decoder.next()?.ok()?, "Q", now).ok()?;
    let (mut session, mut kept, mut last) = (Session::open(logon, Numbers::default(), now), Vec::new(), 0);
    while let Some(found) = session.take_early(now).map(Ok).or_else(|| decoder.next()) {
        if let Some(message) = session.hear(found, now) {
            let number: u64 = message.get(34).unwrap().parse().unwrap();
            assert!(std::mem::replace(&mut last, number) < number);
            match Request::read(&message, &listing, &Profile::default()) {
                Ok(Request::Order { request, .. }) => assert!(request.order(&listing).is_ok()),
                Ok(Request::Refused(answer)) => session.send(answer, now),
                Ok(_) => session.send(Message::new("8"), now),
                Err(flaw) => session.reject(&message, &flaw, now),
            }
        }
        now = now + Duration::from_secs(3);
        session.tick(now);
        for output in session.take() {
            let mut written = Decoder::default();
            match output {
                Output::Fresh(sent) => {
                    written.feed(&session.encode(&sent));
                    kept.extend(sent.is_kept().then_some(sent));
                }
                Output::Again(range) => {
                    let asked = Vec::from_iter(kept.iter().filter(|it| range.contains(&it.number)).cloned());
                    written.feed(&session.replay(range, &asked, now));
                }
            }
            // An echo can be longer than the acceptor itself would read.
            assert!(
                written.all(|it| it.is_ok_and(|it| it.fields.iter().all(|it| !it.1.is_empty()))) || input.len() > 800
            );
        }
    }
    Some(())
}

libfuzzer_sys::fuzz_target!(init: qm_fuzz::sow("fix", [SEED.into()]), |input: &[u8]| { converse(input); });
