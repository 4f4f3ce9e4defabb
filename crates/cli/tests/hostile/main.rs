//! What a stranger, or one relay, validator or node, can do to real processes with bytes that no honest one sends.
//!
//! Each test first shows that its venue serves orders, so a busy machine is not taken for the attack.
//!
//! `net/src/tests/hostile.rs` and `node/tests/node/hostile.rs` hold the same bounds without a venue.

#![cfg(test)]

#[allow(dead_code, reason = "the runbook's tests use the rest")]
#[path = "../runbook/site.rs"]
mod site;
#[allow(dead_code, reason = "a caller needs only its own half")]
#[path = "../../../net/src/tls.rs"]
mod tls;

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use qm_market::Slot;
use qm_primitives::{Digest, NodeId, NodeSet, Signature, SigningKey, Time, encode};
use qm_protocol::{Bulletin, Certificate, FromArchive, Header, LedgerMessage, Message, Secrets, ToClient};
use qm_protocol::{Epoch, Notice, Says, Transaction, ValidatorId, Venue};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::site::Site;

const SECOND: Duration = Duration::from_secs(1);
const MB: usize = 1 << 20;
/// All that `docs/performance.md` allows a node at full size.
const NODE_MEMORY: u64 = 12 << 30;

/// Makes links, and writes anything on them. Dropping it ends them all.
struct Caller {
    runtime: Runtime,
    venue: Digest,
}

impl Caller {
    fn new(site: &Site) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        Self { runtime, venue: Venue::from_json(&site.read("genesis.json")).unwrap().id }
    }

    fn call(&self, key: &SigningKey, port: u16) -> tls::Stream {
        self.runtime.block_on(async {
            let socket = TcpStream::connect(("127.0.0.1", port)).await.unwrap();
            let (mut stream, _) = tls::Tls::new(key.clone()).unwrap().connect(socket).await.unwrap();
            stream.write_all(&encode(&(self.venue, false, 0u64))).await.unwrap();
            stream.flush().await.unwrap();
            stream.read_u64_le().await.map(|_| stream).unwrap()
        })
    }

    /// Sends one frame, and hangs up a little later.
    fn send(&self, key: &SigningKey, port: u16, frame: &[u8]) {
        let mut stream = self.call(key, port);
        self.runtime.block_on(async {
            _ = stream.write_all(frame).await;
            _ = stream.flush().await;
        });
        sleep(SECOND);
    }

    /// Makes all these links. It then sends the frame on each as fast as that is taken, and reads whatever comes.
    fn flood<'a>(&self, links: impl Iterator<Item = (&'a SigningKey, u16)>, frame: &[u8]) {
        let (bytes, (begin, begun)) = (Arc::new(frame.repeat(16384usize.div_ceil(frame.len()))), watch::channel(false));
        for (key, port) in links {
            let (mut reader, mut writer) = tokio::io::split(self.call(key, port));
            let (bytes, begun) = (bytes.clone(), begun.clone());
            self.runtime.spawn(async move { tokio::io::copy(&mut reader, &mut tokio::io::sink()).await });
            self.runtime.spawn(async move {
                while !*begun.borrow() {
                    _ = writer.write_all(&[0; 4]).await.and(writer.flush().await);
                    tokio::time::sleep(SECOND).await;
                }
                while writer.write_all(&bytes).await.is_ok() {}
            });
        }
        begin.send_replace(true);
    }
}

fn stranger() -> SigningKey {
    SigningKey::from_seed(&rand::random())
}

/// Stops a server, and takes its place.
fn corrupt(site: &mut Site, name: &str) -> SigningKey {
    site.stop(name);
    Secrets::from_seed(&hex::FromHex::from_hex(site.read(&format!("{name}/key")).trim()).unwrap()).identity
}

fn frame(message: &Message) -> Vec<u8> {
    encode(&encode(message))
}

/// A frame of this length that is a list of one-byte messages.
fn list_of_single_bytes(length: usize) -> Vec<u8> {
    let mut bytes = encode(&Message::FromArchive(FromArchive::Recalled(Vec::new())));
    let count = length - bytes.len();
    bytes.truncate(bytes.len() - 4);
    bytes.extend((count as u32).to_le_bytes());
    bytes.resize(length, encode(&ToClient::CarryAgain)[0]);
    encode(&bytes)
}

/// A certificate that nobody has signed, and that announces so many seals.
fn false_certificate(seals: usize) -> Certificate {
    let sealed = Bulletin::Sealed {
        slot: Slot(1 << 40),
        receipts: NodeSet::EMPTY,
        packets: Digest::default(),
        words: Digest::default(),
    };
    let (parent, block, bulletins) = (Digest::default(), Digest::default(), vec![sealed; seals]);
    let header = Header {
        height: 1,
        time: Time(0),
        set_back: Default::default(),
        seals: 0,
        parent,
        block,
        bulletins,
        checkpoint: None,
    };
    Certificate { header, signatures: (0..3).map(|id| (ValidatorId(id), Signature([0; 64]))).collect() }
}

/// An open venue whose servers log no more than an operator's do, and have as many threads for links.
fn open() -> Site {
    let mut site = Site::founded();
    site.log_levels = "info,commonware=warn";
    for (_, name) in site::servers() {
        let config = format!("{name}/config.toml");
        site.write(&config, &site.read(&config).replace("threads = 1", "threads = 4"));
    }
    site.open();
    site.until("an order to be served", || outcome(&site) == "no_quote");
    site
}

/// What becomes of one order. There are no prices, so one that is served gets no quote.
fn outcome(site: &Site) -> String {
    let (_, out, _) = site.run("order buy 1 ACME --limit 101.00 --no-proof --json --daemon alice", "");
    let last = out.lines().last().and_then(|line| serde_json::from_str::<Value>(line).ok()).unwrap_or_default();
    last["reason"].as_str().unwrap_or("none").into()
}

/// The outcomes of one order after another, for so long.
fn outcomes(site: &Site, when: &str, seconds: u32) -> Vec<String> {
    let end = Instant::now() + SECOND * seconds;
    let outcomes = Vec::from_iter(std::iter::from_fn(|| (Instant::now() < end).then(|| outcome(site))));
    println!("{when}: {outcomes:?}");
    outcomes
}

fn all_served(outcomes: &[String]) -> bool {
    outcomes.iter().all(|it| it == "no_quote")
}

/// `VmRSS` is what a process holds, and `VmHWM` the most that it has held.
fn megabytes(site: &Site, name: &str, field: &str) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", site.process_id(name))).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix(field)).unwrap_or(": 0 kB");
    line.trim_matches([':', ' ', '\t', 'k', 'B']).parse::<usize>().unwrap() >> 10
}

fn limit_memory(site: &Site, name: &str, bytes: u64) {
    let limit = Rlimit { current: Some(bytes), maximum: Some(bytes) };
    prlimit(Pid::from_raw(site.process_id(name) as i32), Resource::Data, limit).unwrap();
}

#[test]
fn one_false_certificate_from_a_validator_does_not_hang_a_node_or_cost_it_its_bond() {
    let mut site = open();
    let (caller, key) = (Caller::new(&site), corrupt(&mut site, "validator3"));
    outcomes(&site, "before", 10);
    let frame = frame(&Message::Missed(false_certificate(100_000)));
    caller.send(&key, site.port("node0"), &frame);
    let stuck_at = site.gauge("node0", "next_seal");
    sleep(30 * SECOND);
    let seals = ["node0", "node1"].map(|node| site.gauge(node, "next_seal"));
    println!("30 s after one frame of {} bytes, in slot {stuck_at}, nodes 0 and 1 are at {seals:?}", frame.len());
    assert!(seals[0] > stuck_at + 10);
    sleep(40 * SECOND);
    assert_eq!(site.status()["slashings"], serde_json::json!([]));
}

#[test]
fn one_false_certificate_for_each_node_does_not_stop_the_venue() {
    let mut site = open();
    let (caller, key) = (Caller::new(&site), corrupt(&mut site, "validator3"));
    outcomes(&site, "before", 10);
    let frame = frame(&Message::Missed(false_certificate(100_000)));
    (0..5).for_each(|seat| caller.send(&key, site.port(&format!("node{seat}")), &frame));
    site.start_unit("validator", "validator3");
    assert!(outcomes(&site, "after", 30).iter().any(|it| it == "no_quote"));
}

/// Waits a minute for one of these processes to end by itself.
fn assert_none_dies(site: &mut Site, names: &[String]) {
    for _ in 0..600 {
        for name in names {
            let (ended, log) = (site.ended(name), site.read(&format!("{name}.log")));
            assert_eq!(ended, None, "{name}: {:?}", log.lines().find(|line| line.contains("memory allocation")));
        }
        sleep(SECOND / 10);
    }
}

#[test]
fn one_frame_from_a_relay_does_not_kill_a_node() {
    let mut site = open();
    let (caller, key) = (Caller::new(&site), corrupt(&mut site, "relay1"));
    limit_memory(&site, "node0", NODE_MEMORY);
    caller.send(&key, site.port("node0"), &list_of_single_bytes(256 * MB));
    assert_none_dies(&mut site, &["node0".into()]);
}

/// It is the server that calls, so no firewall is in the way. Only the first caller is answered here.
#[test]
fn one_frame_from_an_archive_does_not_kill_a_server_that_names_it() {
    let mut site = open();
    let (caller, key, names) = (Caller::new(&site), corrupt(&mut site, "archive"), site.names());
    names.iter().for_each(|name| limit_memory(&site, name, NODE_MEMORY));
    let _link = caller.runtime.block_on(async {
        let listener = tokio::net::TcpListener::bind(("127.0.0.1", site.port("archive"))).await.unwrap();
        let (mut stream, _) = tls::Tls::new(key).unwrap().accept(listener.accept().await.unwrap().0).await.unwrap();
        stream.read_exact(&mut [0; 41]).await.unwrap();
        _ = stream.write_all(&[encode(&1u64), list_of_single_bytes(256 * MB)].concat()).await;
        _ = stream.flush().await;
        stream
    });
    assert_none_dies(&mut site, &names);
}

#[test]
fn a_strangers_frame_costs_a_server_little_more_memory_than_its_length() {
    let site = open();
    let caller = Caller::new(&site);
    let ratios = [("relay0", 4), ("archive", 4), ("node0", 4), ("validator0", 16)].map(|(name, length)| {
        let before = megabytes(&site, name, "VmHWM");
        caller.send(&stranger(), site.port(name), &list_of_single_bytes(length * MB));
        sleep(10 * SECOND);
        let after = megabytes(&site, name, "VmHWM");
        println!("one frame of {length} MB took {name} from {before} MB to {after} MB");
        (after - before) / length
    });
    assert!(ratios.iter().all(|&ratio| ratio <= 16), "{ratios:?}");
}

/// The hash of a slot's proof, which anybody can read off a relay.
fn some_proof(caller: &Caller, port: u16) -> Digest {
    let mut stream = caller.call(&stranger(), port);
    caller.runtime.block_on(async {
        stream.write_all(&frame(&Message::Ledger(LedgerMessage::Follow(1)))).await.unwrap();
        stream.flush().await.unwrap();
        loop {
            let mut bytes = vec![0; stream.read_u32_le().await.unwrap() as usize];
            stream.read_exact(&mut bytes).await.unwrap();
            let Ok(Message::Ledger(LedgerMessage::Block(block))) = borsh::from_slice(&bytes) else { continue };
            for bulletin in block.certificate.header.bulletins {
                if let Bulletin::Proved { proof, .. } = bulletin {
                    return proof;
                }
            }
        }
    })
}

#[test]
fn a_stranger_who_asks_for_proofs_and_never_reads_does_not_fill_a_relays_memory() {
    const LINKS: usize = 32;
    let site = open();
    let (caller, port) = (Caller::new(&site), site.port("relay0"));
    outcomes(&site, "before", 5);
    let request = frame(&Message::Fetch(some_proof(&caller, port)));
    let mut links = Vec::from_iter((0..LINKS).map(|_| caller.call(&stranger(), port)));
    let before = megabytes(&site, "relay0", "VmRSS");
    for second in 1..=120 {
        for link in &mut links {
            _ = caller.runtime.block_on(async { link.write_all(&request).await.and(link.flush().await) });
        }
        sleep(SECOND);
        if second % 20 == 0 {
            let (held, sent) = (megabytes(&site, "relay0", "VmRSS"), second * LINKS * request.len());
            println!("after {second} s and {sent} bytes on {LINKS} links, relay0 has gone from {before} to {held} MB");
        }
    }
    assert!(megabytes(&site, "relay0", "VmRSS") < before + 1024);
}

/// The processor time of a server's main core, and the time that it has waited for a processor.
fn core_times(site: &Site, name: &str) -> [Duration; 2] {
    let threads = std::fs::read_dir(format!("/proc/{}/task", site.process_id(name))).unwrap().flatten();
    let read = |thread: &std::fs::DirEntry, file| std::fs::read_to_string(thread.path().join(file)).unwrap_or_default();
    let times = threads.filter(|thread| read(thread, "comm") == "core\n").map(|thread| {
        let numbers = Vec::from_iter(read(&thread, "schedstat").split(' ').take(2).map(|it| it.parse().unwrap()));
        [numbers[0], numbers[1]].map(Duration::from_nanos)
    });
    times.max().unwrap()
}

/// Floods some servers for a while, and gives the outcomes meanwhile.
fn under_flood(site: &Site, callers: &[(SigningKey, String)], message: &Message) -> Vec<String> {
    assert!(outcomes(site, "before", 15).iter().any(|it| it == "no_quote"));
    let (caller, frame, victim) = (Caller::new(site), frame(message), &callers[0].1);
    caller.flood(callers.iter().map(|(key, victim)| (key, site.port(victim))), &frame);
    sleep(5 * SECOND);
    let gauge = |name| site.gauge(victim, name);
    let look = || (Instant::now(), gauge("received_bytes_total"), core_times(site, victim), gauge("height"));
    let during = std::thread::scope(|scope| {
        scope.spawn(|| {
            let (first, (), last) = (look(), sleep(40 * SECOND), look());
            drop(caller);
            let (took, bytes) = (last.0 - first.0, last.1 - first.1);
            let [ran, waited] = [0, 1].map(|at| last.2[at] - first.2[at]);
            println!(
                "in {took:.0?} {victim} took {} blocks and read {} MB. Its core ran for {ran:.1?}, which is {:.1?} a \
                 message, and waited for a processor for {waited:.1?}",
                last.3 - first.3,
                bytes >> 20,
                ran / (bytes / frame.len() as u64) as u32,
            );
        });
        outcomes(site, "during", 35)
    });
    sleep(15 * SECOND);
    outcomes(site, "after", 10);
    println!("slashings: {}", site.status()["slashings"]);
    during
}

fn assert_a_flood_at_two_validators_stops_nothing(message: LedgerMessage) {
    let site = open();
    let callers = Vec::from_iter((0..2 * 240).map(|nth| (stranger(), format!("validator{}", nth % 2))));
    assert!(all_served(&under_flood(&site, &callers, &Message::Ledger(message))));
}

#[test]
fn a_stranger_who_floods_two_validators_with_forged_notices_does_not_stop_the_ledger() {
    let notice = Notice { epoch: Epoch(0), node: NodeId::new(0).unwrap(), says: Says::Ready };
    let forged = LedgerMessage::Submit(Transaction::Notice(stranger().sign(&Digest::default(), notice)));
    assert_a_flood_at_two_validators_stops_nothing(forged);
}

/// Each is ahead of the ledger, so it is hashed and a signature is checked.
#[test]
fn a_stranger_who_floods_two_validators_with_forged_certificates_does_not_stop_the_ledger() {
    let mut forged = false_certificate(250);
    forged.header.height = u64::MAX;
    assert_a_flood_at_two_validators_stops_nothing(LedgerMessage::Seen(forged));
}

#[test]
fn a_stranger_who_floods_two_validators_with_a_false_time_does_not_stop_the_ledger() {
    assert_a_flood_at_two_validators_stops_nothing(LedgerMessage::Clock(Time(u64::MAX)));
}

/// All those floods at once. It waits for what must happen and times nothing, so it can run anywhere.
#[test]
fn orders_are_served_and_a_node_restarts_unfined_while_strangers_flood_two_validators() {
    let mut site = open();
    let notice = Notice { epoch: Epoch(0), node: NodeId::new(0).unwrap(), says: Says::Ready };
    let notice = LedgerMessage::Submit(Transaction::Notice(stranger().sign(&Digest::default(), notice)));
    let mut certificate = false_certificate(250);
    certificate.header.height = u64::MAX;
    let messages = [notice, LedgerMessage::Seen(certificate), LedgerMessage::Clock(Time(u64::MAX))];
    let frames = Vec::from_iter(messages.into_iter().flat_map(|message| frame(&Message::Ledger(message))));
    let (caller, key) = (Caller::new(&site), stranger());
    let victims = ["validator0", "validator1"];
    caller.flood(victims.iter().flat_map(|name| [(&key, site.port(name)); 240]), &frames);
    // The venue's own traffic would take far longer to come to this than anybody waits.
    let await_flood = |site: &Site| {
        let read = || victims.map(|name| site.gauge(name, "received_bytes_total"));
        let before = read();
        site.until("the flood", || read().into_iter().zip(before).all(|(now, before)| now > before + 64 * MB as u64));
    };
    await_flood(&site);
    let fined_by = site.gauge("node1", "next_seal") + 54;
    site.start_unit("node", "node0");
    site.until_healthy("node0");
    site.until("five orders in a row to be served", || (0..5).all(|_| outcome(&site) == "no_quote"));
    site.until("a silence to be overdue", || site.gauge("node1", "next_seal") >= fined_by);
    await_flood(&site);
    drop(caller);
    assert_eq!(site.status()["slashings"], serde_json::json!([]));
}

/// No key is needed, so a firewall that lets in the venue's own machines lets a corrupt relay or node do this.
#[test]
fn idle_connections_to_the_validators_do_not_get_a_node_fined_for_a_restart() {
    let mut site = open();
    let limit = rustix::process::getrlimit(Resource::Nofile);
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    outcomes(&site, "before", 5);
    let ports = (0..4).flat_map(|id| [site.port(&format!("validator{id}")); 1024]);
    let idle = Vec::from_iter(ports.map(|port| std::net::TcpStream::connect(("127.0.0.1", port)).unwrap()));
    site.start_unit("node", "node0");
    sleep(60 * SECOND);
    drop(idle);
    site.until_healthy("node0");
    assert_eq!(site.status()["slashings"], serde_json::json!([]));
}
