//! The slots that a daemon missed at earlier venues. The program of each venue's format reads its copies of the ledger with
//! the account's key, as `quillmark missed`.

use std::collections::BTreeMap;
use std::fs;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use qm_account::mark::Earlier;
use qm_client::{Client, Config, Gaps};
use qm_home::folder::{Folder, read_text, read_venue};
use qm_home::output;
use qm_home::reader::{Disks, Past};
use qm_market::{Account, Slot};
use qm_migrate::Missed;
use qm_mpc::Reveals;
use qm_primitives::encode;
use qm_protocol::{Venue, Verdict};
use qm_record::Record;
use serde::{Deserialize, Serialize};

use super::{Lineage, Predecessor, Sources};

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
    /// They are all that venue's own.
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
        let mut lineage = Lineage::of(venue, Sources::of(self.copies, Some(self.folder)));
        while self.slots.count() > 0
            && let Some(estate) = lineage.next_estate()
        {
            let was_there = match self.account {
                Account::Trader(trader) => (trader.0 as usize) < estate.traders.len(),
                Account::Maker(maker) => usize::from(maker.0) < estate.makers.len(),
            };
            let predecessor = lineage.step_back()?;
            let mut idle = estate.slots_without_results(predecessor.as_ref().map_or(Slot(0), |venue| venue.first_slot));
            if !was_there {
                idle[0] = Slot(0)..estate.end.next_seal;
            }
            let idle = Vec::from_iter(idle.iter().flat_map(|slots| self.slots.remove(slots)).map(Missed::Refused));
            take(&mut [Missed::Venue(Earlier::of(&estate))].into_iter().chain(idle))?;
            if self.slots.count() == 0 {
                break;
            }
            let absent = format!("add --ledger for an archive of the venue {}", estate.venue.id);
            let (predecessor, mut own) = (predecessor.context(absent.clone())?, Gaps::default());
            self.slots
                .remove(&(predecessor.first_slot..Slot(u64::MAX)))
                .into_iter()
                .for_each(|slots| own.insert(slots));
            if own.count() > 0 {
                ensure!(!predecessor.copies().is_empty(), absent);
                self.read(&predecessor, own, &mut take)?;
            }
        }
        Ok(())
    }

    fn read(
        &self,
        venue: &Predecessor,
        slots: Gaps,
        take: impl FnOnce(&mut dyn Iterator<Item = Missed>) -> Result<()>,
    ) -> Result<()> {
        let (id, request_file) = (venue.estate.venue.id, venue.folder().join("request"));
        let request = Request {
            venue: id.to_string(),
            genesis: venue.genesis_file(),
            folder: self.folder.into(),
            account: self.account,
            slots,
            copies: venue.copies(),
            releases: hex::encode(encode(&venue.releases)),
        };
        fs::write(&request_file, serde_json::to_vec(&request)?)?;

        let mut command = venue.command("missed")?;
        let name = command.get_program().display().to_string();
        command.arg(request_file).stdout(Stdio::piped());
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

impl ReadMissed {
    pub fn run(self) -> Result<()> {
        let Request { venue: id, genesis, folder, account, slots, copies, releases } =
            serde_json::from_str(&read_text(&self.request)?)?;
        let (venue, secrets) = (read_venue(&genesis)?, Folder(folder).secrets()?);
        ensure!(venue.id.to_string() == id, "the genesis file that was found is not that of the venue {id}");
        let releases: BTreeMap<Slot, Reveals> = borsh::from_slice(&hex::decode(releases)?)?;

        let disks = Disks::open(&venue, &copies)?;
        let ((last, _), key) = (disks.read(qm_ledger::Ledger::new(venue.clone()))?, secrets.identity.public());
        // Another key's epochs would read as noise.
        let tenure =
            last.tenure(&key).filter(|(owner, _)| *owner == account).map(|(_, epochs)| epochs).unwrap_or_default();
        let config = Config { tenure: Some((tenure.start, Slot(0))), ..Config::default() };
        let mut client = Client::new(venue.clone(), key, vec![(account, secrets)], config, None, rand::random())?;
        disks.show_past(&last, slots, |past| match past {
            Past::Refused(slots) => print(&Missed::Refused(slots)),
            // A trader has nothing to learn from it, so it need not be opened.
            Past::Result(_, record)
                if matches!(account, Account::Trader(_))
                    && record.verdict.as_ref().and_then(Verdict::refusal).is_some() =>
            {
                print(&Missed::Refused(record.slot..record.slot.next()))
            }
            Past::Result(ledger, record) if tenure.contains(&record.epoch) => {
                let archived = |archive: &Record| archive.proof(&record.proof.as_ref()?.digest).ok()?;
                let (proof, late) = (disks.archives.iter().find_map(archived), releases.get(&record.slot));
                let read = client.read_result(ledger, record, late, proof.as_deref().map(Vec::as_slice));
                read.map_or(Ok(()), |recalled| print(&Missed::of(&recalled, &venue.genesis.limits)))
            }
            Past::Result(..) => Ok(()),
        })
    }
}

fn print(piece: &Missed) -> Result<()> {
    Ok(output::print(&(serde_json::to_string(piece)? + "\n"))?)
}
