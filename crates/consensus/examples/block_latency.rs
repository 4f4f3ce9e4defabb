//! Times consensus alone, among four validators on loopback: from when a payload is offered to all, until three have it
//! as final. Arguments: a folder on the disk to be measured, and the first of four free ports.

use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use qm_consensus::{Config, Desk, Service};
use qm_primitives::Digest;
use qm_protocol::Keyring;
use qm_protocol::ordering::{Reply, Request};

const EMPTY_BLOCK_AFTER: Duration = Duration::from_millis(50);

type Payload = Vec<u8>;

/// Stands in for all four cores.
struct Cores {
    desks: Vec<Desk<Payload>>,
    requests: Receiver<(usize, Request<Payload>)>,
    leader: Option<(usize, u64, Instant, Vec<Arc<Payload>>)>,
    offered: u64,
}

impl Cores {
    /// Makes empty blocks until `start`, then offers a payload and times it.
    fn time(&mut self, start: Instant, bytes: usize) -> Duration {
        self.offered += 1;
        let mut payload = vec![0x5a; bytes];
        payload[..8].copy_from_slice(&self.offered.to_le_bytes());
        let (payload, mut finals) = (Arc::new(payload), 0);
        while finals < 3 {
            let now = Instant::now();
            if let Some((index, ticket, since, ancestors)) = &self.leader {
                let waits = now >= start && finals == 0 && !ancestors.contains(&payload);
                if waits || now >= *since + EMPTY_BLOCK_AFTER {
                    let block = if waits { payload.clone() } else { Arc::default() };
                    self.desks[*index].reply(Reply::Proposed { ticket: *ticket, block });
                    self.leader = None;
                }
            }
            match self.requests.recv_timeout(Duration::from_micros(200)) {
                Ok((index, Request::Propose { ticket, ancestors })) => {
                    self.leader = Some((index, ticket, now, ancestors));
                }
                Ok((_, Request::Allow(_) | Request::Finalising { .. })) => {}
                Ok((index, Request::Vet { ticket, .. })) => {
                    self.desks[index].reply(Reply::Vetted { ticket, sound: true });
                }
                Ok((index, Request::Final { height, block })) => {
                    finals += usize::from(block == payload);
                    if height % 16 == 0 {
                        self.desks[index].reply(Reply::Stored(height));
                    }
                }
                Err(_) => {}
            }
        }
        start.elapsed()
    }

    fn report(&mut self, case: &str, bytes: usize, count: u64) {
        let pause = |turn| Duration::from_millis(20 + turn * 37 % 61);
        let mut times: Vec<_> = (0..count).map(|turn| self.time(Instant::now() + pause(turn), bytes)).collect();
        times.sort();
        let [median, ninth, worst] = [50, 90, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
        println!("{case:28} median {median:>8.1?}   90% {ninth:>8.1?}   worst of {count} {worst:>8.1?}");
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let folder = tempfile::tempdir_in(arguments.next().map_or_else(std::env::temp_dir, PathBuf::from))?;
    let port: u16 = arguments.next().map_or(Ok(15400), |port| port.parse())?;
    let keyring = Keyring::new(&[0; 32]);
    let validators: Vec<_> = (0..4)
        .map(|index| (keyring.validator(index).identity.public(), "localhost".into(), port + index as u16))
        .collect();

    let (ask, requests) = channel();
    let mut cores = Cores { desks: Vec::new(), requests, leader: None, offered: 0 };
    let mut services = Vec::new();
    for index in 0..4 {
        let config = Config {
            venue: Digest::default(),
            secrets: keyring.validator(index),
            validators: validators.clone(),
            listen: (Ipv4Addr::LOCALHOST, port + index as u16).into(),
            partition: "bench".into(),
            damaged: false,
            founding: true,
            vouched: false,
            recover: false,
            cut_off: Arc::new(|| false),
            meter: qm_net::Meter::default(),
        };
        let ask = ask.clone();
        let desk = Desk::new(move |request| drop(ask.send((index, request))));
        cores.desks.push(desk.clone());
        services.push(Service::start_with_any_payload(config, folder.path().join(index.to_string()), desk, |why| {
            eprintln!("{why}")
        })?);
    }

    println!("first block after {:.1?}", cores.time(Instant::now(), 8));
    cores.report("8 bytes", 8, 60);
    cores.report("600 KB", 600_000, 60);
    cores.report("4 MB", 4_000_000, 20);
    services.pop();
    cores.report("600 KB, one just killed", 600_000, 10);
    cores.report("600 KB, one dead", 600_000, 60);
    Ok(())
}
