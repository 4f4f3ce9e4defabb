//! Consensus on real sockets and a real disk.
#![allow(clippy::unwrap_used, reason = "a test")]

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use qm_consensus::{Config, Desk, Service};
use qm_net::Ports;
use qm_primitives::{Digest, Time};
use qm_protocol::ordering::{Reply, Request};
use qm_protocol::{Block, Secrets};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

/// Ten times what it should take, and half of what it takes if links are left to the library's own timeout.
const PATIENCE: Duration = Duration::from_secs(30);

/// Passes calls on. At each partition, those that are up stay open and never carry another byte.
async fn proxy(listener: TcpListener, to: SocketAddr, partitions: watch::Sender<()>) {
    while let Ok((mut call, _)) = listener.accept().await {
        let mut partition = partitions.subscribe();
        tokio::spawn(async move {
            let Ok(mut onward) = TcpStream::connect(to).await else { return };
            tokio::select! {
                _ = tokio::io::copy_bidirectional(&mut call, &mut onward) => {}
                _ = partition.changed() => std::future::pending().await,
            }
        });
    }
}

/// A core that finds every block sound, and notes the height.
async fn core(desk: Desk<Block>, mut requests: mpsc::UnboundedReceiver<Request<Block>>, highest: watch::Sender<u64>) {
    while let Some(request) = requests.recv().await {
        desk.reply(match request {
            Request::Propose { ticket, .. } => {
                sleep(Duration::from_millis(20)).await;
                Reply::Proposed { ticket, block: Arc::new(Block { time: Time(ticket), transactions: Vec::new() }) }
            }
            Request::Vet { ticket, .. } => Reply::Vetted { ticket, sound: true },
            Request::Allow(_) | Request::Finalising { .. } => continue,
            Request::Final { height, .. } => {
                highest.send_modify(|highest| *highest = height.max(*highest));
                Reply::Stored(height)
            }
        });
    }
}

/// Four validators, each behind a proxy.
struct Venue {
    _services: Vec<Service>,
    ports: Ports,
    folder: tempfile::TempDir,
    partitions: watch::Sender<()>,
    height: watch::Receiver<u64>,
}

impl Venue {
    async fn start() -> Self {
        Self::start_after(|_| {}).await
    }

    /// `prepare` is given each validator's folder first.
    async fn start_after(prepare: impl Fn(&Path)) -> Self {
        let (folder, partitions, highest) =
            (tempfile::tempdir().unwrap(), watch::Sender::new(()), watch::Sender::new(0));
        let secrets = [0, 1, 2, 3].map(|index| Secrets::from_seed(&[index; 32]));
        let ports = Ports::claim().unwrap();
        let listens = [0, 1, 2, 3].map(|nth| SocketAddr::from(([127, 0, 0, 1], ports.port(nth))));
        let mut validators = Vec::new();
        for (secrets, &listen) in secrets.iter().zip(&listens) {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            validators.push((secrets.identity.public(), "127.0.0.1".to_owned(), listener.local_addr().unwrap().port()));
            tokio::spawn(proxy(listener, listen, partitions.clone()));
        }
        let start = |(secrets, listen): (Secrets, SocketAddr)| {
            let config = Config {
                venue: Digest([7; 32]),
                secrets,
                validators: validators.clone(),
                listen,
                partition: "simplex".into(),
                damaged: false,
                founding: true,
                vouched: false,
                recover: false,
                cut_off: Arc::new(|| false),
                meter: qm_net::Meter::default(),
            };
            let (ask, requests) = mpsc::unbounded_channel();
            let desk = Desk::new(move |request| drop(ask.send(request)));
            tokio::spawn(core(desk.clone(), requests, highest.clone()));
            let own = folder.path().join(listen.port().to_string());
            prepare(&own);
            Service::start(config, own, desk, Box::new(|why| panic!("{why}"))).unwrap()
        };
        let _services = Vec::from_iter(secrets.into_iter().zip(listens).map(start));

        let mut height = highest.subscribe();
        timeout(4 * PATIENCE, height.wait_for(|&height| height >= 10)).await.unwrap().unwrap();
        Self { _services, ports, folder, partitions, height }
    }

    async fn goes_on(&mut self) -> bool {
        let before = *self.height.borrow();
        timeout(PATIENCE, self.height.wait_for(|&height| height >= before + 10)).await.is_ok()
    }
}

/// After a partition, TCP may leave a link open and dead for a minute or more. Consensus must not wait for it.
#[tokio::test]
async fn links_that_have_gone_silent_are_ended_and_dialled_again() {
    let mut venue = Venue::start().await;
    venue.partitions.send_replace(());
    assert!(venue.goes_on().await, "consensus is still waiting on its dead links");
}

/// The journal has a file for each view. Folders take the next names, which harms nothing that is written.
fn obstruct(journal: &Path) -> Vec<PathBuf> {
    let names = std::fs::read_dir(journal).unwrap().map(|file| file.unwrap().file_name());
    let last = names.filter_map(|name| u64::from_str_radix(name.to_str()?, 16).ok()).max().unwrap();
    let next_names = (last + 1..last + 200).map(|view| journal.join(format!("{view:016x}")));
    next_names.filter(|path| std::fs::create_dir(path).is_ok()).collect()
}

#[tokio::test]
async fn two_validators_whose_writes_fail_for_a_moment_go_on_from_their_journals() {
    let mut venue = Venue::start().await;
    let journals = [0, 1].map(|nth| venue.folder.path().join(format!("{}/simplex-votes", venue.ports.port(nth))));
    let obstacles = journals.map(|journal| obstruct(&journal)).concat();
    let stands_still = async { while timeout(Duration::from_secs(2), venue.height.changed()).await.is_ok() {} };
    timeout(PATIENCE, stands_still).await.expect("no write has failed");
    obstacles.iter().for_each(|path| std::fs::remove_dir(path).unwrap());
    assert!(venue.goes_on().await, "they have disowned their journals");
}

#[tokio::test]
async fn files_that_keep_failing_are_set_aside_and_not_deleted() {
    let mut venue = Venue::start().await;
    let own = venue.folder.path().join(venue.ports.port(0).to_string());
    let obstacles = obstruct(&own.join("simplex-votes"));
    let has_new_journal = async {
        while obstacles.iter().any(|path| path.is_dir()) || !own.join("simplex-votes").exists() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(2 * PATIENCE, has_new_journal).await.expect("it does not go on without its files");
    for partition in ["simplex-votes", "simplex-blocks-value"] {
        let files = std::fs::read_dir(own.join("set-aside").join(partition)).expect("they are gone");
        assert!(files.map(|file| file.unwrap().metadata().unwrap()).any(|file| file.is_file() && file.len() > 0));
    }
    assert!(venue.goes_on().await);
}

/// The runtime panics as it starts if it cannot take its lock, as it does if it cannot sync the volume.
#[tokio::test]
async fn validators_whose_storage_fails_as_they_start_try_again() {
    let mut venue = Venue::start_after(|folder| {
        let lock = folder.join(".hold");
        std::fs::create_dir_all(&lock).unwrap();
        tokio::spawn(async move {
            sleep(Duration::from_secs(1)).await;
            std::fs::remove_dir(lock).unwrap();
        });
    })
    .await;
    assert!(venue.goes_on().await);
}
