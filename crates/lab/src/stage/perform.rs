//! The inside of a staged process: an operator's own server or a crowd of clients, with its cable in its host's hands.

use std::io::stdin;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use qm_admin::audit::{AuditFolder, follow};
use qm_home::folder::Folder;
use qm_home::resources::{allow_many_sockets, set_threads};
use qm_market::Slot;
use qm_net::{Cable, Meter};
use qm_primitives::{NodeId, Time};
use qm_protocol::Peer;
use qm_selftest::Extent;
use qm_serve::server::Server;
use qm_sim::adversary::{Colluder, Misbehaviour, Scripted, Tactic};
use serde::{Deserialize, Serialize};

use super::prepare::CUSTODIAN;
use super::{Harm, Member, Part, Plan, Role, crowd, recorder};

/// What a host writes to a process's standard input, as a line of JSON.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wiring {
    pub is_unplugged: bool,
    /// The seats of the nodes that it cannot reach.
    pub split_from: Vec<usize>,
    pub lag_ms: u64,
}

impl Wiring {
    fn apply(self, cable: &Cable) {
        cable.set_plugged(!self.is_unplugged);
        cable.set_cut_from(self.split_from.into_iter().filter_map(NodeId::new).map(Peer::Node));
        cable.set_lag(Duration::from_millis(self.lag_ms));
    }
}

/// A process that is killed loses no more of its counts than this.
const SAVE_COUNTS_EVERY: Duration = Duration::from_millis(100);

/// Runs one process of the machine whose folder is given.
pub async fn perform(machine: &Path, member: Member) -> Result<()> {
    let (plan, part, folder) = (Plan::read(machine)?, Part::of(machine), Folder(machine.join(member.to_string())));
    let lags = plan.faults.iter().any(|fault| fault.target == member && matches!(fault.action, Harm::Lag(_)));
    let (cable, meter) = (if lags { Cable::with_delay_line() } else { Cable::default() }, Meter::default());
    obey_host(cable.clone())?;
    let server = |extent| {
        let mut server = Server::open(folder.clone(), extent)?;
        (server.settings.cable, server.settings.meter) = (cable.clone(), meter.clone());
        anyhow::Ok(server)
    };
    let play = async {
        allow_many_sockets();
        set_threads(folder.config()?.threads.unwrap_or_else(|| share_of_cores(&plan)));
        match member.role {
            Role::Validator => server(Extent::WithCircuit)?.run_validator().await,
            Role::Relay => server(Extent::Protocol)?.run_relay(|relay| relay).await,
            Role::Node => run_node(server(Extent::WithCircuit)?.among(nodes_here(&plan)), &plan, member).await,
            Role::Traders | Role::Makers => crowd::play(&folder, member, &plan, &part, &meter).await,
            Role::Prices => {
                let audit = AuditFolder::of_custodian(&Folder(machine.join(CUSTODIAN)));
                tokio::select! {
                    played = crowd::play(&folder, member, &plan, &part, &meter) => played,
                    failed = follow(folder.venue()?, Some(audit), Slot(0), None, None) => failed.context("the custodian's auditor"),
                }
            }
            Role::Recorder => recorder::record(folder.venue()?, &plan, &part, &meter).await,
        }
    };
    // A hundred machines' parts must be small enough to gather, and nothing reads traders' counts closely.
    let every = SAVE_COUNTS_EVERY * if plan.own_connections && member.role == Role::Traders { 10 } else { 1 };
    tokio::select! {
        played = play => played,
        failed = save_counts(&meter, &part, member, every), if plan.slots.is_some() || plan.count_traffic => failed,
    }
}

/// Seven nodes that each took every core would spend their time looking for work to steal.
fn share_of_cores(plan: &Plan) -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    (cores / nodes_here(plan).max(1)).max(1)
}

fn nodes_here(plan: &Plan) -> usize {
    plan.members.iter().filter(|member| member.role == Role::Node).count()
}

/// Also makes sure that this process ends with its host.
pub fn obey_host(cable: Cable) -> Result<()> {
    // The end of the pipe would do, but not for a process that is paused.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    std::thread::Builder::new().name("host".into()).spawn(move || {
        let wirings = stdin().lines().map_while(|line| serde_json::from_str::<Wiring>(&line.ok()?).ok());
        wirings.for_each(|wiring| wiring.apply(&cable));
        qm_home::service::end();
        std::process::exit(1)
    })?;
    Ok(())
}

async fn run_node(server: Server, plan: &Plan, member: Member) -> Result<()> {
    let misbehaviour = |harm| match harm {
        Harm::Lie => Some(Misbehaviour::Lie),
        Harm::LieTape => Some(Misbehaviour::LieOnTape),
        Harm::Equivocate => Some(Misbehaviour::Equivocate),
        Harm::Withhold => Some(Misbehaviour::Withhold),
        Harm::Drag(ms) => Some(Misbehaviour::Drag(Tactic::Always, ms)),
        Harm::Kill | Harm::Wipe | Harm::Pause | Harm::Partition | Harm::Lag(_) | Harm::Split(_) => None,
    };
    let own = plan.faults.iter().filter(|fault| fault.target == member);
    let script: Vec<_> = own.filter_map(|fault| Some((fault.span(), misbehaviour(fault.action)?))).collect();
    if script.is_empty() {
        return server.run_node(|node| node).await;
    }
    let (identity, venue) = (server.settings.identity.clone(), server.settings.venue);
    server.run_node(|node| Scripted::new(node, identity, venue, script)).await
}

/// Runs one of seven nodes that mint cash together.
pub async fn collude(folder: Folder) -> Result<()> {
    Server::open(folder, Extent::WithCircuit)?.tampered(Colluder::program).run_node(Colluder::new).await
}

/// Runs a node that sends wrong shares in every run.
pub async fn lie(folder: Folder) -> Result<()> {
    let server = Server::open(folder, Extent::WithCircuit)?;
    let (identity, venue) = (server.settings.identity.clone(), server.settings.venue);
    server
        .run_node(|node| {
            Scripted::new(node, identity, venue, vec![(Slot(0)..Slot(u32::MAX.into()), Misbehaviour::Lie)])
        })
        .await
}

async fn save_counts(meter: &Meter, part: &Part, member: Member, every: Duration) -> Result<()> {
    ["traffic", "sent", "trace"].into_iter().try_for_each(|table| part.retain(table, member, |_| true))?;
    let (mut traffic, mut sent) = (part.writer("traffic", member)?, part.writer("sent", member)?);
    let (mut trace, mut saved_bytes, mut untraced) = (part.writer("trace", member)?, 0, Slot(0));
    loop {
        tokio::time::sleep(every).await;
        for (slot, it) in meter.take_traffic() {
            traffic.serialize((slot, it.messages_in, it.bytes_in, it.messages_out, it.bytes_out))?;
        }
        let before = std::mem::replace(&mut saved_bytes, meter.sent_bytes());
        sent.serialize((Time::now().0, saved_bytes - before))?;
        for (slot, step, ms) in meter.traces.since(untraced) {
            trace.serialize((slot, step.to_string(), ms))?;
            untraced = slot.next();
        }
        trace.flush()?;
        traffic.flush()?;
        sent.flush()?;
    }
}
