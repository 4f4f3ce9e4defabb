//! What makes a node's folder a standby's.

use std::fs;
use std::io::ErrorKind;

use anyhow::{Context, Result};
use qm_home::folder::{Config, Folder};
use qm_node::Standby;
use qm_primitives::{Digest, SigningKey};
use zeroize::Zeroizing;

/// The file beside `key` that the link key follows from. A thief of the first machine's `key` lacks it.
const LINK_SEED: &str = "link-key";

/// The machine's own key and address, if it is a standby. The key goes by the address too, so a copy of the folder that is
/// given another address is another machine.
pub(crate) fn read(folder: &Folder, config: &Config) -> Result<Option<Standby>> {
    let Some(address) = config.standby_address.clone() else { return Ok(None) };
    let path = folder.0.join(LINK_SEED);
    let seed = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let seed = rand::random::<[u8; 32]>().to_vec();
            qm_net::write_privately(&path, &[&seed]).map(|()| seed)
        }
        read => read,
    };
    let seed = Zeroizing::new(seed.with_context(|| format!("cannot use {}", path.display()))?);
    let seed = Zeroizing::new(Digest::of("quillmark link key", &(folder.secrets()?.seed(), &*seed, &address)).0);
    Ok(Some(Standby { link_key: SigningKey::from_seed(&seed), address }))
}

/// Whether the machine has ever had the seat. It does not open the disk, on which a node may be running.
pub(crate) fn has_served(folder: &Folder) -> bool {
    let mut files = fs::read_dir(folder.data()).into_iter().flatten().flatten();
    files.any(|file| file.file_name().to_string_lossy().starts_with(qm_node::KEYS_PREFIX))
}

#[cfg(test)]
mod tests {
    use qm_protocol::Secrets;

    use super::*;

    #[test]
    fn a_link_key_outlasts_a_restart_and_is_no_other_machines() {
        let place = tempfile::tempdir().unwrap();
        let create =
            |name| Folder::create(place.path().join(name), &Config::default(), &[Secrets::from_seed(&[1; 32])]);
        let [one, other] = ["one", "other"].map(|name| create(name).unwrap());
        let key = |folder, address: &str| {
            let config = Config { standby_address: Some(address.into()), ..Config::default() };
            read(folder, &config).unwrap().unwrap().link_key.public()
        };
        assert_eq!(key(&one, "a:1"), key(&one, "a:1"));
        assert!(key(&one, "a:1") != key(&one, "b:1") && key(&one, "a:1") != key(&other, "a:1"));
    }
}
