//! Finding a venue's record in a store.
//!
//! The first venue to use a store has its top. Each later one has the folder `successor-<hash>`, and an earlier one whose
//! record was copied in has `predecessor-<hash>`. Any object may be lost, so a writer takes the top only if that is
//! vacant, or if something in it shows whose it is.

use std::path::{Path, PathBuf};
use std::{fs, io};

use qm_primitives::Digest;
use qm_protocol::estate::FORMAT;
use qm_protocol::{Genesis, GenesisError, Venue};

use crate::lease::RENEW_EVERY;
use crate::objects::{GENESIS, MANIFEST, if_sound};
use crate::store::Store;
use crate::{Manifest, Record};

const SUCCESSOR: &str = "successor-";
const PREDECESSOR: &str = "predecessor-";
/// So many segments are tried, to find whose record has lost both its manifest and its genesis file.
const SEGMENTS_TRIED: usize = 16;

/// One whose first record has been lost has nothing at its top.
fn is_store(folder: &Path) -> bool {
    let is_successors = |entry: fs::DirEntry| {
        let name = entry.file_name();
        let id = name.to_str().and_then(|name| name.strip_prefix(SUCCESSOR));
        id.is_some_and(|id| id.len() == 2 * size_of::<Digest>())
    };
    folder.join(MANIFEST).exists()
        || folder.join("blocks").is_dir()
        || fs::read_dir(folder).into_iter().flatten().flatten().any(is_successors)
}

impl Record {
    /// Opens `s3://BUCKET/PREFIX`, or a folder that exists. An archive's own folder stands for the `data` in it.
    pub fn open(location: &str) -> io::Result<Self> {
        if let Some(rest) = location.strip_prefix("s3://") {
            let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
            if bucket.is_empty() || bucket.contains(|it: char| !it.is_ascii_alphanumeric() && !".-_".contains(it)) {
                return Err(io::Error::other(format!("{location} names no bucket: write s3://BUCKET/PREFIX")));
            }
            return Ok(Self::top_of(Store::s3(bucket, prefix)?, location));
        }
        if location.contains("://") {
            return Err(io::Error::other(format!("{location} is neither a folder nor s3://BUCKET/PREFIX")));
        }
        let folder = PathBuf::from(location);
        if !folder.is_dir() {
            return Err(io::Error::new(io::ErrorKind::NotFound, format!("there is no folder {location}")));
        }
        let folder = if is_store(&folder.join("data")) { folder.join("data") } else { folder };
        Ok(Self::top_of(Store::folder(folder.clone())?, &folder.to_string_lossy()))
    }

    /// Whether this names a bucket, or a folder with a record in it.
    pub fn is_at(location: &str) -> bool {
        let folder = Path::new(location);
        location.starts_with("s3://") || is_store(folder) || is_store(&folder.join("data"))
    }

    /// The record of `venue` that is there. It fails if there is none.
    pub fn open_of(location: &str, venue: &Venue) -> io::Result<Self> {
        let top = Self::open(location)?;
        let record = if venue.predecessor().is_some() {
            top.place_of(venue.id)?
        } else {
            top.folder_of(venue.id)?.unwrap_or(top)
        };
        record.manifest_of(venue).map(|_| record)
    }

    /// Where in this store a reader is to look for a venue's record.
    pub fn place_of(self, venue: Digest) -> io::Result<Self> {
        let is_anothers = if_sound(self.manifest())?.is_some_and(|manifest| manifest.venue != venue.to_string());
        let folder = self.folder_of(venue)?;
        Ok(folder.unwrap_or(if is_anothers { self.within(&format!("{SUCCESSOR}{venue}")) } else { self }))
    }

    /// The records of the successors that are kept in the same store.
    pub fn successors(&self) -> io::Result<Vec<Self>> {
        Ok(self.list("")?.iter().filter(|name| name.starts_with(SUCCESSOR)).map(|name| self.within(name)).collect())
    }

    /// The location of the whole store that it is in.
    pub fn store_location(&self) -> String {
        self.top.as_deref().unwrap_or(self).to_string()
    }

    /// Where in the same store an earlier venue's record is, or is to be copied to.
    pub fn predecessor(&self, venue: Digest, format: u32) -> io::Result<Self> {
        let top = self.top.as_deref().unwrap_or(self);
        Ok(match top.folder_of(venue)? {
            Some(folder) => folder,
            None if top.is_labelled(venue, format)? => top.clone(),
            None => top.within(&format!("{PREDECESSOR}{venue}")),
        })
    }

    /// Opens a record of `venue` for writing, and starts it if it is new.
    pub fn create(location: &str, venue: &Venue) -> io::Result<Self> {
        Self::make(location)?.record_of(venue)
    }

    /// The same for an archive, which keeps any other out of the store. At a bucket that takes some seconds.
    pub fn claim(location: &str, venue: &Venue) -> io::Result<Self> {
        let top = Self::make(location)?;
        Self { store: top.store.claim(RENEW_EVERY)?, ..top }.record_of(venue)
    }

    /// Whether there is no record at this location, nor a trace of one.
    pub fn is_vacant_at(location: &str) -> io::Result<bool> {
        match Self::open(location) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(true),
            top => top?.is_vacant(),
        }
    }

    fn make(location: &str) -> io::Result<Self> {
        if !location.contains("://") {
            fs::create_dir_all(location)?;
        }
        Self::open(location)
    }

    fn record_of(self, venue: &Venue) -> io::Result<Self> {
        let top = self;
        let record = match top.folder_of(venue.id)? {
            Some(folder) => folder,
            None if top.is_labelled(venue.id, FORMAT)? || top.has_blocks_of(venue)? || top.is_vacant()? => top,
            None if venue.predecessor().is_some() => top.within(&format!("{SUCCESSOR}{}", venue.id)),
            None => return Err(top.is_anothers()),
        };
        record.dedicate(venue)
    }

    /// A new record of `venue` that lasts as long as its clones.
    pub fn in_memory(venue: &Venue) -> io::Result<Self> {
        Self::top_of(Store::in_memory(), "memory").dedicate(venue)
    }

    /// Writes its copy of the genesis file, unless that is sound. It says whether it did.
    pub fn mend_genesis(&self, venue: &Venue) -> io::Result<bool> {
        let text = venue.genesis.to_json().into_bytes();
        let is_sound = self.object(GENESIS)?.is_some_and(|stored| stored == text);
        if is_sound { Ok(false) } else { self.put_object(GENESIS, text).map(|()| true) }
    }

    fn dedicate(self, venue: &Venue) -> io::Result<Self> {
        if !self.has_manifest_of(venue.id)? {
            self.mend_genesis(venue)?;
            self.put_manifest(&Manifest::new(venue.id))?;
        }
        Ok(self)
    }

    /// Whether its manifest is sound, and names this venue.
    pub fn has_manifest_of(&self, venue: Digest) -> io::Result<bool> {
        Ok(if_sound(self.manifest())?.is_some_and(|manifest| manifest.venue == venue.to_string()))
    }

    /// Whether its manifest or its genesis file is this venue's.
    fn is_labelled(&self, venue: Digest, format: u32) -> io::Result<bool> {
        if self.has_manifest_of(venue)? {
            return Ok(true);
        }
        Ok(match Genesis::from_json(&if_sound(self.genesis())?.flatten().unwrap_or_default()) {
            Ok(found) => found.id() == venue,
            // This program cannot hash that file, but a venue of format 1 has no predecessor that it could be taken for.
            Err(GenesisError::Format(1)) => format == 1 && if_sound(self.manifest())?.is_none(),
            Err(_) => false,
        })
    }

    fn has_blocks_of(&self, venue: &Venue) -> io::Result<bool> {
        for entry in self.segments_from(1)?.take(SEGMENTS_TRIED) {
            if if_sound(self.sound_segment(venue, entry?))?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn is_vacant(&self) -> io::Result<bool> {
        let is_of_a_record =
            |name: &String| [MANIFEST, GENESIS, "blocks"].contains(&&**name) || name.starts_with(SUCCESSOR);
        Ok(!self.list("")?.iter().any(is_of_a_record))
    }

    fn folder_of(&self, venue: Digest) -> io::Result<Option<Self>> {
        let folders = [SUCCESSOR, PREDECESSOR].map(|kind| format!("{kind}{venue}"));
        Ok(self.list("")?.iter().rfind(|name| folders.contains(name)).map(|name| self.within(name)))
    }

    fn top_of(store: Store, location: &str) -> Self {
        Self { store, location: location.into(), top: None, verified: Default::default() }
    }

    fn within(&self, folder: &str) -> Self {
        let location = format!("{}/{folder}", self.location.trim_end_matches('/')).into();
        Self {
            store: self.store.within(folder),
            location,
            top: Some(self.clone().into()),
            verified: self.verified.clone(),
        }
    }
}
