//! `quillmark relays`: where the relays are, for a daemon or a console that can reach none to hear it from.

use std::path::PathBuf;

use anyhow::{Context, Result};
use qm_account::standing::{RELAYS_FILE, write_relays};
use qm_home::folder::{Folder, Via, read_venue};
use qm_home::output::tell;
use qm_home::reader::Reader;

#[derive(clap::Args)]
pub struct FindRelays {
    /// A trader's or maker's folder, or a console's genesis file
    #[arg(value_name = "FOLDER")]
    own: PathBuf,
}

impl FindRelays {
    pub async fn run(self) -> Result<()> {
        let (venue, via, file) = if self.own.is_dir() {
            let folder = Folder(self.own);
            let venue = folder.usual_venue()?;
            folder.claim_data(&venue)?;
            (venue, folder.config()?.via, folder.data().join(RELAYS_FILE))
        } else {
            (read_venue(&self.own)?, Via::new(), self.own.with_extension(RELAYS_FILE))
        };
        let ledger = Reader::connect(&venue, via).await?.ledger;
        let relays = &ledger.posts().relays;
        write_relays(&file, venue.id, relays).with_context(|| format!("cannot write {}", file.display()))?;
        relays.serving(&venue.genesis).for_each(|(id, relay)| tell!("relay{}  {:?}", id.0, relay.address));
        tell!("They are noted in {}, which is read at the next start.", file.display());
        Ok(())
    }
}
