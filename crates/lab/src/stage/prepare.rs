//! Writes the genesis file, and every process's folder.

use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use qm_admin::audit::issue_auditor_key;
use qm_home::folder::{Config, Folder, read_text};
use qm_market::{MakerId, Slot, TraderId};
use qm_matching::{Matching, Shape};
use qm_primitives::encode;
use qm_proof::Params;
use qm_protocol::{Blueprint, Keyring, Secrets, Terms, least_relays};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::curtain::Company;
use super::decrees::Decrees;
use super::faults::stock_needed;
use super::layout::Machine;
use super::part::sync_tree;
use super::{Cue, Fault, Layout, Member, Role, Workload};

/// The custodian's folder, on the price source's machine. That process runs its auditor too.
pub(super) const CUSTODIAN: &str = "custodian";

/// All seven nodes may share one disk here, so they keep far less than the usual hour.
const PROOF_MINUTES: u32 = 3;
const BLOCK_MINUTES: u32 = 12;
/// For how long the archive of a trial keeps proofs.
const TRIAL_PROOF_MS: u32 = 10 * 60_000;

/// The choices that a workload leaves open.
#[derive(Clone, Debug, clap::Args)]
pub struct Staging {
    /// The length of a slot, in milliseconds
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(20..))]
    pub slot_ms: u32,
    /// Size the lanes for this many orders a slot [default: the busiest slot's]
    #[arg(long)]
    pub peak: Option<u32>,
    /// Tapes and sheets to make before slot 0, and to keep [default: what the faults will need]
    #[arg(long)]
    pub stock: Option<u32>,
    // Shows what filling the reserve costs the wait, as in a real venue's first hours. Off by default, as the seven nodes may
    // share one disk. Turn it on where each has its own. See journal/a-deep-reserve.md.
    /// Fill and ration a deep reserve, as a description's `deep_reserve` does. It takes up to 600 GB a node
    #[arg(long)]
    pub deep_reserve: bool,
    /// Make new keys whenever an epoch has served this many slots [default: a day's]
    #[arg(long, value_name = "SLOTS")]
    pub rotation: Option<u32>,
    /// How far into its first slot a fault begins, in percent. The default catches the slot before in mid-run
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(0..100))]
    pub fault_phase: u32,
    /// The size of each process's thread pools [default: a share of its machine's cores]
    #[arg(long)]
    pub threads: Option<usize>,
    /// The bound on each node's memory [default: a share of its machine's]
    #[arg(long)]
    pub memory_gb: Option<u32>,
    // Gains no speed. Only such a run shows what relays cost when traders share no link: with 10,000 links a relay, 7%
    // of one machine's orders were missed, and with 4,000, 14 of 900,000 orders. Off by default, as shared links take
    // far fewer relays and machines. Turn it on to size relays, and plan on 1,000 links a core (docs/performance.md).
    // See journal/own-connections.md and journal/fan-out.md.
    /// Give each simulated trader a client and connections of its own
    #[arg(long)]
    pub own_connections: bool,
    /// The relays that are added or retired.
    #[command(flatten)]
    pub decrees: Decrees,
    // Lets `demo`, which turns it on, compare an order's slot with idle ones. Off by default, as a recorded run counts
    // anyway. Turn it on to read the counts of a run that is not recorded. journal/operating.md has the demonstration.
    /// Has each process write down its traffic, even if the run is not recorded.
    #[arg(skip)]
    pub count_traffic: bool,
    /// The card of the archive that servers are to watch, if the venue has one.
    #[arg(skip)]
    pub archive: Option<PathBuf>,
    /// What holds the venue's tokens, if not its custodian.
    #[arg(skip)]
    pub vault: Option<qm_protocol::Vault>,
}

impl Staging {
    /// The defaults, with slots of this length.
    pub fn with_slots_of(slot_ms: u32) -> Self {
        Self {
            slot_ms,
            peak: None,
            stock: None,
            deep_reserve: false,
            rotation: None,
            fault_phase: 10,
            threads: None,
            memory_gb: None,
            own_connections: false,
            decrees: Decrees::default(),
            count_traffic: false,
            archive: None,
            vault: None,
        }
    }
}

/// `plan.json`: what one machine is to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// The processes that it runs.
    pub members: Vec<Member>,
    /// How many slots are run and recorded. Without this, the workload is played over and over, and nothing is kept.
    pub slots: Option<u64>,
    /// The orders a slot that the lanes are sized for.
    pub peak: u32,
    /// Every machine's faults, as they also say which evidence to wait for.
    pub faults: Vec<Fault>,
    /// The slots in which this machine posts the decrees in its folder.
    #[serde(default)]
    pub decrees: Vec<Slot>,
    /// See [`Staging::fault_phase`].
    pub fault_phase: u32,
    /// See [`Staging::own_connections`].
    pub own_connections: bool,
    /// See [`Staging::count_traffic`].
    pub count_traffic: bool,
    /// The other machines, if there are any.
    pub company: Option<Company>,
}

impl Plan {
    /// Reads the plan in a machine's folder.
    pub fn read(machine: &Path) -> Result<Self> {
        serde_json::from_str(&read_text(&machine.join("plan.json"))?).context("plan.json")
    }

    /// Puts the plan in a machine's folder.
    pub fn write(&self, machine: &Path) -> Result<()> {
        Ok(fs::write(machine.join("plan.json"), serde_json::to_string_pretty(self)?)?)
    }
}

/// One client process's share of the workload.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Script {
    /// The number of the first account in its key file. The rest follow in order.
    pub first_account: u32,
    /// One for each slot.
    pub cues: Vec<Cue>,
}

impl Script {
    pub fn read(folder: &Folder) -> Result<Self> {
        Ok(borsh::from_slice(&fs::read(folder.0.join("script"))?)?)
    }
}

/// Returns the machines' folders, in the layout's order. The same arguments give the same files, so each machine can
/// prepare its own. The run ends with the workload if the layout has a recorder, and otherwise goes on.
pub fn prepare(
    workload: &Workload,
    layout: &Layout,
    staging: &Staging,
    keyring: &Keyring,
    into: &Path,
) -> Result<Vec<PathBuf>> {
    for Fault { target, .. } in &workload.faults {
        ensure!(layout.machine_of(*target).is_some(), "faults.csv names {target}, which the venue does not have");
    }
    let peak = staging.peak.unwrap_or(workload.peak());
    let venue = qm_selftest::record(blueprint(workload, layout, staging, peak)?.found(keyring))?;
    let genesis = venue.genesis.to_json();
    let write_machine = |machine: &Machine| {
        let folder = into.join(&machine.name);
        ensure!(!folder.exists(), "{} is left from another run: remove it, or choose another folder", folder.display());
        fs::create_dir_all(&folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let has_prices = machine.members.iter().any(|member| member.role == Role::Prices);
        let plan = Plan {
            decrees: if has_prices { staging.decrees.sign(&venue, layout, keyring, &folder)? } else { Vec::new() },
            members: machine.members.clone(),
            slots: (layout.count(Role::Recorder) > 0).then_some(workload.cues.len() as u64),
            peak,
            faults: workload.faults.clone(),
            fault_phase: staging.fault_phase,
            own_connections: staging.own_connections,
            count_traffic: staging.count_traffic,
            company: layout.company(machine),
        };
        plan.write(&folder)?;
        fs::write(folder.join("genesis.json"), &genesis)?;
        for &member in &machine.members {
            let is_added = member.role == Role::Relay && member.index >= venue.genesis.relays.len();
            let config = Config {
                genesis: "../genesis.json".into(),
                listen: is_added.then(|| layout.addresses(Role::Relay).swap_remove(member.index)),
                monitor: machine.port(member).map(|port| format!("127.0.0.1:{}", port + 2)),
                threads: staging.threads,
                memory_gb: staging.memory_gb.filter(|_| member.role == Role::Node),
                archives: staging.archive.iter().cloned().collect(),
                no_archive: staging.archive.is_none() && matches!(member.role, Role::Node | Role::Validator),
                keep_minutes: match member.role {
                    Role::Node => Some(PROOF_MINUTES),
                    Role::Validator => Some(BLOCK_MINUTES),
                    _ => None,
                },
                ..Config::default()
            };
            write_member(workload, layout, keyring, member, &config, &folder)?;
        }
        if has_prices {
            let archives = staging.archive.iter().cloned().collect();
            let config = Config { genesis: "../genesis.json".into(), archives, ..Config::default() };
            issue_auditor_key(&Folder::create(folder.join(CUSTODIAN), &config, &[keyring.custodian()])?)?;
        }
        if plan.company.is_some() {
            sync_tree(&folder)?;
            File::open(into)?.sync_all()?;
        }
        Ok(folder)
    };
    layout.machines.iter().map(write_machine).collect()
}

fn blueprint(workload: &Workload, layout: &Layout, staging: &Staging, peak: u32) -> Result<Blueprint> {
    let mut terms = Terms::new(staging.slot_ms);
    let stock = staging.stock.unwrap_or_else(|| stock_needed(&workload.faults, workload.cues.len() as u64, &terms));
    let (traders, makers) = (workload.traders.len() as u32, workload.makers.len() as u16);
    let (mut relays, least) = (layout.addresses(Role::Relay), least_relays(traders));
    relays.truncate(staging.decrees.founding_relays(layout));
    ensure!(
        relays.len() >= least,
        "{traders} traders need at least {least} relays from the start, and not {}",
        relays.len()
    );
    if staging.archive.is_some() {
        terms.keep_proofs_slots = TRIAL_PROOF_MS.div_ceil(staging.slot_ms);
    }
    let limits = &workload.limits;
    let shape = Shape::for_limits(traders, makers, limits, peak)?;
    let circuit = Matching::new(shape, limits.clone(), workload.ladder.clone())?.circuit();
    let mut blueprint = Blueprint {
        pacing: Default::default(),
        limits: limits.clone(),
        panels: workload.panels.clone(),
        ladder: workload.ladder.clone(),
        shape,
        proof: Params::secure(&circuit),
        terms: Terms {
            opening_stock_slots: stock,
            stock_slots: stock,
            rotation_slots: staging.rotation.unwrap_or(terms.rotation_slots),
            floor_traders: Terms::usual_floor(traders),
            // A replay keeps the proofs of its last ten results, and an auditor excuses no more than this allows.
            keep_proofs_slots: if layout.count(Role::Recorder) > 0 { 10 } else { terms.keep_proofs_slots },
            ..terms
        },
        auditors: 1,
        vault: staging.vault.clone(),
        nodes: layout.addresses(Role::Node).try_into().ok().context("a venue has seven nodes")?,
        validators: layout.addresses(Role::Validator),
        relays,
        traders: workload.traders.clone(),
        makers: workload.makers.clone(),
    };
    if staging.deep_reserve {
        qm_protocol::deepen(&mut blueprint.terms, &mut blueprint.pacing, circuit.cost().tape_words);
    }
    Ok(blueprint)
}

fn write_member(
    workload: &Workload,
    layout: &Layout,
    keyring: &Keyring,
    member: Member,
    config: &Config,
    machine: &Path,
) -> Result<()> {
    let share = |accounts: usize| -> Range<usize> {
        let processes = layout.count(member.role);
        accounts * member.index / processes..accounts * (member.index + 1) / processes
    };
    let script = |first: usize, cut: &dyn Fn(&Cue) -> Cue| {
        Some(Script { first_account: first as u32, cues: workload.cues.iter().map(cut).collect() })
    };
    let (secrets, script): (Vec<Secrets>, _) = match member.role {
        Role::Validator => (vec![keyring.validator(member.index)], None),
        Role::Node => (vec![keyring.node(member.index)], None),
        Role::Relay => (vec![keyring.relay(member.index)], None),
        Role::Recorder => (Vec::new(), None),
        Role::Traders => {
            let mine = share(workload.traders.len() - workload.own_traders as usize);
            let ids = TraderId(mine.start as u32)..TraderId(mine.end as u32);
            let orders = |cue: &Cue| cue.orders.range(ids.clone()).map(|(&id, &order)| (id, order)).collect();
            let script = script(mine.start, &|cue| Cue { orders: orders(cue), ..Cue::default() });
            (mine.into_par_iter().map(|id| keyring.trader(id)).collect(), script)
        }
        Role::Makers => {
            let mine = share(workload.makers.len() - usize::from(workload.own_makers));
            let ids = MakerId(mine.start as u16)..MakerId(mine.end as u16);
            let rules = |cue: &Cue| cue.rules.range(ids.clone()).map(|(&id, rules)| (id, rules.clone())).collect();
            let script = script(mine.start, &|cue| Cue { rules: rules(cue), ..Cue::default() });
            (mine.map(|id| keyring.maker(id)).collect(), script)
        }
        Role::Prices => (
            vec![keyring.price_source()],
            script(0, &|cue| Cue { references: cue.references.clone(), ..Cue::default() }),
        ),
    };
    let folder = Folder::create(machine.join(member.to_string()), config, &secrets)?;
    if matches!(member.role, Role::Validator) {
        folder.allow_founding()?;
    }
    Ok(script.map_or(Ok(()), |script| fs::write(folder.0.join("script"), encode(&script)))?)
}
