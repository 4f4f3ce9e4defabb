//! Objects by their names alone, whatever the format of the venue.

use std::{fmt, io};

use crate::{Entry, Record};

/// The name of the [`Manifest`](crate::Manifest).
pub const MANIFEST: &str = "manifest.json";
/// The name of the copy of the genesis file.
pub const GENESIS: &str = "genesis.json";
/// A folder in a stopped venue's record. An empty object there is named after a height, and says that the blocks up to that
/// have the venue's last result, and that the record has had their proofs.
pub const FINISHED: &str = "finished";
/// An empty object in a stopped venue's record, which says that even its last proofs are too old to be kept.
pub const PROOFS_EXPIRED: &str = "proofs-expired";

/// The error for an object that is not what its name says. Unlike a failure to read it, that will not pass.
pub(crate) fn damaged(name: &str, why: impl fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{name} is damaged: {why}"))
}

/// Gives `None` for an object that is damaged or absent. Any other failure says nothing of the object, and stays one.
pub fn if_sound<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(error) if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::NotFound) => Ok(None),
        read => read.map(Some),
    }
}

impl Record {
    /// An object's bytes.
    pub fn object(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.store.get(name)
    }

    /// Writes an object, in place of any that has its name.
    pub fn put_object(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        self.store.put(name, bytes)
    }

    /// Deletes an object.
    pub fn remove_object(&self, name: &str) -> io::Result<()> {
        self.store.remove(name)
    }

    /// Adds a [segment](crate::Segment) with which nothing expires, from the encoding of a list of blocks.
    pub fn put_encoded_blocks(&self, entry: Entry, mut blocks: Vec<u8>) -> io::Result<()> {
        blocks.extend(qm_primitives::encode(&Vec::<qm_primitives::Digest>::new()));
        self.store.put(&self.segment_name(entry), blocks)
    }

    /// The objects and folders directly in `folder`, in order, and without its name.
    pub fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.store.list(folder)
    }

    /// Moves a damaged object to `damaged/`, where no reader looks. It is not deleted, as there may be no better copy.
    pub fn set_aside(&self, name: &str) -> io::Result<()> {
        self.store.rename(name, &format!("damaged/{name}"))
    }

    /// The name of a segment.
    pub fn segment_name(&self, entry: Entry) -> String {
        self.segments().name(entry)
    }
}
