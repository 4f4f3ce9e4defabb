//! `quillmark keygen`: one party's folder, made on its own machine.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use qm_home::card::{Card, Party};
use qm_home::folder::{Config, Folder};
use qm_home::output::{self, remark};
use qm_protocol::Secrets;
use zeroize::Zeroizing;

#[derive(clap::Args)]
pub struct Keygen {
    /// Whom the keys are for
    role: Party,
    /// A new or empty folder, or a custodian's whose public.json is from before format 4. It gets key, which is secret, public.json and config.toml, and a trader's limits.toml
    folder: PathBuf,
    /// Where the others will call this server. A validator uses the port after it too
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    /// Where to take those calls, if that is another address
    #[arg(long, value_name = "HOST:PORT", requires = "address")]
    listen: Option<String>,
    // Gives metrics and a health check, by writing `monitor` in config.toml. Off by default, as it is plain HTTP, for
    // the operator's own Prometheus only. Set it for any server that is to be watched, or upgraded in turn. See
    // journal/switches.md.
    /// Where to serve /metrics and /health
    #[arg(long, value_name = "HOST:PORT")]
    monitor: Option<String>,
}

impl Keygen {
    pub fn run(self) -> Result<()> {
        let path = self.folder.join("public.json");
        if self.role == Party::Custodian
            && let Ok(Card::Custodian(old)) = Card::read(&path)
            && old.auditor().is_err()
        {
            let secrets = Folder(self.folder).secrets()?;
            ensure!(secrets.identity.public() == old.own.identity, "{} is not for the key beside it", path.display());
            write_card(&path, &Card::new(self.role, &secrets, None)?)?;
            remark!("{} now names your auditor too. No key has changed. Hand it over again.", path.display());
            return Ok(());
        }
        let secrets = Secrets::from_seed(&Zeroizing::new(rand::random()));
        for address in [&self.address, &self.listen, &self.monitor].into_iter().flatten() {
            ensure!(
                secrets.endpoint(address).has_port(),
                "{address:?} must be a host and a port, such as 10.0.0.5:7400"
            );
        }
        if let (Party::Validator, Some(address)) = (self.role, &self.address) {
            qm_validator_process::callable_address(address)?;
        }
        let card = Card::new(self.role, &secrets, self.address.as_deref())?;
        let shown = self.folder.display();
        let is_unused = fs::read_dir(&self.folder).map_or(true, |mut entries| entries.next().is_none());
        ensure!(is_unused, "{shown} is not empty, and keys are never overwritten: name a new folder");

        let listen = self.listen.or(self.address);
        let config = Config { genesis: "genesis.json".into(), listen, monitor: self.monitor, ..Config::default() };
        let folder = Folder::create(self.folder.clone(), &config, &[secrets])?;
        if matches!(self.role, Party::Validator) {
            folder.allow_founding()?;
        }
        if matches!(self.role, Party::Trader) {
            qm_desk::write_unlimited(&folder.0)?;
            remark!("{shown}/limits.toml sets no limit on its orders yet.");
        }
        if matches!(self.role, Party::Custodian) {
            crate::audit::issue_auditor_key(&folder)?;
        }
        write_card(&path, &card)?;
        remark!("Hand over {shown}/public.json, and show {shown}/key to nobody. Put genesis.json beside them.");
        Ok(())
    }
}

/// Also prints it.
fn write_card(path: &Path, card: &Card) -> Result<()> {
    let text = serde_json::to_string_pretty(card)? + "\n";
    qm_net::write_atomically(path, &[text.as_bytes()])?;
    output::print_done(&text);
    Ok(())
}
