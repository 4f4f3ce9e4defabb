//! `quillmark order`.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use qm_api::{Code, OrderRequest, OrderState, Problem, Proof, Status, Ticket};
use qm_home::status_line::meanwhile;
use qm_market::Side;
use qm_primitives::SMALL_CREW;

use super::remote::{Remote, Target};
use super::show;
use super::typed::{Count, check_limits, largest_order};

const NOT_FILLED: i32 = 3;

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
pub struct Order {
    #[arg(value_parser = ["buy", "sell"])]
    side: String,
    /// In coins or shares, such as 250 or 0.25
    size: Count,
    /// The asset, such as ACME
    symbol: String,
    /// The worst price that will do, such as 101.25
    #[arg(long)]
    limit: String,
    // Gives an order that did not fill more tries, with no risk of a second fill. Zero by default, as with it an order
    // can trade later than it was meant to. Set it if a later fill will do. See journal/the-order-desk.md.
    /// If it does not fill, try again for this many slots, besides those that your other orders take. It still fills at most once
    #[arg(long, default_value = "0")]
    retry_slots: Count,
    /// Your own name for it. The same command with the same id shows that order, and sends nothing [default: a new one]
    #[arg(long)]
    id: Option<String>,
    // Returns sooner, by the wait for the proof. Off by default, as the outcome is not yet proved then, and a halt can
    // still void it. Use it if the proof is looked for later, in `history`. See docs/trading.md and
    // journal/switches.md.
    /// Stop at the outcome, without waiting for the proof
    #[arg(long)]
    no_proof: bool,
    #[command(flatten)]
    target: Target,
}

impl Order {
    pub fn run(self) -> Result<()> {
        let remote = self.target.trader()?;
        let size = self.size.meant(|| largest_order(&remote, &self.symbol), Some(&self.limit))?;
        let retry_slots = self.retry_slots.slots(Some(&self.limit))?;
        check_limits(&remote, [(&*self.symbol, &*self.limit)])?;
        let id = self.id.map_or_else(|| new_id(&remote), Ok)?;
        let side = if self.side == "buy" { Side::Buy } else { Side::Sell };
        let Self { symbol, limit, .. } = self;
        let request = OrderRequest { id: id.clone(), side, size, symbol, limit, retry_slots };
        let may_fill = format!("the order may still fill. To find out safely, run this again with --id {id}");
        let advise = |error: anyhow::Error| match error.downcast_ref::<Problem>() {
            Some(problem) if problem.code != Code::Stopped => error,
            _ => error.context(may_fill.clone()),
        };

        let (start, mut told) = (Instant::now(), Vec::new());
        let mut ticket: Ticket = remote.post("/v1/orders", &request).map_err(advise)?;
        loop {
            let is_last = ticket.done || (self.no_proof && !ticket.state.is_working());
            let (steps, seconds) = (steps(&ticket), start.elapsed().as_secs_f64());
            let news = steps.iter().filter(|step| !told.contains(*step));
            let news = news.map(|(name, words)| format!("{seconds:>5.1} s  {name:<9} {words}\n"));
            self.target.print_done(&ticket, |_| news.collect())?;
            told = steps;
            if is_last {
                break;
            }
            let awaited = if ticket.state.is_working() { "waiting for the outcome" } else { "waiting for the proof" };
            let next = format!("/v1/orders/{id}?after={}", ticket.revision);
            match meanwhile(awaited, || remote.get(&next)) {
                // That refuses only this look. The order stands.
                Err(error) if error.downcast_ref::<Problem>().is_some_and(|it| it.code == Code::TooMany) => {
                    std::thread::sleep(Duration::from_millis(200));
                }
                Ok(looked) => ticket = looked,
                // The daemon's own words would be about the look, and might say that nothing was done.
                Err(error) => match error.downcast_ref::<Problem>() {
                    Some(problem) if problem.code != Code::Stopped => bail!("the daemon would not show it: {may_fill}"),
                    _ => return Err(error.context(may_fill)),
                },
            }
        }
        match (ticket.state, ticket.proof) {
            (_, Some(Proof::Mismatch)) => {
                bail!("the venue's proof is false: stop trading, and keep the daemon's folder")
            }
            (OrderState::Filled, _) => Ok(()),
            (OrderState::Unfilled | OrderState::Void, _) => std::process::exit(NOT_FILLED),
            _ => bail!("the outcome cannot be read: stop trading, and keep the daemon's folder"),
        }
    }
}

pub fn new_id(remote: &Remote) -> Result<String> {
    let (status, own) = (remote.get::<Status>("/v1/status")?, hex::encode(rand::random::<[u8; 6]>()));
    Ok(status.settled.map_or(own.clone(), |settled| OrderRequest::dated_id(settled, &own)))
}

/// All that has happened in an order's latest try. A step that passed between two looks is still told.
fn steps(ticket: &Ticket) -> Vec<(&'static str, String)> {
    let Ticket { id, side, size, symbol, limit, try_slot: slot, .. } = ticket;
    let mut steps = vec![match show::why_unfilled(ticket).filter(|_| ticket.state.is_working()) {
        Some(reason) => ("again", format!("in slot {slot}, as {reason}")),
        None => ("queued", format!("{side} {size} {symbol}, limit {limit}, for slot {slot}. Its id is {id}")),
    }];
    steps.extend(ticket.why.clone().filter(|_| show::why_unfilled(ticket).is_none()).map(|why| ("waiting", why)));
    steps.extend(show::held_until(ticket).map(|until| ("held", until)));
    if ticket.tries > 1 && !ticket.state.is_working() {
        steps.clear();
    }
    if usize::from(ticket.receipts) >= SMALL_CREW {
        steps.push(("placed", format!("three or more nodes have signed receipts for slot {slot}")));
    }
    if !matches!(ticket.state, OrderState::Queued | OrderState::Placed) {
        steps.push(show::outcome(ticket));
    }
    steps.extend(match ticket.proof {
        Some(Proof::Proved) => {
            Some(("proved", format!("slot {slot}'s proof is on the ledger, and is about this outcome")))
        }
        Some(Proof::Mismatch) => Some(("MISMATCH", format!("slot {slot}'s proof is not about this order and outcome"))),
        Some(Proof::Unchecked) => Some(("unchecked", "the archive has no proof of this slot".into())),
        Some(Proof::Pending) | None => None,
    });
    steps
}
