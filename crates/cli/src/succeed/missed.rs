//! The slots that a daemon missed at earlier venues. The program of each venue's format reads its copies of the ledger with
//! the account's key, as `quillmark missed`, and asks in the same way about the venue before.

use std::collections::BTreeMap;
use std::fs;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use qm_client::{Client, Config, Gaps};
use qm_gateway::{Earlier, Missed};
use qm_market::{Account, Slot};
use qm_mpc::Reveals;
use qm_primitives::encode;
use qm_protocol::Venue;
use qm_record::Record;
use serde::{Deserialize, Serialize};

use super::moving::{GENESIS, kept};
use crate::folder::{Folder, read_text, read_venue};
use crate::output;
use crate::reader::{Disks, Past};

#[derive(clap::Args)]
pub struct ReadMissed {
    /// A file that `succeed` has written
    request: PathBuf,
}

/// It passes between the programs of different formats, so it must stay readable.
#[derive(Serialize, Deserialize)]
struct Request {
    /// The id that `genesis` must have.
    venue: String,
    genesis: PathBuf,
    /// The folder with the account's key.
    folder: PathBuf,
    account: Account,
    slots: Gaps,
    /// Archives, and validators' data folders.
    copies: Vec<PathBuf>,
    /// In hex, the release keys that only the successor's genesis file has.
    releases: String,
}

/// What one account lacks of the slots before a venue's first.
pub struct Lack<'a> {
    pub folder: &'a Path,
    pub account: Account,
    pub slots: Gaps,
    pub copies: &'a [PathBuf],
}

impl Lack<'_> {
    /// Gives `take` as much of it as the copies have.
    pub fn fill(
        mut self,
        venue: &Venue,
        mut take: impl FnMut(&mut dyn Iterator<Item = Missed>) -> Result<()>,
    ) -> Result<()> {
        let Some(estate) = venue.predecessor().filter(|_| self.slots.count() > 0) else { return Ok(()) };
        let was_there = venue.genesis.accounts().any(|(account, _)| account == self.account);
        let idle = self.slots.remove(&(if was_there { estate.traded_until() } else { Slot(0) }..venue.first_slot()));
        take(&mut [Missed::Venue(Earlier::of(estate))].into_iter().chain(idle.into_iter().map(Missed::Refused)))?;
        if self.slots.count() == 0 {
            return Ok(());
        }

        let (id, scratch) = (estate.venue.id, tempfile::tempdir()?);
        let (mut genesis, mut copies) = (fs::read_to_string(kept(self.folder, id).join(GENESIS)).ok(), Vec::new());
        for place in self.copies {
            if let Some(archive) = archive_at(place) {
                let record = Record::open(archive)?.place_of(id)?;
                let found = record.genesis()?;
                copies.extend(
                    found.is_some().then(|| if estate.format == 1 { record.to_string().into() } else { place.clone() }),
                );
                genesis = genesis.or(found);
            } else {
                copies.push(Some(kept(place, id)).filter(|set_aside| set_aside.is_dir()).unwrap_or(place.clone()));
            }
        }
        let genesis = genesis.filter(|_| !copies.is_empty());
        let [request_file, genesis_file] = ["request", GENESIS].map(|name| scratch.path().join(name));
        fs::write(&genesis_file, genesis.with_context(|| format!("add --ledger for an archive of the venue {id}"))?)?;
        let request = Request {
            venue: id.to_string(),
            genesis: genesis_file,
            folder: self.folder.into(),
            account: self.account,
            slots: self.slots,
            copies,
            releases: hex::encode(encode(&venue.genesis.conclusion.nonces)),
        };
        fs::write(&request_file, serde_json::to_vec(&request)?)?;

        let mut command = crate::older::program_or_own(estate.format)?;
        let name = command.get_program().display().to_string();
        command.arg("missed").arg(request_file).stdin(Stdio::null()).stdout(Stdio::piped());
        let mut reader = command.spawn().with_context(|| format!("cannot run {name}"))?;
        let (printed, mut unreadable) = (BufReader::new(reader.stdout.take().expect("it is piped")), Ok(()));
        let pieces = serde_json::Deserializer::from_reader(printed).into_iter();
        // The decoder's own error might quote an order.
        let taken = take(&mut pieces.map_while(|piece| piece.map_err(|_| unreadable = Err(())).ok()));
        let status = reader.wait()?;
        taken?;
        ensure!(status.success() && unreadable.is_ok(), "{name} could not read the venue {id}");
        Ok(())
    }
}

fn archive_at(place: &Path) -> Option<&str> {
    place.to_str().filter(|place| Record::is_at(place))
}

impl ReadMissed {
    pub fn run(self) -> Result<()> {
        let Request { venue: id, genesis, folder, account, mut slots, copies, releases } =
            serde_json::from_str(&read_text(&self.request)?)?;
        let (venue, secrets) = (read_venue(&genesis)?, Folder(folder.clone()).secrets()?);
        ensure!(venue.id.to_string() == id, "the genesis file that was found is not that of the venue {id}");
        let releases: BTreeMap<Slot, Reveals> = borsh::from_slice(&hex::decode(releases)?)?;
        let mut earlier = Gaps::default();
        slots.remove(&(Slot(0)..venue.first_slot())).into_iter().for_each(|slots| earlier.insert(slots));

        let disks = Disks::open(&venue, &copies)?;
        let ((last, _), key) = (disks.read(qm_ledger::Ledger::new(venue.clone()))?, secrets.identity.public());
        // Another key's epochs would read as noise.
        let tenure =
            last.tenure(&key).filter(|(owner, _)| *owner == account).map(|(_, epochs)| epochs).unwrap_or_default();
        let config = Config {
            tenure: Some((tenure.start, Slot(0))),
            relays: Config::usual_relays(&venue, 0),
            ..Config::default()
        };
        let mut client = Client::new(venue.clone(), key, vec![(account, secrets)], config, None, rand::random())?;
        disks.show_past(&last, slots, |past| match past {
            Past::Refused(slots) => print(&Missed::Refused(slots)),
            Past::Result(ledger, record) if tenure.contains(&record.epoch) => {
                let archived = |archive: &Record| archive.proof(&record.proof.as_ref()?.digest).ok()?;
                let (proof, late) = (disks.archives.iter().find_map(archived), releases.get(&record.slot));
                let read = client.read_result(ledger, record, late, proof.as_deref().map(Vec::as_slice));
                read.map_or(Ok(()), |recalled| print(&Missed::of(&recalled, &venue.genesis.limits)))
            }
            Past::Result(..) => Ok(()),
        })?;

        let archives = Vec::from_iter(copies.into_iter().filter(|place| archive_at(place).is_some()));
        let lack = Lack { folder: &folder, account, slots: earlier, copies: &archives };
        lack.fill(&venue, |mut pieces| Iterator::try_for_each(&mut pieces, |piece| print(&piece)))
    }
}

fn print(piece: &Missed) -> Result<()> {
    Ok(output::print(&(serde_json::to_string(piece)? + "\n"))?)
}
