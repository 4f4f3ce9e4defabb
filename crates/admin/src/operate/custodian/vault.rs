//! What the custodian's commands do in a venue that has a vault.

use anyhow::Result;
use qm_home::output::tell;
use qm_protocol::{Command, Payout};

use super::Session;
use crate::operate::address::with_checksum;
use crate::operate::consent::Consent;

impl Session {
    pub(super) async fn fix_payout(&mut self, payout: Payout, consent: Consent) -> Result<()> {
        let fixed = self.reader.ledger.vault().and_then(|book| book.payouts.get(&payout.account));
        if fixed != Some(&payout.address) {
            self.instruct(None, Command::FixPayout(payout), &[consent]).await?;
        }
        let name = self.venue.genesis.vault.iter().map(|vault| hex::encode(vault.name_of(payout.account)));
        let (account, address, name) = (payout.account, with_checksum(payout.address), String::from_iter(name));
        tell!("The vault pays {account} at {address}, for good. A deposit to it names 0x{name}");
        Ok(())
    }
}
