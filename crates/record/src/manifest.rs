//! The one object that is not history, but its keeper's word about the rest.

use std::io;

use qm_primitives::Digest;
use qm_protocol::Venue;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::Record;
use crate::objects::{MANIFEST, damaged};

const FORMAT: u32 = 1;
/// The key of the hash of all other fields. Records of f41fdff8 and earlier have none.
const CHECKSUM: &str = "checksum";

/// What a record's keeper says of it. It is only the keeper's word, so an auditor repeats it in its report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The version of the layout.
    pub format: u32,
    /// The hash of the genesis file.
    pub venue: String,
    /// For how long after a result is proved its proofs are kept, if that goes by time.
    pub keep_proofs_seconds: Option<u64>,
    /// The results of earlier slots may have had their proofs deleted, or were never meant to have them.
    pub proofs_from_slot: u64,
    /// The proofs of results that were proved in later blocks may still be on their way.
    pub proofs_through_height: u64,
    /// The proofs that expired with the blocks up to this height have been deleted.
    pub expired_through_height: u64,
}

impl Manifest {
    /// That of a record in which nothing has expired, and no proof is promised yet.
    pub fn new(venue: Digest) -> Self {
        let (keep_proofs_seconds, proofs_from_slot, proofs_through_height, expired_through_height) = Default::default();
        let (format, venue) = (FORMAT, venue.to_string());
        Self { format, venue, keep_proofs_seconds, proofs_from_slot, proofs_through_height, expired_through_height }
    }
}

fn checksum(fields: &Map<String, Value>) -> Value {
    let mut fields = Vec::from_iter(fields.iter().map(|(key, value)| (key.clone(), value.to_string())));
    fields.sort();
    Digest::of("quillmark record manifest", &fields).to_string().into()
}

impl Record {
    /// Its manifest, if that names `venue`.
    pub fn manifest_of(&self, venue: &Venue) -> io::Result<Manifest> {
        let manifest = self.manifest()?;
        if manifest.venue == venue.id.to_string() { Ok(manifest) } else { Err(self.is_anothers()) }
    }

    pub(crate) fn is_anothers(&self) -> io::Error {
        io::Error::other(format!("{self} holds the history of another venue"))
    }

    /// Fails if this is not a record, or is one of another format.
    pub fn manifest(&self) -> io::Result<Manifest> {
        let absent = || io::Error::new(io::ErrorKind::NotFound, format!("{self} has no {MANIFEST}: is it a record?"));
        let text = self.object(MANIFEST)?.ok_or_else(absent)?;
        let mut fields: Map<_, _> = serde_json::from_slice(&text).map_err(|why| damaged(MANIFEST, why))?;
        if fields.remove(CHECKSUM).is_some_and(|stored| stored != checksum(&fields)) {
            return Err(damaged(MANIFEST, "its checksum is wrong"));
        }
        let manifest: Manifest = serde_json::from_value(fields.into()).map_err(|why| damaged(MANIFEST, why))?;
        if manifest.format != FORMAT {
            return Err(io::Error::other(format!("{self} has format {}, and not {FORMAT}", manifest.format)));
        }
        Ok(manifest)
    }

    /// Replaces the manifest.
    pub fn put_manifest(&self, manifest: &Manifest) -> io::Result<()> {
        let mut fields: Map<_, _> = serde_json::from_value(serde_json::to_value(manifest)?)?;
        fields.insert(CHECKSUM.into(), checksum(&fields));
        self.put_object(MANIFEST, serde_json::to_vec_pretty(&fields)?)
    }
}
