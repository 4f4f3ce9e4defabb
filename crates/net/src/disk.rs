//! A [`Disk`] that is a folder, and the ways in which files are written so that they are whole, and private.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use qm_protocol::Disk;

use crate::uncached::write_uncached;

const UNFINISHED: &str = ".unfinished";
/// The modes of new files, before the umask.
const PRIVATE: u32 = 0o600;
const PUBLIC: u32 = 0o666;

/// One file for each name: the contents, and then a hash of the name and the contents. Only its owner can read it.
#[derive(Debug)]
pub struct FolderDisk {
    folder: PathBuf,
    /// The latest head that was written ahead, and the draft that holds it.
    ahead: Mutex<Option<(Vec<u8>, Draft)>>,
}

/// A file on its way to its place. One that does not get there is removed, so a full disk does not stay full of drafts.
#[derive(Debug)]
struct Draft {
    path: PathBuf,
    file: File,
}

impl Draft {
    fn beside(path: &Path, mode: u32) -> io::Result<Self> {
        static WRITES: AtomicU64 = AtomicU64::new(0);
        let mut path = path.as_os_str().to_owned();
        path.push(format!(".{}{UNFINISHED}", WRITES.fetch_add(1, Ordering::Relaxed)));
        let file = File::options().write(true).create(true).truncate(true).mode(mode).open(&path)?;
        Ok(Self { file, path: path.into() })
    }

    fn append(mut self, parts: &[&[u8]]) -> io::Result<Self> {
        for part in parts {
            let written = write_uncached(&mut self.file, part)?;
            self.file.write_all(&part[written..])?;
        }
        self.file.sync_data().map(|()| self)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

impl FolderDisk {
    /// Opens a folder for the process that owns it. It is made if need be, and cleared of writes that were cut short.
    pub fn open(folder: impl Into<PathBuf>) -> io::Result<Self> {
        let folder = folder.into();
        make_private_folder(&folder)?;
        for entry in fs::read_dir(&folder)? {
            let path = entry?.path();
            if path.to_string_lossy().ends_with(UNFINISHED) {
                fs::remove_file(path)?;
            } else if path.is_file() {
                keep_private(&path)?;
            }
        }
        // The last life may have ended between a file's renaming and the sync of that. This one takes the file for safe.
        File::open(&folder)?.sync_all()?;
        Ok(Self { folder, ahead: Mutex::default() })
    }

    /// Opens a folder to read it, and changes nothing: its owner may be running.
    pub fn inspect(folder: &Path) -> io::Result<Self> {
        fs::read_dir(folder).map(|_| Self { folder: folder.into(), ahead: Mutex::default() })
    }

    /// A name may hold slashes, but never leads out of the folder.
    pub(crate) fn path(&self, name: &str) -> io::Result<PathBuf> {
        let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_./".contains(&byte));
        if !plain || name.is_empty() || name.starts_with('.') || name.ends_with(UNFINISHED) {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, format!("{name:?} cannot name a file")));
        }
        Ok(self.folder.join(name.replace('/', "+")))
    }
}

fn checksum(name: &str, bytes: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(blake3::hash(name.as_bytes()).as_bytes(), bytes)
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Whether the process is out of memory or of descriptors, which says nothing about the file.
fn is_shortage(error: &io::Error) -> bool {
    const ENFILE: i32 = 23;
    const EMFILE: i32 = 24;
    error.kind() == io::ErrorKind::OutOfMemory || matches!(error.raw_os_error(), Some(ENFILE | EMFILE))
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(parent(path))?.sync_all()
}

/// Takes from others whatever they may do with a file or a folder.
fn keep_private(path: &Path) -> io::Result<()> {
    let mode = fs::metadata(path)?.permissions().mode();
    if mode & 0o077 == 0 {
        return Ok(());
    }
    fs::set_permissions(path, Permissions::from_mode(mode & 0o700)).map_err(|error| {
        let advice = "make this user its owner";
        io::Error::new(error.kind(), format!("cannot keep others out of {}: {error}: {advice}", path.display()))
    })
}

/// Sees that a folder is there, that it outlasts a power cut, and that only its owner can enter it. That goes for one
/// that was there before too, such as a mounted volume.
pub fn make_private_folder(folder: &Path) -> io::Result<()> {
    let missing_parents = folder.ancestors().skip(1).take_while(|path| !path.as_os_str().is_empty() && !path.exists());
    let unsynced = Vec::from_iter(missing_parents.chain([folder]));
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    keep_private(folder)?;
    unsynced.into_iter().try_for_each(sync_parent)
}

/// Sees that a file is there, and that only its owner can read it. `fill` writes a new one in an empty draft, which takes
/// its place only once it is whole and on disk.
pub fn make_private_file(path: &Path, fill: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
    // Of two processes, the second must not replace the file that the first is using.
    let folder = File::open(parent(path))?;
    folder.lock()?;
    if path.try_exists()? {
        return keep_private(path);
    }
    let filled = Draft::beside(path, PRIVATE).and_then(|draft| fill(&draft.path).map(|()| draft));
    finish(filled, path, &[])
}

/// Replaces a file with `parts`, one after another. Whenever the power is cut, the file is whole: old or new.
pub fn write_atomically(path: &Path, parts: &[&[u8]]) -> io::Result<()> {
    finish(Draft::beside(path, PUBLIC), path, parts)
}

/// The same, for a file that only its owner may read.
pub fn write_privately(path: &Path, parts: &[&[u8]]) -> io::Result<()> {
    finish(Draft::beside(path, PRIVATE), path, parts)
}

/// The same, for a file that describes itself: `contents` is shown the one that will be at `path`.
pub fn write_privately_with(path: &Path, contents: impl FnOnce(&fs::Metadata) -> Vec<u8>) -> io::Result<()> {
    let draft = Draft::beside(path, PRIVATE);
    let contents = draft.as_ref().ok().map(|draft| draft.file.metadata()).transpose()?.as_ref().map(contents);
    finish(draft, path, &[&contents.unwrap_or_default()])
}

fn finish(draft: io::Result<Draft>, path: &Path, parts: &[&[u8]]) -> io::Result<()> {
    let written = draft.and_then(|draft| fs::rename(&draft.append(parts)?.path, path));
    written.and_then(|()| sync_parent(path)).map_err(|error| {
        let is_full = matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        let advice = if is_full { ". Make room on that disk, and start again" } else { "" };
        io::Error::new(error.kind(), format!("cannot write {}: {error}{advice}", path.display()))
    })
}

/// Puts zeros where a file lies, if it is there. A failure must not keep the file from being removed, so it is only logged.
///
/// A file that has more than its `own_names` is a backup's too, and is left as any other backup is.
fn overwrite(name: &str, file: io::Result<File>, own_names: u64) {
    let overwritten = file.and_then(|mut file| {
        if file.metadata()?.nlink() > own_names {
            return Err(io::Error::other("a hard link to it is elsewhere"));
        }
        io::copy(&mut io::repeat(0).take(file.metadata()?.len()), &mut file)?;
        file.sync_data()
    });
    if let Some(error) = overwritten.err().filter(|error| error.kind() != io::ErrorKind::NotFound) {
        tracing::warn!(name, %error, "a secret cannot be overwritten, and may stay on the disk");
    }
}

impl Disk for FolderDisk {
    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let (path, sum) = (self.path(name)?, checksum(name, bytes));
        let ahead = self.ahead.lock().take_if(|(head, _)| bytes.starts_with(head));
        match ahead {
            Some((head, draft)) => finish(Ok(draft), &path, &[&bytes[head.len()..], sum.as_bytes()]),
            None => write_privately(&path, &[bytes, sum.as_bytes()]),
        }
    }

    fn write_ahead(&self, head: Vec<u8>) -> io::Result<()> {
        let draft = Draft::beside(&self.folder.join("ahead"), PRIVATE)?.append(&[&head])?;
        let unused = self.ahead.lock().replace((head, draft));
        drop(unused);
        Ok(())
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let path = self.path(name)?;
        let mut bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            // The file is sound, and whoever took it for lost would write over it.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                let advice = "make this user its owner";
                return Err(io::Error::new(error.kind(), format!("cannot read {}: {error}: {advice}", path.display())));
            }
            Err(error) if !is_shortage(&error) => {
                tracing::warn!(name, %error, "a file cannot be read, and is ignored");
                return Ok(None);
            }
            other => other?,
        };
        let sum = bytes.split_off(bytes.len().saturating_sub(blake3::OUT_LEN));
        if checksum(name, &bytes) != *sum {
            tracing::warn!(name, "a file fails its checksum, and is ignored");
            return Ok(None);
        }
        Ok(Some(bytes))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        match fs::remove_file(self.path(name)?) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            other => other,
        }
    }

    fn erase(&self, name: &str) -> io::Result<()> {
        // A file that outlasts a cut between the two is erased again.
        overwrite(name, File::options().write(true).open(self.path(name)?), 1);
        self.remove(name)
    }

    fn replace_secret(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let old = File::options().write(true).open(self.path(name)?);
        self.write(name, bytes).map(|()| overwrite(name, old, 0))
    }

    fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.folder)? {
            let name = entry?.file_name().to_string_lossy().replace('+', "/");
            if name.starts_with(prefix) && !name.ends_with(UNFINISHED) {
                names.push(name);
            }
        }
        names.sort();
        Ok(names)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_are_replaced_listed_and_removed() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FolderDisk::open(folder.path()).unwrap();
        for (name, bytes) in [("tape/2", "old"), ("tape/1", ""), ("state", "s"), ("tape/2", "new")] {
            disk.write(name, bytes.as_bytes()).unwrap();
        }
        assert_eq!(disk.list("tape/").unwrap(), ["tape/1", "tape/2"]);
        assert_eq!(disk.read("tape/2").unwrap().unwrap(), b"new");
        disk.remove("tape/2").unwrap();
        disk.remove("tape/2").unwrap();
        assert_eq!(disk.read("tape/2").unwrap(), None);
        assert!(disk.write("../outside", b"").is_err());
    }

    #[test]
    fn a_long_file_is_whole_wherever_its_bytes_lie_in_memory() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FolderDisk::open(folder.path()).unwrap();
        let bytes = Vec::from_iter((0..3 << 20).map(|at: usize| (at % 251) as u8));
        let page = bytes.as_ptr().align_offset(4096);
        for (start, len, ahead) in
            [(page, 2 << 20, 0), (page, 2_000_001, 0), (page + 1, 2 << 20, 0), (page, 2_100_000, 1 << 20)]
        {
            let bytes = &bytes[start..][..len];
            (ahead > 0).then(|| disk.write_ahead(bytes[..ahead].to_vec()).unwrap());
            disk.write("long", bytes).unwrap();
            assert!(disk.read("long").unwrap().unwrap() == bytes);
        }
    }

    /// An open file stands for the blocks that a thief of the disk could still read.
    #[test]
    fn a_secret_that_is_erased_or_replaced_is_overwritten_where_it_lay() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FolderDisk::open(folder.path()).unwrap();
        let open = || File::open(folder.path().join("keys-0")).unwrap();
        let is_blank = |file: File| {
            let mut bytes = Vec::new();
            io::copy(&mut &file, &mut bytes).unwrap();
            bytes == [0; 6 + blake3::OUT_LEN]
        };
        disk.replace_secret("keys-0", b"secret").unwrap();
        let first = open();
        disk.replace_secret("keys-0", b"second").unwrap();
        assert!(is_blank(first) && disk.read("keys-0").unwrap().unwrap() == b"second");
        let second = open();
        (0..2).for_each(|_| disk.erase("keys-0").unwrap());
        assert!(is_blank(second) && disk.list("").unwrap().is_empty());
    }

    #[test]
    fn a_backup_of_hard_links_outlasts_the_erasing_or_replacing_of_a_secret() {
        let folder = tempfile::tempdir().unwrap();
        let [disk, backup] = ["data", "backup"].map(|name| FolderDisk::open(folder.path().join(name)).unwrap());
        for name in ["keys-0", "keys-1"] {
            disk.replace_secret(name, b"secret").unwrap();
            fs::hard_link(disk.path(name).unwrap(), backup.path(name).unwrap()).unwrap();
        }
        disk.erase("keys-0").unwrap();
        disk.replace_secret("keys-1", b"second").unwrap();
        let read = |disk: &FolderDisk| ["keys-0", "keys-1"].map(|name| disk.read(name).unwrap());
        assert_eq!(read(&disk), [None, Some(b"second".into())]);
        assert_eq!(read(&backup), [Some(b"secret".into()), Some(b"secret".into())]);
    }

    fn mode(path: &Path) -> u32 {
        fs::metadata(path).unwrap().permissions().mode() & 0o777
    }

    #[test]
    fn a_folder_and_its_files_are_private_even_if_they_were_there_before() {
        let folder = tempfile::tempdir().unwrap();
        let old = folder.path().join("keys-0");
        fs::write(&old, "").unwrap();
        for path in [folder.path(), &old] {
            fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
        }
        let disk = FolderDisk::open(folder.path()).unwrap();
        disk.write("keys-1", b"secret").unwrap();
        disk.write_ahead(b"sec".into()).unwrap();
        disk.write("keys-2", b"secret").unwrap();
        assert_eq!(["", "keys-0", "keys-1", "keys-2"].map(|name| mode(&folder.path().join(name)) & 0o077), [0; 4]);
    }

    #[test]
    fn a_private_file_is_there_whole_or_not_at_all_and_is_never_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("token");
        let cut_short = make_private_file(&file, |draft| fs::write(draft, "ha").and(Err(io::Error::other("cut"))));
        assert!(cut_short.is_err() && !file.exists());
        for text in ["whole", "other"] {
            make_private_file(&file, |draft| fs::write(draft, text)).unwrap();
            assert_eq!((fs::read_to_string(&file).unwrap().as_str(), mode(&file)), ("whole", 0o600));
        }
    }

    #[test]
    fn a_head_written_ahead_goes_only_into_a_file_that_starts_with_it() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, files) = (FolderDisk::open(folder.path()).unwrap(), || fs::read_dir(folder.path()).unwrap().count());
        ["unused", "head"].into_iter().for_each(|head| disk.write_ahead(head.into()).unwrap());
        assert_eq!((disk.list("").unwrap().len(), files()), (0, 1));
        for (name, bytes, count) in [("a", "heat", 2), ("b", "head, tail", 2), ("c", "head again", 3)] {
            disk.write(name, bytes.as_bytes()).unwrap();
            assert_eq!((disk.read(name).unwrap().unwrap(), files()), (bytes.into(), count));
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_file_that_cannot_be_read_reads_as_absent_and_stays_until_it_is_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FolderDisk::open(folder.path()).unwrap();
        // Reading this fails as a bad sector does.
        std::os::unix::fs::symlink("/proc/self/mem", folder.path().join("a")).unwrap();
        assert_eq!((disk.read("a").unwrap(), disk.list("").unwrap()), (None, vec!["a".to_owned()]));
        disk.write("a", b"again").unwrap();
        assert_eq!(disk.read("a").unwrap().unwrap(), b"again");
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_file_that_this_user_may_not_read_is_not_taken_for_lost() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FolderDisk::open(folder.path()).unwrap();
        // Root may read the first, but not the second.
        File::options().write(true).create_new(true).mode(0o200).open(folder.path().join("a")).unwrap();
        std::os::unix::fs::symlink("/proc/sys/vm/drop_caches", folder.path().join("b")).unwrap();
        for name in ["a", "b"] {
            let is_denied =
                fs::read(folder.path().join(name)).is_err_and(|it| it.kind() == io::ErrorKind::PermissionDenied);
            assert_eq!(disk.read(name).is_err(), is_denied);
        }
    }

    #[test]
    fn a_damaged_shortened_or_misplaced_file_reads_as_absent() {
        let folder = tempfile::tempdir().unwrap();
        let disk = FolderDisk::open(folder.path()).unwrap();
        disk.write("a", b"contents").unwrap();
        let good = fs::read(folder.path().join("a")).unwrap();
        let mut flipped = good.clone();
        flipped[0] ^= 1;
        for (name, bytes) in [("a", &flipped[..]), ("a", &good[..5]), ("b", &good[..])] {
            fs::write(folder.path().join(name), bytes).unwrap();
            assert_eq!(disk.read(name).unwrap(), None);
        }
    }
}
