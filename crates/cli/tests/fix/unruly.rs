//! Clients that no engine would be.

use std::path::Path;

use hotfix::message::Timestamp;
use hotfix::message::parser::Parser;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::{Seen, read, soon};

struct Caller {
    socket: TcpStream,
    name: &'static str,
    next: u64,
    parser: Parser,
    seen: Vec<Seen>,
}

impl Caller {
    async fn connect(home: &Path, name: &'static str) -> Self {
        let socket = TcpStream::connect(read(home, "fix-address")).await.unwrap();
        Self { socket, name, next: 1, parser: Parser::default(), seen: Vec::new() }
    }

    async fn log_on(home: &Path, name: &'static str, next: u64) -> Self {
        let mut caller = Self { next, ..Self::connect(home, name).await };
        assert!(caller.send("A", &format!("98=0|108=600|554={}|", read(home, "token"))).await);
        caller
    }

    fn frame(&mut self, kind: &str, fields: &str) -> Vec<u8> {
        let now = String::from_utf8(hotfix_message::FieldType::to_bytes(&Timestamp::utc_now())).unwrap();
        let body = format!("35={kind}|49={}|56=QUILLMARK|34={}|52={now}|{fields}", self.name, self.next);
        self.next += 1;
        let text = format!("8=FIX.4.4|9={}|{body}", body.len()).replace('|', "\x01");
        format!("{text}10={:03}\x01", text.bytes().map(u32::from).sum::<u32>() % 256).into()
    }

    async fn send(&mut self, kind: &str, fields: &str) -> bool {
        let bytes = self.frame(kind, fields);
        soon(self.socket.write_all(&bytes)).await.is_ok()
    }

    /// It gets not a byte, and the daemon's log says why.
    async fn is_refused(&mut self, home: &Path, advice: &str) {
        assert_eq!(soon(self.socket.read(&mut [0])).await.unwrap(), 0);
        // The log has a thread of its own, so its line may follow the hang-up.
        let began = std::time::Instant::now();
        while !read(home, "log").contains(advice) && began.elapsed().as_secs() < 2 {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        assert!(read(home, "log").contains(advice), "no {advice:?} in {}", read(home, "log"));
    }

    async fn hears(&mut self, field: &str) {
        while !self.seen.iter().any(|it| it.0.contains(field)) {
            let mut bytes = [0; 4096];
            let count = soon(self.socket.read(&mut bytes)).await.unwrap();
            assert!(count > 0, "no {field} in {:#?}", self.seen);
            self.seen.extend(self.parser.parse(&bytes[..count]).iter().map(|it| Seen::of(it.as_bytes())));
        }
    }
}

pub async fn each_is_told_what_to_change(home: &Path) {
    tokio::join!(strangers(home), garbler(home), flooder(home), non_reader(home));
}

async fn strangers(home: &Path) {
    let mut guesser = Caller::connect(home, "FUND").await;
    guesser.send("A", "98=0|108=30|141=Y|554=guess|").await;
    guesser.is_refused(home, "Password (554) must be the contents of the file `token`").await;
    Caller::log_on(home, "FUND", 1).await.is_refused(home, "that SenderCompID (49) is logged on").await;
    for (bytes, advice) in [("GET / HTTP/1.1\r\n", "must start with 8=FIX.4.4"), ("8=FIX.4", "send a whole Logon")] {
        let mut caller = Caller::connect(home, "STRANGER").await;
        caller.socket.write_all(bytes.as_bytes()).await.unwrap();
        caller.is_refused(home, advice).await;
    }
}

async fn garbler(home: &Path) {
    let mut caller = Caller::log_on(home, "GARBLER", 1).await;
    let mut bytes = caller.frame("1", "112=first|");
    bytes[30] ^= 1;
    caller.socket.write_all(&bytes).await.unwrap();
    caller.hears("a garbled message was ignored: CheckSum (10)").await;
    caller.next -= 1;
    caller.send("D", "11=a|55=ACME|54=1|38=1|").await;
    caller.hears("|45=2|371=40|372=D|373=1|58=OrdType (40) is missing").await;
}

async fn flooder(home: &Path) {
    let mut caller = Caller::log_on(home, "FLOODER", 1).await;
    let flood = Vec::from_iter((0..1000).flat_map(|nth| caller.frame("1", &format!("112=n{nth}|"))));
    caller.socket.write_all(&flood).await.unwrap();
    caller.hears("|112=n999|").await;
    caller.hears("the rest wait their turn, so slow down").await;
    assert_eq!(caller.seen.iter().filter(|it| it.has("35=0")).count(), 1000);
}

async fn non_reader(home: &Path) {
    let (mut caller, long) = (Caller::log_on(home, "DEAF", 1).await, format!("112={}|", "x".repeat(8000)));
    caller.send("H", "11=never-read|55=ACME|54=1|").await;
    while caller.send("1", &long).await {}
    let mut caller = Caller::log_on(home, "DEAF", caller.next).await;
    caller.send("2", "7=1|16=0|").await;
    caller.hears("dropped because it did not read").await;
    caller.hears("|11=never-read|").await;
}
