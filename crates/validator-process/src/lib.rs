//! A validator's core, consensus and the network shell, as one process.

use std::io;
use std::net::ToSocketAddrs;
use std::path::Path;
use std::sync::Arc;

use futures::channel::oneshot;
use futures::future::{Either, select};
use qm_consensus::{Desk, Service, Standing, Stopped};
use qm_ledger::{HiddenState, Ledger};
use qm_net::{FolderDisk, Halted, Notes, Settings, Shell, write_atomically};
use qm_primitives::Words;
use qm_protocol::{Block, Secrets, ValidatorId, Venue};
use qm_validator::{Config, Note, Reply, StartError, Validator, certified_height, certified_ledger, kept_state};

/// In a validator's folder: the certified blocks, and the files of consensus, whose names start with the last.
const LEDGER: &str = "ledger";
const CONSENSUS: &str = "consensus";
const PARTITION: &str = "simplex";
/// Beside them, the number of the validator that last ran on them.
const OWNER: &str = "owner";

/// Why a validator's process did not start, or has ended.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ProcessError {
    #[error(transparent)]
    Start(#[from] StartError),
    #[error("{0} is not a host and a port below 65535 (consensus uses the port after it)")]
    Address(String),
    #[error("validators cannot call {0}: give an IP address, or a name of letters, digits, hyphens and inner dots")]
    Host(String),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Consensus(#[from] Stopped),
    #[error(transparent)]
    Halted(#[from] Halted),
}

/// The host and port of a validator's consensus: the port after the one in `address`.
pub fn consensus_address(address: &str) -> Result<(String, u16), ProcessError> {
    let parsed =
        address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?.checked_add(1)?)));
    parsed.map(|(host, port)| (host.to_owned(), port)).ok_or_else(|| ProcessError::Address(address.into()))
}

/// The same for an address at which the other validators are to call it. Consensus takes fewer names than a resolver.
pub fn callable_address(address: &str) -> Result<(String, u16), ProcessError> {
    let (host, port) = consensus_address(address)?;
    if qm_consensus::is_host(&host) { Ok((host, port)) } else { Err(ProcessError::Host(host)) }
}

/// A validator that has started. Dropping this stops it.
pub struct Process {
    _consensus: Service,
    stopped: oneshot::Receiver<Stopped>,
    desk: Desk<Block>,
    shell: Shell<Note>,
    jumped: u64,
}

impl Process {
    /// Starts it with its files in `folder`. If `settings` name no address to listen on, the genesis file's is used.
    pub fn start(
        venue: Arc<Venue>,
        secrets: &Secrets,
        folder: &Path,
        config: Config,
        settings: Settings,
    ) -> Result<Self, ProcessError> {
        let disk = Arc::new(FolderDisk::open(folder.join(LEDGER))?);
        let Config { recover, founding, vouched, .. } = config;
        let core = Validator::new(venue.clone(), secrets.identity.clone(), disk, config)?;
        if read_owner(folder) != Some(core.id()) {
            write_atomically(&folder.join(OWNER), &[format!("{}\n", core.id().0).as_bytes()])?;
        }
        let validators = &venue.genesis.validators;
        let address = settings.listen.clone().unwrap_or_else(|| validators[usize::from(core.id().0)].address.clone());
        let (host, port) = consensus_address(&address)?;
        let listen = format!("{host}:{port}").to_socket_addrs()?.next();
        let listen = listen.ok_or_else(|| ProcessError::Address(address.clone()))?;
        let validators = validators.iter().map(|listed| {
            let dialled = settings.via.get(&listed.address).unwrap_or(&listed.address);
            consensus_address(dialled).map(|(host, port)| (listed.key, host, port))
        });
        let cable = settings.cable.clone();
        let consensus = qm_consensus::Config {
            venue: venue.id,
            secrets: secrets.clone(),
            validators: validators.collect::<Result<_, _>>()?,
            listen,
            partition: PARTITION.into(),
            damaged: false,
            founding,
            vouched,
            recover,
            cut_off: Arc::new(move || !cable.is_plugged()),
            meter: settings.meter.clone(),
        };

        let shell = Shell::start(core, settings.listen(address))?;
        let notes = shell.notes();
        // Consensus has far fewer requests open than the shell has room for, so this does not wait.
        let desk = Desk::new(move |request| _ = notes.blocking_send(Note::Request(request)));
        let (stop, stopped) = oneshot::channel();
        let stop = Box::new(|why| _ = stop.send(why));
        let service = Service::start(consensus, folder.join(CONSENSUS), desk.clone(), stop)?;
        Ok(Self { _consensus: service, stopped, desk, shell, jumped: 0 })
    }

    /// The way to tell its core what the archives hold.
    pub fn notes(&self) -> Notes<Note> {
        self.shell.notes()
    }

    /// The height of the last checkpoint that it has taken in place of blocks since it started, or 0.
    pub fn jumped(&self) -> u64 {
        self.jumped
    }

    /// Passes the core's replies to consensus, until one of them cannot go on. It needs no particular runtime.
    pub async fn serve(mut self) -> ProcessError {
        loop {
            if let Err(error) = self.stored().await {
                return error;
            }
        }
    }

    /// The same, until more blocks are on disk. Gives the height of the last, and how this validator stands.
    pub async fn stored(&mut self) -> Result<(u64, Standing), ProcessError> {
        loop {
            match select(std::pin::pin!(self.shell.report()), &mut self.stopped).await {
                Either::Left((Ok(Note::Reply(Reply::Stored(height))), _)) => {
                    self.desk.reply(Reply::Stored(height));
                    return Ok((height, self.desk.standing()));
                }
                Either::Left((Ok(Note::Reply(reply)), _)) => self.desk.reply(reply),
                Either::Left((Ok(Note::Jumped(height)), _)) => self.jumped = height,
                Either::Left((Ok(Note::Witnesses(witnesses)), _)) => self.desk.note_witnesses(witnesses),
                Either::Left((Ok(_), _)) => {}
                Either::Left((Err(halted), _)) => return Err(halted.into()),
                Either::Right((Ok(stopped), _)) => return Err(stopped.into()),
                Either::Right((Err(_), _)) => return Err(Halted("consensus has crashed".into()).into()),
            }
        }
    }
}

/// The ledger after the last final block in a validator's folder, which is left as it is. That block may have no
/// certificate there, but the folder has every block whose header this validator has signed.
pub fn read_ledger(venue: &Arc<Venue>, folder: &Path) -> io::Result<Ledger> {
    read_copy(venue, folder).map(|(ledger, _)| ledger)
}

/// The same, and the height up to which this validator may have signed, if `consensus/` can be read and says so. In a
/// damaged folder the ledger can end before that.
pub fn read_copy(venue: &Arc<Venue>, folder: &Path) -> io::Result<(Ledger, Option<u64>)> {
    let mut ledger = certified_ledger(venue, Arc::new(FolderDisk::inspect(&folder.join(LEDGER))?))?;
    let last = qm_consensus::final_blocks_after(venue, &folder.join(CONSENSUS), PARTITION, ledger.height())?;
    for block in last.iter().flat_map(|kept| &kept.blocks) {
        ledger.apply(block);
    }
    Ok((ledger, last.map(|kept| kept.tip)))
}

/// The final blocks after this height that a validator's folder has, with or without their certificates.
pub fn read_final_blocks(venue: &Arc<Venue>, folder: &Path, after: u64) -> io::Result<Vec<qm_protocol::Block>> {
    let kept = qm_consensus::final_blocks_after(venue, &folder.join(CONSENSUS), PARTITION, after)?;
    Ok(kept.iter().flat_map(|kept| &kept.blocks).map(|block| qm_protocol::Block::clone(block)).collect())
}

/// A height up to which the validator in this folder had certified blocks, whether or not they can still be read.
pub fn read_certified_height(folder: &Path) -> io::Result<u64> {
    certified_height(Arc::new(FolderDisk::inspect(&folder.join(LEDGER))?))
}

/// What a validator's folder holds as the masked state that the ledger names. It has only those of triples, and the
/// caller must check it.
pub fn read_state(folder: &Path, state: &HiddenState) -> io::Result<Option<Words>> {
    kept_state(&FolderDisk::inspect(&folder.join(LEDGER))?, state)
}

/// The certified history in a validator's folder.
pub fn read_history(folder: &Path) -> io::Result<qm_validator::StoredHistory> {
    qm_validator::StoredHistory::open(Arc::new(FolderDisk::inspect(&folder.join(LEDGER))?))
}

/// The validator that last ran in this folder, if it says. That tells copies apart, and is no proof.
pub fn read_owner(folder: &Path) -> Option<ValidatorId> {
    std::fs::read_to_string(folder.join(OWNER)).ok()?.trim().parse().ok().map(ValidatorId)
}
