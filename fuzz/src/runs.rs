//! Simulated runs, as a source of real objects.

use std::collections::BTreeMap;
use std::mem::discriminant;

use qm_primitives::{NodeId, NodeSet, encode};
use qm_protocol::{Abridged, FinalBlock, LedgerMessage, Message, Transaction};
use qm_sim::adversary::Misbehaviour::{self, *};
use qm_sim::{Harm, Heard, Leftovers, Plan, Playback, Role};
use qm_validator::Request;

/// The only nodes that misbehave in these runs.
pub fn corrupt() -> NodeSet {
    [1, 2].into_iter().filter_map(NodeId::new).collect()
}

fn misbehaving(seed: u64, both: [Misbehaviour; 2]) -> Plan {
    let script = corrupt().iter().zip(both);
    script.fold(Plan::calm(seed, 4), |plan, (node, how)| plan.with(0..4000, [Role::Node(node)], Harm::Misbehave(how)))
}

/// Short, as processes are played through it for every input. A node loses its disk, and another lies on a tape.
pub fn short() -> Playback {
    let plan =
        Plan { stock_slots: 2, ..Plan::calm(1, 3) }.with(200..900, Role::nodes([1]), Harm::Kill(Leftovers::Nothing));
    Playback::record(&plan.with(0..2000, Role::nodes([2]), Harm::Misbehave(LieOnTape)))
}

/// Between them they have each offence, demands, joins and a new epoch.
pub fn eventful() -> Vec<Playback> {
    let silent = Plan { new_epoch: Some((1, NodeSet::EMPTY)), ..Plan::calm(5, 4) };
    let plans = [
        misbehaving(2, [Lie, LieOnTape]),
        misbehaving(3, [Equivocate, LieInProof]),
        misbehaving(4, [VoteTwice, Shirk]),
        silent.with(2000..18_000, Role::nodes([1]), Harm::Kill(Leftovers::Nothing)),
    ];
    plans.iter().map(Playback::record).collect()
}

/// Between them, a true accusation and a false one that each need a replay.
pub fn accusing() -> Vec<Playback> {
    let victim = NodeId::new(5).expect("there are seven seats");
    let plan = |how| Plan::calm(6, 8).with(0..8000, Role::nodes([1]), Harm::Misbehave(how));
    [LieOnTape, Accuse(victim)].map(|how| Playback::record(&plan(how))).into()
}

/// Every message that anybody got.
pub fn messages(run: &Playback) -> impl Iterator<Item = &Message> {
    run.heard
        .values()
        .flatten()
        .filter_map(|(_, heard)| if let Heard::Message(_, it) = heard { Some(it) } else { None })
}

/// The chain, from its first block. Followers are sent some abridged, so the bodies are those that validators were
/// given.
pub fn blocks(run: &Playback) -> Vec<FinalBlock> {
    let bodies = BTreeMap::from_iter(run.heard.values().flatten().filter_map(|(_, heard)| match heard {
        Heard::Request(Request::Final { height, block }) => Some((*height, block)),
        _ => None,
    }));
    let certificates = BTreeMap::from_iter(messages(run).filter_map(|message| match message {
        Message::Ledger(LedgerMessage::Block(it) | LedgerMessage::Abridged(Abridged(it, _))) => {
            Some((it.certificate.header.height, &it.certificate))
        }
        _ => None,
    }));
    let whole = |height| {
        Some(FinalBlock {
            certificate: certificates.get(&height).copied()?.clone(),
            block: bodies.get(&height).copied()?.clone(),
        })
    };
    let blocks = Vec::from_iter((1..).map_while(whole));
    assert_eq!(blocks.len(), certificates.len(), "the chain has a gap");
    blocks
}

pub fn kind_of_transaction(transaction: &Transaction) -> String {
    let detail = match transaction {
        Transaction::Notice(notice) => format!("{:?}", discriminant(&notice.body.says)),
        Transaction::Instruction { instruction, .. } => format!("{:?}", discriminant(&instruction.body.command)),
        Transaction::Evidence(_, evidence) => format!("{:?}", discriminant(evidence)),
        _ => String::new(),
    };
    format!("{:?} {detail}", discriminant(transaction))
}

pub fn kind_of_message(message: &Message) -> String {
    match message {
        Message::Ledger(LedgerMessage::Submit(transaction)) => kind_of_transaction(transaction),
        Message::Work(_, qm_mpc::Message::Part(_, part)) => format!("part {:?}", part.header.body.kind),
        Message::Work(_, work) => format!("work {:?}", discriminant(work)),
        Message::Body(_, body) => format!("body {:?}", discriminant(body)),
        Message::ToRelay(_) | Message::ToClient(_) | Message::Ledger(_) => format!("{:?}", &encode(message)[..2]),
        _ => format!("plain {:?}", discriminant(message)),
    }
}
