//! What a successor changes of the terms that were in force.
//!
//! The genesis file and the estate are taken apart with no `..`, so a new field does not compile until its fate is decided.

use std::fmt;

use anyhow::{Context, Result, ensure};
use qm_home::older::FORMAT_WITH_PATCHED_ESTATE;
use qm_market::{Asset, Panels};
use qm_primitives::VerifyingKey;
use qm_protocol::estate::{Charter, End, Estate, InForce, SinceFormat1};
use qm_protocol::{Audits, Endpoint, Genesis, Terms, Trustee, Vault};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

/// What every format's genesis file has, or does not mind lacking.
#[derive(Deserialize)]
pub struct Founding {
    name: String,
    validators: Vec<Endpoint>,
    relays: Vec<Endpoint>,
    terms: Map<String, Value>,
    trustee: Option<Trustee>,
    audits: Option<Audits>,
    #[serde(default)]
    pacing: qm_protocol::Pacing,
    vault: Option<Vault>,
}

impl Founding {
    /// Fails unless this is the text of the genesis file that the estate names.
    pub fn read(text: &str, estate: &Estate) -> Result<Self> {
        let (founding, old): (Self, _) = (serde_json::from_str(text).context("it is no genesis file")?, &estate.venue);
        // This program cannot hash one of format 1. And whoever writes an estate could name validators of its own in it.
        let has_its_hash = Genesis::from_json(text).map_or(estate.format == 1, |genesis| genesis.id() == old.id);
        let is_its = has_its_hash && (&founding.name, &founding.validators) == (&old.name, &old.validators);
        ensure!(is_its, "it is another venue's genesis file");
        Ok(founding)
    }

    /// A term that its format did not have is taken to be the successor's.
    fn terms(&self, successors: &Terms) -> Result<Terms> {
        let mut terms: Map<_, _> = serde_json::from_value(serde_json::to_value(successors)?)?;
        terms.extend(self.terms.clone());
        Ok(serde_json::from_value(terms.into())?)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    Harmless,
    /// Somebody is less well protected, so the founders must name it.
    Weakens,
    /// The ledger could not keep one of its promises.
    Breaks,
}

pub struct Change {
    /// As the description has it.
    pub name: &'static str,
    pub effect: Effect,
    how: String,
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: {}", self.name, self.how)
    }
}

#[derive(Default)]
struct Changes(Vec<Change>);

impl Changes {
    fn add(&mut self, name: &'static str, effect: Effect, how: impl Into<String>) {
        self.0.push(Change { name, effect, how: how.into() });
    }

    /// For what is too long to give both ways.
    fn compare<T: PartialEq + Serialize>(&mut self, name: &'static str, old: T, new: T) {
        if old != new {
            self.add(name, Effect::Harmless, format!("now {}", json!(new)));
        }
    }

    /// Names each server that is new in its place.
    fn of_servers<T: PartialEq>(&mut self, name: &'static str, old: &[T], new: &[T], at: fn(&T) -> &Endpoint) {
        for (place, server) in new.iter().enumerate().filter(|&(place, server)| old.get(place) != Some(server)) {
            let Endpoint { address, key } = at(server);
            let how = format!("number {place} is now at {address}, with the key {}", hex::encode(key.0));
            self.add(name, Effect::Harmless, how);
        }
    }

    fn count<T: PartialEq + fmt::Display>(&mut self, name: &'static str, old: T, new: T, is_weaker: bool) {
        if old != new {
            self.add(name, if is_weaker { Effect::Weakens } else { Effect::Harmless }, format!("from {old} to {new}"));
        }
    }

    /// `had` tells whether the predecessor's format had a term.
    fn of_terms(&mut self, old: &Terms, new: &Terms, had: impl Fn(&str) -> bool) {
        let &Terms {
            slot_ms,
            deadline_slots,
            tolerance_slots,
            reference_life_slots,
            backlog_slots,
            keep_proofs_slots,
            challenge_slots,
            // It bears only on the opening.
            opening_stock_slots: _,
            stock_slots,
            // The estate has the one that was in force.
            floor_traders: _,
            floor_notice_slots,
            rekey_notice_slots,
            rotation_slots,
            bond,
        } = new;
        self.count("slot_ms", old.slot_ms, slot_ms, false);
        self.count("deadline_slots", old.deadline_slots, deadline_slots, deadline_slots > old.deadline_slots);
        self.count("stock_slots", old.stock_slots, stock_slots, stock_slots < old.stock_slots);

        // These protect by the time that they last. Each says whether it is weaker when shorter, and when longer.
        let spans = [
            ("keep_proofs_slots", old.keep_proofs_slots, keep_proofs_slots, (true, false)),
            ("challenge_slots", old.challenge_slots, challenge_slots, (true, false)),
            ("floor_notice_slots", old.floor_notice_slots, floor_notice_slots, (true, false)),
            ("rekey_notice_slots", old.rekey_notice_slots, rekey_notice_slots, (true, false)),
            ("reference_life_slots", old.reference_life_slots, reference_life_slots, (false, true)),
            ("backlog_slots", old.backlog_slots, backlog_slots, (false, true)),
            ("rotation_slots", old.rotation_slots, rotation_slots, (false, true)),
            // An honest operator is fined sooner, or a silent one later.
            ("tolerance_slots", old.tolerance_slots, tolerance_slots, (true, true)),
        ];
        // The same time in slots of another length is rounded.
        let rounding = old.span(1).max(new.span(1));
        for (name, old_slots, new_slots, (if_shorter, if_longer)) in spans {
            let (before, after) = (old.span(old_slots), new.span(new_slots));
            if had(name) && before.abs_diff(after) >= rounding {
                let [from, to] = [before, after].map(|span| format!("{} s", span.as_secs_f64()));
                self.count(name, from, to, if after < before { if_shorter } else { if_longer });
            }
        }
        if bond != old.bond {
            let why = "as fines are reckoned from it, and the operators who stay post nothing anew";
            self.add("bond", Effect::Breaks, format!("keep the predecessor's {}, {why}", old.bond));
        }
    }

    /// Before format 4, the custodian's auditor was heard without being named.
    fn of_auditors(&mut self, old: Option<&[VerifyingKey]>, new: &[VerifyingKey]) {
        match (old.map_or(1, <[_]>::len), new.len()) {
            (1.., 0) => self.add("no_auditor", Effect::Weakens, "a false proof that is found late leaves no balances"),
            (0, 1..) => self.add("no_auditor", Effect::Harmless, "there now is one"),
            _ => {}
        }
        let [old, new] = [old.unwrap_or_default(), new].map(|auditors| auditors.get(1).map(|key| hex::encode(key.0)));
        match (old, new) {
            (None, Some(new)) => self.add("second_auditor", Effect::Harmless, format!("now {new}")),
            (Some(old), None) => {
                self.add("second_auditor", Effect::Weakens, format!("{old} is left out, so one auditor's word pays"));
            }
            (Some(old), Some(new)) if old != new => {
                self.add("second_auditor", Effect::Weakens, format!("its word goes from {old} to {new}"));
            }
            _ => {}
        }
    }

    /// An estate from before format 4 shows only that a decree has replaced the first trustee.
    fn of_trustee(&mut self, old: Option<Trustee>, is_replaced: bool, new: Option<Trustee>) {
        let [old, new] = [old, new].map(|trustee| trustee.map(|it| hex::encode(it.0.0)));
        let weaker = match (old, new) {
            (None, Some(new)) => {
                return self.add("trustee", Effect::Harmless, format!("there was none, and now {new}"));
            }
            (Some(_), None) => "there is none, to replace a stolen key".into(),
            (Some(_), Some(new)) if is_replaced => {
                format!(
                    "its powers go to {new}. A decree had passed them on, and an estate of that format does not say to whom"
                )
            }
            (Some(old), Some(new)) if old != new => format!("its powers go from {old} to {new}"),
            _ => return,
        };
        self.add("trustee", Effect::Weakens, weaker);
    }

    /// Another panel lets in a maker whom the custodian may have dropped, or hides its members among fewer with no notice.
    fn of_panels(&mut self, venue: &Charter, old: &Panels, new: &Genesis) {
        if venue.limits.panel.is_some() && new.limits.panel.is_none() {
            return self.add("panels", Effect::Weakens, "there are none, so every maker may quote every asset");
        }
        let list = |panels: &Panels, asset| json!(panels.0.get(&asset).cloned().unwrap_or_default());
        for (asset, symbol) in (0..).map(Asset).zip(&new.symbols).filter(|&(it, _)| !old.agree(&new.panels, it)) {
            let now = list(&new.panels, asset);
            if venue.limits.panel.is_some() && asset.index() < venue.symbols.len() {
                self.add("panels", Effect::Weakens, format!("{symbol}'s goes from {} to {now}", list(old, asset)));
            } else {
                self.add("panels", Effect::Harmless, format!("{symbol}'s is {now}"));
            }
        }
    }

    fn of_end(&mut self, end: &End, successor: &Genesis) {
        let &End {
            floor,
            coming_floor,
            // A successor has blocks and a schedule of its own.
            height: _,
            head: _,
            time_us: _,
            set_back_us: _,
            first_close_us: _,
            // It numbers on from these.
            next_verdict: _,
            next_seal: _,
            seals: _,
            jobs: _,
            next_instruction: _,
            // Daemons, the books and audits keep those slots void.
            void_from: _,
        } = end;
        // Any other floor takes the place of a notice. One that is to fall has not had its time, and one that is to rise has
        // been found necessary.
        let dropped = coming_floor.filter(|_| successor.inherited_floor().is_none());
        let (old, new) = (dropped.map_or(floor, |(_, coming)| coming.max(floor)), successor.terms.floor_traders);
        self.count("floor_traders", old, new, new < old);
    }

    fn of_in_force(&mut self, founding: &Founding, estate: &Estate, successor: &Genesis) -> Result<()> {
        // The ledger takes all of these over.
        let SinceFormat1 { revoked, measures: _, spare_keys: _, left_keys: _, payments: _ } = &estate.since_format_1;
        let audits = successor.audits.as_ref().context("it names no auditors")?;
        // The usual limit follows the venue's size, and a halt could void that many results.
        if let Some(old) = &founding.audits {
            let (old, new) = (old.unaudited_slots, audits.unaudited_slots);
            self.count("unaudited_slots", old, new, new > old);
        }
        self.of_panels(&estate.venue, estate.panels(), successor);
        let Some(InForce {
            trustee,
            auditors,
            taken_over,
            acknowledgers: _,
            panels: _,
            coming_panels: _,
            replaced_keys: _,
        }) = &estate.in_force
        else {
            ensure!(
                estate.format < FORMAT_WITH_PATCHED_ESTATE,
                "predecessor: this estate lacks the auditors, the trustee and the acknowledgers. Write it again with this \
                 program's `quillmark estate`"
            );
            self.of_auditors(None, &audits.auditors);
            self.of_trustee(
                founding.trustee,
                founding.trustee.is_some_and(|it| revoked.contains(&it.0)),
                successor.trustee,
            );
            return Ok(());
        };
        self.of_auditors(Some(auditors), &audits.auditors);
        self.of_trustee(*trustee, false, successor.trustee);
        for (seat, _) in successor.nodes.iter().enumerate().filter(|(_, it)| taken_over.contains(&it.endpoint.key)) {
            let how =
                format!("number {seat} is back at its listed address, from a takeover that was never acknowledged");
            self.add("nodes", Effect::Harmless, how);
        }
        Ok(())
    }
}

/// How a successor differs from the venue that was founded so, as that stood at its end.
pub fn changes(founding: &Founding, successor: &Genesis) -> Result<Vec<Change>> {
    let Genesis {
        name,
        symbols,
        limits,
        ladder,
        shape,
        terms,
        nodes,
        validators,
        relays,
        custodian,
        price_source,
        predecessor,
        pacing,
        vault,
        // See `of_in_force`.
        panels: _,
        trustee: _,
        audits: _,
        // No venue is made with others than its predecessor's.
        cash_decimals: _,
        // A new asset's is given with its symbol.
        lots: _,
        proof: _,
        traders: _,
        makers: _,
        // The description names each of these slots.
        conclusion: _,
        // The program's own.
        format: _,
        build: _,
    } = successor;
    let estate = predecessor.as_deref().context("it names no predecessor")?;
    let Estate {
        venue: old,
        end,
        epochs,
        // See `of_in_force`.
        since_format_1: _,
        in_force: _,
        // The ledger takes these over as they are.
        format: _,
        since_format_3: _,
        balances: _,
        unfinished: _,
        money: _,
        bonds: _,
        penalties: _,
        traders: _,
        makers: _,
    } = estate;
    let Charter {
        name: old_name,
        symbols: old_symbols,
        limits: old_limits,
        ladder: old_ladder,
        shape: old_shape,
        validators: old_validators,
        relays: old_relays,
        custodian: old_custodian,
        price_source: old_price_source,
        id: _,
        // Notices keep their time in slots of any length.
        slot_ms: _,
        cash_decimals: _,
        proof: _,
    } = old;

    let mut changes = Changes::default();
    changes.count("name", old_name, name, false);
    let with_lot = |(place, symbol): (usize, &String)| match successor.lots.get(place).filter(|lot| lot.power() != 0) {
        Some(lot) => format!("{symbol} in lots of {lot}"),
        None => symbol.clone(),
    };
    let added = Vec::from_iter(symbols.iter().enumerate().filter(|(_, it)| !old_symbols.contains(it)).map(with_lot));
    if !added.is_empty() {
        changes.add("symbols", Effect::Harmless, format!("it adds {}", added.join(", ")));
    }
    changes.count("bands", format!("{:?}", old_limits.usual_bands), format!("{:?}", limits.usual_bands), false);
    changes.compare("own_bands", &old_limits.own_bands, &limits.own_bands);
    changes.count(
        "capacity.panel",
        old_limits.panel.unwrap_or(old_shape.makers),
        limits.panel.unwrap_or(shape.makers),
        false,
    );
    let steps = ladder.steps.iter().copied().take(old_ladder.steps.len()).collect();
    changes.compare("ladder", old_ladder, &qm_market::Ladder { steps, ..ladder.clone() });
    changes.count("capacity.traders", old_shape.traders, shape.traders, false);
    changes.count("capacity.makers", old_shape.makers, shape.makers, false);
    changes.count("capacity.peak", old_shape.admits, shape.admits, false);
    changes.of_servers("nodes", epochs.last().map_or(&[], |latest| &latest.nodes), nodes, |node| &node.endpoint);
    changes.compare("custodian", hex::encode(old_custodian.0), hex::encode(custodian.0));
    changes.compare("prices", hex::encode(old_price_source.0), hex::encode(price_source.0));
    for (name, old, new) in [("validators", old_validators, validators), ("relays", old_relays, relays)] {
        if new.len() < old.len() {
            changes.count(name, old.len(), new.len(), true);
        }
        changes.of_servers(name, old, new, |server| server);
    }
    for relay in relays.iter().filter(|relay| founding.relays.contains(relay) && !old_relays.contains(relay)) {
        changes.add("relays", Effect::Weakens, format!("a decree had moved one away from {}", relay.address));
    }
    changes.of_terms(&founding.terms(terms)?, terms, |name| founding.terms.contains_key(name));
    changes.of_in_force(founding, estate, successor)?;
    changes.compare("pace", &founding.pacing.calendar, &pacing.calendar);
    let [old_outage, outage] = [&founding.pacing, pacing].map(|it| it.outage_seconds.unwrap_or(0));
    changes.count("outage", format!("{old_outage} s"), format!("{outage} s"), outage < old_outage);
    changes.compare("vault", &founding.vault, vault);
    // Their word credits deposits.
    for (old, new) in founding.vault.iter().zip(vault) {
        for key in new.witnesses.iter().filter(|key| !old.witnesses.contains(key)) {
            changes.add("witnesses", Effect::Weakens, format!("{} was none", hex::encode(key.0)));
        }
    }
    changes.of_end(end, successor);
    Ok(changes.0)
}

/// Fails if a change breaks a promise, or weakens a term that is not among the `accepted`.
pub fn check_accepted(changes: &[Change], accepted: &[String]) -> Result<()> {
    let list = |changes: &[&Change]| Vec::from_iter(changes.iter().map(ToString::to_string)).join("; ");
    let broken = Vec::from_iter(changes.iter().filter(|change| change.effect == Effect::Breaks));
    ensure!(broken.is_empty(), "{}", list(&broken));
    let weaker = changes.iter().filter(|change| change.effect == Effect::Weakens);
    let unnamed = Vec::from_iter(weaker.clone().filter(|change| !accepted.iter().any(|name| name == change.name)));
    ensure!(
        unnamed.is_empty(),
        "it protects less than its predecessor did at its end. {}. Keep what was in force, or put at the top of the \
         description: accept_weaker = {:?}",
        list(&unnamed),
        Vec::from_iter(weaker.map(|change| change.name))
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;
    use qm_market::{MakerId, Slot};
    use qm_protocol::{Appointment, Measure};

    use super::*;

    /// What `genesis` says against a successor that is made from the old description, and then changed so.
    fn refusal(accepted: &[&str], change: impl FnOnce(&mut Genesis, &mut Estate)) -> Option<String> {
        let stage = Stage::new(|_| {});
        let mut genesis = Genesis { terms: Terms::new(1000), ..stage.venue.genesis.clone() };
        let mut estate = stage.ledger.estate().unwrap();
        (estate.venue.id, estate.venue.slot_ms, estate.end.floor) = (genesis.id(), 1000, genesis.terms.floor_traders);
        let founding = Founding::read(&genesis.to_json(), &estate).unwrap();
        change(&mut genesis, &mut estate);
        let changes = changes(&founding, &genesis.succeeding(estate)).unwrap();
        let accepted = Vec::from_iter(accepted.iter().map(ToString::to_string));
        check_accepted(&changes, &accepted).err().map(|error| error.to_string())
    }

    #[test]
    fn a_weaker_term_is_refused_unless_the_description_names_it() {
        type Edit = fn(&mut Genesis, &mut Estate);
        let edits: [(&str, Edit); 19] = [
            ("no_auditor", |new, _| new.audits.as_mut().unwrap().auditors.clear()),
            ("unaudited_slots", |new, _| new.audits.as_mut().unwrap().unaudited_slots += 1),
            ("floor_traders", |_, old| old.end.floor = 4),
            ("floor_traders", |new, old| (new.terms.floor_traders, old.end.coming_floor) = (3, Some((Slot(99), 4)))),
            ("floor_traders", |_, old| (old.end.floor, old.end.coming_floor) = (4, Some((Slot(99), 2)))),
            ("relays", |_, old| old.venue.relays[0].address = "elsewhere:1".into()),
            ("validators", |_, old| old.venue.validators.push(old.venue.relays[0].clone())),
            ("trustee", |new, _| new.trustee = None),
            ("trustee", |new, _| new.trustee = Some(Trustee(VerifyingKey([2; 32])))),
            ("deadline_slots", |new, _| new.terms.deadline_slots += 1),
            ("stock_slots", |new, _| new.terms.stock_slots -= 1),
            ("keep_proofs_slots", |new, _| new.terms.keep_proofs_slots -= 1),
            ("challenge_slots", |new, _| new.terms.challenge_slots -= 1),
            ("floor_notice_slots", |new, _| new.terms.floor_notice_slots -= 1),
            ("reference_life_slots", |new, _| new.terms.reference_life_slots += 1),
            ("backlog_slots", |new, _| new.terms.backlog_slots += 1),
            ("rotation_slots", |new, _| new.terms.rotation_slots += 1),
            ("tolerance_slots", |new, _| new.terms.tolerance_slots += 1),
            ("rekey_notice_slots", |new, _| {
                new.terms = Terms { rekey_notice_slots: new.terms.rekey_notice_slots, ..Terms::new(500) }
            }),
        ];
        for (name, edit) in edits {
            let said = refusal(&["name"], edit).unwrap_or_else(|| panic!("{name} is weakened in silence"));
            assert!(said.ends_with(&format!("accept_weaker = [\"{name}\"]")), "{said}");
            assert_eq!(refusal(&[name], edit), None);
        }
    }

    #[test]
    fn the_same_protection_or_more_needs_no_naming() {
        assert_eq!(refusal(&[], |_, _| {}), None);
        assert_eq!(refusal(&[], |new, _| new.terms = Terms::new(700)), None);
        assert_eq!(refusal(&[], |new, old| (new.terms.floor_traders, old.end.floor) = (5, 4)), None);
    }

    #[test]
    fn another_bond_is_refused_even_if_named() {
        for bond in [500_000, 2_000_000] {
            assert!(refusal(&["bond"], |new, _| new.terms.bond = bond).unwrap().starts_with("bond: keep"));
        }
    }

    /// What the parties are told of a successor that is made from the first description, and then changed so.
    fn weakenings(stage: &Stage, change: impl FnOnce(&mut Genesis, &mut Estate)) -> Result<Vec<String>> {
        let (mut genesis, mut estate) = (stage.venue.genesis.clone(), stage.ledger.estate().unwrap());
        let founding = Founding::read(&genesis.to_json(), &estate).unwrap();
        change(&mut genesis, &mut estate);
        let changes = changes(&founding, &genesis.succeeding(estate))?;
        Ok(changes.iter().filter(|it| it.effect == Effect::Weakens).map(ToString::to_string).collect())
    }

    #[test]
    fn posts_are_compared_with_those_that_decrees_have_left() {
        let mut stage = Stage::opened();
        let [second, trustee, stranger] = [1, 2, 3].map(|nth| stage.keyring.auditor(nth).identity.public());
        for appointment in [Appointment::SecondAuditor(second), Appointment::Trustee(trustee)] {
            assert_eq!(stage.block(vec![stage.decree(appointment)]).rejected, []);
        }
        let with = |second: Option<VerifyingKey>, trustee| {
            let said = weakenings(&stage, |new, _| {
                new.audits.as_mut().unwrap().auditors.extend(second);
                new.trustee = Some(Trustee(trustee));
            });
            said.unwrap().join("; ")
        };
        let [shown_second, shown_trustee, shown_stranger] = [second, trustee, stranger].map(|key| hex::encode(key.0));
        assert_eq!(with(Some(second), trustee), "");
        assert!(with(None, trustee).starts_with(&format!("second_auditor: {shown_second} is left out")));
        assert!(with(Some(stranger), trustee).starts_with("second_auditor: its word goes"));
        assert_eq!(
            with(Some(second), stranger),
            format!("trustee: its powers go from {shown_trustee} to {shown_stranger}")
        );

        let of_format = |format| {
            weakenings(&stage, |new, old| {
                (new.trustee, old.format, old.in_force) = (Some(Trustee(trustee)), format, None)
            })
        };
        assert!(of_format(3).unwrap()[0].contains(&format!("go to {shown_trustee}. A decree had passed them on")));
        assert!(of_format(4).unwrap_err().to_string().contains("Write it again"));
    }

    #[test]
    fn another_witness_of_the_vault_is_a_weakening() {
        let witnesses = Vec::from_iter((1..=4).map(|nth| VerifyingKey([nth; 32])));
        let vault = Vault { chain: 1, address: borsh::from_slice(&[1; 20]).unwrap(), witnesses };
        let stage = Stage::new(|it| it.vault = Some(vault));
        assert_eq!(weakenings(&stage, |_, _| {}).unwrap(), [""; 0]);
        let said = weakenings(&stage, |new, _| new.vault.as_mut().unwrap().witnesses[0] = VerifyingKey([9; 32]));
        assert_eq!(said.unwrap(), [format!("witnesses: {} was none", "09".repeat(32))]);
    }

    #[test]
    fn a_description_that_still_names_a_dropped_maker_is_a_weakening() {
        let panel = |makers: &[u16]| Panels([(Asset(0), makers.iter().copied().map(MakerId).collect())].into());
        let mut stage =
            Stage::new(|it| (it.limits.panel, it.panels, it.terms.floor_notice_slots) = (Some(2), panel(&[0, 1]), 16))
                .open();
        stage.block(vec![stage.measure(Measure::SetPanel(Asset(0), [MakerId(0)].into()))]);
        assert_eq!(weakenings(&stage, |_, _| {}).unwrap(), [""; 0], "the notice goes on");
        stage.slots(18);
        assert_eq!(weakenings(&stage, |_, _| {}).unwrap(), ["panels: ACME's goes from [0] to [0,1]"]);
        assert_eq!(weakenings(&stage, |new, _| new.panels = panel(&[0])).unwrap(), [""; 0]);
        assert!(weakenings(&stage, |new, _| (new.limits.panel, new.panels) = Default::default()).unwrap().len() == 1);
    }

    #[test]
    fn a_party_is_told_what_each_change_is() {
        let stage = Stage::new(|_| {});
        let (mut genesis, estate) = (stage.venue.genesis.clone(), stage.ledger.estate().unwrap());
        let founding = Founding::read(&genesis.to_json(), &estate).unwrap();
        genesis.symbols.push("CORK".into());
        genesis.relays[1].address = "elsewhere:1".into();
        let changes = changes(&founding, &genesis.succeeding(estate)).unwrap();
        let said = Vec::from_iter(changes.iter().map(ToString::to_string));
        assert!(
            matches!(&said[..], [symbols, relay]
            if symbols == "symbols: it adds CORK" && relay.starts_with("relays: number 1 is now at elsewhere:1")),
            "{said:?}"
        );
    }

    #[test]
    fn terms_are_compared_only_with_the_genesis_file_that_the_estate_names() {
        let stage = Stage::new(|_| {});
        let (mut genesis, estate) = (stage.venue.genesis.clone(), stage.ledger.estate().unwrap());
        assert!(Founding::read(&genesis.to_json(), &estate).is_ok());
        genesis.terms.challenge_slots += 1;
        assert!(Founding::read(&genesis.to_json(), &estate).is_err());
    }
}
