//! `quillmark status`: how a venue stands, by its certified ledger alone. Anyone may ask.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use qm_home::folder::read_venue;
use qm_home::reader::Reader;
use qm_ledger::Ledger;
use qm_market::Slot;
use qm_primitives::{NodeId, NodeSet, Time};
use qm_protocol::estate::Penalty;
use qm_protocol::{Peer, RelayId, Task, ValidatorId};
use qm_web::health::{self, Alarm};
use serde::Serialize;

use super::custodian::handover;
use super::in_force::InForce;
use super::roll_call::silent_servers;

#[derive(clap::Args)]
pub struct ShowStatus {
    /// The venue's genesis file
    #[arg(long, env = "QUILLMARK_GENESIS", default_value = "genesis.json")]
    genesis: PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
    // Lets a script stop on an alarm. Off by default, as it passes only where every validator and relay is in reach. Use it
    // between the turns of an upgrade (docs/operating.md). journal/bugs/O5-healthy-before-it-votes.md has what it needs
    // to pass.
    /// Fail if there is an alarm
    #[arg(long)]
    check: bool,
    /// A validator or relay that has left for good, such as validator3 or relay1. Its silence is then no alarm
    #[arg(long, value_name = "SERVER", value_parser = parse_server)]
    departed: Vec<Peer>,
}

#[derive(Serialize)]
struct Status {
    name: String,
    venue: String,
    height: u64,
    /// Of the last block, by this machine's clock.
    age_ms: u64,
    /// The number of slots that have a verdict.
    slots_decided: u64,
    /// If the venue is halted, the first slot whose result is void.
    void_from: Option<u64>,
    /// The epoch that serves the next slot.
    epoch: u32,
    /// How far the latest epoch has got, until it holds the balances.
    coming: Option<String>,
    traders: u32,
    makers: u16,
    /// The traders that had a packet in the last slot.
    connected: usize,
    /// The fewest among whom orders are served.
    floor: u32,
    /// A change that the custodian has announced: its first slot, and the new floor.
    coming_floor: Option<(u64, u32)>,
    next_instruction: u64,
    transfers_waiting: usize,
    /// The crews of the latest result, proof and tape.
    run_by: Vec<usize>,
    proved_by: Vec<usize>,
    stock_made_by: Vec<usize>,
    open_jobs: usize,
    /// Only those that the worst three of the answering nodes can use.
    tapes: usize,
    sheets: usize,
    /// The sheets that no outage uses up.
    spare_sheets: usize,
    stock_wanted: u32,
    /// For how long those three could go on alone.
    stock_lasts_seconds: u64,
    /// The nodes whose disks have no room for a deeper reserve. Three stop it from growing.
    disks_filling_up: Vec<usize>,
    /// The venue trades in one slot of so many, and next in this one.
    trades_every: u32,
    next_trading_slot: u64,
    /// The slot from which an outage slows it.
    rationed_from: Option<u64>,
    backlog: usize,
    backlog_limit: u32,
    /// The results that await an auditor, unless the venue has none.
    unaudited: Option<usize>,
    unaudited_limit: u32,
    /// How long a node may be away or late, and the silence that is fined.
    tolerance_slots: u32,
    silence_slots: u32,
    nodes: Vec<Seat>,
    former_operators: Vec<FormerOperator>,
    /// Whether a halted venue has let every bond go.
    bonds_released: bool,
    slashings: Vec<Penalty>,
    #[serde(flatten)]
    in_force: InForce,
    alarms: Vec<Alarm>,
}

/// A seat in the latest epoch.
#[derive(Serialize)]
struct Seat {
    seat: usize,
    address: String,
    /// `answering`, `unready`, `silent`, `joining` or `ejected`.
    state: &'static str,
    bond: u64,
    absences: usize,
}

/// One that has no seat in the latest epoch.
#[derive(Serialize)]
struct FormerOperator {
    /// Its identity key, as in its `public.json`.
    key: String,
    bond: u64,
    /// Nothing more can be taken from it, so the custodian may pay it back.
    released: bool,
}

impl ShowStatus {
    pub async fn run(self) -> Result<()> {
        let venue = read_venue(&self.genesis).context("name the venue with --genesis or QUILLMARK_GENESIS")?;
        let reader = Reader::connect_even_if_stalled(&venue, Default::default()).await?;
        let mut status = Status::of(&reader.ledger, reader.is_stalled);
        if !reader.is_stalled {
            let silent = silent_servers(&reader.ledger).await?.into_iter();
            for server in silent.filter(|server| !self.departed.contains(server)) {
                let (name, verb) = match server {
                    Peer::Relay(_) => ("RelaySilent", "passes on"),
                    _ => ("ValidatorSilent", "signs"),
                };
                status
                    .alarms
                    .push(Alarm { name, detail: format!("{server} {verb} no block, or cannot be reached from here") });
            }
        }
        let text = if self.json { serde_json::to_string_pretty(&status)? + "\n" } else { status.to_string() };
        qm_home::output::print(&text)?;
        ensure!(
            !self.check || status.alarms.is_empty(),
            "the venue has alarms: docs/operating.md says what each means"
        );
        Ok(())
    }
}

fn parse_server(name: &str) -> Result<Peer> {
    let validator = name.strip_prefix("validator").and_then(|id| Some(Peer::Validator(ValidatorId(id.parse().ok()?))));
    let relay = name.strip_prefix("relay").and_then(|id| Some(Peer::Relay(RelayId(id.parse().ok()?))));
    validator.or(relay).context("name one as validator3 or relay1")
}

impl Status {
    fn of(ledger: &Ledger, is_stalled: bool) -> Self {
        let (venue, serving) = (ledger.venue(), ledger.epoch_of(ledger.next_seal()).epoch);
        let numbers = |crew: Option<NodeSet>| crew.unwrap_or_default().iter().map(NodeId::index).collect();
        let results = || ledger.slots().rev().filter(|record| record.is_settled());
        let proving = ledger.jobs().filter(|it| matches!(it.job.task, Task::Prove(_))).last();
        let proved = results().find_map(|record| Some(record.proof.as_ref()?.provers));
        let last_tape = ledger.stock().filter(|item| item.sheet_of.is_none()).last();
        let stock = ledger.usable_stock();
        let age = Time::now().since(ledger.time());
        Self {
            name: venue.genesis.name.clone(),
            venue: hex::encode(venue.id.0),
            height: ledger.height(),
            age_ms: age.as_millis() as u64,
            slots_decided: ledger.next_verdict().0,
            void_from: ledger.halt().map(|halt| halt.void_from.0),
            epoch: serving.0,
            coming: handover(ledger).err(),
            traders: ledger.roster().traders,
            makers: ledger.roster().makers,
            connected: health::connected(ledger),
            floor: ledger.floor_of(ledger.next_seal()),
            coming_floor: ledger.coming_floor().map(|floor| (floor.from.0, floor.traders)),
            next_instruction: ledger.next_instruction(),
            transfers_waiting: ledger.queued_transfers().len(),
            run_by: numbers(results().find_map(|record| Some(record.attempt.as_ref()?.crew.members))),
            proved_by: numbers(proving.map(|it| it.job.crew.members).or(proved)),
            stock_made_by: numbers(last_tape.and_then(|item| Some(item.makings.first()?.crew))),
            open_jobs: ledger.jobs().count(),
            tapes: stock.tapes,
            sheets: stock.sheets,
            spare_sheets: stock.spares,
            stock_wanted: venue.genesis.terms.stock_slots,
            disks_filling_up: numbers(Some(ledger.disks_filling_up())),
            stock_lasts_seconds: ledger.endurance().as_secs(),
            trades_every: ledger.pace().stride(ledger.next_seal()),
            next_trading_slot: ledger.pace().next_trading(ledger.next_seal()).0,
            rationed_from: ledger.turn(ledger.next_seal()).ration.map(|ration| ration.from.0),
            backlog: ledger.backlog(),
            backlog_limit: venue.genesis.terms.backlog_slots,
            unaudited: ledger.audited_before().map(|_| ledger.unaudited()),
            unaudited_limit: venue.audits().unaudited_slots,
            tolerance_slots: venue.genesis.terms.tolerance_slots,
            silence_slots: venue.genesis.terms.silence_slots(),
            nodes: NodeId::all().map(|seat| Seat::of(ledger, seat)).collect(),
            former_operators: FormerOperator::all(ledger),
            bonds_released: ledger.bonds().all(|(_, bond)| bond.released),
            slashings: ledger.penalties(),
            in_force: InForce::of(ledger),
            alarms: health::alarms(ledger, is_stalled.then_some(age))
                .into_iter()
                .chain(held_payments(ledger))
                .collect(),
        }
    }
}

/// A debit is proved within `backlog_slots`, and is then signed within seconds.
fn held_payments(ledger: &Ledger) -> Vec<Alarm> {
    let patience = 2 * u64::from(ledger.venue().genesis.terms.backlog_slots);
    // An auditor may be new at a successor, and cannot have signed between two venues.
    let is_late = |debited: Slot| debited.max(ledger.venue().first_slot()).0 + patience < ledger.next_verdict().0;
    let unsigned = ledger.posts().auditors.iter().filter_map(|&auditor| {
        let mut debits = ledger.uncountersigned(auditor).map(|(debit, _)| debit);
        let debit =
            debits.find(|it| !ledger.vouchers()[&it.instructed.sequence].is_complete).filter(|it| is_late(it.slot))?;
        let (number, key) = (debit.instructed.sequence, hex::encode(auditor.0));
        Some(format!("withdrawal {number} was debited in slot {}, and the auditor {key} has not signed it", debit.slot))
    });
    let held = unsigned.filter(|_| ledger.halt().is_none());
    held.map(|detail| Alarm { name: "PaymentsHeld", detail }).collect()
}

impl FormerOperator {
    fn all(ledger: &Ledger) -> Vec<Self> {
        let is_seated = |key| ledger.latest_epoch().nodes.iter().any(|node| node.endpoint.key == key);
        let former = ledger.bonds().filter(|&(&key, _)| !is_seated(key));
        former.map(|(key, bond)| Self { key: hex::encode(key.0), bond: bond.left, released: bond.released }).collect()
    }
}

impl Seat {
    fn of(ledger: &Ledger, seat: NodeId) -> Self {
        let (latest, state) = (ledger.latest_epoch(), health::seat_state(ledger, seat));
        let bond = ledger.bond_of(latest.epoch, seat);
        let (bond, absences) = bond.map_or((0, 0), |bond| (bond.left, bond.absences()));
        Self { seat: seat.index(), address: ledger.endpoint_of(seat).address.clone(), state, bond, absences }
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let crew = |seats: &[usize]| match seats {
            [] => "nobody".into(),
            seats => Vec::from_iter(seats.iter().map(usize::to_string)).join(" "),
        };
        let Self { name, venue, height, age_ms, slots_decided, epoch, traders, makers, tapes, sheets, .. } = self;
        writeln!(f, "venue     {name} {venue}")?;
        writeln!(f, "ledger    block {height}, {age_ms} ms old. {slots_decided} slots decided. Epoch {epoch}")?;
        self.coming.iter().try_for_each(|coming| writeln!(f, "          {coming}"))?;
        let (waiting, next) = (self.transfers_waiting, self.next_instruction);
        writeln!(
            f,
            "accounts  {traders} traders, {makers} makers. {waiting} transfers waiting. Next instruction {next}"
        )?;
        let change = self.coming_floor.map(|(from, traders)| format!(", and {traders} from slot {from}"));
        writeln!(
            f,
            "floor     {} traders{}. {} are connected",
            self.floor,
            change.unwrap_or_default(),
            self.connected
        )?;
        let [run, proof, stock] = [&self.run_by, &self.proved_by, &self.stock_made_by].map(|seats| crew(seats));
        writeln!(f, "crews     last run by {run}; proof by {proof}; tape by {stock}. {} jobs open", self.open_jobs)?;
        writeln!(f, "stock     {tapes} tapes and {sheets} sheets for any three, of {}", self.stock_wanted)?;
        let (spares, lasts) = (self.spare_sheets, jiff::SignedDuration::from_secs(self.stock_lasts_seconds as i64));
        writeln!(f, "reserve   {spares} spare sheets, for after an outage. Any three could go on for {lasts:#}")?;
        if !self.disks_filling_up.is_empty() {
            writeln!(f, "          the disks of {} have no room for more of it", crew(&self.disks_filling_up))?;
        }
        let ration = self.rationed_from.map(|from| format!(". The stock is rationed from slot {from}"));
        match (self.trades_every, self.next_trading_slot, ration.unwrap_or_default()) {
            (1, _, ration) => writeln!(f, "pace      every slot trades{ration}")?,
            (every, next, ration) => writeln!(f, "pace      one slot in {every} trades, and next slot {next}{ration}")?,
        }
        writeln!(f, "proofs    {} results await theirs. Slots are refused above {}", self.backlog, self.backlog_limit)?;
        let limit = self.unaudited_limit;
        match self.unaudited {
            Some(count) => writeln!(f, "audit     {count} results await an auditor. Slots are refused at {limit}")?,
            None => writeln!(
                f,
                "audit     this venue has no auditor, so a false proof that is found late leaves no balances"
            )?,
        }
        let Self { tolerance_slots, silence_slots, .. } = self;
        writeln!(f, "silence   the tolerance is {tolerance_slots} slots. A node is fined after {silence_slots}")?;
        write!(f, "{}", self.in_force)?;
        writeln!(f, "\n{:<10}{:<11}{:>12}{:>10}  address", "seat", "state", "bond", "absences")?;
        for Seat { seat, address, state, bond, absences } in &self.nodes {
            writeln!(f, "node{seat:<6}{state:<11}{bond:>12}{absences:>10}  {}", address.escape_debug())?;
        }
        writeln!(f)?;
        if self.bonds_released {
            writeln!(f, "bonds     what is left of each is released")?;
        }
        for FormerOperator { key, bond, released } in &self.former_operators {
            let standing = if *released { "released" } else { "still at stake" };
            writeln!(f, "replaced  the operator with key {key} has a bond of {bond}, which is {standing}")?;
        }
        for Penalty { slot, epoch, seat, offence, amount } in &self.slashings {
            writeln!(f, "slashed   node{seat} of epoch {epoch} lost {amount} in slot {slot}: {offence}")?;
        }
        self.alarms.iter().try_for_each(|Alarm { name, detail }| writeln!(f, "ALARM     {name}: {detail}"))?;
        if self.alarms.is_empty() { writeln!(f, "no alarms") } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;
    use qm_market::Balances;
    use qm_matching::Shape;
    use qm_protocol::Command;

    use super::*;

    fn raises(stage: &Stage, name: &str) -> bool {
        Status::of(&stage.ledger, false).alarms.iter().any(|alarm| alarm.name == name)
    }

    #[test]
    fn a_change_of_seats_is_an_alarm_until_its_epoch_has_taken_over_and_a_rotation_is_none() {
        let mut stage = Stage::opened();
        stage.slots(2);
        stage.block(vec![stage.instruct(Command::NewEpoch(Vec::new()), &[])]);
        assert!(!raises(&stage, "SeatChanging"));
        let newcomer = stage.keyring.node(7);
        let seats = vec![(qm_ledger::testing::node(3), newcomer.operator("new:1"))];
        stage.block(vec![stage.instruct(Command::NewEpoch(seats), &[newcomer])]);
        stage.slots(5);
        assert!(raises(&stage, "SeatChanging"));
        stage.slots(20);
        assert!(!raises(&stage, "SeatChanging"));
    }

    #[test]
    fn a_floor_under_a_quarter_of_those_connected_is_an_alarm_and_so_is_notice_of_a_lower_one() {
        let mut stage = Stage::new(|blueprint| {
            (blueprint.shape, blueprint.traders) =
                (Shape::for_peak(12, 3, 2, 2).unwrap(), vec![Balances::default(); 12]);
            blueprint.terms.floor_notice_slots = 2;
        })
        .open();
        for (connected, is_low) in [(8, false), (9, true)] {
            stage.senders = connected;
            stage.slots(1);
            assert_eq!(raises(&stage, "FloorLow"), is_low);
        }
        stage.block(vec![stage.instruct(Command::SetFloor(3), &[])]);
        assert!(raises(&stage, "FloorLow") && !raises(&stage, "FloorFalling"));
        stage.slots(4);
        stage.block(vec![stage.instruct(Command::SetFloor(2), &[])]);
        assert!(!raises(&stage, "FloorLow") && raises(&stage, "FloorFalling"));
    }

    #[test]
    fn a_replaced_operators_bond_is_shown_until_and_after_it_is_released() {
        let mut stage = Stage::new(|blueprint| blueprint.terms.tolerance_slots = 2).with_auditor().open();
        let shown = |stage: &Stage| Status::of(&stage.ledger, false).to_string();
        assert!(!shown(&stage).contains("replaced"));
        let (newcomer, leaver) = (stage.keyring.node(7), stage.venue.genesis.nodes[6].endpoint.clone());
        let seats = vec![(qm_ledger::testing::node(6), newcomer.operator("new:1"))];
        stage.block(vec![stage.instruct(Command::NewEpoch(seats), &[newcomer])]);
        let (card, bond) = (serde_json::to_value(leaver).unwrap(), stage.venue.genesis.terms.bond);
        for (slots, standing) in [(30, "still at stake"), (250, "released")] {
            stage.slots(slots);
            let line = format!("key {} has a bond of {bond}, which is {standing}", card["key"].as_str().unwrap());
            assert!(
                shown(&stage).contains(&line) && shown(&stage).matches("replaced").count() == 1,
                "{}",
                shown(&stage)
            );
        }
    }

    #[test]
    fn the_usual_floor_is_no_alarm_when_every_founding_trader_is_connected() {
        let mut stage = Stage::new(|it| {
            (it.shape, it.traders) = (Shape::for_peak(9, 3, 2, 2).unwrap(), vec![Balances::default(); 9]);
            it.terms.floor_traders = qm_protocol::Terms::usual_floor(9);
        })
        .open();
        stage.slots(2);
        assert!(!raises(&stage, "FloorLow"));
    }

    #[test]
    fn a_halted_asset_is_listed_and_its_lack_of_a_price_is_no_alarm() {
        let mut stage = Stage::opened();
        stage.slots(2);
        for asset in [0, 1].map(qm_market::Asset) {
            assert!(raises(&stage, "ReferenceStale"));
            stage.block(vec![stage.measure(qm_protocol::Measure::HaltAsset(asset))]);
        }
        assert!(!raises(&stage, "ReferenceStale"));
        assert!(Status::of(&stage.ledger, false).to_string().contains("halted    ACME BOLT"));
    }

    #[test]
    fn old_tapes_and_spare_sheets_count_for_nodes_that_were_away_as_three_can_trade_on_them() {
        let mut stage = Stage::opened();
        stage.up = qm_ledger::testing::nodes(0..5);
        stage.slots(10);
        stage.up = NodeSet::ALL;
        stage.hold = |job| matches!(job.task, Task::Join(_));
        stage.slots(3);
        assert!(!raises(&stage, "StockLow") && Status::of(&stage.ledger, false).sheets == 0);
        let shown = stage.ledger.usable_stock().slots() as u64;
        stage.up = qm_ledger::testing::nodes([0, 5, 6]);
        stage.slots(2 + shown);
        assert_eq!(Vec::from_iter(stage.refusals().into_iter().map(|(slot, _)| slot)), [13, 14]);
    }

    #[test]
    fn a_reserve_that_is_still_filling_is_no_alarm_and_is_shown_to_last_a_day() {
        let mut stage = Stage::new(|it| {
            it.terms = qm_protocol::Terms::new(1000);
            qm_protocol::deepen(&mut it.terms, &mut it.pacing, 1);
        })
        .open();
        assert_eq!(Status::of(&stage.ledger, false).stock_lasts_seconds, 120);
        stage.slots(60);
        let status = Status::of(&stage.ledger, false);
        assert_eq!((status.tapes, status.stock_wanted), (179, 14_400));
        assert!(!raises(&stage, "StockLow") && status.stock_lasts_seconds > 86_400);
    }

    #[test]
    fn stock_that_a_node_has_yet_to_join_is_not_counted() {
        let mut stage = Stage::new(|_| {});
        stage.up = qm_ledger::testing::nodes(0..5);
        stage = stage.open();
        stage.slots(10);
        assert!(!raises(&stage, "StockLow"));
        stage.up = NodeSet::ALL;
        stage.hold = |job| matches!(job.task, Task::Join(_));
        stage.slots(3);
        assert!(raises(&stage, "StockLow") && Status::of(&stage.ledger, false).sheets == 0);
        stage.hold = |_| false;
        stage.slots(4);
        assert!(!raises(&stage, "StockLow"));
    }

    #[test]
    fn a_pause_is_no_alarm_and_hides_none_and_the_reserve_is_given_in_time() {
        let mut stage = Stage::new(|it| {
            let (zone, hours) = ("UTC0".into(), vec!["Mon 09:00-10:00".into()]);
            it.pacing.calendar = Some(qm_protocol::Calendar { zone, hours, holidays: vec![], closed_every_ms: 9000 });
        })
        .open();
        stage.slots(16);
        let shown = Status::of(&stage.ledger, false).to_string();
        assert!(shown.contains("one slot in 9 trades, and next slot 18") && shown.contains("go on for 8s"), "{shown}");
        assert!(!raises(&stage, "SlotsRefused") && !raises(&stage, "StockLow"));
        stage.senders = 0;
        stage.slots(10);
        assert!(raises(&stage, "SlotsRefused"));
    }

    #[test]
    fn a_rotation_that_does_not_come_is_an_alarm() {
        let mut stage = Stage::new(|blueprint| blueprint.terms.rotation_slots = 5).open();
        stage.hold = |job| job.task == Task::Prove(qm_market::Slot(0));
        stage.slots(100);
        assert!(!raises(&stage, "KeysOld"));
        stage.slots(50);
        assert!(raises(&stage, "KeysOld"), "a result that has no proof keeps its epoch's keys in use");
    }

    #[test]
    fn an_absent_auditor_is_an_alarm_long_before_slots_are_refused_for_it() {
        let shown = |stage: &Stage| Status::of(&stage.ledger, false).to_string();
        let mut stage = Stage::opened();
        assert!(shown(&Stage::new(|it| it.auditors = 0).open()).contains("has no auditor"));
        stage.leave_unaudited(118);
        stage.slots(2);
        assert!(shown(&stage).contains("119 results await an auditor"), "{}", shown(&stage));
        assert!(!raises(&stage, "AuditorBehind"));
        stage.slots(2);
        assert!(raises(&stage, "AuditorBehind") && stage.refusals().is_empty());
        stage.block(vec![stage.audited(qm_market::Slot(3))]);
        assert!(!raises(&stage, "AuditorBehind"));

        let mut stage = Stage::opened();
        stage.leave_unaudited(14_400);
        stage.slots(2);
        assert!(shown(&stage).contains("served no order, as the custodian's auditor is too far behind"));
    }

    #[test]
    fn the_auditors_are_named_and_one_that_holds_a_payment_up_is_an_alarm() {
        let mut stage = Stage::new(|it| (it.auditors, it.terms.backlog_slots) = (2, 8)).open();
        let second = hex::encode(stage.keyring.auditor(1).identity.public().0);
        assert!(Status::of(&stage.ledger, false).to_string().contains(&format!("auditor   {second}, the second")));
        stage.block(vec![stage.transfer(qm_market::Transfer {
            account: qm_market::Account::Trader(qm_market::TraderId(0)),
            holding: qm_market::Holding::Cash,
            amount: 100,
            direction: qm_market::Direction::Withdrawal,
        })]);
        stage.slots(8);
        let mut signatures = stage.countersignatures();
        stage.block(vec![signatures.remove(0)]);
        assert!(!raises(&stage, "PaymentsHeld"));
        stage.slots(16);
        let shown = Status::of(&stage.ledger, false).to_string();
        assert!(shown.matches("PaymentsHeld").count() == 1 && shown.contains(&format!("{second} has not")), "{shown}");
        stage.block(signatures);
        assert!(!raises(&stage, "PaymentsHeld"));
    }

    #[test]
    fn a_successor_lists_its_predecessors_slashings() {
        let slashed = |ledger: &Ledger| {
            let shown = Status::of(ledger, false).to_string();
            Vec::from_iter(shown.lines().filter(|line| line.starts_with("slashed")).map(str::to_owned))
        };
        let mut old = Stage::new(|it| it.terms.tolerance_slots = 1).open();
        old.up = qm_ledger::testing::nodes(0..6);
        old.until(|ledger| !ledger.slashings().is_empty());
        let genesis = old.venue.genesis.clone().succeeding(old.ledger.estate().unwrap());
        let successor = Ledger::new(qm_protocol::Venue::new(genesis).unwrap().into());
        assert_eq!((slashed(&successor), slashed(&old.ledger).len()), (slashed(&old.ledger), 1));
    }
}
