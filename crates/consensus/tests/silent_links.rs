//! After a partition, TCP may leave a link open and dead for a minute or more. Consensus must not wait for it.
#![allow(clippy::unwrap_used, reason = "a test")]

use std::net::SocketAddr;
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

#[tokio::test]
async fn links_that_have_gone_silent_are_ended_and_dialled_again() {
    let (folder, partitions, highest) = (tempfile::tempdir().unwrap(), watch::Sender::new(()), watch::Sender::new(0));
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
        Service::start(config, folder.path().join(listen.port().to_string()), desk, Box::new(|why| panic!("{why}")))
            .unwrap()
    };
    let _services = Vec::from_iter(secrets.into_iter().zip(listens).map(start));

    let mut height = highest.subscribe();
    let before = *timeout(4 * PATIENCE, height.wait_for(|&height| height >= 10)).await.unwrap().unwrap();
    partitions.send_replace(());
    let resumed = timeout(PATIENCE, height.wait_for(|&height| height >= before + 10)).await;
    assert!(resumed.is_ok(), "consensus is still waiting on its dead links");
}
