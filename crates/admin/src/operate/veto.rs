//! `quillmark veto`: an account refuses the new key that the custodian has given notice of.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use qm_home::folder::Folder;
use qm_home::output::tell;
use qm_home::reader::Reader;
use qm_ledger::Ledger;
use qm_protocol::{Transaction, Veto};

#[derive(clap::Args)]
pub struct CastVeto {
    /// The trader's or maker's folder. Its daemon need not be running
    folder: PathBuf,
}

impl CastVeto {
    pub async fn run(self) -> Result<()> {
        let folder = Folder(self.folder);
        let (venue, key) = (folder.usual_venue()?, folder.secrets()?.identity);
        let mut reader = Reader::connect(&venue, folder.config()?.via).await?;
        let (account, _) =
            reader.ledger.tenure(&key.public()).context("this folder's key has no account at the venue")?;
        let notice = |ledger: &Ledger| ledger.measures().notices.get(&account).map(|(_, new)| new.sequence);
        let standing = notice(&reader.ledger).filter(|_| reader.account_of(&key.public()).is_some());
        if let Some(sequence) = standing {
            reader.submit(Transaction::Veto(key.sign(&venue.id, Veto { account, sequence }))).await?;
            reader.until(|it| (notice(it) != standing).then_some(()).ok_or("reading up to the veto".into())).await?;
        }
        let is_kept = reader.account_of(&key.public()).is_some();
        ensure!(is_kept, "TOO LATE: {account} has another key. Have the custodian freeze it");
        match standing {
            Some(sequence) => tell!("Instruction {sequence} is vetoed, and {account} keeps this key."),
            None => tell!("No notice stands, and {account} keeps this key."),
        }
        Ok(())
    }
}
