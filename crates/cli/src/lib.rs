//! The commands of the `quillmark` program.

// They panic on a closed pipe or a full disk: see `output` in qm-home.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod build_info;
mod hangup;

use std::process::ExitCode;

use anyhow::{Result, bail};
use clap::{CommandFactory, FromArgMatches};
use qm_admin::{audit, operate, succeed, trace};
use qm_home::folder::{Folder, Home};
use qm_home::{output, service};
use qm_selftest::Extent;
use qm_serve::server::Server;
use qm_serve::{archive, slack};
use qm_trade::{daemon, trading};

/// A private request-for-quote venue
#[derive(clap::Parser)]
#[command(name = "quillmark")]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Write logs as JSON. QUILLMARK_LOG sets the level, such as "debug" or "info,qm_node=debug"
    #[arg(long, global = true)]
    log_json: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    #[cfg(feature = "lab")]
    #[command(flatten)]
    Lab(qm_lab::Lab),
    /// Run a trader's daemon: it keeps the keys, sends cover in every slot, and verifies all that it is told
    Trader(daemon::RunTrader),
    /// Run a maker's daemon: it sends sealed quotes in every slot, and reads the maker's private reports
    Maker(daemon::RunMaker),
    #[command(flatten)]
    Trading(trading::Trading),
    /// Serve the public web console of a venue
    Console(daemon::RunConsole),
    /// Check a range of slots in a record, an archive or a running venue: every block, proof and piece of evidence
    Audit(audit::Audit),
    /// Write a key that reads an account's history in some epochs, and cannot trade
    ///
    /// A maker's key also opens its fills in the last result before those epochs.
    ViewingKey(audit::MakeViewingKey),
    /// Check one piece of evidence offline, and explain it
    Verify(audit::Verify),
    /// Make one party's keys and folder, and print the public part
    Keygen(operate::Keygen),
    /// Put together a venue's genesis file from public keys, and print its hash
    Genesis(operate::MakeGenesis),
    /// Show a venue's ledger, crews, stock, proof backlog, bonds and alarms
    Status(operate::ShowStatus),
    /// Show where slots' time went and whom they waited for, at a running server or in a record
    Trace(trace::ShowTrace),
    /// Admit accounts, move money in and out, rotate keys and replace nodes
    Custodian(operate::Custodian),
    /// Sign for a withdrawal from your own account, or for a seat as a node
    Consent(operate::GiveConsent),
    /// List your own account's deposits and withdrawals
    Transfers(operate::ListTransfers),
    /// Check a withdrawal's voucher before you pay it
    Voucher(operate::CheckVoucher),
    /// Have three operators give the custodian every final balance, when the venue is over
    LastResort(operate::LastResort),
    /// Write a stopped venue's last certified state as one public file, for a successor, and print its hash
    Estate(operate::WriteEstate),
    /// Print what an account did in some slots of a stopped venue, for a successor's `succeed`
    #[command(hide = true)]
    Missed(succeed::ReadMissed),
    /// Print a node's release keys for the results that a dead venue never released, for its successor's description
    Release(succeed::Release),
    /// Move your folder from a stopped venue to its successor. It can be repeated
    Succeed(succeed::Succeed),
    /// Replace the price source, a relay, the custodian's key or the trustee's, with the trustee's offline key
    Decree(operate::Decrees),
    /// Refuse the new key that the custodian has announced for your account
    Veto(operate::CastVeto),
    /// Ask the validators where the relays are, if all of a daemon's were replaced while it was away
    Relays(operate::FindRelays),
    /// Sign reference prices, and put them on the ledger
    Prices(operate::Prices),
    /// Run a compute node
    Node {
        #[command(flatten)]
        home: Home,
        // Takes the test out of a new program's first start: 2.0 s of a core, in which the node would serve no slot.
        // Off by default, as the command then only tests, and runs no node. Use it in an upgrade, after installing and
        // before restarting. See journal/bugs/O6b-a-slow-start.md, and journal/bugs/K25-the-nodes-own-code.md for the
        // figure.
        /// Only take the test that a new program takes at its first start, beside the node that is running
        #[arg(long)]
        self_test: bool,
    },
    /// Run a node's standby: it takes the seat when that has been unserved for half a minute
    Standby(Home),
    /// List your node's takeovers, or own to them, which ends their alarm
    Acknowledge(operate::Acknowledge),
    /// Run a relay
    Relay(Home),
    /// Run a validator
    Validator(Home),
    /// Run an archive: it keeps the venue's history, and serves it to auditors and to whoever was away
    Archive(Home),
}

/// Runs the command that the program was given. It was built from `commit`.
pub fn main(commit: &str, allocator: &'static qm_alloc::Reusing) -> ExitCode {
    slack::ALLOCATOR.get_or_init(|| allocator);
    // A script that asks for JSON gets it even if the rest of its command line is wrong.
    let in_json = std::env::args_os().any(|word| word == "--json");
    let matches = Cli::command().version(&*build_info::version(commit).leak()).try_get_matches();
    let cli = match matches.and_then(|matches| Cli::from_arg_matches(&matches)) {
        Ok(cli) => cli,
        Err(error) if in_json && error.use_stderr() => {
            output::fail_usage_in_json(&error);
            return ExitCode::from(2);
        }
        Err(error) => error.exit(),
    };
    let is_service = cli.command.is_service();
    service::start_logs(if is_service { "info,commonware=warn" } else { "error" }, cli.log_json);
    let done = cli.command.run_until_signal();
    match &done {
        Ok(()) => {}
        Err(error) if is_service && cli.log_json => tracing::error!("{error:#}"),
        Err(error) => output::fail(error, in_json),
    }
    service::end();
    if done.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

impl Command {
    /// Whether it runs until it is stopped, and keeps a log.
    fn is_service(&self) -> bool {
        match self {
            Self::Node { .. } | Self::Standby(_) | Self::Relay(_) | Self::Validator(_) | Self::Archive(_) => true,
            Self::Trader(_) | Self::Maker(_) | Self::Console(_) | Self::Prices(_) => true,
            Self::Audit(audit) => audit.follow,
            Self::Custodian(custodian) => custodian.is_service(),
            #[cfg(feature = "lab")]
            Self::Lab(lab) => lab.is_service(),
            _ => false,
        }
    }

    /// Whether a signal is its usual end.
    fn runs_until_stopped(&self) -> bool {
        match self {
            #[cfg(feature = "lab")]
            Self::Lab(qm_lab::Lab::Up(_)) => true,
            _ => self.is_service(),
        }
    }

    fn run_until_signal(self) -> Result<()> {
        let runs_until_stopped = self.runs_until_stopped();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let done = runtime.block_on(async {
            let stop = service::stop_signal()?;
            if self.is_service() {
                service::begin()?;
            }
            // Dropping the command stops whatever it has started.
            tokio::select! {
                done = self.run() => return done,
                () = stop => {}
            }
            if runs_until_stopped { Ok(()) } else { bail!("interrupted") }
        });
        runtime.shutdown_background();
        done
    }

    async fn run(self) -> Result<()> {
        if let Self::Node { .. } | Self::Standby(_) = self {
            build_info::warn_if_narrow();
        }
        match self {
            #[cfg(feature = "lab")]
            Self::Lab(lab) => lab.run().await,
            Self::Trader(trader) => trader.run().await,
            Self::Maker(maker) => maker.run().await,
            Self::Trading(trading) => trading.run().await,
            Self::Console(console) => console.run().await,
            Self::Audit(audit) => audit.run().await,
            Self::ViewingKey(key) => key.run().await,
            Self::Verify(verify) => verify.run(),
            Self::Keygen(keygen) => keygen.run(),
            Self::Genesis(genesis) => genesis.run().await,
            Self::Status(status) => status.run().await,
            Self::Trace(trace) => trace.run(),
            // A payment that is cut short must be noted as given up.
            Self::Custodian(custodian) => tokio::select! {
                biased;
                () = hangup::comes() => bail!("interrupted, as its terminal has gone"),
                done = custodian.run() => done,
            },
            Self::Consent(consent) => consent.run().await,
            Self::Transfers(transfers) => transfers.run().await,
            Self::Voucher(voucher) => voucher.run().await,
            Self::LastResort(last_resort) => last_resort.run().await,
            Self::Missed(missed) => missed.run(),
            Self::Estate(estate) => estate.run().await,
            Self::Release(release) => release.run().await,
            Self::Succeed(succeed) => succeed.run().await,
            Self::Decree(decree) => decree.run().await,
            Self::Veto(veto) => veto.run().await,
            Self::Relays(relays) => relays.run().await,
            Self::Prices(prices) => prices.run().await,
            Self::Node { home, self_test: true } => {
                let folder = Folder(home.folder);
                folder.tested_venue(&folder.config()?.genesis, Extent::WithNode, |_| ()).map(drop)
            }
            Self::Node { home, .. } => Server::open_node(Folder(home.folder), false)?.run_node(|node| node).await,
            Self::Standby(home) => Server::open_node(Folder(home.folder), true)?.run_node(|node| node).await,
            Self::Acknowledge(acknowledge) => acknowledge.run().await,
            Self::Relay(home) => Server::open(Folder(home.folder), Extent::Protocol)?.run_relay(|relay| relay).await,
            Self::Validator(home) => Server::open(Folder(home.folder), Extent::WithCircuit)?.run_validator().await,
            Self::Archive(home) => archive::run_archive(Folder(home.folder)).await,
        }
    }
}
