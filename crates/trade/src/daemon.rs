//! `quillmark trader`, `maker` and `console`.

use std::fs::File;
use std::io::{IsTerminal, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use qm_account::doors::Doors;
use qm_account::listings::{read_listing, write_listing};
use qm_account::standing::{RELAYS_FILE, read_relays};
use qm_account::{Keeper, Office, Setup, Token, Users};
use qm_api::{Event, Listing};
use qm_desk::{Desk, DeskCalls};
use qm_fix::{Acceptor, FixSettings, Profile};
use qm_home::folder::{Folder, read_venue};
use qm_home::gauges::Gauges;
use qm_home::reader::Search;
use qm_home::spool::Spool;
use qm_ledger::Ledger;
use qm_maker::{Maker, MakerCalls};
use qm_market::Account;
use qm_net::Meter;
use qm_protocol::{Catalog, RelayId, Venue};
use qm_web::Console;
use qm_web::http::{self, Access};
use tokio::net::TcpListener;
use tokio::sync::broadcast::error::RecvError;
use tokio::task::JoinSet;
use tracing::info;

use crate::rule_file;
use crate::trading::show;

pub const TRADER_ADDRESS: &str = "127.0.0.1:7700";
pub const MAKER_ADDRESS: &str = "127.0.0.1:7701";
pub const CONSOLE_ADDRESS: &str = "127.0.0.1:7702";
pub const FIX_ADDRESS: &str = "127.0.0.1:7703";
pub const FIX_NAME: &str = "QUILLMARK";
/// A start waits no longer for the validators' word on new listings, unless its settings cannot be read without.
const LISTING_PATIENCE: Duration = Duration::from_secs(5);

/// What a trader's daemon and a maker's have in common.
#[derive(clap::Args)]
pub struct Premises {
    /// The folder with its config.toml and its key
    folder: PathBuf,
    /// Where to serve HTTP [default: `listen` in config.toml, or 127.0.0.1:7700 for a trader and :7701 for a maker]
    #[arg(long)]
    listen: Option<String>,
    // Lets programs on other machines call the daemon. Off by default, as orders and the token would cross the network
    // in the clear. Turn it on only with TLS in front. See docs/trading.md and journal/switches.md.
    /// Allow an address other than loopback. It is plain HTTP, so put TLS in front of it
    #[arg(long)]
    allow_remote: bool,
    // Lets callers use a DNS name. Other names are refused by default, as another site can rebind its name to this
    // address. Give one when callers reach the daemon by it. See docs/trading.md and journal/switches.md.
    /// A name by which callers may reach it, besides localhost and IP addresses
    #[arg(long = "host-name", value_parser = parse_host_name)]
    host_names: Vec<String>,
    // Lets a proxy or an engine that runs as another user show any token. Empty by default, as that user could collect
    // tokens on the port while the daemon is down. See journal/bugs/T12-local-doors.md.
    /// The number of a user of this machine who may show any token, besides root and the daemon's own user
    #[arg(long = "trust-uid", value_name = "UID")]
    trusted_uids: Vec<u32>,
    // Holds a daemon to relays that are near it. None by default, as it then does not move when relays are added or
    // retired. Name some only if the others are too far, or cannot be reached. See journal/scaling-relays.md.
    /// The relays to use, by their places, whatever others are added or retired. For a trader, all but the first stand by [default: two, chosen by the account's number]
    #[arg(long, value_delimiter = ',')]
    relays: Vec<u16>,
    /// How long before each close to send. Less takes orders until later, and needs a true clock and near relays
    /// [default: `send_lead_ms` in config.toml, or as late as its clock and its relays allow]
    #[arg(long)]
    send_lead_ms: Option<u64>,
    // Gives metrics and a health check. Off by default, as it is plain HTTP, for the operator's own Prometheus only.
    // Set it on any process that is to be watched. See journal/switches.md.
    /// Where to serve /metrics and /health [default: `monitor` in config.toml]
    #[arg(long)]
    monitor: Option<String>,
}

#[derive(clap::Args)]
pub struct RunTrader {
    #[command(flatten)]
    pub premises: Premises,
    // Lets a trader order from a FIX engine. Off by default, as it is one more port, in plain TCP. Turn it on if the
    // trader's system speaks FIX. See journal/fix.md.
    /// Also accept FIX 4.4, at 127.0.0.1:7703 or at this address. A Logon's Password is the token
    #[arg(long, value_name = "ADDRESS", num_args = 0..=1, default_missing_value = FIX_ADDRESS)]
    pub fix: Option<String>,
    /// The daemon's CompID in FIX
    #[arg(long, default_value = FIX_NAME, value_parser = parse_fix_name)]
    pub fix_name: String,
}

#[derive(clap::Args)]
pub struct RunMaker {
    #[command(flatten)]
    pub premises: Premises,
    /// The rules to quote by [default: rules.toml in its folder, if there is one]
    #[arg(long)]
    pub rules: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct RunConsole {
    /// The venue's genesis file
    #[arg(long)]
    pub genesis: PathBuf,
    /// Where to serve the pages. They are public, and need no token
    #[arg(long, default_value = CONSOLE_ADDRESS)]
    pub listen: String,
    // Without one, a new console has no evidence of earlier slashings. Off by default, as the genesis file lists no
    // archive. Give one if the console starts after the venue, or may restart. See journal/the-archive.md.
    /// An archive's public.json. The evidence of slashings from before the console started comes from there
    #[arg(long = "archive", value_name = "CARD")]
    pub archives: Vec<PathBuf>,
    // Gives metrics and a health check. Off by default, as it is plain HTTP, for the operator's own Prometheus only.
    // Set it on any process that is to be watched. See journal/switches.md.
    /// Where to serve /metrics and /health
    #[arg(long)]
    pub monitor: Option<String>,
}

/// Something that has started, and serves until it is dropped.
pub struct Serving {
    pub address: SocketAddr,
    /// A daemon's pass, locked. It is dropped before the tasks, which have the port.
    pass: Option<File>,
    tasks: JoinSet<Result<()>>,
}

impl Serving {
    /// Returns only if it fails. It is safe to cancel.
    pub async fn run(&mut self) -> Result<()> {
        self.tasks.join_next().await.context("nothing is running")??
    }
}

/// A daemon's folder, read and checked, and its port.
struct Opened {
    account: Account,
    setup: Setup,
    access: Access,
    listener: TcpListener,
}

impl Premises {
    /// The defaults, at this address.
    pub fn at(folder: PathBuf, listen: String) -> Self {
        Self {
            folder,
            listen: Some(listen),
            allow_remote: false,
            host_names: Vec::new(),
            trusted_uids: Vec::new(),
            relays: Vec::new(),
            send_lead_ms: None,
            monitor: None,
        }
    }

    async fn listen(&self, option: &str, address: &str) -> Result<TcpListener> {
        let listener = http::listen_as(option, address).await?;
        ensure!(
            self.allow_remote || listener.local_addr()?.ip().is_loopback(),
            "orders and the token would cross the network in the clear: listen on 127.0.0.1, or give --allow-remote"
        );
        Ok(listener)
    }

    /// The owner's settings may name an asset that was listed while this folder was not in use. So the validators are asked at
    /// every start while the listing has a blank place, whatever the settings say, as their calls would show that.
    async fn with_listings<T>(&self, start: impl AsyncFn() -> Result<T>) -> Result<T> {
        let folder = Folder(self.folder.clone());
        let (via, venue) = (folder.start_config()?.via, folder.usual_venue()?);
        let known = read_listing(&folder.data(), &venue).symbols.len();
        if known == usize::from(venue.genesis.limits.assets) {
            return start().await;
        }
        let note = |catalog: Catalog| {
            if venue.genesis.symbols.len() + catalog.listed.len() > known {
                folder.claim_data(&venue)?;
                write_listing(&folder.data(), venue.id, &catalog)?;
            }
            anyhow::Ok(())
        };
        let asked = venue.clone();
        // It runs to its end even if nobody waits for it.
        let mut asking = tokio::spawn(async move {
            let mut search = Search::of_validators(Ledger::new(asked), &via);
            search.finish().await;
            // A reading that was cut short does no harm, as listings are only ever added.
            let ledger = search.end()?.ledger;
            ensure!(ledger.height() > 0, "none of them can be reached");
            Ok(ledger.catalog().clone())
        });
        let answer = tokio::time::timeout(LISTING_PATIENCE, &mut asking).await.ok().transpose()?;
        if let Some(Ok(catalog)) = &answer {
            note(catalog.clone())?;
            return start().await;
        }
        let error = match start().await {
            Err(error) if format!("{error:#}").contains(qm_api::NOT_LISTED) => error,
            other => return other,
        };
        let answer = match answer {
            Some(failure) => failure,
            None => asking.await?,
        };
        note(answer.with_context(|| format!("{error:#}, and no validator says whether it has been listed since"))?)?;
        start().await
    }

    async fn open(&self, usual_address: &str) -> Result<Opened> {
        qm_home::resources::allow_many_sockets();
        let folder = Folder(self.folder.clone());
        let (config, venue, secrets) = (folder.start_config()?, folder.usual_venue()?, folder.secrets()?);
        qm_home::unused_settings::refuse(&folder, &config, qm_protocol::Recipient::Client, &venue)?;
        folder.claim_data(&venue)?;
        let address = self.listen.as_deref().or(config.listen.as_deref()).unwrap_or(usual_address);
        let listener = self.listen("--listen", address).await?;
        let file = self.folder.join("token");
        let token = Token::read_or_make(&file).with_context(|| format!("cannot use {}", file.display()))?;
        let file = self.folder.join(qm_account::users::TOKENS_FILE);
        let users = Users::read(file.clone()).with_context(|| format!("cannot use {}", file.display()))?;
        let users = users.trusting(self.trusted_uids.clone());
        let (account, tenure) = crate::own_account::find(&folder, &venue, secrets.identity.public()).await?;
        let relays = self.relays.iter().copied().map(RelayId).collect();
        let (via, send_lead) = (config.via, self.send_lead_ms.or(config.send_lead_ms).map(Duration::from_millis));
        let setup = Setup {
            tenure,
            venue,
            secrets,
            home: self.folder.clone(),
            folder: folder.data(),
            relays,
            archives: folder.archives()?,
            via,
            send_lead,
            has_standby: config.standby,
            meter: Meter::default(),
        };
        Ok(Opened {
            account,
            setup,
            access: Access { token, pass: Token::random(), users, names: self.host_names.clone() },
            listener,
        })
    }

    /// Leaves the address and the pass in the folder, where the other commands look for them.
    fn serve<K: Keeper>(
        &self,
        office: Office<K>,
        (venue, meter): (&Arc<Venue>, &Meter),
        (listener, access): (TcpListener, Access),
        routes: fn(Office<K>, Access) -> http::Router,
    ) -> Result<Serving> {
        let config = Folder(self.folder.clone()).config()?;
        let monitor = self.monitor.clone().or(config.monitor);
        let gauges = Gauges::serve(venue, meter, monitor.as_deref())?;
        let pass = access.pass.clone();
        let mut serving = start_serving(listener, routes(office.clone(), access), office.doors())?;
        std::fs::write(self.folder.join("address"), format!("{}\n", serving.address))?;
        serving.pass = Some(crate::pass::publish(&self.folder, &pass)?);
        serving.tasks.spawn(crate::lost_relays::seek(office.clone(), venue.clone(), config.via));
        let doors = office.clone();
        serving.tasks.spawn(async move { match doors.attend().await {} });
        serving.tasks.spawn(async move {
            loop {
                tokio::select! {
                    () = office.stopped() => bail!("the client has stopped"),
                    () = tokio::time::sleep(Duration::from_secs(1)) => {}
                }
                // Nothing here depends on an order.
                match office.status().await {
                    Ok(status) => {
                        let readings = [
                            ("relays", "Links up to relays", status.relays as u64),
                            ("proved", "The last slot whose proof was checked", status.proved.unwrap_or(0)),
                            ("slots_missing", "Slots that only an archive can supply", status.missing_slots),
                        ];
                        let alarm = status.alarm.map(|_| "the account has been wronged: see `alarm` in /v1/status");
                        let halted = status.halted.map(|_| "the venue is halted: see `halted` in /v1/status");
                        let new_key =
                            status.new_key.map(|_| "the account is going to a new key: see `new_key` in /v1/status");
                        let held = status.held.map(|_| "its folder may lack a brake: see `held` in /v1/status");
                        let trouble = halted
                            .or(new_key)
                            .or(alarm)
                            .or(held)
                            .or((status.relays == 0).then_some("not in touch with the venue"))
                            .or((!status.ready).then_some("it is not ready: see `trouble` in /v1/status"));
                        gauges.set(status.settled.map_or(0, |slot| slot + 1), trouble, &readings);
                    }
                    Err(_) => gauges.set(0, Some("the records cannot be kept"), &[]),
                }
            }
        });
        Ok(serving)
    }
}

impl RunTrader {
    pub async fn start(&self) -> Result<(Serving, Desk)> {
        self.premises.with_listings(async || self.try_start().await).await
    }

    async fn try_start(&self) -> Result<(Serving, Desk)> {
        let Opened { account, setup, access, listener } = self.premises.open(TRADER_ADDRESS).await?;
        let Account::Trader(trader) = account else { bail!("that is the key of {account}: run `quillmark maker`") };
        let (venue, meter) = (setup.venue.clone(), setup.meter.clone());
        let profile =
            read_profile(&self.premises.folder.join("fix.toml"), &read_listing(&setup.folder, &venue))?.into();
        let fix = FixSettings {
            name: self.fix_name.clone(),
            token: access.token.clone(),
            users: access.users.clone(),
            profile,
        };
        let desk = Desk::start(setup, trader, qm_fix::take_over_journal)?;
        let mut serving = self.premises.serve(desk.clone(), (&venue, &meter), (listener, access), http::trader)?;
        if let Some(address) = &self.fix {
            let listener = self.premises.listen("--fix", address).await?;
            let acceptor = Acceptor::new(desk.clone(), fix);
            std::fs::write(self.premises.folder.join("fix-address"), format!("{}\n", listener.local_addr()?))?;
            info!(address = %listener.local_addr()?, name = self.fix_name, "accepting FIX 4.4");
            serving.tasks.spawn(async { match acceptor.serve(listener).await {} });
        }
        Ok((serving, desk))
    }

    pub async fn run(self) -> Result<()> {
        let (mut serving, _desk) = self.start().await?;
        info!(address = %serving.address, "serving. `quillmark page` gives the address of the trader's page");
        serving.run().await
    }
}

impl RunMaker {
    pub async fn start(&self) -> Result<(Serving, Maker)> {
        self.premises.with_listings(async || self.try_start().await).await
    }

    async fn try_start(&self) -> Result<(Serving, Maker)> {
        let Opened { account, setup, access, listener } = self.premises.open(MAKER_ADDRESS).await?;
        let Account::Maker(id) = account else { bail!("that is the key of {account}: run `quillmark trader`") };
        let (venue, meter) = (setup.venue.clone(), setup.meter.clone());
        let rules =
            rule_file::of_daemon(&self.premises.folder, self.rules.as_deref(), &read_listing(&setup.folder, &venue))?;
        let maker = Maker::start(setup, id, &rules)?;
        Ok((self.premises.serve(maker.clone(), (&venue, &meter), (listener, access), http::maker)?, maker))
    }

    pub async fn run(self) -> Result<()> {
        let (mut serving, maker) = self.start().await?;
        info!(address = %serving.address, "serving. `quillmark page` gives the address of the maker's page");
        // A service's output ends up in a log, where fills do not belong.
        let (mut events, is_watched) = (maker.subscribe(), std::io::stdout().is_terminal());
        let mut screen = Spool::start("stdout", std::io::stdout())?;
        let mut print = |text: String| screen.write_all(text.as_bytes());
        loop {
            tokio::select! {
                failed = serving.run() => return failed,
                event = events.recv(), if is_watched => match event {
                    Ok(Event::Fill(fill)) => print(format!("slot {}: {}\n", fill.slot, show::fill(&fill)))?,
                    Ok(Event::Rules(quoting)) => print(show::quoting(&quoting))?,
                    Ok(_) | Err(RecvError::Lagged(_)) => {}
                    Err(RecvError::Closed) => bail!("the client has stopped"),
                },
            }
        }
    }
}

impl RunConsole {
    pub async fn start(&self) -> Result<Serving> {
        let (venue, meter) = (read_venue(&self.genesis)?, Meter::default());
        let relays = read_relays(&self.genesis.with_extension(RELAYS_FILE), venue.id);
        let (gauges, console) = (Gauges::serve(&venue, &meter, self.monitor.as_deref())?, Console::new(venue));
        let archives = self.archives.iter().map(|card| qm_home::card::read_archive(card)).collect::<Result<_>>()?;
        let mut serving = start_serving(http::listen(&self.listen).await?, console.routes(), Arc::default())?;
        serving.tasks.spawn(async move {
            Err(console.follow(archives, relays, meter, |height| gauges.set(height, None, &[])).await.into())
        });
        Ok(serving)
    }

    pub async fn run(self) -> Result<()> {
        let mut serving = self.start().await?;
        info!("the console is at http://{}/", serving.address);
        serving.run().await
    }
}

fn start_serving(listener: TcpListener, routes: http::Router, doors: Arc<Doors>) -> Result<Serving> {
    let mut serving = Serving { address: listener.local_addr()?, pass: None, tasks: JoinSet::new() };
    serving.tasks.spawn(async { match http::serve_doors(listener, routes, doors).await {} });
    Ok(serving)
}

fn parse_host_name(name: &str) -> Result<String, &'static str> {
    let is_plain = !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    is_plain.then(|| name.into()).ok_or("give one name, with no scheme, port or wildcard, such as desk.example.com")
}

fn parse_fix_name(name: &str) -> Result<String, &'static str> {
    let is_plain = !name.is_empty() && !name.contains(char::is_control);
    is_plain.then(|| name.into()).ok_or("give a name that a FIX field can hold, such as QUILLMARK")
}

fn read_profile(file: &Path, listing: &Listing) -> Result<Profile> {
    let text = qm_api::read_if_present(file).with_context(|| format!("cannot read {}", file.display()))?;
    Profile::from_toml(&text.unwrap_or_default(), listing).with_context(|| format!("{} is wrong", file.display()))
}
