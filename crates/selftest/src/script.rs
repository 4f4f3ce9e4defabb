//! The run of the ledger that a founder records: a small venue to which everything happens once.
//!
//! The script expects nothing of the ledger. It takes a fixed number of steps, and what is rejected is part of the
//! answer too. So a change of rules changes the answers, and cannot keep a venue from being founded. The test below
//! says whether the run still reaches what it is meant to.

use std::sync::Arc;
use std::time::Duration;

use qm_ledger::testing::{Stage, node, nodes};
use qm_market::{Account, Asset, Direction, Holding, MakerId, Price, Slot, TraderId, Transfer};
use qm_mpc::{Crew, Demand, Header, JobId, Kind, Pair, VoidTape, WrongShare, WrongTape, hash_chunks};
use qm_primitives::{Digest, NodeSet, Signed, Word};
use qm_protocol::*;

use crate::ledger::LedgerRun;

const FIRST: Epoch = Epoch(0);

pub(crate) fn act() -> LedgerRun {
    let stage = staged();
    let blocks = stage.blocks.iter().map(|block| Block::clone(&block.block)).collect();
    LedgerRun { genesis: stage.venue.genesis.clone(), blocks }
}

fn staged() -> Stage {
    let mut stage = Stage::new(|blueprint| {
        let terms = &mut blueprint.terms;
        (terms.opening_stock_slots, terms.stock_slots) = (4, 4);
        (terms.tolerance_slots, terms.reference_life_slots) = (1, 4);
        (terms.floor_notice_slots, terms.rekey_notice_slots) = (2, 16);
        // A stage begins at 00:16:40 on a Thursday.
        let (zone, hours) = ("UTC0".into(), vec!["Thu 00:00-00:20".into()]);
        blueprint.pacing.calendar = Some(Calendar { zone, hours, holidays: vec![], closed_every_ms: 3000 });
    });
    stage.step();
    deal_falsely(&mut stage);
    let mut stage = stage.open();
    trade(&mut stage);
    fail(&mut stage);
    intervene(&mut stage);
    stage.slots(5);
    lie(&mut stage);
    rotate(&mut stage);
    stage.block(vec![stage.enrolment(node(4))]);
    // Every process was down until after hours, and three nodes are back before the rest.
    (stage.now, stage.up) = (stage.now + Duration::from_mins(4), nodes(0..3));
    stage.step();
    stage.slots(4);
    take_over(&mut stage);
    stage.up = NodeSet::ALL;
    stage.slots(3);
    halt(&mut stage);
    stage
}

/// A dealer cheats one holder, who complains.
fn deal_falsely(stage: &mut Stage) -> Option<()> {
    let (pair, ceremony) = (Pair::of(node(5), node(6))?, &stage.ledger.latest_epoch().ceremony);
    let place = ceremony.place(stage.ledger.scope(FIRST), pair)?;
    let (victim, mut keys) = ((pair.holders() - place.dealer.into()).iter().next()?, ceremony.exchange);
    keys[victim.index()] = Some(stage.keyring.node(9).exchange.public());
    let dealing = stage.deal(pair, &keys);
    let complaint = dealing.open(&place, victim, &Stage::epoch_key(FIRST, victim)).ok()?.err()?;
    let deal = stage.says(FIRST, place.dealer, Says::Deal(pair, dealing));
    stage.block(vec![deal, stage.says(FIRST, victim, Says::Complain(pair, complaint))]);
    Some(())
}

/// Prices, a new account and transfers, each also in a form that is refused.
fn trade(stage: &mut Stage) {
    let (venue, keyring) = (stage.venue.id, stage.keyring.clone());
    let references = References::fresh(Slot(0), vec![(Asset(0), Price(400)), (Asset(1), Price(90))]);
    for signer in [keyring.maker(0), keyring.price_source()] {
        stage.block(vec![Transaction::References(signer.identity.sign(&venue, references.clone()))]);
    }
    for newcomer in [7, 6] {
        let admission = Command::Admit(Account::Trader(TraderId(newcomer)), keyring.trader(6).account_keys());
        stage.block(vec![stage.instruct(admission, &[])]);
    }

    let (trader, maker, lots) = (Account::Trader(TraderId(0)), Account::Maker(MakerId(1)), Holding::Lots(Asset(0)));
    let transfer = |stage: &mut Stage, account, holding, amount, direction, consenting: &[Secrets]| {
        let transfer = stage.named(Transfer { account, holding, amount, direction });
        stage.block(vec![stage.instruct(transfer, consenting)]);
    };
    transfer(stage, maker, lots, lots.bound(), Direction::Deposit, &[]);
    transfer(stage, maker, lots, 5, Direction::Deposit, &[]);
    transfer(stage, trader, Holding::Cash, 70, Direction::Withdrawal, &[]);
    transfer(stage, trader, Holding::Cash, 70, Direction::Withdrawal, &[keyring.trader(0)]);
    // This waits a slot behind the last. The deposit comes when that slot is booked, and waits for the one after.
    transfer(stage, trader, Holding::Cash, 2000, Direction::Withdrawal, &[keyring.trader(0)]);
    stage.slots(1);
    stage.block([stage.countersignatures(), stage.countersignatures()].concat());
    stage.covered = false;
    transfer(stage, trader, lots, 1, Direction::Deposit, &[]);
    stage.slots(1);
    // Too few traders send, with a transfer waiting and then with none.
    (stage.covered, stage.senders) = (true, 1);
    stage.slots(2);
    stage.senders = 6;
    for floor in [1, 3] {
        stage.block(vec![stage.instruct(Command::SetFloor(floor), &[])]);
    }
}

/// Nodes are late, restart, fall silent, spoil jobs and stall them.
fn fail(stage: &mut Stage) {
    let slot = stage.ledger.next_seal();
    stage.up = nodes(0..5);
    stage.slots(1);
    let late = Transaction::LateReceipt(stage.receipt(slot, node(5)).receipt);
    stage.block(vec![late, stage.away(node(6), 1)]);
    for (up, spoilers, slots) in [(0..7, 0..0, 2), (0..4, 0..1, 2), (0..6, 0..0, 5), (0..2, 0..0, 1), (0..7, 0..0, 2)] {
        (stage.up, stage.spoilers) = (nodes(up), nodes(spoilers));
        stage.slots(slots);
    }

    stage.hold = |job| matches!(job.task, Task::Run(_) | Task::MakeTape(_));
    stage.step();
    for job in Vec::from_iter(stage.ledger.jobs().map(|work| work.job.clone()).filter(stage.hold)) {
        let stalled = |seat| stage.says(FIRST, node(seat), Says::Failed(job.id, Failure::Stalled(nodes([6]))));
        stage.block((0..3).map(stalled).collect());
    }
    stage.hold = |_| false;
    stage.slots(2);

    // Two headers of a run that has succeeded are demanded, and one is given.
    let runs = stage.ledger.demandable().values().filter(|ended| matches!(ended.job.task, Task::Run(_)));
    for job in Vec::from_iter(runs.map(|ended| ended.job.id)) {
        let headers = Vec::from_iter((0..7).map(|seat| header(stage, job, seat, Kind::Shares, 7)));
        let demand = Demand { accused: nodes([5, 6]), headers: headers[..5].to_vec() };
        let answer = demand.owed().map(|owed| (5, Says::Answer(Call::Header(owed), Some(headers[5].clone()))));
        let notices = [(0, Says::Demand(demand))].into_iter().chain(answer);
        stage.block(notices.map(|(seat, says)| stage.says(FIRST, node(seat), says)).collect());
    }
}

/// Evidence that holds, and evidence that does not.
fn lie(stage: &mut Stage) {
    let receipt = stage.receipt(Slot(0), node(6)).receipt;
    let other = Receipt { root: Digest::default(), ..receipt.body.clone() };
    for second in [receipt.clone(), stage.operator(FIRST, node(6)).identity.sign(&stage.venue.id, other)] {
        stage.block(vec![Transaction::Evidence(FIRST, Evidence::TwoReceipts(Box::new([receipt.clone(), second])))]);
    }

    let keys = stage.ledger.epoch(FIRST).and_then(|record| record.keys.clone());
    let tape = keys.map(|keys| VoidTape { crew: Crew::whole(NodeSet::ALL), keys, seeds: Vec::new() });
    let accused = header(stage, JobId(1), 5, Kind::Products, 8);
    if let Some(wrong) = tape.map(|tape| WrongTape { accused, tape, announced: Vec::new() }) {
        let evidence = Evidence::Engine(Box::new(qm_mpc::Evidence::WrongTape(Box::new(wrong))));
        stage.block(vec![stage.says(FIRST, node(0), Says::Accuse(evidence.clone()))]);
        find(stage, Accusation::WrongTape { epoch: FIRST, by: node(0), evidence }, [true, false, false]);
    }

    for share in [7, 8] {
        let wrong = WrongShare {
            accused: header(stage, JobId(0), 5, Kind::Shares, share),
            witnesses: std::array::from_fn(|seat| header(stage, JobId(0), seat, Kind::Shares, 7)),
            chunk: 0,
            shares: std::array::from_fn(|_| vec![Word::new(7)].into()),
        };
        let evidence = Evidence::Engine(Box::new(qm_mpc::Evidence::WrongShare(Box::new(wrong))));
        stage.block(vec![Transaction::Evidence(FIRST, evidence)]);
    }
    contradict(stage);
    stage.slots(1);
}

/// The other ways in which a node's signature convicts it, each beside a case in which it does not.
fn contradict(stage: &mut Stage) -> Option<()> {
    let right = stage.ledger.slots().find_map(|record| record.result.as_ref())?.claim.clone();
    let sign = |seat, claim: &Claim| stage.operator(FIRST, node(seat)).identity.signature(&stage.venue.id, claim);
    let mut cases = Vec::new();
    for (share, other) in [(7, right.clone()), (8, Claim { state: Digest::default(), ..right.clone() })] {
        let headers = [7, share].map(|share| header(stage, JobId(0), 5, Kind::Shares, share));
        let claims = [&right, &other].map(|claim| (claim.clone(), sign(5, claim)));
        let witnesses = std::array::from_fn(|seat| (node(seat), sign(seat, &right)));
        let result = WrongResult { accused: (node(5), sign(5, &other)), wrong: other, witnesses, right: right.clone() };
        cases.extend([
            Evidence::Engine(Box::new(qm_mpc::Evidence::TwoHeaders(Box::new(headers)))),
            Evidence::TwoClaims(node(5), Box::new(claims)),
            Evidence::WrongResult(Box::new(result)),
        ]);
    }
    stage.block(cases.into_iter().map(|evidence| Transaction::Evidence(FIRST, evidence)).collect());
    Some(())
}

/// Three validators give these findings.
fn find(stage: &mut Stage, accusation: Accusation, findings: [bool; 3]) {
    let accusation = Arc::new(accusation);
    for (validator, holds) in (0..).zip(findings) {
        stage.block(vec![stage.finding(validator, &accusation, holds)]);
    }
}

/// A standby takes a seat, which cannot be taken back at once, and its operator owns to that.
fn take_over(stage: &mut Stage) {
    let (seat, machines) = (node(4), [20, 4].map(|index| stage.keyring.node(index)));
    stage.block(vec![stage.takeover(seat, 1, &machines[0]), stage.takeover(seat, 2, &machines[1])]);
    stage.block(Vec::from_iter([&machines[1], &stage.acknowledger(seat)].map(|by| stage.acknowledgement(seat, 1, by))));
}

/// A proof is false, and the venue ends.
fn halt(stage: &mut Stage) {
    if let Some(false_proof) = stage.false_proofs(stage.ledger.next_seal()).into_iter().next() {
        stage.slots(1);
        find(stage, Accusation::FalseProof(false_proof), [true, true, true]);
    }
    stage.block(vec![stage.instruct(Command::NewEpoch(Vec::new()), &[])]);
    stage.slots(2);
}

/// The two liars are replaced.
fn rotate(stage: &mut Stage) {
    let newcomers = [7, 8].map(|index| stage.keyring.node(index));
    let seats = Vec::from_iter((5..7).map(node).zip(newcomers.iter().map(|secrets| secrets.operator("new:1"))));
    for consenting in [&newcomers[..1], &newcomers] {
        stage.block(vec![stage.instruct(Command::NewEpoch(seats.clone()), consenting)]);
    }
    stage.slots(8);
}

/// Measures, of which one new key is vetoed and one is given some slots later, then an indication, the auditor's word, and decrees.
fn intervene(stage: &mut Stage) {
    let (keyring, trader) = (stage.keyring.clone(), |id| Account::Trader(TraderId(id)));
    let veto = Veto { account: trader(1), sequence: stage.ledger.next_instruction() };
    let rekey = |id| Measure::Rekey(trader(id), keyring.trader(10 + id as usize).account_keys());
    for measure in [rekey(1), rekey(2), Measure::HaltAsset(Asset(1)), Measure::Freeze(trader(3))] {
        stage.block(vec![stage.measure(measure)]);
    }
    stage.block(vec![stage.measure(Measure::DelistAsset(Asset(1)))]);
    stage.block(vec![Transaction::Veto(keyring.trader(1).identity.sign(&stage.venue.id, veto))]);
    let rungs = vec![qm_protocol::Indicated(1); stage.venue.genesis.limits.book_count()];
    let indication = qm_protocol::Indication { maker: qm_market::MakerId(0), slot: stage.ledger.next_seal(), rungs };
    stage.block(vec![Transaction::Indication(keyring.maker(0).identity.sign(&stage.venue.id, indication)); 2]);
    stage.block(vec![stage.audited(Slot(1)), stage.audited(stage.ledger.next_verdict())]);
    let relay = Appointment::Relay(RelayId(0), keyring.relay(2).endpoint("new:1"));
    let (added, retired) =
        (Appointment::AddedRelay(keyring.relay(3).endpoint("new:2")), Appointment::RetiredRelay(RelayId(1)));
    for appointment in [relay, added, retired, Appointment::PriceSource(keyring.trader(13).identity.public())] {
        stage.block(vec![stage.decree(appointment); 2]);
    }
}

/// A message of one word.
fn header(stage: &Stage, job: JobId, seat: usize, kind: Kind, share: u32) -> Signed<Header> {
    let hashes = hash_chunks(&[Word::new(share)]);
    let header = Header { job, round: 0, author: node(seat), transcript: Digest::default(), kind, hashes };
    stage.operator(FIRST, node(seat)).identity.sign(&stage.venue.id, header)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_run_reaches_the_ledgers_rules() {
        let stage = staged();
        let offences = Vec::from_iter(stage.ledger.slashings().iter().map(|slashing| slashing.offence));
        for offence in [Offence::Silence, Offence::Equivocation, Offence::WrongShare, Offence::FalseProof] {
            assert!(offences.contains(&offence), "{offences:?}, with the refusals {:?}", stage.refusals());
        }
        let transfers = Vec::from_iter(stage.ledger.settled_transfers().map(|settled| settled.took_effect));
        assert_eq!(transfers, [true, true, false, true]);
        assert_eq!((stage.ledger.measures().rekeyed.len(), stage.ledger.posts().next_decree), (1, 4));
        let machines = stage.ledger.machines(&stage.keyring.node(4).identity.public()).unwrap();
        assert_eq!((machines.count(), machines.acknowledged), (1, 1));
        let by_later_epoch = |bulletin: &Bulletin| matches!(bulletin, Bulletin::Verdict(_, Verdict::Result { epoch, .. }) if *epoch > FIRST);
        assert!(stage.bulletins().any(by_later_epoch) && !stage.refusals().is_empty() && !stage.snapshots.is_empty());
        assert!(stage.bulletins().any(|bulletin| matches!(bulletin, Bulletin::Spare(_))));
        assert!(stage.bulletins().any(|bulletin| matches!(bulletin, Bulletin::Indications(_))));
        for service in [Service::Clearing, Service::Paused] {
            assert!(stage.bulletins().any(|it| matches!(it, Bulletin::References(it) if it.turn.service == service)));
        }
    }
}
