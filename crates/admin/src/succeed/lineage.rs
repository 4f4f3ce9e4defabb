//! The venues before this one, and where the history of each is.
//!
//! A genesis file holds its predecessor's estate, which names that venue's genesis file by its hash. So one trusted file
//! vouches for the whole chain. Whatever reads old history walks it here, and asks the program of each venue's format about
//! that venue alone.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use qm_home::folder::{Folder, stamp};
use qm_home::older::{self, Ending};
use qm_home::predecessors::{PREDECESSORS, kept};
use qm_market::Slot;
use qm_mpc::Reveals;
use qm_primitives::{Digest, encode};
use qm_protocol::estate::{Estate, FORMAT};
use qm_protocol::{Epoch, Genesis, Succession, Venue};
use qm_record::{Record, if_sound};
use tempfile::TempDir;

use super::moving::GENESIS;

/// Where to look.
#[derive(Clone, Default)]
pub struct Sources {
    /// Archives' stores.
    pub archives: Vec<String>,
    /// Validators' data folders, of any of the venues.
    pub data: Vec<PathBuf>,
    /// A party's folder, which has the genesis file of each venue that it has left.
    pub folder: Option<PathBuf>,
}

impl Sources {
    /// Each place is an archive, or a validator's data.
    pub fn of(places: &[PathBuf], folder: Option<&Path>) -> Self {
        let mut sources = Self { folder: folder.map(PathBuf::from), ..Self::default() };
        for place in places {
            match place.to_str().filter(|place| Record::is_at(place)) {
                Some(archive) => sources.archives.push(archive.into()),
                None => sources.data.push(place.clone()),
            }
        }
        sources
    }

    /// Where each archive has this venue's record, if it has one.
    pub fn records(&self, estate: &Estate) -> Result<Vec<Record>> {
        let find = |archive: &String| {
            let record = Record::open(archive).and_then(|store| store.predecessor(estate.venue.id, estate.format));
            record.with_context(|| format!("cannot read {archive}"))
        };
        self.archives.iter().map(find).collect()
    }

    /// The validators' data of one venue. A folder that does not say whose it is counts only if that `is_latest`.
    pub fn data_of(&self, venue: Digest, is_latest: bool) -> Vec<PathBuf> {
        let of_venue = |data: &PathBuf| {
            let set_aside = kept(data, venue);
            if qm_validator_process::read_certified_height(&set_aside).is_ok_and(|height| height > 0) {
                return Some(set_aside);
            }
            let is_its = if data.parent().is_some_and(|parent| parent.ends_with(PREDECESSORS)) {
                data.ends_with(venue.to_string())
            } else {
                let stamps = Folder::stamps_in(data).unwrap_or_default();
                if stamps.is_empty() { is_latest } else { stamps.contains(&stamp(venue)) }
            };
            is_its.then(|| data.clone())
        };
        self.data.iter().filter_map(of_venue).collect()
    }

    /// The text of a venue's genesis file, and unless it is of format 1, what that says.
    fn genesis(&self, estate: &Estate, records: &[Record]) -> Result<Option<(String, Option<Genesis>)>> {
        let mut texts = Vec::new();
        for folder in self.folder.iter().map(PathBuf::as_path).chain(self.archives.iter().map(Path::new)) {
            texts.extend(qm_home::folder::read_text(&kept(folder, estate.venue.id).join(GENESIS)));
        }
        for record in records {
            texts.extend(if_sound(record.genesis())?.flatten());
        }
        Ok(texts.into_iter().find_map(|text| match Genesis::from_json(&text) {
            Ok(genesis) => (genesis.id() == estate.venue.id).then_some((text, Some(genesis))),
            // It names no venue before it, and its own program checks its hash.
            Err(_) => (estate.format == 1 && Genesis::format_of(&text) == Some(1)).then_some((text, None)),
        }))
    }
}

const FIRST_WITH_SEQUEL: u32 = 5;

/// What only its successor's genesis file says of a venue. It passes between the programs of different formats, so it must
/// stay readable.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Sequel {
    /// The hash of its last header.
    pub head: Digest,
    pub releases: BTreeMap<Slot, Reveals>,
}

/// A stopped venue.
pub struct Predecessor {
    /// The one that its successor starts from.
    pub estate: Estate,
    /// The release keys that only its successor's genesis file has.
    pub releases: BTreeMap<Slot, Reveals>,
    pub first_slot: Slot,
    pub first_epoch: Epoch,
    /// Its own folder in each archive that has any of its blocks, the furthest first.
    pub records: Vec<String>,
    /// Validators' copies of its ledger.
    pub data: Vec<PathBuf>,
    /// Only its owner can read it. It has a copy of the genesis file, so that every step goes by the same one.
    scratch: TempDir,
}

impl Predecessor {
    /// Whether it made a block. If not it has no history, and only leads to the venue before it.
    pub fn has_started(&self) -> bool {
        self.estate.end.height > 0
    }

    pub fn folder(&self) -> &Path {
        self.scratch.path()
    }

    pub fn genesis_file(&self) -> PathBuf {
        self.folder().join(GENESIS)
    }

    /// One of its program's commands.
    pub fn command(&self, name: &str) -> Result<Command> {
        let mut command = older::program_or_own(self.estate.format)?;
        command.arg(name).stdin(Stdio::null());
        Ok(command)
    }

    /// Its program's audit of one of its records.
    pub fn audit_command(&self, record: &str) -> Result<Command> {
        let mut command = self.command("audit")?;
        command.arg(record).arg("--genesis").arg(self.genesis_file());
        if self.estate.format >= FIRST_WITH_SEQUEL {
            let (file, head) = (self.folder().join("sequel"), self.estate.end.head);
            fs::write(&file, encode(&Sequel { head, releases: self.releases.clone() }))?;
            command.arg("--sequel").arg(file);
        }
        Ok(command)
    }

    /// The estate that one of its records ends in.
    pub fn archived_estate(&self, record: &str) -> Result<Estate> {
        if self.estate.format == FORMAT
            && let Some((_, ledger)) = Record::open(record)?.uncertified_to(&self.venue()?, self.estate.end.head)?
        {
            return Ok(ledger.estate()?);
        }
        self.estate_from(&[record.into()])
    }

    /// Only one of this program's format can be read.
    pub fn venue(&self) -> Result<Arc<Venue>> {
        Ok(Venue::new(Genesis::from_json(&fs::read_to_string(self.genesis_file())?)?)?.into())
    }

    /// Every copy of its ledger.
    pub fn copies(&self) -> Vec<PathBuf> {
        self.records.iter().map(PathBuf::from).chain(self.data.iter().cloned()).collect()
    }

    /// The estate that these copies end in.
    pub fn estate_from(&self, copies: &[PathBuf]) -> Result<Estate> {
        let (format, has_all) = (self.estate.format, self.estate.in_force.is_some());
        let command = older::estate_command(format, &self.genesis_file(), copies)?;
        Ok(if has_all { Ending::whole(format, command) } else { Ending::by(command) }?.estate)
    }
}

/// A walk from a venue back to the first.
pub struct Lineage {
    /// That of the venue which the walk has got to, unless that is of format 1.
    genesis: Option<Genesis>,
    sources: Sources,
    has_passed_a_ledger: bool,
}

impl Lineage {
    pub fn of(venue: &Venue, sources: Sources) -> Self {
        Self { genesis: Some(venue.genesis.clone()), sources, has_passed_a_ledger: false }
    }

    /// That of the venue which comes next, if there is one. It takes no source to know it.
    pub fn next_estate(&self) -> Option<Estate> {
        self.genesis.as_ref()?.estate()
    }

    /// Goes on to that venue. `None` if there is none, or no source has its genesis file.
    pub fn step_back(&mut self) -> Result<Option<Predecessor>> {
        let Some(estate) = self.next_estate() else { return Ok(None) };
        let records = self.sources.records(&estate)?;
        let Some((text, genesis)) = self.sources.genesis(&estate, &records)? else { return Ok(None) };
        let mut ends = Vec::new();
        for record in records {
            ends.push((record.last_height().with_context(|| format!("cannot read {record}"))?, record.to_string()));
        }
        ends.sort_by_key(|&(height, _)| std::cmp::Reverse(height));
        let successor = std::mem::replace(&mut self.genesis, genesis);
        let predecessor = Predecessor {
            releases: successor.map(|genesis| genesis.conclusion.nonces).unwrap_or_default(),
            first_slot: self.genesis.as_ref().map(Genesis::first_slot).unwrap_or_default(),
            first_epoch: self.genesis.as_ref().map(Genesis::first_epoch).unwrap_or_default(),
            records: ends.into_iter().filter(|&(height, _)| height > 0).map(|(_, record)| record).collect(),
            data: self.sources.data_of(estate.venue.id, !self.has_passed_a_ledger),
            scratch: tempfile::tempdir()?,
            estate,
        };
        self.has_passed_a_ledger |= predecessor.has_started();
        qm_net::make_private_folder(predecessor.folder())?;
        fs::write(predecessor.genesis_file(), text)?;
        Ok(Some(predecessor))
    }
}

/// Those that have led to this venue, oldest first, as far back as a party's folder has taken part in them.
pub fn successions(venue: &Venue, folder: &Path) -> Result<Vec<Succession>> {
    let (sources, mut found) = (Sources::of(&[], Some(folder)), Vec::new());
    let (mut next, mut successor) = (venue.genesis.estate(), venue.id);
    while let Some(estate) = next {
        next = sources.genesis(&estate, &[])?.and_then(|(_, genesis)| genesis?.estate());
        found.insert(0, Succession { successor: std::mem::replace(&mut successor, estate.venue.id), estate });
    }
    Ok(found)
}
