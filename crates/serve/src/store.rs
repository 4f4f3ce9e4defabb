//! Opening an archive's store, which must not be begun anew because its volume is not mounted.
//!
//! An empty mount point looks like a new store. So the archive's own folder has a stamp, which says where it has had one.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, ensure};
use qm_home::folder::Folder;
use qm_home::stored;
use qm_net::write_atomically;
use qm_protocol::Venue;
use qm_record::Record;

/// It holds the [`place`] of the store.
const STAMP: &str = "store-stamp";
const OWN_DATA: &str = "data";
const OWN_VOLUME: &str = "data, on a volume of its own";

/// How the store is named, and for the archive's own `data`, whether that is a volume.
fn place(folder: &Folder, location: &str) -> Result<String> {
    let device = |path: &Path| fs::metadata(path).map(|found| found.dev()).ok();
    let is_volume = device(Path::new(location)).is_some_and(|it| Some(it) != device(&folder.0));
    Ok(folder.config()?.store.unwrap_or_else(|| if is_volume { OWN_VOLUME } else { OWN_DATA }.into()))
}

/// Fails if the store is empty, and may only be out of reach.
pub(crate) fn open_store(folder: &Folder, location: &str, venue: &Venue) -> Result<Record> {
    let (stamp, now) = (folder.0.join(STAMP), place(folder, location)?);
    let before = String::from_utf8_lossy(&stored::read(&stamp)?.unwrap_or_default()).into_owned();
    // A `data` that is empty on the volume where it was has been emptied.
    let may_be_away =
        if [OWN_DATA, OWN_VOLUME].contains(&&*now) { before == OWN_VOLUME && now == OWN_DATA } else { before == now };
    ensure!(
        !may_be_away || !Record::is_vacant_at(location)?,
        "it is empty, and this archive has kept a record there: mount its volume, or correct `store` or AWS_ENDPOINT. If that \
         record is lost for good, delete {} to begin a new one",
        stamp.display()
    );
    let record = Record::claim(location, venue)?;
    if before != now {
        write_atomically(&stamp, &[now.as_bytes()])?;
    }
    Ok(record)
}

#[cfg(test)]
mod tests {
    use qm_home::folder::{Config, store_of};
    use qm_ledger::testing::Stage;

    use super::*;

    fn start(folder: &Folder) -> Result<()> {
        open_store(folder, &store_of(folder, &folder.config()?), &Stage::new(|_| {}).venue).map(drop)
    }

    #[test]
    fn a_store_that_is_not_mounted_is_not_begun_anew_until_its_stamp_is_deleted() {
        let root = tempfile::tempdir().unwrap();
        let config = Config { store: Some("../volume/store".into()), ..Config::default() };
        let folder = Folder::create(root.path().join("archive"), &config, &[]).unwrap();
        let [volume, away] = ["volume", "away"].map(|name| root.path().join(name));
        start(&folder).unwrap();
        fs::rename(&volume, &away).unwrap();
        assert!(start(&folder).unwrap_err().to_string().contains("mount its volume") && !volume.exists());
        fs::rename(&away, &volume).unwrap();
        start(&folder).unwrap();

        fs::remove_dir_all(&volume).unwrap();
        fs::remove_file(folder.0.join(STAMP)).unwrap();
        start(&folder).unwrap();
        folder.configure(&Config { store: Some("../another".into()), ..config }).unwrap();
        start(&folder).unwrap();
    }

    #[test]
    fn its_own_data_may_be_emptied_unless_that_was_a_volume_and_is_none_now() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::create(root.path().join("archive"), &Config::default(), &[]).unwrap();
        for _ in 0..2 {
            start(&folder).unwrap();
            fs::remove_dir_all(folder.data()).unwrap();
        }
        fs::write(folder.0.join(STAMP), OWN_VOLUME).unwrap();
        assert!(start(&folder).unwrap_err().to_string().contains("mount its volume"));
    }
}
