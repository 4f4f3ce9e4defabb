//! The file that holds the records: a log of frames, which is only ever appended to, or replaced whole.
//!
//! No byte of it changes once it is written. So a copy that is made while it grows, however slowly, is a prefix of it,
//! and has every frame that was synced before the copy began.
//!
//! After [`MAGIC`], each frame is a [header], a body and a checksum. That covers the checksum before it too, so no frame
//! can be changed, moved or left out unnoticed. Each is synced before the next is begun, so only the last can be torn.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use blake3::{Hash, OUT_LEN};
use rustix::fs::{FallocateFlags, fallocate};

use super::{StoreError, disk};

const MAGIC: &[u8] = b"Quillmark records, as a log, version 1\n";
const HEADER_TAG: [u8; 4] = *b"\xffQMF";
const HEADER_BYTES: usize = 20;
/// The least that a disk writes whole.
const SECTOR_BYTES: usize = 512;
const SEARCHED_AT_ONCE: u64 = 1 << 20;
/// At least so much room is kept beyond the log's end, so that it outlasts a disk that is full for a while.
const RESERVED_BYTES: u64 = 1 << 20;

/// A log, and a place in it. It is read to its end before it is appended to.
pub struct Log {
    file: File,
    place: u64,
    /// The checksum of the frame that ends at that place.
    chain: Hash,
    /// That frame, if it was read.
    last_read: Vec<u8>,
}

/// A tag, the length of the frame's body, and a checksum of that and the frame's place.
fn header(place: u64, length: u64) -> Vec<u8> {
    let sum = blake3::hash([place, length].map(u64::to_le_bytes).as_flattened());
    [&HEADER_TAG[..], &length.to_le_bytes(), &sum.as_bytes()[..8]].concat()
}

/// Nothing, unless these bytes begin with a sound header for this place.
fn length_in(bytes: &[u8], place: u64) -> Option<u64> {
    let length = u64::from_le_bytes(*bytes.strip_prefix(&HEADER_TAG)?.first_chunk()?);
    bytes.starts_with(&header(place, length)).then_some(length)
}

/// Opens a file, and keeps every other daemon off it.
fn lock(path: &Path) -> Result<File, StoreError> {
    let file = File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path);
    let file = file.map_err(disk)?;
    match file.try_lock() {
        Ok(()) => {}
        Err(TryLockError::WouldBlock) => return Err(StoreError::InUse),
        Err(TryLockError::Error(error)) => return Err(disk(error)),
    }
    let was_replaced = file.metadata().map_err(disk)?.ino() != path.metadata().map_err(disk)?.ino();
    if was_replaced { Err(StoreError::InUse) } else { Ok(file) }
}

impl Log {
    fn at_start(file: File) -> Self {
        Self { file, place: MAGIC.len() as u64, chain: blake3::hash(MAGIC), last_read: Vec::new() }
    }

    /// An empty one, in place of whatever the file held.
    pub fn create(path: &Path) -> Result<Self, StoreError> {
        let file = lock(path)?;
        file.set_len(0).and_then(|()| file.write_all_at(MAGIC, 0)).map_err(disk)?;
        Ok(Self::at_start(file))
    }

    pub fn open(path: &Path) -> Result<Self, StoreError> {
        let log = Self::at_start(lock(path)?);
        if log.read(0, MAGIC.len() as u64).map_err(disk)? == MAGIC { Ok(log) } else { Err(StoreError::Damaged) }
    }

    pub fn rewind(self) -> Self {
        Self::at_start(self.file)
    }

    /// How many bytes have been read or written.
    pub fn place(&self) -> u64 {
        self.place
    }

    /// So many bytes, or as many as there are.
    fn read(&self, from: u64, most: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.file.metadata()?.len().saturating_sub(from).min(most) as usize];
        self.file.read_exact_at(&mut bytes, from).map(|()| bytes)
    }

    /// The body of the next frame. Nothing, if there is none, or only one that was never finished.
    pub fn next(&mut self) -> Result<Option<Vec<u8>>, StoreError> {
        let start = self.place + HEADER_BYTES as u64;
        if let Some(length) = length_in(&self.read(self.place, HEADER_BYTES as u64).map_err(disk)?, self.place) {
            let mut body = self.read(start, length + OUT_LEN as u64).map_err(disk)?;
            if (body.len() as u64) < length + OUT_LEN as u64 {
                return Ok(None);
            }
            let stated = body.split_off(length as usize);
            let sum = self.sum(&body);
            if sum == *stated {
                self.last_read = [&header(self.place, length)[..], &body, &stated].concat();
                (self.place, self.chain) = (start + length + OUT_LEN as u64, sum);
                return Ok(Some(body));
            }
        }
        let is_damaged = self.has_a_later_frame().map_err(disk)? || self.last_was_finished().map_err(disk)?;
        if is_damaged { Err(StoreError::Damaged) } else { Ok(None) }
    }

    fn sum(&self, body: &[u8]) -> Hash {
        blake3::keyed_hash(self.chain.as_bytes(), body)
    }

    fn has_a_later_frame(&self) -> io::Result<bool> {
        for from in (self.place + 1..self.file.metadata()?.len()).step_by(SEARCHED_AT_ONCE as usize) {
            let bytes = self.read(from, SEARCHED_AT_ONCE + HEADER_BYTES as u64)?;
            if bytes.windows(HEADER_BYTES).zip(from..).any(|(window, place)| length_in(window, place).is_some()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the last frame, which is not sound, once was. A power cut leaves zeros in the sectors that it kept from the
    /// disk. A frame that has none, and a sound header or a sound body, has been changed since it was written.
    fn last_was_finished(&self) -> io::Result<bool> {
        let frame = self.read(self.place, u64::MAX)?;
        let Some((body, stated)) = frame.get(HEADER_BYTES..).and_then(<[u8]>::split_last_chunk::<OUT_LEN>) else {
            return Ok(false);
        };
        let (first, rest) = frame.split_at(frame.len().min(SECTOR_BYTES - self.place as usize % SECTOR_BYTES));
        let is_torn = rest.chunks(SECTOR_BYTES).chain([first]).any(|sector| sector.iter().all(|&byte| byte == 0));
        Ok(!is_torn && (length_in(&frame, self.place).is_some() || self.sum(body) == *stated))
    }

    /// Drops what follows the last whole frame, and puts that on disk.
    ///
    /// Its writer may have been killed before the sync, or the sync may have failed. Linux then keeps the pages in its cache as
    /// if they were on disk, so they read well, and no later sync writes them. So the frame is written again.
    pub fn trim(&mut self) -> io::Result<()> {
        let frame = std::mem::take(&mut self.last_read);
        self.file.write_all_at(&frame, self.place - frame.len() as u64)?;
        self.file.set_len(self.place)?;
        self.reserve();
        self.sync()
    }

    /// The file's length stays as it is. A disk that has no room to give, or no way to, is only asked again later.
    fn reserve(&self) {
        _ = fallocate(&self.file, FallocateFlags::KEEP_SIZE, self.place, 2 * RESERVED_BYTES);
    }

    pub fn append(&mut self, body: &[u8]) -> io::Result<()> {
        let sum = self.sum(body);
        let frame = [&header(self.place, body.len() as u64), body, sum.as_bytes()].concat();
        self.file.write_all_at(&frame, self.place)?;
        let start = self.place;
        (self.place, self.chain) = (start + frame.len() as u64, sum);
        if start / RESERVED_BYTES < self.place / RESERVED_BYTES {
            self.reserve();
        }
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_last_frame_that_was_read_from_the_cache_and_is_not_on_disk_leaves_no_hole() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let frames = |log: &mut Log| Vec::from_iter(std::iter::from_fn(|| log.next().unwrap()));
        let mut log = Log::create(file.path()).unwrap();
        log.append(b"synced").unwrap();
        let synced = log.place();
        log.append(&[7; 9000]).unwrap();

        let mut log = log.rewind();
        assert_eq!(frames(&mut log).len(), 2);
        file.as_file().write_all_at(&vec![0; (log.place() - synced) as usize], synced).unwrap();
        log.trim().and_then(|()| log.append(b"later")).unwrap();
        assert_eq!(frames(&mut log.rewind()), [&b"synced"[..], &[7; 9000], b"later"]);
    }
}
