//! The hidden balances, for a harness that owns every node's key file. No process of the venue can do this.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use qm_home::folder::Folder;
use qm_ledger::Ledger;
use qm_market::{Account, Balances};
use qm_net::FolderDisk;
use qm_node::{KEYS_PREFIX, STATE_PREFIX};
use qm_protocol::Disk;

/// Copies a stopped node's keys and masked states, and none of its stock or proofs.
pub fn copy(node: &Folder, vault: &Path) -> Result<()> {
    let vault = Folder(vault.into());
    let (from, to) = (FolderDisk::open(node.data())?, FolderDisk::open(vault.data())?);
    fs::copy(node.0.join("key"), vault.0.join("key"))?;
    for name in [from.list(KEYS_PREFIX)?, from.list(STATE_PREFIX)?].concat() {
        from.read(&name)?.map_or(Ok(()), |bytes| to.write(&name, &bytes))?;
    }
    Ok(())
}

/// Unmasks the last state that the ledger accepted.
pub fn read_balances(ledger: &Ledger, vaults: Vec<PathBuf>) -> Result<Vec<(Account, Balances)>> {
    let open = |vault: Folder| Ok((vault.secrets()?, Arc::new(FolderDisk::open(vault.data())?) as Arc<dyn Disk>));
    let nodes = vaults.into_iter().map(Folder).map(open).collect::<Result<Vec<_>>>()?;
    Ok(qm_node::read_balances(ledger, &nodes)?.balances)
}
