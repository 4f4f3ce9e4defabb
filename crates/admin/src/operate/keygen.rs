//! `quillmark keygen`: one party's folder, made on its own machine.

use std::fs;
use std::path::PathBuf;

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
    /// A new or empty folder. It gets key, which is secret, public.json and config.toml, and a trader's limits.toml
    folder: PathBuf,
    /// Where the others will call this server. A validator uses the port after it too
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    /// Where to take those calls, if that is another address
    #[arg(long, value_name = "HOST:PORT", requires = "address")]
    listen: Option<String>,
    // Off by default. It writes `monitor` in config.toml: ../folder.rs has its gain, why it is off and when to set it.
    // See docs/operating.md.
    /// Where to serve /metrics and /health
    #[arg(long, value_name = "HOST:PORT")]
    monitor: Option<String>,
}

impl Keygen {
    pub fn run(self) -> Result<()> {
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
        let card = serde_json::to_string_pretty(&Card::new(self.role, &secrets, self.address.as_deref())?)? + "\n";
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
            qm_gateway::write_unlimited(&folder.0)?;
            remark!("{shown}/limits.toml sets no limit on its orders yet.");
        }
        if matches!(self.role, Party::Custodian) {
            crate::audit::issue_auditor_key(&folder)?;
        }
        qm_net::write_atomically(&self.folder.join("public.json"), &[card.as_bytes()])?;
        output::print_done(&card);
        remark!("Hand over {shown}/public.json, and show {shown}/key to nobody. Put genesis.json beside them.");
        Ok(())
    }
}
