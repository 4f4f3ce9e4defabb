//! `quillmark up`: a whole venue on this machine.

use std::any::Any;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use qm_desk::Desk;
use qm_home::card::Card;
use qm_home::folder::{Config, Folder, read_text, read_venue};
use qm_home::output::tell;
use qm_home::status_line::StatusLine;
use qm_market::{Balances, Holding, TraderId};
use qm_net::Ports;
use qm_protocol::{Keyring, Secrets, least_relays};
use qm_serve::archive::run_archive;
use qm_trade::daemon::{
    CONSOLE_ADDRESS, FIX_ADDRESS, FIX_NAME, MAKER_ADDRESS, Premises, RunConsole, RunMaker, RunTrader, TRADER_ADDRESS,
};
use qm_trade::pass::Pass;

use crate::stage::{Fault, Host, Layout, MarketSize, Plan, Staging, Workload, prepare};

/// Held by the one trial that may use the usual addresses. Two that start at once would both find those free.
const CLAIM_TO_THE_USUAL_ADDRESSES: &str = "127.0.0.1:7699";
/// From the folder of any other process.
const ARCHIVE_CARD: &str = "../../archive/public.json";
/// The last file that a new trial is given.
const RULES: &str = "maker/rules.toml";
/// How often a trial's disk is measured, and the share of its limit that is left for what it writes in between.
const MEASURE_EVERY: Duration = Duration::from_secs(10);
const DISK_MARGIN: f64 = 0.05;

#[derive(clap::Args)]
pub struct Up {
    #[command(flatten)]
    size: MarketSize,
    /// The length of a slot, in milliseconds [default: 1000, or 2000 with fewer than four cores]
    #[arg(long, value_parser = clap::value_parser!(u32).range(20..))]
    slot_ms: Option<u32>,
    /// Keep the processes' folders, with their logs, here. If it holds a trial, that goes on, at its own size [default: a temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// End the trial before it takes more disk than this. Its archive keeps every block, so it never stops growing
    #[arg(long, default_value_t = 10.0)]
    disk_gb: f64,
    // Shows how the venue takes a fault. None by default, as it really harms the process, and a lie costs a node its
    // bond. Give one to see a slashing in the console (docs/trading.md). journal/replay.md has how faults are staged.
    /// Harm a process, as a row of a workload's faults.csv does: 30,lie,node3,2 makes node 3 lie in slots 30 and 31. A trial that goes on takes no new one
    #[arg(long = "fault", value_name = "SLOT,HARM,PROCESS,SLOTS", value_parser = parse_fault)]
    faults: Vec<Fault>,
    /// For `quillmark-vault trial`: the genesis file's `vault`, as JSON
    #[arg(long, hide = true, value_parser = |text: &str| serde_json::from_str::<qm_protocol::Vault>(text))]
    vault: Option<qm_protocol::Vault>,
}

/// A running venue with a made-up market. Dropping it stops it.
pub struct LocalVenue {
    pub host: Host,
    pub folder: PathBuf,
    // Fields are dropped in order, so the processes are gone before their ports and folders are let go.
    _premises: Box<dyn Any>,
}

/// Even the smallest venue takes about two and a half cores at one slot a second.
pub fn local_slot_ms() -> u32 {
    if std::thread::available_parallelism().is_ok_and(|cores| cores.get() >= 4) { 1000 } else { 2000 }
}

impl LocalVenue {
    /// It comes with one more funded trader, whom nobody plays.
    pub fn start(size: MarketSize, staging: Staging, dir: Option<&Path>) -> Result<(Self, (TraderId, Secrets))> {
        let keyring = Keyring::new(&rand::random());
        let local = Self::play(&Workload::synthetic(size, 1), &keyring, size, staging, dir)?;
        Ok((local, (TraderId(size.traders), keyring.trader(size.traders as usize))))
    }

    /// Starts one again, on the ports in its genesis file.
    fn resume(folder: PathBuf) -> Result<Self> {
        let first =
            read_venue(&folder.join("genesis.json"))?.genesis.validators[0].address.parse::<SocketAddr>()?.port();
        let ports = Ports::claim_from(first)
            .with_context(|| format!("this trial's ports, from {first}, are in use: is it running, or another?"))?;
        Ok(Self { host: Host::start(&folder)?, folder, _premises: Box::new(ports) })
    }

    fn play(
        workload: &Workload,
        keyring: &Keyring,
        size: MarketSize,
        staging: Staging,
        dir: Option<&Path>,
    ) -> Result<Self> {
        let layout = Layout::loopback_with(least_relays(size.traders) + staging.decrees.added(), size.traders, false)?;
        let scratch = tempfile::Builder::new().prefix("quillmark-").tempdir()?;
        let staging = Staging { peak: Some(size.rate + workload.own_traders), ..staging };
        let folder = prepare(workload, &layout, &staging, keyring, dir.unwrap_or(scratch.path()))?.remove(0);
        if staging.archive.is_some() {
            make_archive(&folder.with_file_name("archive"), layout.spare_port())?;
        }
        Ok(Self { host: Host::start(&folder)?, folder, _premises: Box::new((layout, scratch)) })
    }
}

impl Up {
    pub async fn run(self) -> Result<()> {
        let mut local = self.start_or_resume()?;
        let folder = std::path::absolute(&local.folder)?;
        tell!("The genesis file, and each process's folder and log: {}", folder.display());
        for member in &local.host.plan.members {
            if let Some(address) = Folder(folder.join(member.to_string())).config()?.monitor {
                tell!("  {:<11} http://{address}/metrics", member.to_string());
            }
        }

        let archive_folder = folder.with_file_name("archive");
        let mut archive = tokio::task::JoinSet::new();
        archive.spawn(run_archive(Folder(archive_folder.clone())));

        let claim = std::net::TcpListener::bind(CLAIM_TO_THE_USUAL_ADDRESSES);
        let free_or_any = |usual| free_or_any(usual, claim.is_ok());
        let premises = |name, usual| Premises::at(folder.join(name), free_or_any(usual));
        let console = RunConsole {
            genesis: folder.join("genesis.json"),
            listen: free_or_any(CONSOLE_ADDRESS),
            archives: vec![archive_folder.join("public.json")],
            monitor: None,
        };
        let mut console = console.start().await?;
        let trader = RunTrader {
            premises: premises("trader", TRADER_ADDRESS),
            fix: Some(free_or_any(FIX_ADDRESS)),
            fix_name: FIX_NAME.into(),
        };
        let (mut trader, desk) = trader.start().await?;
        let (mut maker, _) = RunMaker { premises: premises("maker", MAKER_ADDRESS), rules: None }.start().await?;

        let mut status = StatusLine::default();
        local.host.open(&mut status).await?;
        local.host.during(can_trade(&desk)).await?;
        drop(status);
        let (program, pass) = (std::env::args().next().unwrap_or_default(), Pass::read(&folder.join("trader"))?);
        let (fix, folder) = (read_text(&folder.join("trader/fix-address"))?, folder.display());
        tell!("\nThe venue is open.");
        tell!("  console     http://{}/", console.address);
        tell!("  trader      http://{}/#{}", trader.address, pass.secret.expose());
        tell!("  FIX 4.4     {}, as {FIX_NAME}, with trader/token as the password", fix.trim());
        tell!("  maker       http://{}/openapi.json", maker.address);
        tell!("  archive     {}, which `audit` reads", archive_folder.display());
        tell!("Their folders are `trader` and `maker`. `spare-trader` and `spare-maker` are funded, and yours to run.");
        tell!("`custodian` and `trustee` have those keys. The custodian's auditor is running.");
        tell!(
            "\nIn another terminal:\n  export QUILLMARK_DAEMON={folder}/trader QUILLMARK_GENESIS={folder}/genesis.json"
        );
        tell!("  {program} order buy 250 ACME --limit 101.25\n  {program} status\n\nCtrl-C stops all of it.");

        let mut status = StatusLine::default();
        let mut full = std::pin::pin!(fills_up([local.folder.clone(), archive_folder], self.disk_gb));
        loop {
            tokio::select! {
                () = &mut full => anyhow::bail!(
                    "the trial has nearly {} GB on disk, and ends here: `--disk-gb` allows a longer one", self.disk_gb
                ),
                stepped = local.host.step() => stepped?,
                Some(failed) = archive.join_next() => return failed?.context("the archive"),
                failed = console.run() => return failed.context("the console"),
                failed = trader.run() => return failed.context("the trader's daemon"),
                failed = maker.run() => return failed.context("the maker's daemon"),
            }
            status.show(&local.host.progress);
        }
    }

    fn start_or_resume(&self) -> Result<LocalVenue> {
        if let Some(folder) = self.dir.as_ref().map(|dir| dir.join("local")).filter(|it| it.join(RULES).exists()) {
            let planned = Plan::read(&folder)?.faults;
            anyhow::ensure!(
                self.faults.iter().all(|fault| planned.contains(fault)),
                "the trial in that folder was begun without that fault, and has no stock for it: give --fault with a new --dir"
            );
            let slot_ms = read_venue(&folder.join("genesis.json"))?.genesis.terms.slot_ms;
            anyhow::ensure!(
                self.slot_ms.is_none_or(|asked| asked == slot_ms),
                "the trial in that folder has slots of {slot_ms} ms: leave out --slot-ms, or give a new --dir"
            );
            tell!("Going on with the trial that is there, with the market and the slots that it had.");
            return LocalVenue::resume(folder);
        }
        let (staging, keyring) =
            (Staging::with_slots_of(self.slot_ms.unwrap_or_else(local_slot_ms)), Keyring::new(&rand::random()));
        let staging = Staging { archive: Some(ARCHIVE_CARD.into()), vault: self.vault.clone(), ..staging };
        let local = LocalVenue::play(&self.workload(), &keyring, self.size, staging, self.dir.as_deref())?;
        self.make_homes(&local.folder, &keyring).map(|()| local)
    }

    /// The made-up market, with two traders and two makers whom it does not play.
    fn workload(&self) -> Workload {
        let funds = |cash, lots| {
            let mut balances = Balances::default();
            Holding::all(self.size.assets).for_each(|holding| balances.set(holding, lots));
            Balances { cash, ..balances }
        };
        let mut workload = Workload {
            own_traders: 2,
            own_makers: 2,
            faults: self.faults.clone(),
            ..Workload::synthetic(self.size, 0)
        };
        workload.traders.extend(vec![funds(1_000_000_000, 10_000); 2]);
        workload.makers.extend(vec![funds(2_000_000_000, 100_000); 2]);
        workload
    }

    fn make_homes(&self, folder: &Path, keyring: &Keyring) -> Result<()> {
        let config =
            Config { genesis: "../genesis.json".into(), archives: vec![ARCHIVE_CARD.into()], ..Config::default() };
        for (nth, prefix) in ["", "spare-"].into_iter().enumerate() {
            let (trader, maker) = (self.size.traders as usize + nth, usize::from(self.size.makers) + nth);
            let home = Folder::create(folder.join(format!("{prefix}trader")), &config, &[keyring.trader(trader)])?;
            qm_desk::write_unlimited(&home.0)?;
            Folder::create(folder.join(format!("{prefix}maker")), &config, &[keyring.maker(maker)])?;
        }
        Folder::create(folder.join("trustee"), &config, &[keyring.trustee()])?;
        Ok(std::fs::write(folder.join(RULES), include_str!("../../../examples/rules.toml"))?)
    }
}

fn make_archive(folder: &Path, port: u16) -> Result<()> {
    anyhow::ensure!(
        !folder.exists(),
        "{} is left from another run: remove it, or choose another folder",
        folder.display()
    );
    let (secrets, [address, monitor]) =
        (Secrets::from_seed(&rand::random()), [0, 1].map(|nth| format!("127.0.0.1:{}", port + nth)));
    let card = serde_json::to_string_pretty(&Card::Archive(secrets.endpoint(&address)))?;
    let config = Config {
        genesis: "../local/genesis.json".into(),
        listen: Some(address),
        monitor: Some(monitor),
        ..Config::default()
    };
    Folder::create(folder.to_owned(), &config, &[secrets])?;
    Ok(std::fs::write(folder.join("public.json"), card)?)
}

/// Waits until the desk takes orders, and there are references for makers to quote on.
async fn can_trade(desk: &Desk) -> Result<()> {
    let mut events = desk.subscribe();
    let is_quoted = |quotes: qm_api::Quotes| quotes.assets.iter().any(|asset| asset.reference.is_some());
    while !(desk.status().await?.ready && desk.quotes().await.is_ok_and(is_quoted)) {
        _ = events.recv().await;
    }
    Ok(())
}

/// Returns once these folders together are about to pass the limit.
async fn fills_up(folders: [PathBuf; 2], limit_gb: f64) {
    loop {
        let folders = folders.clone();
        let used = tokio::task::spawn_blocking(move || folders.iter().map(|it| bytes_on_disk(it)).sum::<u64>()).await;
        if used.is_ok_and(|bytes| bytes as f64 > 1e9 * limit_gb * (1.0 - DISK_MARGIN)) {
            return;
        }
        tokio::time::sleep(MEASURE_EVERY).await;
    }
}

/// Files come and go meanwhile, and one that has gone counts for nothing.
fn bytes_on_disk(path: &Path) -> u64 {
    let Ok(own) = path.symlink_metadata() else { return 0 };
    let inside = own.is_dir().then(|| path.read_dir().ok()).flatten().into_iter().flatten().flatten();
    512 * own.blocks() + inside.map(|entry| bytes_on_disk(&entry.path())).sum::<u64>()
}

/// The usual address, or any free port if another venue has it.
fn free_or_any(usual: &str, has_claim: bool) -> String {
    if has_claim && std::net::TcpListener::bind(usual).is_ok() { usual } else { "127.0.0.1:0" }.to_owned()
}

fn parse_fault(row: &str) -> Result<Fault> {
    let mut reader = csv::ReaderBuilder::new().has_headers(false).from_reader(row.as_bytes());
    Ok(reader.deserialize().next().context("it is empty")??)
}
