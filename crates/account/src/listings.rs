//! The assets that the venue has listed since its genesis file, as a daemon keeps them.
//!
//! Its records have them, so that no copy of those holds a symbol that it cannot read. A file beside them has them too, for
//! whatever reads the owner's settings before the records are open, or while another process has them.

use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};

use qm_api::Listing;
use qm_primitives::{Digest, encode};
use qm_protocol::{Catalog, Listed, Venue};

const FILE: &str = "listed";

/// A daemon's listing, for its doors.
#[derive(Clone)]
pub(crate) struct SharedListing(Arc<Mutex<Arc<Listing>>>);

impl SharedListing {
    pub fn new(listing: &Listing) -> Self {
        Self(Arc::new(Mutex::new(listing.clone().into())))
    }

    pub fn get(&self) -> Arc<Listing> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn set(&self, listing: &Listing) {
        let listing = listing.clone().into();
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = listing;
    }
}

/// The venue's listing, as far as the daemon with this `data` folder has heard. A file that is damaged or another venue's adds nothing.
pub fn read_listing(data: &Path, venue: &Venue) -> Listing {
    let read = std::fs::read(data.join(FILE)).unwrap_or_default();
    let listed = <Vec<Listed> as borsh::BorshDeserialize>::deserialize(&mut &read[..]).ok();
    Listing::of(&venue.genesis).with(listed.iter().filter(|listed| read == bytes(venue.id, listed)).flatten())
}

/// Notes what a certified catalog lists.
pub fn write_listing(data: &Path, venue: Digest, catalog: &Catalog) -> io::Result<()> {
    let listed = Vec::from_iter(catalog.listed.iter().map(|(listed, _)| listed.clone()));
    qm_net::write_atomically(&data.join(FILE), &[&bytes(venue, &listed)])
}

fn bytes(venue: Digest, listed: &[Listed]) -> Vec<u8> {
    encode(&(listed, blake3::keyed_hash(&venue.0, &encode(&listed)).as_bytes()))
}
