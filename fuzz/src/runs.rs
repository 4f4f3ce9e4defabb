//! Simulated runs, as a source of real objects.

use std::collections::BTreeMap;
use std::mem::discriminant;

use qm_primitives::{NodeId, NodeSet, encode};
use qm_protocol::{FinalBlock, LedgerMessage, Message, Transaction};
use qm_sim::adversary::Misbehaviour::{self, *};
use qm_sim::{Harm, Heard, Leftovers, Plan, Playback, Role};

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

/// Every message that anybody got.
pub fn messages(run: &Playback) -> impl Iterator<Item = &Message> {
    run.heard
        .values()
        .flatten()
        .filter_map(|(_, heard)| if let Heard::Message(_, it) = heard { Some(it) } else { None })
}

/// The chain, from its first block.
pub fn blocks(run: &Playback) -> Vec<FinalBlock> {
    let blocks = messages(run).filter_map(|message| match message {
        Message::Ledger(LedgerMessage::Block(block)) => Some((block.certificate.header.height, block)),
        _ => None,
    });
    BTreeMap::from_iter(blocks).into_values().cloned().collect()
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
        Message::ToRelay(_) | Message::ToClient(_) | Message::Ledger(_) => format!("{:?}", &encode(message)[..2]),
        _ => format!("plain {:?}", discriminant(message)),
    }
}
