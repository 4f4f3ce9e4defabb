//! The authenticated links between validators' consensus engines.

mod queues;
mod requests;
mod unanswered;

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::{NonZeroU32, NonZeroUsize};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_cryptography::{ChaCha20Poly1305, Signer};
use commonware_p2p::authenticated::lookup;
use commonware_p2p::utils::StaticProvider;
use commonware_p2p::{
    Address, AddressableManager, AddressableTrackedPeers, CheckedSender, Ingress, LimitedSender, Message, Receiver,
    Recipients,
};
use commonware_runtime::{Handle, IoBufs, Quota, Supervisor};
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_utils::ordered::{Map, Set};
use commonware_utils::{Hostname, NZU32, NZUsize};
use qm_net::Meter;

use self::queues::{Inbox, Outbox};
use self::requests::{Answering, Requests};
use super::clock::Steady;
use super::door::Passes;
use super::{Config, MAX_BLOCK_BYTES, Runtime, Stopped, namespace, public_key};

/// Room for the certificate and framing that travel with a block.
const ENVELOPE_BYTES: usize = 64 << 10;
const LONGEST_MESSAGE: usize = MAX_BLOCK_BYTES + ENVELOPE_BYTES;
/// What one peer may have waiting in a channel for blocks, each way, and in any other channel.
const BLOCK_QUEUE_BYTES: usize = 2 * LONGEST_MESSAGE;
const QUEUE_BYTES: usize = 4 << 20;
/// The channels that carry requests and their answers.
const MISSING_CERTIFICATES: u64 = 2;
const MISSING_BLOCKS: u64 = 4;

type Sender<E> = Switched<lookup::Sender<PublicKey, E>>;
pub(super) type Channel<E> = (Sender<E>, Inbox);

pub(super) struct Links<E: Runtime> {
    pub oracle: lookup::Oracle<PublicKey>,
    pub votes: Channel<E>,
    pub certificates: Channel<E>,
    pub missing_certificates: Channel<E>,
    pub status: Channel<E>,
    pub leap: Channel<E>,
    pub blocks: BlockLinks<E>,
}

pub(super) struct BlockLinks<E: Runtime> {
    pub me: PublicKey,
    pub peers: StaticProvider<PublicKey>,
    pub oracle: lookup::Oracle<PublicKey>,
    pub proposed: (Outbox<Sender<E>>, Inbox),
    pub missing: (Answering<Outbox<Sender<E>>>, Requests<E>),
}

impl<E: Runtime> Links<Steady<E, Arc<Passes>>> {
    /// Also gives the network's task, which ends only if it cannot listen.
    pub fn start(context: &E, config: &Config, signer: PrivateKey) -> Result<(Self, Handle<()>), Stopped> {
        let addresses = config.validators.iter().map(|(key, host, port)| Ok((public_key(key)?, address(host, *port)?)));
        let mut addresses = addresses.collect::<Result<Vec<_>, Stopped>>()?;
        let everybody = Set::from_iter_dedup(addresses.iter().map(|(key, _)| key.clone()));
        let me = signer.public_key();
        let validators = NonZeroUsize::new(addresses.len()).filter(|count| count.get() > 1);
        let validators = validators.ok_or_else(|| Stopped::Config("there is only one validator".into()))?;

        // Blocks, not handshakes, are where a wrong clock is noticed. This clock does not even tell the time of day.
        let skew = Duration::from_millis(u64::MAX);
        let handshake = Sake { signer, synchrony_bound: skew, max_handshake_age: skew, version: sake::Version::V1 };
        let settings = lookup::Config {
            // Peers are known by their keys, and may call from anywhere.
            bypass_ip_check: true,
            tracked_peer_sets: NZUsize!(1),
            dial_frequency: Duration::from_millis(25),
            peer_connection_cooldown: Duration::from_millis(100),
            // A call takes one round trip, and a handshake two more.
            dial_timeout: Duration::from_secs(3),
            handshake_timeout: Duration::from_secs(6),
            allowed_handshake_rate_per_ip: Quota::per_second(NZU32!(256)),
            allowed_handshake_rate_per_subnet: Quota::per_second(NZU32!(1024)),
            ping_frequency: Duration::from_millis(500),
            // A peer that misbehaved once may be needed for a quorum the next moment.
            block_duration: Duration::from_secs(1),
            ..lookup::Config::local(
                Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1),
                &namespace(super::LINK_LABEL, &config.venue),
                config.listen,
                validators,
                (MAX_BLOCK_BYTES + ENVELOPE_BYTES) as u32,
                NZUsize!(1024),
            )
        };
        let context = Steady::new(context.child("network")).with_calls(Passes::new(config));
        let queues = context.child("queues");
        let (mut network, mut oracle) = lookup::Network::new(context, settings);
        // Each calls only those listed before it. While a call is being made, the peer's own is turned away, so on a slow
        // link two that called each other would never meet.
        let callers = addresses.split_off(addresses.iter().take_while(|(key, _)| *key != me).count() + 1);
        oracle.track(0, AddressableTrackedPeers::new(Map::from_iter_dedup(addresses), Map::from_iter_dedup(callers)));

        let mut channel = |number, burst: NonZeroU32, bytes| {
            let (sender, mailbox) = network.register(number, Quota::per_second(NZU32!(4096)).allow_burst(burst));
            let (sender, mailbox) = (Switched::new(sender, config), Switched::new(mailbox, config));
            let mut refuser = [MISSING_CERTIFICATES, MISSING_BLOCKS].contains(&number).then(|| sender.clone());
            let stand_in = move |peer: &PublicKey, message: &[u8]| {
                refuser.as_mut().is_some_and(|refuser| requests::refuse(refuser, peer, message))
            };
            (sender, Inbox::new(queues.child("inbox"), mailbox, bytes, stand_in))
        };
        let for_blocks = |(sender, inbox)| (Outbox::new(sender, BLOCK_QUEUE_BYTES), inbox);
        let links = Self {
            votes: channel(0, NZU32!(256), QUEUE_BYTES),
            certificates: channel(1, NZU32!(256), QUEUE_BYTES),
            missing_certificates: channel(MISSING_CERTIFICATES, NZU32!(64), QUEUE_BYTES),
            blocks: BlockLinks {
                me,
                peers: StaticProvider::new(0, everybody),
                oracle: oracle.clone(),
                proposed: for_blocks(channel(3, NZU32!(16), BLOCK_QUEUE_BYTES)),
                missing: requests::ration(
                    queues.child("requests"),
                    for_blocks(channel(MISSING_BLOCKS, NZU32!(32), BLOCK_QUEUE_BYTES)),
                ),
            },
            status: channel(5, NZU32!(16), QUEUE_BYTES),
            leap: channel(6, NZU32!(16), QUEUE_BYTES),
            oracle,
        };
        Ok((links, network.start()))
    }
}

/// Whether a validator can be called at this host.
pub fn is_host(host: &str) -> bool {
    address(host, 0).is_ok()
}

fn address(host: &str, port: u16) -> Result<Address, Stopped> {
    if let Ok(ip) = host.trim_matches(['[', ']']).parse() {
        return Ok(Address::Symmetric(SocketAddr::new(ip, port)));
    }
    let host = Hostname::new(host).map_err(|_| Stopped::Config(format!("{host} is not a host name")))?;
    Ok(Address::Asymmetric { ingress: Ingress::Dns { host, port }, egress: (Ipv4Addr::UNSPECIFIED, port).into() })
}

/// One end of a channel, which loses everything while the process is cut off.
#[derive(Clone)]
pub(super) struct Switched<T>(T, Arc<dyn Fn() -> bool + Send + Sync>, Meter);

impl<T> Switched<T> {
    fn new(end: T, config: &Config) -> Self {
        Self(end, config.cut_off.clone(), config.meter.clone())
    }
}

/// Adds what is sent to the process's count.
pub(super) struct Counted<'a, T>(T, &'a Meter);

impl<T: CheckedSender> CheckedSender for Counted<'_, T> {
    type PublicKey = T::PublicKey;

    fn recipients(&self) -> Vec<T::PublicKey> {
        self.0.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let message = message.into();
        self.1.add_sent(message.len() * self.0.recipients().len());
        self.0.send(message, priority)
    }
}

impl<T: LimitedSender> LimitedSender for Switched<T> {
    type PublicKey = T::PublicKey;
    type Checked<'a> = Counted<'a, T::Checked<'a>>;

    fn check(&mut self, recipients: Recipients<T::PublicKey>) -> Result<Self::Checked<'_>, SystemTime> {
        let recipients = if (self.1)() { Recipients::Some(Vec::new()) } else { recipients };
        self.0.check(recipients).map(|checked| Counted(checked, &self.2))
    }
}

impl<T: Receiver> Receiver for Switched<T> {
    type Error = T::Error;
    type PublicKey = T::PublicKey;

    async fn recv(&mut self) -> Result<Message<T::PublicKey>, T::Error> {
        loop {
            let message = self.0.recv().await?;
            if !(self.1)() {
                return Ok(message);
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.0.capacity()
    }
}

impl<T: fmt::Debug> fmt::Debug for Switched<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
