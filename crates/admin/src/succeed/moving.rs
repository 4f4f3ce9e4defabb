//! The steps that move a folder, in an order that a crash can cut anywhere.
//!
//! | step | from then on |
//! | --- | --- |
//! | `predecessors/ID/` gets the old genesis file, and the successor's id | the folder goes to no other successor |
//! | `data/` gets the new stamp beside the old | no program starts on it, whichever venue it is given |
//! | the role's own files are carried over | |
//! | the genesis file is replaced | |
//! | the old stamp goes | it is the successor's, and a repeat moves no file |
//!
//! What a server no longer needs goes to `data/predecessors/ID/`, as `data/` may be a disk of its own.

use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use qm_home::folder::{Config, read_text, stamp};
use qm_home::predecessors::{PREDECESSORS, SUCCESSOR, has_left, kept};
use qm_net::{FolderDisk, make_private_file, make_private_folder, write_atomically};
use qm_primitives::Digest;
use qm_protocol::Disk;

use super::{Founding, Party};

pub(super) const GENESIS: &str = "genesis.json";

/// A folder's move, and how far it had got when this command began.
pub struct Move<'a> {
    party: &'a Party<'a>,
    /// The old venue's genesis file, where it is now.
    pub old_genesis: PathBuf,
    pub founding: Founding,
    /// Whose `data/` is: the old venue's, unless it is a backup from further back.
    data_of: Digest,
    has_begun: bool,
    has_new_genesis: bool,
    has_old_stamp: bool,
    has_new_stamp: bool,
}

impl<'a> Move<'a> {
    /// Fails unless the folder is the predecessor's, or is on its way to this very successor.
    pub(super) fn plan(party: &'a Party<'a>) -> Result<Self> {
        let (Party { folder, venue, .. }, old) = (party, &party.estate.venue);
        let (shown, has_begun, kept) = (folder.0.display(), has_left(folder, old.id), kept(&folder.0, old.id));
        if has_begun {
            check_promise(party)?;
        }
        let current = folder.0.join(folder.config()?.genesis);
        let advice = "A party that is new needs only the new genesis file. Any other needs the old one back";
        let current_text = read_text(&current).context(advice)?;
        let has_new_genesis = qm_selftest::read(&current_text).is_ok_and(|it| it.id == venue.id);
        ensure!(has_begun || !has_new_genesis, "{shown} has the successor's genesis file already. {advice}");

        let old_genesis = if has_begun { kept.join(GENESIS) } else { current };
        let old_text = read_text(&old_genesis)?;
        ensure!(has_new_genesis || current_text == old_text, "{shown} has gone on to yet another venue");
        let stranger = format!(
            "{shown} does not belong to the venue that this one succeeds, {}. If it has missed a succession, make that one first",
            old.id
        );
        let founding = Founding::read(&old_text, party.estate).context(stranger.clone())?;
        let stamps = folder.stamps()?;
        let earlier = party.successions.iter().map(|step| step.estate.venue.id);
        let stamped = Vec::from_iter(earlier.filter(|&id| stamps.contains(&stamp(id))));
        let (has_old_stamp, has_new_stamp) = (!stamped.is_empty(), stamps.contains(&stamp(venue.id)));
        ensure!(stamps.len() == stamped.len() + usize::from(has_new_stamp), stranger);
        let data_of = stamped.first().copied().unwrap_or(old.id);
        Ok(Self { party, old_genesis, founding, data_of, has_begun, has_new_genesis, has_old_stamp, has_new_stamp })
    }

    /// Whether `data/` is from before the old venue, and so has seen nothing of it.
    pub fn has_older_data(&self) -> bool {
        self.data_of != self.party.estate.venue.id
    }

    /// Whether an earlier command has passed every check.
    pub fn has_begun(&self) -> bool {
        self.has_begun
    }

    /// Whether the old venue has been unable to run here since then.
    pub fn is_fenced(&self) -> bool {
        self.has_begun && (self.has_new_stamp || self.has_new_genesis)
    }

    /// Whether an earlier command got to the end, so that the successor may have run here.
    pub fn is_over(&self) -> bool {
        self.has_new_genesis && !self.has_old_stamp
    }

    pub fn begin(&self) -> Result<()> {
        if !self.has_begun {
            let kept = kept(&self.party.folder.0, self.party.estate.venue.id);
            make_private_folder(&kept).with_context(|| format!("cannot make {}", kept.display()))?;
            write_atomically(&kept.join(GENESIS), &[&fs::read(&self.old_genesis)?])?;
            make_private_file(&kept.join(SUCCESSOR), |draft| fs::write(draft, format!("{}\n", self.party.venue.id)))?;
        }
        // Another command may have been quicker.
        check_promise(self.party)
    }

    /// Keeps every program off `data/`, until the move is finished.
    pub fn fence(&self) -> Result<()> {
        let Party { folder, venue, .. } = self.party;
        // A folder that holds only stamps would be stamped anew.
        make_private_folder(&kept(&folder.data(), self.data_of))?;
        let disk = FolderDisk::inspect(&folder.data())?;
        Ok([self.data_of, venue.id].into_iter().try_for_each(|id| disk.write(&stamp(id), &[]))?)
    }

    /// Sets aside all that is in `data/`, but for what `stays`.
    pub fn set_aside(&self, stays: impl Fn(&str) -> bool) -> Result<()> {
        let Party { folder, venue, .. } = self.party;
        let (data, aside) = (folder.data(), kept(&folder.data(), self.data_of));
        let own = [PREDECESSORS.into(), "lost+found".into(), stamp(self.data_of), stamp(venue.id)];
        for entry in Vec::from_iter(fs::read_dir(&data)?) {
            let name = entry?.file_name();
            if !name.to_str().is_some_and(|name| stays(name) || own.iter().any(|it| it == name)) {
                fs::rename(data.join(&name), aside.join(&name))
                    .with_context(|| format!("cannot move {} to {}", name.display(), aside.display()))?;
            }
        }
        Ok([aside, data].into_iter().try_for_each(|folder| File::open(folder)?.sync_all())?)
    }

    /// Lets a validator start the new ledger. One that has had the new genesis file may have voted, and has only been
    /// given a backup of its old data.
    pub fn allow_founding(&self) -> Result<()> {
        if self.has_new_genesis { Ok(()) } else { self.party.folder.allow_founding() }
    }

    pub fn finish(&self) -> Result<()> {
        let Party { folder, venue, .. } = self.party;
        if !self.has_new_genesis {
            let config = folder.config()?;
            // A file that is elsewhere may be other folders' too.
            let is_own = config.genesis.components().count() == 1;
            let genesis = if is_own { config.genesis.clone() } else { GENESIS.into() };
            write_atomically(&folder.0.join(&genesis), &[venue.genesis.to_json().as_bytes()])?;
            if !is_own {
                folder.configure(&Config { genesis, ..config })?;
            }
        }
        if folder.stamps()?.contains(&stamp(self.data_of)) {
            FolderDisk::inspect(&folder.data())?.remove(&stamp(self.data_of))?;
            File::open(folder.data())?.sync_all()?;
            folder.claim_data(venue)?;
        }
        Ok(())
    }
}

fn check_promise(Party { folder, venue, estate, .. }: &Party) -> Result<()> {
    let promised = read_text(&kept(&folder.0, estate.venue.id).join(SUCCESSOR))?;
    ensure!(
        promised.trim() == venue.id.to_string(),
        "{} has gone to another successor, {}, and an estate has only one. To change that one, succeed it in its turn",
        folder.0.display(),
        promised.trim()
    );
    Ok(())
}
