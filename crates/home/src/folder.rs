//! A process's folder: `config.toml`, `key`, and `data/`.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use qm_net::{FolderDisk, make_private_folder, write_atomically};
use qm_primitives::Digest;
use qm_protocol::{Disk, Endpoint, Secrets, Venue};
use qm_selftest::Extent;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// How the file in `data/` starts whose name says whose data it is. No damage to what it holds can change that.
const STAMP: &str = "venue-";
/// The file beside `data/` that holds that file's name, in case it is lost.
const STAMPED: &str = "stamped";
// A switch: it lets validators with empty disks start a ledger. `keygen` turns it on, and from the first block it is
// off, as validators that had lost their disks once founded the chain again. Make it by hand only for a new venue with
// the old keys. See journal/bugs/V5-validators-start-another-history.md.
/// The file beside `data/` without which a validator never helps to make a first block.
const FOUNDING: &str = "founding";
// A switch: with it, validators that have restarted go on while a colleague is down, though the nodes stopped too early
// to bear their disks out. Off by default, as backups would then start another history. Make the file,
// for one start, when a colleague cannot be started and this disk is sure to be the latest: never for a backup. See
// journal/bugs/V5-validators-start-another-history.md.
/// The file beside `data/` that is a validator's operator's word that `data/` is its own and the latest.
const VOUCHED: &str = "vouched";
// A switch: with it, `vouched` needs only three nodes. Off by default, as the others may have released results that
// this disk lacks. Make it, for one start, when five cannot be started. See journal/durable-marks.md.
/// The file beside `vouched` that is the operator's word that five nodes cannot be started.
const FEW_NODES: &str = "few-nodes";
/// The file beside `data/` that names the program and the genesis file that last passed the self-test here.
const TESTED: &str = "tested";
/// The same for daemons and commands. Their test is shorter, and one that runs in a node's folder must leave the node's note.
const TESTED_BRIEFLY: &str = "tested-briefly";

/// For some of the addresses in the genesis file, what to dial instead, such as a proxy.
pub type Via = BTreeMap<String, String>;

/// An operator's own choices. Only `genesis` is needed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The genesis file, from the folder.
    pub genesis: PathBuf,
    /// Where to take calls, if that is not the address in the genesis file.
    pub listen: Option<String>,
    // Gives metrics and a health check. Off by default, as it is plain HTTP, for the operator's own Prometheus only.
    // Set it on any process that is to be watched, or upgraded in turn. See docs/operating.md and journal/switches.md.
    /// Where to serve `/metrics` and `/health`.
    pub monitor: Option<String>,
    /// The size of each thread pool. By default, one thread for each core.
    pub threads: Option<usize>,
    /// The bound on a node's memory. By default, three quarters of what the machine allows it.
    pub memory_gb: Option<u32>,
    /// How many nodes a trial venue has put on this machine.
    #[serde(skip)]
    pub nodes_on_machine: u64,
    /// How many callers may be connected, besides the venue's own servers.
    pub guests: Option<usize>,
    // Off by default: `send_lead` in client/src/client.rs says what it gains and costs. See journal/the-lead.md.
    /// For a trader or a maker: how many milliseconds before each close it sends. By default it finds that out.
    pub send_lead_ms: Option<u64>,
    // A failover then raises no alarm. Off by default, as a thief with a copy of the folder looks just like a standby. Set it
    // before the folder is copied to one. See journal/the-daemons-word.md.
    /// For a trader or a maker: a copy of its folder may take over from it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub standby: bool,
    // With these two, a seat that is lost is served again within a minute. Off by default, as they need a second machine, with
    // a copy of the node's key. Set them where the loss of a region must not leave the seat empty. See journal/standby-nodes.md.
    /// For a node that has standbys, and for those: the `public.json` of the key that acknowledges takeovers, from the folder.
    pub acknowledger: Option<PathBuf>,
    /// For a node's standby: where the others are to call it once it has the seat.
    pub standby_address: Option<String>,
    // With one, a daemon recovers what it missed, a server raises an alarm if the archive falls behind, and an archive
    // fills its holes. Eleven daemons that lost their disks had all 287 fills again within 10 s. Empty by default, as
    // anybody may run an archive, and the genesis file lists none. Every node, validator, trader and maker should name
    // one. See journal/the-archive.md.
    /// The `public.json` of each archive that it may call, from the folder.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<PathBuf>,
    // Lets a node or validator prune history that no archive has, so that its disk does not fill. Off by default, as that
    // history is then lost. Set it in a venue that wants none, such as a replay or a test. See
    // journal/history-waits-for-its-archives.md.
    /// For a node or a validator that names no archive: the venue wants none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub no_archive: bool,
    /// For how long a node keeps proofs, and a validator blocks, that its archives have. By default, an hour.
    pub keep_minutes: Option<u32>,
    /// The most that a validator's blocks may take on disk, unless no archive has them. By default, 20.
    pub keep_gb: Option<u32>,
    /// Where an archive keeps its record: `s3://BUCKET/PREFIX`, or a folder. By default, `data`.
    pub store: Option<String>,
    /// For how long an archive keeps proofs, if that is longer than the genesis file says.
    pub keep_proofs_hours: Option<u32>,
    // Lets an archive be healthy though it lacks some history, which it goes on asking for. Off by default, as only a
    // person can know that no copy is left. Set it to the slot that `/health` gives, once none is. See
    // journal/an-archive-mends-itself.md.
    /// An archive's health ignores what it lacks of the slots before this one.
    pub accept_losses_before_slot: Option<u64>,
    // Restarts a ledger that lost disks have stopped, and loses nothing that was confirmed. Off by default, as a
    // restored backup looks like a whole disk, and no fault is left to spend on that. Set it on every validator when
    // they log that they cannot be sure which votes they have cast, and more than a third have their own, latest data.
    // Then take it out. See journal/consensus.md, "When two of four disks are lost", and the steps in
    // docs/operating.md.
    /// For a validator, when a third or more have lost their disks: start again together with all the others.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub recover: bool,
    // Sends calls through a proxy, or through the capture test's taps. Empty by default, as the listed addresses
    // usually do. Set it where a server must be reached at another address. See journal/capture.md and
    // journal/bugs/T12-local-doors.md.
    /// It holds for every call that is made with this folder.
    #[serde(default, skip_serializing_if = "Via::is_empty")]
    pub via: Via,
}

impl Config {
    /// Fails for a setting that would be passed over, or taken for something else.
    fn check(&self) -> Result<()> {
        ensure!(self.threads != Some(0), "threads: at least 1");
        if let Some(address) = &self.standby_address {
            let is_callable = is_host_and_port(address) && address.len() <= qm_ledger::MAX_ADDRESS_BYTES;
            ensure!(is_callable, "standby_address: {address:?} is not HOST:PORT");
            ensure!(self.acknowledger.is_some(), "a standby needs `acknowledger`, as its node has it");
        }
        for address in self.via.iter().flat_map(|(listed, instead)| [listed, instead]) {
            ensure!(is_host_and_port(address), "[via]: {address:?} is not HOST:PORT");
        }
        Ok(())
    }
}

/// Where an archive keeps its records.
pub fn store_of(folder: &Folder, config: &Config) -> String {
    match &config.store {
        Some(bucket) if bucket.starts_with("s3://") => bucket.clone(),
        store => store.as_ref().map_or(folder.data(), |path| folder.0.join(path)).to_string_lossy().into_owned(),
    }
}

/// Whether a text has the form of an address.
pub fn is_host_and_port(text: &str) -> bool {
    let is_host = |host: &str| !host.is_empty() && !host.contains(['/', '*', ' ']);
    text.rsplit_once(':').is_some_and(|(host, port)| is_host(host) && port.parse::<u16>().is_ok())
}

// As an argument. clap would show a comment on it as the command's help.
#[derive(clap::Args)]
pub struct Home {
    /// The folder with its config.toml and its key
    pub folder: PathBuf,
}

/// Everything that one process keeps.
#[derive(Clone, Debug)]
pub struct Folder(pub PathBuf);

impl Folder {
    /// Makes a folder with these settings and keys.
    pub fn create(path: PathBuf, config: &Config, secrets: &[Secrets]) -> Result<Self> {
        make_private_folder(&path).with_context(|| format!("cannot make {}", path.display()))?;
        let mut text = Zeroizing::new(String::with_capacity(65 * secrets.len()));
        for secret in secrets {
            text.push_str(&Zeroizing::new(hex::encode(secret.seed())));
            text.push('\n');
        }
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path.join("key"))?;
        file.write_all(text.as_bytes()).and_then(|()| file.sync_all()).context("cannot write the key")?;
        // That syncs the folder, and so the key's name in it.
        let folder = Self(path);
        folder.configure(config).map(|()| folder)
    }

    /// Writes `config.toml`.
    pub fn configure(&self, config: &Config) -> Result<()> {
        Ok(write_atomically(&self.0.join("config.toml"), &[toml::to_string(config)?.as_bytes()])?)
    }

    /// Reads `config.toml`.
    pub fn config(&self) -> Result<Config> {
        let path = self.0.join("config.toml");
        ensure!(self.0.is_dir(), "there is no folder {}: `quillmark keygen` makes one", self.0.display());
        qm_api::read_toml(&read_text(&path)?)
            .map_err(anyhow::Error::msg)
            .and_then(|config: Config| config.check().map(|()| config))
            .with_context(|| format!("{} is wrong", path.display()))
    }

    /// The same for a process that is starting, whose thread pools it sizes. Call it before anything else.
    pub fn start_config(&self) -> Result<Config> {
        let config = self.config()?;
        config.threads.into_iter().for_each(crate::resources::set_threads);
        Ok(config)
    }

    /// Reads and checks the genesis file that the configuration names.
    pub fn venue(&self) -> Result<Arc<Venue>> {
        read_venue(&self.0.join(self.config()?.genesis))
    }

    /// The same, but it takes the self-test only if this very program has yet to pass it for this very file.
    pub fn usual_venue(&self) -> Result<Arc<Venue>> {
        self.venue_tested_once(TESTED_BRIEFLY, &self.config()?.genesis, Extent::Protocol, |_| ())
    }

    /// The same for a server. What `meanwhile` gives is kept for as long as the test takes.
    pub fn tested_venue<T>(
        &self,
        genesis: &Path,
        extent: Extent,
        meanwhile: impl FnOnce(&Arc<Venue>) -> T,
    ) -> Result<Arc<Venue>> {
        self.venue_tested_once(TESTED, genesis, extent, meanwhile)
    }

    fn venue_tested_once<T>(
        &self,
        note: &str,
        genesis: &Path,
        extent: Extent,
        meanwhile: impl FnOnce(&Arc<Venue>) -> T,
    ) -> Result<Arc<Venue>> {
        let (path, mark) = (self.0.join(genesis), self.0.join(note));
        let failed = || format!("cannot use {}", path.display());
        let venue = qm_selftest::read(&read_text(&path)?).with_context(failed)?;
        // Any write to the program's file, and any copy of it, has a new time of change, which nobody can set.
        let passed = fs::metadata("/proc/self/exe").ok().map(|program| {
            let (bytes, seconds, nanos) = (program.len(), program.ctime(), program.ctime_nsec());
            format!("a program of {bytes} bytes, changed at {seconds}.{nanos:09}\nvenue {}\n{extent:?}\n", venue.id)
        });
        if passed.is_some() && passed == fs::read_to_string(&mark).ok() {
            return Ok(venue);
        }
        let _kept = meanwhile(&venue);
        qm_selftest::check(&venue, extent).with_context(failed)?;
        if let Some(Err(error)) = passed.map(|passed| write_atomically(&mark, &[passed.as_bytes()])) {
            tracing::warn!(%error, "cannot note that the self-test has passed, so the next start will be as slow");
        }
        Ok(venue)
    }

    /// Reads the cards of the archives that the configuration names.
    pub fn archives(&self) -> Result<Vec<Endpoint>> {
        let mut archives = Vec::<Endpoint>::new();
        for card in &self.config()?.archives {
            let archive = crate::card::read_archive(&self.0.join(card))?;
            // One that is named twice must not pass for two.
            if archives.iter().all(|other| other.key != archive.key) {
                archives.push(archive);
            }
        }
        Ok(archives)
    }

    /// Reads the key file: a seed in hex on each line. A server has one, and a process of simulated traders has many.
    pub fn all_secrets(&self) -> Result<Vec<Secrets>> {
        use rayon::prelude::*;
        let path = self.0.join("key");
        let text = Zeroizing::new(read_text(&path)?);
        let shown = path.display();
        ensure!(fs::metadata(&path)?.permissions().mode() & 0o077 == 0, "others can read {shown}: run chmod 600 on it");
        let parse = |line: &str| {
            let mut seed = Zeroizing::new([0; 32]);
            // The decoder's own error would quote a digit of the key.
            hex::decode_to_slice(line.trim(), &mut *seed).ok().map(|()| Secrets::from_seed(&seed))
        };
        text.par_lines().map(parse).collect::<Option<_>>().with_context(|| format!("{shown} must hold 64 hex digits"))
    }

    /// The keys of a process that has only its own.
    pub fn secrets(&self) -> Result<Secrets> {
        self.all_secrets()?.into_iter().next().with_context(|| format!("the key file in {} is empty", self.0.display()))
    }

    /// Where the process writes.
    pub fn data(&self) -> PathBuf {
        self.0.join("data")
    }

    /// Makes `data/` if need be, and stamps it with the venue's id. It refuses one that holds another venue's data, which
    /// a process would take for damaged, and delete.
    pub fn claim_data(&self, venue: &Venue) -> Result<()> {
        ensure!(
            !crate::predecessors::has_left(self, venue.id),
            "{} has left this venue for its successor. If `quillmark succeed` was cut short, repeat it",
            self.0.display()
        );
        let data = self.data();
        // Keys and orders are kept there.
        make_private_folder(&data).with_context(|| {
            format!("cannot make {}: check its folder's owner, and the room on the disk", data.display())
        })?;
        let disk = FolderDisk::inspect(&data)?;
        let (own, stamps) = (stamp(venue.id), self.stamps()?);
        let noted = fs::read_to_string(self.0.join(STAMPED)).ok().filter(|noted| noted.starts_with(STAMP));
        let is_empty = disk.list("")?.iter().all(|name| stamps.contains(name) || is_no_data(name));
        let lost = noted.iter().filter(|_| stamps.is_empty());
        for other in stamps.iter().chain(lost).filter(|&stamp| *stamp != own) {
            ensure!(
                is_empty,
                "{} holds the data of venue {}, and the genesis file is that of venue {}. Put the right genesis file \
                 back, and then run `quillmark succeed` if the new venue is its successor. Any other needs a folder of its own",
                data.display(),
                &other[STAMP.len()..],
                hex::encode(venue.id.0)
            );
        }
        // The empty file that this asks for is a switch: it lets a process start on data that has lost both its stamps.
        // Such data is refused by default, as a start with the wrong genesis file would take it. Make the file only
        // when sure whose data it is. See journal/bugs/V8-another-genesis-file.md.
        ensure!(
            is_empty || !stamps.is_empty() || noted.is_some(),
            "nothing says which venue's data {} holds. If it is sure to be that of this genesis file, make the empty \
             file {}",
            data.display(),
            data.join(&own).display()
        );
        stamps.iter().filter(|&stamp| *stamp != own).try_for_each(|other| disk.remove(other))?;
        if !stamps.contains(&own) {
            disk.write(&own, &[])?;
        }
        if noted.as_ref() != Some(&own)
            && let Err(error) = write_atomically(&self.0.join(STAMPED), &[own.as_bytes()])
        {
            tracing::warn!(%error, "cannot note beside the data whose it is");
        }
        Ok(())
    }

    /// The stamps in `data/`.
    pub fn stamps(&self) -> Result<Vec<String>> {
        Self::stamps_in(&self.data())
    }

    /// The same of any data folder.
    pub fn stamps_in(data: &Path) -> Result<Vec<String>> {
        Ok(if data.exists() { FolderDisk::inspect(data)?.list(STAMP)? } else { Vec::new() })
    }

    /// Marks a new validator's folder.
    pub fn allow_founding(&self) -> Result<()> {
        let text = "While this file is here, this validator may start a new ledger. Its first block removes it.\n";
        Ok(qm_net::write_atomically(&self.0.join(FOUNDING), &[text.as_bytes()])?)
    }

    /// Whether the validator has never had a block, wherever its `data/` may be.
    pub fn is_founding(&self) -> bool {
        self.0.join(FOUNDING).exists()
    }

    /// From now on, an empty `data/` is a lost one.
    pub fn end_founding(&self) -> Result<()> {
        self.remove_word(FOUNDING)
    }

    /// Whether the validator may go on from its `data/` while a colleague that might have more is down.
    pub fn is_vouched_for(&self) -> bool {
        self.0.join(VOUCHED).exists()
    }

    /// Whether it may do so before five nodes have shown what they have seen.
    pub fn has_few_nodes(&self) -> bool {
        self.0.join(FEW_NODES).exists()
    }

    /// Those words were for one start.
    pub fn end_vouching(&self) -> Result<()> {
        self.remove_word(FEW_NODES)?;
        self.remove_word(VOUCHED)
    }

    fn remove_word(&self, name: &str) -> Result<()> {
        let path = self.0.join(name);
        let removed = fs::remove_file(&path).or_else(|error| if path.exists() { Err(error) } else { Ok(()) });
        let removed = removed.and_then(|()| File::open(&self.0)?.sync_all());
        removed.with_context(|| format!("cannot remove {}: a validator must be able to, once", path.display()))
    }
}

/// The name of a venue's stamp.
pub fn stamp(venue: Digest) -> String {
    format!("{STAMP}{venue}")
}

/// Whether a new disk may come with this. A listing gives the `+` in `lost+found` as a slash.
fn is_no_data(name: &str) -> bool {
    name == "lost/found" || name.starts_with('.')
}

/// Reads a genesis file. It refuses one whose proofs are too weak, or whose known answers this build does not give.
pub fn read_venue(path: &Path) -> Result<Arc<Venue>> {
    read_venue_for(path, Extent::Protocol)
}

/// The same, with a choice of how much of the self-test to run.
pub fn read_venue_for(path: &Path, extent: Extent) -> Result<Arc<Venue>> {
    qm_selftest::admit(&read_text(path)?, extent).with_context(|| format!("cannot use {}", path.display()))
}

/// Reads a file, less any byte order mark, with an error that names it.
pub fn read_text(path: &Path) -> Result<String> {
    let mut text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    // In place, so that no copy of a key is left behind.
    if text.starts_with('\u{feff}') {
        text.remove(0);
    }
    Ok(text)
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;

    use super::*;

    #[test]
    fn a_public_key_file_is_read_as_a_windows_editor_saves_it() {
        let (place, operator) = (tempfile::tempdir().unwrap(), Secrets::from_seed(&[1; 32]).operator("a.example:1"));
        let (file, card) = (place.path().join("public.json"), crate::card::Card::Node(operator.clone()));
        let text = serde_json::to_string_pretty(&card).unwrap().replace('\n', "\r\n");
        fs::write(&file, format!("\u{feff}{text}")).unwrap();
        assert_eq!(crate::card::Card::read(&file).unwrap().operator(), Some(operator));
    }

    #[test]
    fn data_that_is_another_venues_is_refused_and_left_as_it_is() {
        let [first, second] = [1000, 2000].map(|slot_ms| Stage::new(|it| it.terms.slot_ms = slot_ms).venue);
        let place = tempfile::tempdir().unwrap();
        let folder = Folder(place.path().into());
        // A wrong genesis file does no harm while there is nothing to lose.
        [&second, &first].into_iter().for_each(|venue| folder.claim_data(venue).unwrap());
        fs::create_dir(folder.data().join("ledger")).unwrap();
        let refusal = folder.claim_data(&second).unwrap_err().to_string();
        assert!(refusal.contains(&format!("holds the data of venue {}", hex::encode(first.id.0))), "{refusal}");
        folder.claim_data(&first).unwrap();
    }

    #[test]
    fn another_venues_data_is_refused_if_its_stamp_is_damaged() {
        let [first, second] = [1000, 2000].map(|slot_ms| Stage::new(|it| it.terms.slot_ms = slot_ms).venue);
        let place = tempfile::tempdir().unwrap();
        let folder = Folder(place.path().into());
        folder.claim_data(&first).unwrap();
        let stamp = fs::read_dir(folder.data()).unwrap().next().unwrap().unwrap().path();
        fs::create_dir(folder.data().join("ledger")).unwrap();
        let mut bytes = fs::read(&stamp).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        for damaged in [bytes, vec![0; 64], Vec::new()] {
            fs::write(&stamp, damaged).unwrap();
            assert!(folder.claim_data(&second).is_err(), "it took another venue's data");
            folder.claim_data(&first).unwrap();
        }
    }

    #[test]
    fn another_venues_data_is_refused_if_its_stamp_is_gone() {
        let [first, second] = [1000, 2000].map(|slot_ms| Stage::new(|it| it.terms.slot_ms = slot_ms).venue);
        let place = tempfile::tempdir().unwrap();
        let folder = Folder(place.path().into());
        for _ in 0..2 {
            folder.claim_data(&first).unwrap();
            fs::remove_dir_all(folder.data()).unwrap();
            fs::create_dir_all(folder.data().join("ledger")).unwrap();
            assert!(folder.claim_data(&second).is_err(), "it took another venue's data");
        }
        // With the data moved away, the keys may serve a new venue.
        fs::remove_dir_all(folder.data()).unwrap();
        folder.claim_data(&second).unwrap();
    }

    #[test]
    fn data_that_has_lost_both_stamps_is_refused_until_its_operator_says_whose_it_is() {
        let [first, second] = [1000, 2000].map(|slot_ms| Stage::new(|it| it.terms.slot_ms = slot_ms).venue);
        let place = tempfile::tempdir().unwrap();
        let folder = Folder(place.path().into());
        fs::create_dir_all(folder.data().join("lost+found")).unwrap();
        folder.claim_data(&first).unwrap();
        fs::create_dir(folder.data().join("ledger")).unwrap();
        fs::remove_file(folder.data().join(format!("{STAMP}{}", hex::encode(first.id.0)))).unwrap();
        fs::remove_file(folder.0.join(STAMPED)).unwrap();
        assert!(folder.claim_data(&second).is_err(), "it took another venue's data");

        let refusal = folder.claim_data(&first).unwrap_err().to_string();
        fs::write(refusal.split_once("make the empty file ").unwrap().1, "").unwrap();
        folder.claim_data(&first).unwrap();
        assert!(folder.claim_data(&second).is_err());
    }
}
