//! `quillmark rule`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result};
use qm_api::{Holdings, Listing, Offer, Quotes};
use qm_home::folder::{Folder, read_venue};
use qm_maker::{Activity, RuleChecks};
use qm_market::{Asset, Holding, Price};
use serde::Serialize;

use super::remote::{Owner, Remote, Target};
use super::show;
use super::typed::check_limits;
use crate::rule_file;

#[derive(clap::Subcommand)]
pub enum Rule {
    /// Say whether a rule file is in bounds, what it would quote, and what the maker must hold for it to be live
    Check(Check),
    /// Send a file's rules through a maker's daemon. They stand for its `life_slots`, and are not renewed
    Send {
        /// The rule file
        file: PathBuf,
        #[command(flatten)]
        target: Target,
    },
    /// Show a maker's rules, what they quote, and why any does not
    Show(Target),
    /// Show in how many slots each asset's quotes were live since the daemon started, and why not in the others
    Activity(Target),
    /// Quote nothing from the next packet on, until `rule reset`. With a symbol or a side, pull only that, until `rule unpull`
    Pull(Scope),
    /// End the pulls of an asset or a side, or all of those. A pull of everything takes `rule reset`
    Unpull(Scope),
    /// Quote again after a pull of everything or a restore. The caps stay as they are. With a symbol, accept that asset's reference after a jump instead
    Reset {
        /// The asset whose reference has jumped
        symbol: Option<String>,
        /// Only end the halt by this asset's cap, and start its window afresh
        #[arg(long, value_name = "SYMBOL", conflicts_with = "symbol")]
        cap: Option<String>,
        #[command(flatten)]
        target: Target,
    },
}

#[derive(clap::Args)]
pub struct Scope {
    /// Only this asset
    symbol: Option<String>,
    /// Only this side
    #[arg(long, value_parser = ["bid", "ask"])]
    side: Option<String>,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct Check {
    /// The rule file
    file: PathBuf,
    /// Check against this genesis file, and ask no daemon for reference prices or balances
    #[arg(long)]
    genesis: Option<PathBuf>,
    /// A reference price to assume, such as ACME=100.00
    #[arg(long = "reference")]
    references: Vec<String>,
    #[command(flatten)]
    target: Target,
}

#[derive(Serialize)]
struct Checked {
    prices: Vec<Offer>,
    needs: Vec<Need>,
    left_out: Vec<String>,
}

#[derive(Serialize)]
struct Need {
    holding: String,
    needs: String,
    holds: Option<String>,
    enough: Option<bool>,
}

impl Rule {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Check(check) => check.run(),
            Self::Send { file, target } => {
                let (rules, prices) = rule_file::read(&file)?;
                let send = |remote: &Remote| {
                    // Nothing may hold a stop up.
                    let prices = prices.iter().filter(|_| !rules.only_stops());
                    check_limits(remote, prices.map(|(symbol, price)| (symbol.as_str(), price.as_str())))?;
                    remote.post("/v1/rules", &rules)
                };
                target.print_done(&target.brake(Owner::Maker, send)?, show::quoting)
            }
            Self::Show(target) => target.print(&target.maker()?.get("/v1/rules")?, show::quoting),
            Self::Activity(target) => {
                target.print(&target.maker()?.get::<Vec<Activity>>("/v1/activity")?, |it| show::activity(it))
            }
            Self::Pull(Scope { symbol, side, target }) => {
                let path = with_query("/v1/pull", [("symbol", symbol), ("side", side)]);
                target.print_done(&target.lasting_brake(Owner::Maker, |remote| remote.post(&path, &()))?, show::quoting)
            }
            Self::Unpull(Scope { symbol, side, target }) => {
                let path = with_query("/v1/unpull", [("symbol", symbol), ("side", side)]);
                target.print_done(&target.maker()?.post(&path, &())?, show::quoting)
            }
            Self::Reset { symbol, cap, target } => {
                let path = with_query("/v1/reset", [("symbol", symbol), ("cap", cap)]);
                target.print_done(&target.maker()?.post(&path, &())?, show::quoting)
            }
        }
    }
}

fn with_query(path: &str, options: [(&str, Option<String>); 2]) -> String {
    let escaped = |value: String| String::from_iter(value.bytes().map(|byte| format!("%{byte:02x}")));
    let given =
        Vec::from_iter(options.into_iter().filter_map(|(name, value)| Some(format!("{name}={}", escaped(value?)))));
    if given.is_empty() { path.into() } else { format!("{path}?{}", given.join("&")) }
}

impl Check {
    fn run(self) -> Result<()> {
        let own =
            || Folder(self.target.daemon.clone()).venue().context("give --genesis, or a maker's folder with --daemon");
        let venue = self.genesis.as_deref().map_or_else(own, read_venue)?;
        let listing = qm_account::listings::read_listing(&Folder(self.target.daemon.clone()).data(), &venue);
        let rules = rule_file::read_checked(&self.file, &listing)?;

        // A daemon that is not running only leaves the references and balances unknown.
        let remote = self.target.maker().ok().filter(|_| self.genesis.is_none());
        let quotes = remote.as_ref().and_then(|remote| remote.get::<Quotes>("/v1/quotes").ok());
        let held = remote.as_ref().and_then(|remote| remote.get::<Holdings>("/v1/balances").ok());
        let references = self.references(&listing, quotes)?;
        let check = rules.check(&listing, &listing.assets().map(|asset| references.get(&asset).copied()).collect())?;

        let need = |&(holding, needs): &(Holding, u64)| {
            let holds = held.as_ref().and_then(|held| match holding {
                Holding::Cash => held.cash.as_ref()?.replace('.', "").parse().ok(),
                Holding::Lots(asset) => listing.units(asset).lots((*held.lots.get(listing.symbol(asset))?)?),
            });
            Need {
                holding: listing.holding(holding).to_owned(),
                needs: listing.amount(holding, needs),
                holds: holds.map(|holds| listing.amount(holding, holds)),
                enough: holds.map(|holds| holds >= needs),
            }
        };
        let left_out = check.left_out.iter().map(|(symbol, why)| format!("{symbol}: {why}")).collect();
        self.target
            .print(&Checked { needs: check.needs.iter().map(need).collect(), prices: check.prices, left_out }, in_words)
    }

    fn references(&self, listing: &Listing, quotes: Option<Quotes>) -> Result<BTreeMap<Asset, Price>> {
        let current =
            quotes.into_iter().flat_map(|quotes| quotes.assets).filter_map(|it| Some(Ok((it.symbol, it.reference?))));
        let given = self.references.iter().map(|text| {
            let (symbol, price) = text.rsplit_once('=').context("write a reference as SYMBOL=PRICE")?;
            qm_api::check_typed_price(price, listing.units(listing.asset(symbol)?).places(), None)?;
            anyhow::Ok((symbol.to_owned(), price.to_owned()))
        });
        let read = |(symbol, price): (String, String)| {
            let asset = listing.asset(&symbol)?;
            Ok((asset, listing.units(asset).reference(&price)?))
        };
        current.chain(given).map(|pair| pair.and_then(read)).collect()
    }
}

fn in_words(Checked { prices, needs, left_out }: &Checked) -> String {
    let row = |need: &Need| {
        let verdict =
            need.enough.map_or("", |enough| if enough { "enough" } else { "NOT ENOUGH, so fills would be trimmed" });
        [need.holding.clone(), need.needs.clone(), need.holds.clone().unwrap_or("?".into()), verdict.into()]
    };
    let mut text = format!(
        "The rules are in bounds. They would quote:\n{}\nTo quote all of that, the maker must hold:\n{}",
        show::offers(prices.iter()),
        show::table(["<holding", "needs", "holds", "<"], needs.iter().map(row))
    );
    text.extend(left_out.iter().map(|why| format!("NOT QUOTED: {why}.\n")));
    for Offer { symbol, .. } in prices.iter().filter(|asset| asset.reference.is_none()) {
        text += &format!(
            "Bids for {symbol} need cash that is not counted here, and its prices will be rounded to whole cash units: give --reference {symbol}=PRICE.\n"
        );
    }
    text
}
