//! `quillmark block`, `list` and `parent`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use qm_api::{Cancel, Code, LegRequest, OrderRequest, Parent, ParentRequest, ParentState, Preview, Problem};
use qm_home::folder::read_text;
use qm_market::Side;

use super::lists;
use super::order::new_id;
use super::remote::{Owner, Remote, Target};
use super::show::table;
use super::typed::{Count, TypedLeg, check_limits, largest_order, parse_bps, parse_seconds};

const NOT_DONE: i32 = 3;

#[derive(clap::Subcommand)]
pub enum Parents {
    /// Work a large order in slices, and follow it
    ///
    /// It exits with 0 if all of it filled, and with 3 if not. Asking in many slots helps those who would name a trader.
    #[command(group = clap::ArgGroup::new("price").required(true).multiple(true))]
    Block {
        #[arg(value_parser = ["buy", "sell"])]
        side: String,
        /// In coins or shares
        size: Count,
        /// The asset, such as ACME
        symbol: String,
        /// The worst price that will do, such as 101.25
        #[arg(long, group = "price")]
        limit: Option<String>,
        /// The same, in basis points from the reference as each slice is made. With both, the tighter holds
        #[arg(long, group = "price", value_parser = parse_bps)]
        limit_bps: Option<u32>,
        /// The largest slice [default: the venue's largest order]
        #[arg(long)]
        slice: Option<Count>,
        /// The smallest slice. Only the last may be smaller
        #[arg(long)]
        min_slice: Option<Count>,
        #[command(flatten)]
        how: How,
    },
    /// Check every leg of a list, then work its sales, and then its purchases. It exits as `block` does
    List {
        /// A CSV file with the columns side, size and symbol, then limit or limit_bps, and perhaps slice and min_slice
        file: PathBuf,
        #[command(flatten)]
        how: How,
    },
    /// Show or cancel blocks and lists
    #[command(subcommand)]
    Parent(Manage),
}

#[derive(clap::Args)]
pub struct How {
    /// For how many slots to work it, as fast as it can go [default: 60]
    #[arg(long)]
    slots: Option<Count>,
    /// Spread it over this time, such as 90s, 30m or 2h, and send its slices at random moments
    #[arg(long, conflicts_with = "slots", value_parser = parse_seconds, value_name = "TIME")]
    over: Option<u32>,
    /// Your own name for it. The same command with the same id shows it, and sends nothing [default: a new one]
    #[arg(long)]
    id: Option<String>,
    /// Only check it, and show its bands, its limits and the cash that it needs
    #[arg(long)]
    preview: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
pub enum Manage {
    /// Show one, or all that are working
    Show {
        id: Option<String>,
        #[command(flatten)]
        target: Target,
    },
    /// Cancel what is left of one. It exits with 3 if that came too late, or is not known yet
    Cancel {
        id: String,
        #[command(flatten)]
        target: Target,
    },
}

impl Parents {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Block { side, size, symbol, limit, limit_bps, slice, min_slice, how } => {
                let side = if side == "buy" { Side::Buy } else { Side::Sell };
                let leg = TypedLeg { side, size, symbol, limit, limit_bps, slice, min_slice };
                let leg = leg.meant(|symbol| largest_order(&how.target.trader()?, symbol))?;
                how.work(vec![leg])
            }
            Self::List { file, how } => {
                let legs = super::list::read(&read_text(&file)?, |symbol| largest_order(&how.target.trader()?, symbol));
                how.work(legs.with_context(|| format!("{} is wrong", file.display()))?)
            }
            Self::Parent(Manage::Show { id: None, target }) => lists::print(&target, all_in_words, |is_partial| {
                target.brake(Owner::Trader, |remote| remote.get(&format!("/v1/parents?partial={is_partial}")))
            }),
            Self::Parent(Manage::Show { id: Some(id), target }) => {
                OrderRequest::check_id(&id)?;
                target.print(&target.trader()?.get(&format!("/v1/parents/{id}"))?, in_words)
            }
            Self::Parent(Manage::Cancel { id, target }) => {
                OrderRequest::check_id(&id)?;
                let mut parent: Parent =
                    target.brake(Owner::Trader, |remote| remote.post(&format!("/v1/parents/{id}/cancel"), &()))?;
                while parent.state.is_working()
                    && let Ok(later) = target.connect().and_then(|remote| next(&remote, &parent))
                    && later.revision > parent.revision
                {
                    parent = later;
                }
                let result = match parent.cancel {
                    Some(Cancel::Cancelled) => "cancelled",
                    Some(Cancel::Pending) => "pending",
                    Some(Cancel::TooLate) | None => "too late",
                };
                target.print_done(&parent, |it| format!("{result}: {}", in_words(it)))?;
                if parent.cancel == Some(Cancel::Cancelled) { Ok(()) } else { std::process::exit(NOT_DONE) }
            }
        }
    }
}

impl How {
    fn work(self, legs: Vec<LegRequest>) -> Result<()> {
        let (remote, target) = (self.target.trader()?, &self.target);
        let limit = legs.iter().find_map(|leg| leg.limit.as_deref());
        let slots = self.slots.map(|slots| slots.slots(limit)).transpose()?;
        check_limits(&remote, legs.iter().filter_map(|leg| Some((&*leg.symbol, leg.limit.as_deref()?))))?;
        let id = self.id.map_or_else(|| new_id(&remote), Ok)?;
        let request = ParentRequest { id, legs, slots, over_seconds: self.over };
        if self.preview {
            return target.print(&remote.post("/v1/preview", &request)?, preview);
        }
        let goes_on = format!("it may still be working. To find out safely, run this again with --id {}", request.id);
        let mut parent: Parent =
            remote.post("/v1/parents", &request).map_err(|error| match error.downcast_ref::<Problem>() {
                Some(problem) if problem.code != Code::Stopped => error,
                _ => error.context(goes_on.clone()),
            })?;
        target.print_done(&parent, |it| format!("Its id is {}. Mind that {}.\n", it.id, it.warning))?;
        while parent.state.is_working() {
            match next(&remote, &parent) {
                Err(error) if error.downcast_ref::<Problem>().is_some_and(|it| it.code == Code::TooMany) => {
                    std::thread::sleep(Duration::from_millis(200));
                }
                later => {
                    let before = progress(&std::mem::replace(&mut parent, later.context(goes_on.clone())?));
                    if parent.state.is_working() && progress(&parent) != before {
                        target.print_done(&parent, progress)?;
                    }
                }
            }
        }
        target.print_done(&parent, in_words)?;
        if parent.state == ParentState::Filled { Ok(()) } else { std::process::exit(NOT_DONE) }
    }
}

fn next(remote: &Remote, parent: &Parent) -> Result<Parent> {
    remote.get(&format!("/v1/parents/{}?after={}", parent.id, parent.revision))
}

fn named(LegRequest { side, size, symbol, .. }: &LegRequest) -> String {
    format!("{side} {size} {symbol}")
}

fn progress(parent: &Parent) -> String {
    let legs = parent.legs.iter().map(|leg| format!("{} of {} {}", leg.filled, leg.terms.size, leg.terms.symbol));
    format!("  {}\n", Vec::from_iter(legs.chain(parent.why.clone())).join(", "))
}

fn all_in_words(all: &[Parent]) -> String {
    if all.is_empty() { "None is working.\n".into() } else { all.iter().map(in_words).collect() }
}

fn in_words(parent: &Parent) -> String {
    let state = match parent.state {
        ParentState::Working => "working",
        ParentState::Unknown => "unknown, and more may have filled",
        ParentState::Filled => "filled",
        ParentState::Stopped => "stopped",
    };
    let rows = parent.legs.iter().map(|leg| {
        [named(&leg.terms), leg.filled.to_string(), leg.average.clone().unwrap_or("-".into()), leg.value.clone()]
    });
    let why = parent.why.as_ref().map_or(String::new(), |why| format!(": {why}"));
    format!("{} is {state}{why}\n{}", parent.id, table(["<leg", "filled", "average", "value"], rows))
}

fn preview(Preview { legs, cash_now, cash_needed, warning }: &Preview) -> String {
    let rows = legs.iter().map(|leg| {
        [
            named(&leg.terms),
            leg.band.to_string(),
            leg.slices.to_string(),
            leg.reference.clone().unwrap_or("-".into()),
            leg.limit_now.clone(),
            leg.value_now.clone(),
            leg.worst_price.clone().unwrap_or("none".into()),
        ]
    });
    let table = table(["<leg", "band up to", "slices", "reference", "limit now", "value now", "worst price"], rows);
    let cash = match cash_needed {
        Some(most) if most == cash_now => format!("It needs at most {most} in cash."),
        Some(most) => format!("It needs {cash_now} in cash at these references, and at most {most}."),
        None => format!("It needs {cash_now} in cash at these references, and more if they rise."),
    };
    let is_unbounded = legs.iter().any(|leg| leg.worst_price.is_none());
    let advice =
        if is_unbounded { " A limit in bps follows the reference: for a worst price, give a limit too." } else { "" };
    format!("{table}{cash}{advice} Nothing was sent. Mind that {warning}.\n")
}
