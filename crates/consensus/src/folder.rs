//! Consensus's folder as a whole. commonware keeps each partition in a folder of its own within it.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::{fs, io};

use super::MAX_BLOCK_BYTES;

/// Where files that were taken for damaged are kept, until others are.
const SET_ASIDE: &str = "set-aside";

fn partitions(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    Ok(paths.into_iter().filter(|path| path.is_dir() && !path.ends_with(SET_ASIDE)).collect())
}

/// Sees that what is read next is what the disk has. A file that cannot be opened is left for commonware to report.
pub(super) fn forget_cached(folder: &Path) {
    let listings = partitions(folder).into_iter().flatten().flat_map(fs::read_dir);
    listings.flatten().flatten().for_each(|file| qm_net::forget_cached(&file.path()));
}

/// Moves every partition out of commonware's way. They may be sound, and have the only copy of a vote or a block.
pub(super) fn set_aside(folder: &Path) -> io::Result<()> {
    let (aside, partitions) = (folder.join(SET_ASIDE), partitions(folder)?);
    if partitions.is_empty() {
        return Ok(());
    }
    if aside.try_exists()? {
        fs::remove_dir_all(&aside)?;
    }
    fs::create_dir(&aside)?;
    for partition in partitions {
        fs::rename(&partition, aside.join(partition.file_name().unwrap_or_default()))?;
    }
    tracing::warn!("the files that it could not use are now in {}, which may be deleted", aside.display());
    [&aside, folder].into_iter().try_for_each(|folder| fs::File::open(folder)?.sync_all())
}

pub(super) fn try_writing(folder: &Path) -> io::Result<()> {
    let path = folder.join("room");
    let written = fs::File::create(&path).and_then(|mut file| {
        file.write_all(&vec![0; MAX_BLOCK_BYTES])?;
        file.sync_all()
    });
    let removed = fs::remove_file(&path);
    written.and(removed)
}
