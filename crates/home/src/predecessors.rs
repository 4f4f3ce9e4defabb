//! What a folder keeps of the venues that it has left.

use std::path::{Path, PathBuf};

use qm_primitives::Digest;

use crate::folder::Folder;

/// The folder that has one for each such venue.
pub const PREDECESSORS: &str = "predecessors";
/// The file there that names the venue to which the folder went.
pub const SUCCESSOR: &str = "successor";

/// Where a folder has what it keeps of a venue that it has left.
pub fn kept(folder: &Path, venue: Digest) -> PathBuf {
    folder.join(PREDECESSORS).join(venue.to_string())
}

/// Whether a folder has been promised to a successor of this venue.
pub fn has_left(folder: &Folder, venue: Digest) -> bool {
    kept(&folder.0, venue).join(SUCCESSOR).exists()
}
