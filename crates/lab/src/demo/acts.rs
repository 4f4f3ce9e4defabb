//! The six things that the demonstration does, and how it knows that each has happened.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use qm_admin::audit::explain_evidence;
use qm_api::Listing;
use qm_home::output::tell;
use qm_market::{Asset, Lots, Order, Price, Side, Slot, Status};
use qm_net::SlotTraffic;
use qm_primitives::{NODES, NodeId, NodeSet, SMALL_CREW};
use qm_protocol::Offence;

use super::audience::{Audience, Seen};
use crate::stage::{Harm, Member, Role};

const ORDER: Order = Order { asset: Asset(0), side: Side::Buy, size: Lots(250), limit: Price(10_125) };
/// An order that has come back unfilled has done nothing, so it is safe to send again.
const TRIES: usize = 5;
/// The last act's tries, and the slots that pass before the first.
const LAST_ACT_SLOTS: usize = TRIES + 2;
const PAUSE: Duration = Duration::from_secs(3);
/// The first three nodes are never harmed, so they hold their part of all the stock.
const PAUSED: usize = 5;
const LIAR: usize = 6;

/// Sends the order, and gives the slot in which it filled.
pub async fn fill(audience: &mut Audience) -> Result<Slot> {
    let listing = Listing::of(&audience.venue.genesis);
    for _ in 0..TRIES {
        // The first slots are left idle, to show beside the order.
        let slot = audience.open_slot().next().max(Slot(3));
        tell!("   You send, in slot {slot}: {}", describe(&listing, &ORDER));
        let (own, wait) = audience.order(ORDER, slot).await?;
        match (own.outcome.fill, own.outcome.status) {
            (Some(fill), _) => {
                let (price, wait) = (listing.cash(fill.price.0), wait.as_millis());
                tell!("   Placed, with {} nodes' signed receipts.", own.receipts);
                tell!("   Filled at {price}, {wait} ms after the slot closed.");
                return Ok(slot);
            }
            (_, status @ (Status::NoQuote | Status::Busy | Status::Missed | Status::Refused)) => {
                let why = audience.slots.get(&slot).and_then(|seen| seen.refusal).map(|why| format!(" ({why})"));
                tell!("   It came back {status}{}, and nothing was traded.", why.unwrap_or_default())
            }
            (_, status) => bail!("the order came back {status}"),
        }
    }
    bail!("the order did not fill. {}", audience.advice())
}

pub async fn show_both_sides(audience: &mut Audience, slot: Slot) -> Result<()> {
    audience.until_slot("the next slot", slot.next(), |seen| seen.by_trader.and(seen.receipts)).await?;
    let listing = Listing::of(&audience.venue.genesis);
    tell!("\n   {:<6}{:<40}what a node saw of you", "slot", "what you saw");
    for (slot, seen) in audience.slots.range(Slot(slot.0 - 2)..=slot.next()) {
        let own = seen.by_trader.and_then(|(own, _)| Some((own.order?, own.outcome.status)));
        let sent = own.map_or("no order".into(), |(order, status)| format!("{}: {status}", describe(&listing, &order)));
        let saw = seen.by_nodes.map_or_else(
            || "nothing".into(),
            |([a, b, c], count)| format!("{a:08x} {b:08x} {c:08x}, one of {count} packets"),
        );
        tell!("   {:<6}{sent:<40}{saw}", slot.0);
    }
    Ok(())
}

/// A node that is kept waiting asks its peers again, whatever the slot holds. So on a busy machine some slots differ,
/// and the order's is held to be exactly like an idle one beside it.
pub async fn compare_traffic(audience: &mut Audience, mut slot: Slot) -> Result<()> {
    for tries_left in (0..TRIES).rev() {
        let (slots, counted) = (slot.0 - 2..=slot.0 + 1, Slot(slot.0 + 2));
        let is_over = |it: &Audience| it.slots.range(counted..).find_map(|(_, seen)| seen.proved);
        audience.until("those slots' last messages", is_over).await?;
        let (relay, node) =
            (audience.traffic_of(Member { role: Role::Relay, index: 0 })?, audience.traffic_of(member(0))?);
        let row = |slot: Slot| {
            let own = audience.slots.get(&slot).map(|seen| &seen.traffic);
            [own, relay.get(&slot), node.get(&slot)].map(|it| it.copied().unwrap_or_default())
        };
        let is_idle =
            |slot: Slot| audience.slots.get(&slot).is_none_or(|it| it.by_trader.is_none_or(|it| it.0.order.is_none()));

        tell!("   {:<22}{:>24}{:>24}{:>24}", "messages / bytes sent", "by you", "by relay0", "by node0");
        for slot in slots.clone().map(Slot) {
            let [own, relay, node] = row(slot).map(|it| format!("{} / {}", it.messages_out, it.bytes_out));
            let label = format!("slot {slot}, {}", if is_idle(slot) { "idle" } else { "your order" });
            tell!("   {label:<22}{own:>24}{relay:>24}{node:>24}");
        }
        let was_counted = !row(slot).contains(&SlotTraffic::default());
        if let Some(twin) = slots.map(Slot).find(|&other| was_counted && is_idle(other) && row(other) == row(slot)) {
            tell!(
                "   Slot {slot} is the same as slot {twin} to the byte, in what each sent and in what each received."
            );
            return Ok(());
        }
        if tries_left > 0 {
            tell!("   No idle slot is exactly like the order's. A busy machine makes nodes ask twice, so try again.");
            slot = fill(audience).await?;
        }
    }
    bail!("the order's slot never had the traffic of an idle one. {}", audience.advice())
}

pub async fn check_proof(audience: &mut Audience, slot: Slot) -> Result<()> {
    let proved = audience.until_slot("the proof", slot, |seen| seen.proved).await?.as_millis();
    tell!("   Your client found its own order and fill in the proof of slot {slot}, {proved} ms after the close.");
    let audited = |seen: &Seen| Some(seen.audited.as_ref()?.as_ref().err().map(ToString::to_string));
    if let Some(why) = audience.until_slot("the auditor's word", slot, audited).await? {
        bail!("the auditor did not accept the proof of slot {slot}: {why}");
    }
    tell!("   An auditor with no secret checked the whole proof: every fill in the slot follows the makers' rules.");
    Ok(())
}

pub async fn pause(audience: &mut Audience) -> Result<()> {
    let (node, from) = (seat(PAUSED)?, audience.open_slot());
    tell!("   {node} is stopped with SIGSTOP, and woken {} s later.", PAUSE.as_secs());
    audience.local.host.inflict(member(PAUSED), Harm::Pause, PAUSE);
    let first_seal = |from: Slot, has_it: bool| {
        move |it: &Audience| {
            let mut seals = it.slots.range(from..).filter_map(|(&slot, seen)| Some((slot, seen.receipts?)));
            seals.find(|(_, receipts)| receipts.contains(node) == has_it).map(|(slot, _)| slot)
        }
    };
    let missed = audience.until("a slot that is sealed without it", first_seal(from, false)).await?;
    let back = audience.until("its next receipt", first_seal(missed, true)).await?;
    let (left, terms) = (audience.bond(node), &audience.venue.genesis.terms);
    ensure!(left == terms.bond, "{node} was slashed for a pause");
    tell!("   Slot {missed} was sealed without its receipt, and it was back for slot {back}.");
    tell!("   The tolerance is {} slots, so it still has all {left} of its bond.", terms.tolerance_slots);
    Ok(())
}

pub async fn lie(audience: &mut Audience) -> Result<()> {
    let node = seat(LIAR)?;
    tell!("   {node}'s operator restarts it with a program that sends wrong shares.");
    audience.local.host.corrupt(member(LIAR), Harm::Lie)?;
    let is_the_lie = |it: &&qm_audit::Dossier| (it.slashing.node, it.slashing.offence) == (node, Offence::WrongShare);
    let caught = |it: &Audience| it.dossiers.iter().find(is_the_lie).filter(|_| it.bond(node) == 0).cloned();
    let dossier = audience.until("the evidence against it", caught).await?;

    let (file, genesis) = (audience.local.folder.join("evidence"), audience.local.folder.join("genesis.json"));
    fs::write(&file, dossier.to_bytes()).with_context(|| format!("cannot write {}", file.display()))?;
    tell!("   The others catch it by themselves. Anyone can check their evidence, offline:");
    tell!("   $ quillmark verify evidence --genesis genesis.json");
    explain_evidence(&file, &genesis)?.lines().for_each(|line| tell!("     {line}"));
    Ok(())
}

pub async fn kill_four(audience: &mut Audience) -> Result<()> {
    // The last two acts spoilt some of the stock. Three nodes can make none, and can prove only with what they have joined.
    let survivors: NodeSet = NodeId::all().take(SMALL_CREW).collect();
    let is_restocked = |Audience { ledger, .. }: &Audience| {
        let (joined, last_tape) =
            (ledger.stock_joined_by(survivors), ledger.stock_item(ledger.hidden_state().tape?.1)?);
        (joined.tapes.min(joined.sheets) >= LAST_ACT_SLOTS && last_tape.makers().covers(survivors)).then_some(())
    };
    audience.until("the nodes to make up their stock", is_restocked).await?;
    tell!("   {} are killed with SIGKILL.", names(NodeSet::ALL - survivors));
    (SMALL_CREW..NODES).for_each(|index| audience.local.host.inflict(member(index), Harm::Kill, Duration::MAX));
    let slot = fill(audience).await?;
    let crew = audience.until_slot("the ledger's word", slot, |seen| seen.crew).await?;
    ensure!(crew == survivors, "the slot was run by {}", names(crew));
    tell!("   {} ran the slot alone, and proved it before it was settled.", names(crew));

    let (liar, bond) = (seat(LIAR)?, audience.venue.genesis.terms.bond);
    let wronged = audience.ledger.slashings().iter().find(|it| it.node != liar && it.offence != Offence::Silence);
    ensure!(wronged.is_none() && survivors.iter().all(|it| audience.bond(it) == bond), "an honest node was slashed");
    Ok(())
}

fn describe(listing: &Listing, order: &Order) -> String {
    format!("{} {} {}, limit {}", order.side, order.size, listing.symbol(order.asset), listing.cash(order.limit.0))
}

fn names(nodes: NodeSet) -> String {
    Vec::from_iter(nodes.iter().map(|node| node.to_string())).join(", ")
}

fn member(index: usize) -> Member {
    Member { role: Role::Node, index }
}

fn seat(index: usize) -> Result<NodeId> {
    NodeId::new(index).context("there is no such seat")
}
