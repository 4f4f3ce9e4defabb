//! Going past the kernel's cache.
//!
//! A node writes tens of megabytes in each slot, and hardly ever reads them. The cache would take, clear and fill fresh
//! pages for all of that.

use std::fs::File;
use std::io;
use std::path::Path;

/// Has a file read from the disk next, if it can be opened. Call it before reading one that is changed in place.
///
/// After a failed sync Linux keeps the pages that it could not write, and calls them clean. Whoever read them would build on
/// what the next power cut takes away, though every later sync succeeds.
pub fn forget_cached(path: &Path) {
    #[cfg(target_os = "linux")]
    if let Ok(file) = File::open(path) {
        // Only clean pages are dropped. Those that this fails to write are clean afterwards.
        let _ = file.sync_data();
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
    }
    #[cfg(not(target_os = "linux"))]
    let _ = path;
}

/// Writes the first whole pages of `bytes` straight from memory, if they are many and the file system can, and says how many
/// bytes that was. The caller writes the rest, and syncs as usual.
#[cfg(target_os = "linux")]
pub(crate) fn write_uncached(file: &mut File, bytes: &[u8]) -> io::Result<usize> {
    use std::io::{Seek, Write};

    use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};

    const LEAST_BYTES: usize = 1 << 20;
    /// The program's allocator starts every long list on such a page.
    const PAGE_BYTES: usize = 4096;

    let is_fit = bytes.len() >= LEAST_BYTES && bytes.as_ptr().addr().is_multiple_of(PAGE_BYTES);
    if !is_fit || !file.stream_position()?.is_multiple_of(PAGE_BYTES as u64) {
        return Ok(0);
    }
    let usual = fcntl_getfl(&*file)?;
    let direct = fcntl_setfl(&*file, usual | OFlags::DIRECT).map_err(io::Error::from);
    let written = direct.and_then(|()| file.write(&bytes[..bytes.len() - bytes.len() % PAGE_BYTES]));
    fcntl_setfl(&*file, usual)?;
    // A fault of the disk's own shows again in the caller's write, or in its sync.
    Ok(written.unwrap_or(0))
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn write_uncached(_: &mut File, _: &[u8]) -> io::Result<usize> {
    Ok(0)
}
