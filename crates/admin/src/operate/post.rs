//! Whether a folder's key holds the post that its command needs.

use anyhow::{Result, ensure};
use qm_home::folder::Folder;
use qm_ledger::Ledger;
use qm_primitives::VerifyingKey;
use qm_protocol::Venue;

#[derive(Clone, Copy)]
pub enum Post {
    Custodian,
    PriceSource,
}

impl Post {
    /// With no ledger, it refuses only a key that no decree could have named. So a wrong folder fails before any wait.
    pub fn check(self, folder: &Folder, key: VerifyingKey, venue: &Venue, ledger: Option<&Ledger>) -> Result<()> {
        let (genesis, posts) = (&venue.genesis, ledger.map(Ledger::posts));
        let (name, first, holder) = match self {
            Self::Custodian => ("custodian", genesis.custodian, posts.map(|it| it.custodian)),
            Self::PriceSource => ("price source", genesis.price_source, posts.map(|it| it.price_source)),
        };
        let may_be_new = || genesis.trustee.is_some() && genesis.accounts().all(|(_, (keys, _))| keys.identity != key);
        let holds = holder.map_or_else(|| key == first || may_be_new(), |holder| key == holder);
        ensure!(holds, "{} does not hold this venue's {name} key", folder.0.display());
        Ok(())
    }
}
