//! `quillmark genesis`: the genesis file, from a description and everybody's public keys.
//!
//! It uses no secret and no randomness. So every party can make the file for itself, and need only compare hashes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use qm_api::Listing;
use qm_home::card::{Card, read_as};
use qm_home::folder::{read_text, read_venue};
use qm_home::output::tell;
use qm_home::status_line::with_progress;
use qm_market::{Asset, BANDS, Balances, Ladder, Limits, Lots, MakerId, Panels, Slot};
use qm_matching::{Machine, Matching, Shape};
use qm_primitives::{NODES, Word};
use qm_proof::Params;
use qm_protocol::{ADVISED_TRADERS_A_RELAY, TRADERS_A_RELAY, least_relays};
use qm_protocol::{AccountKeys, Audits, Conclusion, FalseProof, Genesis, LONGEST_MESSAGE_BYTES, Terms, Venue};
use serde::Deserialize;

use super::estate::read_estate;
use super::pace_table::{self, PaceTable};
use super::units::{self, AssetTable};
use crate::succeed::{Change, Effect, Founding, changes, check_accepted, gather_releases};

#[derive(clap::Args)]
pub struct MakeGenesis {
    /// The venue's description, such as deploy/venue.toml. The files that it names are found from its folder
    description: PathBuf,
    /// The file to write. If it is there already, it is only compared
    #[arg(long, default_value = "genesis.json")]
    out: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Description {
    name: String,
    /// The estate of the venue that this one takes over.
    predecessor: Option<PathBuf>,
    /// That venue's genesis file, if it is not `genesis.json`.
    predecessor_genesis: Option<PathBuf>,
    // Lets a successor protect less than its predecessor. Empty by default, as a description that is out of date would
    // undo what has been decided since. List a term only if every party is to lose by it knowingly: each is warned. See
    // journal/a-successor-accounts-for-everything.md.
    /// The names of the terms that may be weaker than they were.
    #[serde(default)]
    accept_weaker: Vec<String>,
    // Restarts a venue that died with a backlog, which would otherwise need the last resort. Empty by default, as three
    // corrupt nodes could have changed balances unseen in those slots. List them only if the venue cannot be started
    // again. See journal/succession.md.
    /// The slots of its results that were never proved or never released.
    #[serde(default)]
    accept_unfinished: BTreeSet<Slot>,
    /// What `quillmark release` printed for its operators.
    #[serde(default)]
    releases: Vec<PathBuf>,
    symbols: Vec<String>,
    cash_decimals: Option<u8>,
    /// By symbol.
    #[serde(default)]
    asset: BTreeMap<String, AssetTable>,
    bands: Option<[Lots; BANDS]>,
    /// By symbol.
    #[serde(default)]
    own_bands: BTreeMap<String, [Lots; BANDS]>,
    /// By symbol.
    #[serde(default)]
    panels: BTreeMap<String, BTreeSet<MakerId>>,
    #[serde(default)]
    ladder: LadderTable,
    nodes: Vec<PathBuf>,
    validators: Vec<PathBuf>,
    relays: Vec<PathBuf>,
    custodian: PathBuf,
    prices: PathBuf,
    // Lets a stolen custodian's or prices' key be replaced, and relays be added, while the venue trades. None by
    // default, as it is one more key that must be kept safe and offline. Name one wherever money is at stake. See
    // journal/decrees-and-measures.md.
    trustee: Option<PathBuf>,
    // Puts a party other than the custodian behind each payout. None by default, as payouts then wait for that party
    // too. Name one if accounts should not rely on the custodian's own auditor. See journal/compulsory-audits.md.
    second_auditor: Option<PathBuf>,
    // Lets a venue run with nobody checking its proofs. Off by default, as a false proof that is found after
    // `challenge_slots` then leaves no balances. Set it only where no money is at stake. See journal/compulsory-audits.md.
    #[serde(default)]
    no_auditor: bool,
    // Keeps tokens and bonds in a contract, and not with the custodian. None by default, as it needs a chain and
    // signers, and holds only tokens. Set it if the assets are tokens on one chain. See journal/the-vault.md.
    vault: Option<VaultTable>,
    capacity: Capacity,
    /// Those of [`Terms`] that are not the usual ones.
    #[serde(default)]
    terms: toml::Table,
    #[serde(default)]
    pace: PaceTable,
    #[serde(default)]
    traders: Vec<Opening>,
    #[serde(default)]
    makers: Vec<Opening>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct VaultTable {
    chain: u64,
    address: qm_protocol::Address,
    /// The `public.json` of each signer's auditor.
    witnesses: Vec<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Capacity {
    traders: u32,
    makers: u16,
    /// Real orders in a slot.
    peak: u32,
    // Makes a slot's cost follow the panels: with 16 of 60 makers on each of 128 assets, it saves a third. Off by
    // default, as it says who may be behind a price. Set it for many assets that each have few makers. See journal/panels.md.
    /// The most makers on an asset's panel.
    panel: Option<u16>,
    /// The cores of the smallest node.
    node_cores: Option<u8>,
    /// The Mbit/s that it can send to the other nodes in all.
    node_mbit: Option<u32>,
    /// Room for so many, if that is more than there are symbols.
    assets: Option<usize>,
}

/// Only eight have been measured, so the rest go by proportion, and no further than this.
const NODE_CORES: std::ops::RangeInclusive<u8> = 2..=32;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Opening {
    keys: PathBuf,
    /// Amounts are strings, as a float would round them.
    #[serde(default)]
    balances: BTreeMap<String, String>,
}

impl MakeGenesis {
    pub async fn run(self) -> Result<()> {
        let (path, out) = (self.description.clone(), self.out.display());
        let venue = with_progress("checking the keys, and sizing the proofs", move || assemble(&path)).await;
        let (venue, changes) = venue.with_context(|| format!("cannot use {}", self.description.display()))?;
        if self.out.exists() {
            let other = read_venue(&self.out)?.id;
            ensure!(
                other == venue.id,
                "{out} is another venue, {other}: do not trust it, or remove it to make this one"
            );
        } else {
            qm_net::write_atomically(&self.out, &[venue.genesis.to_json().as_bytes()])?;
        }
        let Genesis { name, symbols, shape, terms, traders, makers, validators, relays, .. } = &venue.genesis;
        tell!("{out} is the genesis file of {name}");
        tell!("  servers   {NODES} nodes, {} validators, {} relays", validators.len(), relays.len());
        let advised = shape.traders.div_ceil(ADVISED_TRADERS_A_RELAY) as usize;
        if relays.len() < advised {
            tell!("            with a link for each trader, {advised} relays would shorten the wait");
        }
        let (limits, panels) = (&venue.genesis.limits, &venue.genesis.panels);
        match usize::from(limits.assets) - symbols.len() {
            0 => tell!("  assets    {}", symbols.join(" ")),
            blank => tell!("  assets    {}, and room to list {blank} more", symbols.join(" ")),
        }
        if let Some(most) = limits.panel {
            let is_empty = |(asset, _): &(u8, _)| panels.0.get(&Asset(*asset)).is_none_or(BTreeSet::is_empty);
            let empty = Vec::from_iter((0..).zip(symbols).filter(is_empty).map(|(_, symbol)| symbol.as_str()));
            let warning =
                if empty.is_empty() { String::new() } else { format!(". Nobody may quote {}", empty.join(" ")) };
            tell!("  panels    of at most {most} makers{warning}");
        }
        tell!("  units     {}", units::in_words(&Listing::of(&venue.genesis)).join("\n            "));
        tell!("  ladder    {}", Listing::of(&venue.genesis).ladder_in_words().join("\n            "));
        tell!(
            "  accounts  {} of {} traders, {} of {} makers",
            traders.len(),
            shape.traders,
            makers.len(),
            shape.makers
        );
        tell!(
            "  slots     {} ms, with {} lanes, and at least {} traders",
            terms.slot_ms,
            shape.lanes(),
            terms.floor_traders
        );
        let gigabytes = qm_protocol::stock_bytes(terms.stock_slots, venue.circuit().cost().tape_words) as f64 / 1e9;
        tell!("  stock     {} slots, which take about {gigabytes:.1} GB of each node's disk", terms.stock_slots);
        tell!("  pace      {}", pace_table::in_words(&venue.genesis));
        tell!(
            "  bonds     {}. The tolerance is {} slots, and silence is fined after {}",
            terms.bond,
            terms.tolerance_slots,
            terms.silence_slots()
        );
        if let Some(estate) = venue.genesis.estate() {
            tell!("  succeeds  {}, from slot {}", estate.venue.name, venue.first_slot());
            tell!("  estate    {}", estate.id());
            for change in &changes {
                tell!("  {:9} {change}", if change.effect == Effect::Harmless { "changes" } else { "WEAKENS" });
            }
            for result in estate.unfinished.iter().filter(|result| !result.is_proved) {
                tell!("  UNPROVED  slot {}, which is taken on its signers' word", result.slot);
            }
        }
        let Audits { auditors, unaudited_slots } = venue.audits();
        match auditors.len() {
            0 => tell!("  auditors  NONE, so a false proof that is found late leaves no balances"),
            count => tell!("  auditors  {count}. Slots are refused while {unaudited_slots} results await an audit"),
        }
        if let Some(vault) = &venue.genesis.vault {
            tell!("  vault     {} on chain {}", super::address::with_checksum(vault.address), vault.chain);
        }
        if venue.genesis.trustee.is_none() {
            tell!(
                "  trustee   none, so only a succession can replace a relay, the price source or the custodian's key"
            );
        }
        tell!("  version   {}", venue.genesis.build.version);
        tell!("  hash      {}", hex::encode(venue.id.0));
        tell!("Compare the hash with every other party, by a channel that you trust.");
        Ok(())
    }
}

/// Also gives what a successor changes.
fn assemble(path: &Path) -> Result<(Venue, Vec<Change>)> {
    let mut description: Description = qm_api::read_toml(&read_text(path)?).map_err(anyhow::Error::msg)?;
    let (folder, accepted) = (path.parent().unwrap_or(Path::new(".")), std::mem::take(&mut description.accept_weaker));
    let old_file = folder.join(description.predecessor_genesis.as_deref().unwrap_or(Path::new("genesis.json")));
    let (genesis, mut changed) = (description.genesis(folder)?, Vec::new());
    if let Some(estate) = &genesis.predecessor {
        let founding = read_text(&old_file).and_then(|text| Founding::read(&text, estate)).with_context(|| {
            format!(
                "predecessor_genesis: name the genesis file of {}, in place of {}",
                estate.venue.id,
                old_file.display()
            )
        })?;
        changed = changes(&founding, &genesis)?;
        check_accepted(&changed, &accepted)?;
    }
    let venue = qm_selftest::record(genesis)?;
    check_ports(&venue.genesis)?;
    venue.check_secure()?;
    venue.check_accounts()?;
    Ok((venue, changed))
}

/// Reads the card at `$path`, which must be of this variant.
macro_rules! card {
    ($path:expr, $variant:ident) => {
        read_as(&$path, &stringify!($variant).to_lowercase(), |card| match card {
            Card::$variant(keys) => Some(keys),
            _ => None,
        })
    };
}

/// The parts of the ladder that are not the even one's, or a predecessor's.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct LadderTable {
    rungs: Option<Vec<i32>>,
    most_fills: Option<u8>,
    /// By symbol.
    #[serde(default)]
    steps: BTreeMap<String, [u32; BANDS]>,
}

impl LadderTable {
    fn ladder(self, symbols: &[String], assets: u8, predecessors: Option<&Ladder>) -> Result<Ladder> {
        let even = Ladder::even(0);
        let usual = predecessors.unwrap_or(&even);
        let own = by_asset("ladder.steps", self.steps, symbols)?;
        let steps_of = |asset: u8| usual.steps.get(usize::from(asset)).copied().unwrap_or(Ladder::EVEN_STEPS);
        let steps =
            (0..assets).map(|asset| own.get(&Asset(asset)).copied().unwrap_or_else(|| steps_of(asset))).collect();
        Ok(Ladder {
            rungs: self.rungs.unwrap_or_else(|| usual.rungs.clone()),
            steps,
            most_fills: self.most_fills.unwrap_or(usual.most_fills),
        })
    }
}

impl Description {
    fn genesis(mut self, folder: &Path) -> Result<Genesis> {
        let limits = Limits {
            assets: self.capacity.assets.unwrap_or(self.symbols.len()).try_into().unwrap_or(u8::MAX),
            usual_bands: self.bands.unwrap_or(Limits::default().usual_bands),
            own_bands: by_asset("own_bands", self.own_bands, &self.symbols)?,
            panel: self.capacity.panel,
        };
        limits.validate()?;
        ensure!(self.symbols.len() <= limits.assets.into(), "capacity.assets: at least as many as there are symbols");
        let is_plain =
            |symbol: &String| symbol != "cash" && symbol.bytes().all(|it| it.is_ascii_graphic() && it != b',');
        ensure!(self.symbols.iter().all(is_plain), "symbols: use ASCII with no space or comma, and not \"cash\"");
        let estate = self.predecessor.as_ref().map(|path| read_estate(&folder.join(path))).transpose()?;
        // A predecessor's must stay, however they are spelt.
        for symbol in self.symbols.iter().skip(estate.as_ref().map_or(0, |estate| estate.venue.symbols.len())) {
            qm_protocol::check_symbol(symbol)
                .map_err(|why| anyhow::anyhow!("symbols: {symbol:?} will not do, as {why}"))?;
        }
        ensure!(
            estate.is_none() || (self.traders.is_empty() && self.makers.is_empty()),
            "a successor has just its predecessor's accounts: take out [[traders]] and [[makers]], and admit any new one later"
        );
        ensure!(
            estate.is_some() || (self.accept_unfinished.is_empty() && self.releases.is_empty()),
            "accept_unfinished and releases need a predecessor"
        );
        let releases = Vec::from_iter(self.releases.iter().map(|file| folder.join(file)));
        let nonces = estate.as_ref().map(|estate| gather_releases(estate, &releases)).transpose()?;
        let traders = estate.as_ref().map_or(self.traders.len(), |estate| estate.traders.len());
        let unaudited_slots = self.terms.remove("unaudited_slots").map(toml::Value::try_into::<u32>).transpose();
        let unaudited_slots = unaudited_slots.context("in [terms]: unaudited_slots")?;
        let is_deep = self.pace.deep_reserve;
        ensure!(
            !is_deep || !self.terms.contains_key("stock_slots"),
            "pace.deep_reserve chooses terms.stock_slots: give only one of them"
        );
        let mut terms = terms(self.terms, traders as u32).context("in [terms]")?;
        let mut pacing = self.pace.pacing()?;
        let ladder = self.ladder.ladder(&self.symbols, limits.assets, estate.as_ref().map(|it| &it.venue.ladder))?;
        let shape =
            self.capacity.shape(&limits, &ladder, terms.slot_ms, estate.as_ref().map(|it| Workload::of(&it.venue)))?;
        let matching = Matching::new(shape, limits.clone(), ladder.clone())?;
        if is_deep {
            qm_protocol::deepen(&mut terms, &mut pacing, matching.circuit().cost().tape_words);
        }
        let proof = check_sizes(&matching, estate.as_ref().map(|it| (it.venue.shape.traders, it.venue.proof)))?;
        // A description may be older than the custodian's last changes, so it need name only those that are to differ.
        let inherited = estate.as_ref().filter(|_| limits.panel.is_some()).map(|it| it.panels().clone());
        let mut panels: Panels = inherited.unwrap_or_default();
        panels.0.extend(by_asset("panels", self.panels, &self.symbols)?);
        panels.check(&limits, shape.makers).context("panels, and capacity.panel")?;
        let cash_decimals = units::cash_decimals(self.cash_decimals, estate.as_ref())?;
        let lots = units::lots(&self.asset, &self.symbols, (cash_decimals, &ladder), estate.as_ref())?;
        let listing = Listing { symbols: self.symbols.clone(), decimals: cash_decimals, lots, limits, ladder };
        check_relays(self.relays.len(), shape.traders)?;

        let trustee = self.trustee.map(|it| card!(folder.join(it), Trustee)).transpose()?;
        let nodes = each(&self.nodes, |it| card!(folder.join(it), Node))?;
        let Ok(nodes) = nodes.try_into() else { bail!("nodes: list exactly {NODES}") };
        let custodian = card!(folder.join(&self.custodian), Custodian)?;
        ensure!(!self.no_auditor || self.second_auditor.is_none(), "take out either no_auditor or second_auditor");
        let mut auditors = if self.no_auditor { Vec::new() } else { vec![custodian.auditor()?] };
        if let Some(second) = &self.second_auditor {
            auditors.push(card!(folder.join(second), Auditor)?.identity);
        }
        let mut audits = Audits::new(auditors, &matching, &terms);
        audits.unaudited_slots = unaudited_slots.unwrap_or(audits.unaudited_slots);
        let vault = self.vault.map(|VaultTable { chain, address, witnesses }| {
            let witnesses = each(&witnesses, |it| Ok(card!(folder.join(it), Auditor)?.identity))?;
            anyhow::Ok(qm_protocol::Vault { chain, address, witnesses })
        });
        let genesis = Genesis {
            format: qm_protocol::estate::FORMAT,
            nodes,
            validators: each(&self.validators, |it| card!(folder.join(it), Validator))?,
            relays: each(&self.relays, |it| card!(folder.join(it), Relay))?,
            custodian: custodian.own.identity,
            price_source: card!(folder.join(&self.prices), Prices)?.identity,
            trustee: trustee.map(|keys| qm_protocol::Trustee(keys.identity)),
            traders: each(&self.traders, |it| it.account(card!(folder.join(&it.keys), Trader)?, &listing))?,
            makers: each(&self.makers, |it| it.account(card!(folder.join(&it.keys), Maker)?, &listing))?,
            terms,
            proof,
            name: self.name,
            symbols: self.symbols,
            cash_decimals,
            lots: listing.lots,
            limits: listing.limits,
            panels,
            ladder: listing.ladder,
            shape,
            predecessor: None,
            conclusion: Conclusion { accepted: self.accept_unfinished, nonces: nonces.unwrap_or_default() },
            build: Default::default(),
            audits: Some(audits),
            pacing,
            vault: vault.transpose()?,
        };
        Ok(match estate {
            Some(estate) => genesis.succeeding(estate),
            None => genesis,
        })
    }
}

/// What a venue has asked of its nodes.
#[derive(Clone, Copy)]
struct Workload {
    shape: Shape,
    assets: u8,
    panel: Option<u16>,
    slot_ms: u32,
}

impl Workload {
    fn of(venue: &qm_protocol::estate::Charter) -> Self {
        Self { shape: venue.shape, assets: venue.limits.assets, panel: venue.limits.panel, slot_ms: venue.slot_ms }
    }

    fn covers(self, other: Self) -> bool {
        let sizes = |Self { shape, assets, panel, .. }| {
            [shape.traders, shape.makers.into(), panel.unwrap_or(shape.makers).into(), shape.admits, assets.into()]
        };
        self.slot_ms <= other.slot_ms && sizes(self).into_iter().zip(sizes(other)).all(|(own, other)| own >= other)
    }
}

impl Capacity {
    /// A successor may keep its `predecessor`'s workload, which its operators have seen their own machines hold.
    fn shape(&self, limits: &Limits, ladder: &Ladder, slot_ms: u32, predecessor: Option<Workload>) -> Result<Shape> {
        let Self { traders, makers, peak, node_cores, node_mbit, .. } = *self;
        let cores = node_cores.unwrap_or(Machine::USUAL.cores);
        let mbit = node_mbit.unwrap_or(Machine::USUAL.mbit);
        ensure!(mbit > 0, "capacity.node_mbit: at least 1");
        ensure!(
            NODE_CORES.contains(&cores),
            "capacity.node_cores: from {} to {}",
            NODE_CORES.start(),
            NODE_CORES.end()
        );
        let shape = Shape::for_limits(traders, makers, limits, peak)?;
        let needed_ms = Matching::new(shape, limits.clone(), ladder.clone())?.shortest_slot_ms(Machine { cores, mbit });
        if needed_ms > slot_ms
            && !predecessor
                .is_some_and(|it| it.covers(Workload { shape, assets: limits.assets, panel: limits.panel, slot_ms }))
        {
            let smaller =
                Shape::highest_peak((traders, makers), (limits, ladder), peak, (slot_ms, Machine { cores, mbit }))
                    .map_or("make room for fewer traders or makers".into(), |it| {
                        format!("lower capacity.peak to {it}")
                    });
            bail!(
                "capacity: nodes of {cores} cores (node_cores) and {mbit} Mbit/s (node_mbit) cannot keep up with {traders} \
                 traders, {makers} makers and {peak} orders in slots of {slot_ms} ms. Raise terms.slot_ms to {needed_ms}, or {smaller}"
            );
        }
        Ok(shape)
    }
}

impl Opening {
    fn account(&self, keys: AccountKeys, listing: &Listing) -> Result<(AccountKeys, Balances)> {
        let mut balances = Balances::default();
        for (name, amount) in &self.balances {
            let read = listing.read_holding(name).and_then(|it| Ok((it, listing.read_amount(it, amount)?)));
            let (holding, amount) = read.with_context(|| format!("in the balances of {}", self.keys.display()))?;
            balances.set(holding, amount);
        }
        Ok((keys, balances))
    }
}

/// A table of the description, whose keys are symbols.
fn by_asset<T>(name: &str, table: BTreeMap<String, T>, symbols: &[String]) -> Result<BTreeMap<Asset, T>> {
    let entry = |(symbol, value): (String, T)| {
        let asset = symbols.iter().position(|listed| *listed == symbol);
        Ok((Asset(asset.with_context(|| format!("{name}: {symbol} is not one of the symbols"))? as u8), value))
    };
    table.into_iter().map(entry).collect()
}

fn each<T, U>(items: &[T], read: impl Fn(&T) -> Result<U>) -> Result<Vec<U>> {
    items.iter().map(read).collect()
}

/// The usual terms for the chosen length of slot, with the rest of the choices over them.
fn terms(chosen: toml::Table, traders: u32) -> Result<Terms> {
    let number = |name| chosen.get(name).cloned().map(toml::Value::try_into::<u32>).transpose();
    let usual = Terms::new(number("slot_ms")?.unwrap_or(1000));
    let stock_slots = number("stock_slots")?.unwrap_or(usual.stock_slots);
    // A venue may open with no accounts, and admit them all later.
    let floor_traders = Terms::usual_floor(traders).max(usual.floor_traders);
    let mut terms = toml::Table::try_from(Terms { opening_stock_slots: stock_slots, floor_traders, ..usual })?;
    terms.extend(chosen);
    let terms: Terms = terms.try_into()?;
    ensure!(terms.reference_life_slots >= 3, "reference_life_slots: at least 3, as a fresh price is two slots old");
    Ok(terms)
}

/// Checks that all that the venue must send fits in its messages, and gives its proofs' parameters. A successor keeps
/// those of its `predecessor`, which come after that venue's room for traders.
fn check_sizes(matching: &Matching, predecessor: Option<(u32, Params)>) -> Result<Params> {
    let circuit = matching.circuit();
    check_longest_file(circuit.state_len().max(circuit.cost().tape_words).max(circuit.cost().run_words))?;
    ensure!(
        qm_mpc::rounds_fit(&circuit),
        "capacity: nodes would have to open too many words at once. Make room for fewer traders or makers, or lower \
         the peak"
    );
    let proof = predecessor.map_or_else(|| Params::secure(&circuit), |(_, proof)| proof);
    // A successor must have room for all of its predecessor's traders, however many those are.
    if predecessor.is_none_or(|(traders, _)| matching.shape().traders > traders) {
        check_false_proof(matching, proof)?;
    }
    Ok(proof)
}

fn check_relays(listed: usize, traders: u32) -> Result<()> {
    let least = least_relays(traders);
    ensure!(listed >= 2, "relays: list at least {least}");
    ensure!(
        listed >= least,
        "relays: {listed} cannot carry {traders} traders, who each link to two. List at least {least}, each from its own \
         `quillmark keygen relay`, or lower capacity.traders to {}",
        listed as u32 * TRADERS_A_RELAY
    );
    Ok(())
}

/// A node that lacks the balances, a tape or a run's words fetches them in one message.
fn check_longest_file(words: usize) -> Result<()> {
    let (needed, most) = ((words * size_of::<Word>()).div_ceil(1 << 20), (LONGEST_MESSAGE_BYTES >> 20) - 1);
    ensure!(
        needed <= most,
        "capacity: nodes would have to send each other files of {needed} MB, and cannot send more than {most}. Make \
         room for fewer traders or makers, or lower the peak"
    );
    Ok(())
}

/// A false proof convicts its signers only if validators take it, along with its slot's packets, outcomes and seating.
fn check_false_proof(matching: &Matching, params: Params) -> Result<()> {
    /// A party's fingerprint and its place in the seating.
    const PARTY_WORDS: usize = 5;
    /// A proof's paths, messages and response.
    const REST_BYTES: usize = 2 << 20;
    let circuit = matching.circuit();
    let words = circuit.input_len() + circuit.cost().published_words + PARTY_WORDS * circuit.parties;
    // A slot's proof shows three nodes' columns of masks and pads, and one copy of those of words. Both include the parent's.
    let (cost, queries) = (circuit.cost(), usize::from(params.queries));
    let secret = cost.committed_words + circuit.input_len() + circuit.state_len();
    let width = 2usize.saturating_pow(params.log_row.into()).saturating_sub(queries * params.openings()).max(1);
    let rows = (3 * secret + cost.run_words + circuit.state_len()).div_ceil(width);
    let needed = (words + queries * rows) * size_of::<Word>() + REST_BYTES;
    ensure!(
        needed <= FalseProof::MAX_BYTES,
        "capacity: a false proof could be {} MB long, and validators take none over {}. Make room for fewer traders or \
         makers, or lower the peak",
        needed.div_ceil(1 << 20),
        FalseProof::MAX_BYTES >> 20
    );
    Ok(())
}

fn check_ports(genesis: &Genesis) -> Result<()> {
    let servers = genesis.nodes.iter().map(|node| &node.endpoint).chain(&genesis.validators).chain(&genesis.relays);
    let mut addresses = Vec::from_iter(servers.map(|it| it.address.clone()));
    for validator in &genesis.validators {
        let (host, port) = qm_validator_process::callable_address(&validator.address)?;
        addresses.push(format!("{host}:{port}"));
    }
    let mut taken = BTreeSet::new();
    match addresses.iter().find(|&address| !taken.insert(address)) {
        Some(twice) => bail!("two servers would listen on {twice}: a validator uses the port after its own too"),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peak_that_nodes_cannot_keep_up_with_is_turned_down_and_one_that_would_work_is_named() {
        let (limits, ladder) = (Limits::default(), Ladder::usual(32));
        let shape = |traders, peak, slot_ms| {
            Capacity { traders, makers: 120, peak, panel: None, assets: None, node_cores: None, node_mbit: None }
                .shape(&limits, &ladder, slot_ms, None)
        };
        let (complaint, slot_ms, peak) = (shape(40_000, 4_096, 1000).unwrap_err().to_string(), 3_350, 692);
        let advice = format!("Raise terms.slot_ms to {slot_ms}, or lower capacity.peak to {peak}");
        assert!(complaint.ends_with(&advice), "{complaint}");
        assert_eq!(shape(40_000, 4_096, slot_ms).unwrap().admits, 4_096);
        assert_eq!(shape(40_000, peak, 1000).unwrap().admits, peak);
        assert!(shape(40_000, 4_096, slot_ms - 1).is_err() && shape(40_000, peak + 1, 1000).is_err());
        assert!(shape(40_000, 500, 1000).is_ok(), "it has kept up with two nodes down");
        assert!(shape(40_000, 822, 1000).is_err(), "nothing that large has");
        assert!(shape(40_000, 1_500, 1500).is_ok() && shape(100_000, 500, 1500).is_ok());
        assert!(shape(100_000, 8, 100).unwrap_err().to_string().ends_with("fewer traders or makers"));
        assert_eq!(shape(8, 2_000, 250).unwrap().admits, 8, "nobody sends two orders");
    }

    #[test]
    fn larger_nodes_are_allowed_shorter_slots_and_smaller_ones_are_not() {
        let shape = |(cores, mbit), slot_ms| {
            let capacity = Capacity {
                traders: 40_000,
                makers: 120,
                peak: 500,
                panel: None,
                assets: None,
                node_cores: Some(cores),
                node_mbit: Some(mbit),
            };
            capacity.shape(&Limits::default(), &Ladder::usual(32), slot_ms, None).map_err(|error| error.to_string())
        };
        assert!(shape((16, 5000), 500).is_ok() && shape((8, 2500), 1000).is_ok());
        assert!(shape((8, 5000), 500).is_err() && shape((4, 2500), 1000).unwrap_err().contains("nodes of 4 cores"));
        assert!(shape((32, 2500), 500).is_err() && shape((8, 1000), 1000).unwrap_err().contains("1000 Mbit/s"));
        assert_eq!(shape((0, 2500), 1000).unwrap_err(), "capacity.node_cores: from 2 to 32");
    }

    #[test]
    fn a_successor_may_keep_its_predecessors_size_and_slots_but_not_ask_more() {
        let (limits, ladder) = (Limits::default(), Ladder::usual(32));
        let before =
            Workload { shape: Shape::for_peak(160_000, 120, 32, 822).unwrap(), assets: 32, panel: None, slot_ms: 1000 };
        let is_allowed = |(traders, peak, slot_ms), before| {
            Capacity { traders, makers: 120, peak, panel: None, assets: None, node_cores: None, node_mbit: None }
                .shape(&limits, &ladder, slot_ms, before)
                .is_ok()
        };
        assert!(is_allowed((160_000, 822, 1000), Some(before)) && !is_allowed((160_000, 822, 1000), None));
        for more in [(160_001, 822, 1000), (160_000, 823, 1000), (160_000, 822, 999)] {
            assert!(!is_allowed(more, Some(before)), "{more:?}");
        }
    }

    /// Whether a capacity is turned down with these words. No card is there, so one that will do is turned down for that.
    fn is_turned_down(capacity: Capacity, words: &str) -> bool {
        refusal_with(least_relays(capacity.traders), capacity).contains(words)
    }

    fn refusal_with(relays: usize, capacity: Capacity) -> String {
        let mut description: Description = toml::from_str(include_str!("../../../../deploy/venue.toml")).unwrap();
        description.symbols = Vec::from_iter((0..32).map(|asset| format!("A{asset}")));
        (description.capacity, description.ladder) = (capacity, LadderTable::default());
        description.terms.insert("slot_ms".into(), 10_000.into());
        description.relays.resize(relays, "relay.json".into());
        format!("{:#}", description.genesis(Path::new("/nowhere")).err().unwrap())
    }

    #[test]
    fn too_few_relays_are_turned_down_and_both_cures_are_named() {
        let refusal = |relays, traders| {
            refusal_with(
                relays,
                Capacity { traders, makers: 2, peak: 8, panel: None, assets: None, node_cores: None, node_mbit: None },
            )
        };
        let complaint = refusal(2, 40_000);
        assert!(complaint.contains("List at least 5") && complaint.ends_with("traders to 16384"), "{complaint}");
        assert!(refusal(2, 16_385).starts_with("relays") && refusal(4, 40_000).starts_with("relays"));
        assert!(refusal(2, 16_384).contains("/nowhere") && refusal(5, 40_000).contains("/nowhere"));
    }

    #[test]
    fn a_symbol_that_nothing_could_name_and_a_life_that_no_reference_could_meet_are_turned_down() {
        let refusal = |symbol: &str, life: u32| {
            let mut description: Description = toml::from_str(include_str!("../../../../deploy/venue.toml")).unwrap();
            description.symbols.push(symbol.into());
            description.terms.insert("reference_life_slots".into(), life.into());
            format!("{:#}", description.genesis(Path::new("/nowhere")).err().unwrap())
        };
        for symbol in ["A;B", "A\"", "#A", "-A", ".", ".."] {
            assert!(refusal(symbol, 3).starts_with("symbols"), "{symbol}");
        }
        assert!(refusal("BRK.B-1", 2).contains("reference_life_slots") && refusal("BRK.B-1", 3).contains("/nowhere"));
    }

    fn market(traders: u32, makers: u16, peak: u32) -> Matching {
        Matching::new(Shape::for_peak(traders, makers, 32, peak).unwrap(), Limits::default(), Ladder::usual(32))
            .unwrap()
    }

    #[test]
    fn a_venue_whose_false_proofs_nobody_could_bring_is_turned_down() {
        let capacity = |traders, peak| Capacity {
            traders,
            makers: 120,
            peak,
            panel: None,
            assets: None,
            node_cores: None,
            node_mbit: None,
        };
        assert!(is_turned_down(capacity(280_000, 500), "a false proof"));
        assert!(
            is_turned_down(capacity(200_000, 500), "/nowhere") && is_turned_down(capacity(40_000, 4_096), "/nowhere")
        );
    }

    /// Format 1's `genesis` allowed this room, and its balances must not be stranded. See journal/what-a-word-costs.md.
    #[test]
    #[should_panic(expected = "a false proof could be")]
    fn a_successor_that_keeps_room_for_280_000_traders_can_be_brought_a_false_proof() {
        let matching = market(280_000, 120, 500);
        let proof = check_sizes(&matching, Some((280_000, Params::secure(&matching.circuit())))).ok();
        check_false_proof(&matching, proof.expect("it must be let through")).unwrap();
    }

    #[test]
    fn the_short_rows_that_a_small_predecessor_leaves_allow_fewer_traders() {
        let matching = market(100_000, 120, 500);
        let fits = |log_row| {
            let proof = Params { log_row, log_blowup: 2, log_tile: 10, queries: 148, openings: 9 };
            check_sizes(&matching, Some((8, proof)))
        };
        assert!(fits(15).is_ok() && fits(12).unwrap_err().to_string().contains("a false proof"));
    }

    #[test]
    fn a_venue_whose_tapes_no_crew_could_make_is_turned_down() {
        let capacity = |traders| Capacity {
            traders,
            makers: 120,
            peak: 500,
            panel: None,
            assets: None,
            node_cores: None,
            node_mbit: None,
        };
        assert!(is_turned_down(capacity(450_000), "too many words at once"));
        assert!(is_turned_down(capacity(400_000), "a false proof"));
    }

    #[test]
    fn a_venue_whose_tapes_no_node_could_fetch_is_turned_down() {
        let is_too_large = |traders, makers, peak| {
            is_turned_down(
                Capacity { traders, makers, peak, panel: None, assets: None, node_cores: None, node_mbit: None },
                "cannot send more than 255",
            )
        };
        assert!(is_too_large(320_000, 1_000, 1_556) && is_too_large(800_000, 120, 500));
        for (traders, makers, peak) in [(40_000, 120, 1_556), (160_000, 480, 500)] {
            check_sizes(&market(traders, makers, peak), None).unwrap();
        }
        assert!(check_longest_file(255 << 18).is_ok() && check_longest_file((255 << 18) + 1).is_err());
    }
}
