//! `quillmark cancel`, `replace`, `halt`, `unhalt` and `limits`.

use anyhow::Result;
use qm_api::{Cancel, Cancellation, Code, OrderRequest, Problem, Status, Ticket};
use qm_desk::Limit;
use serde_json::json;

use super::order::new_id;
use super::remote::{Owner, Target};
use super::show;
use super::typed::{Count, check_limits, largest_order};

const NOT_CANCELLED: i32 = 3;

#[derive(clap::Subcommand)]
pub enum Controls {
    /// Cancel an order, or all of them
    ///
    /// It exits with 0 if each is cancelled, and with 3 if it came too late for any, or that is not known yet.
    Cancel {
        /// The order's id
        #[arg(required_unless_present = "all", conflicts_with_all = ["all", "symbol", "side"])]
        id: Option<String>,
        /// Every working order, whoever sent it
        #[arg(long)]
        all: bool,
        /// With --all: only this asset's
        #[arg(long)]
        symbol: Option<String>,
        /// With --all: only those on this side
        #[arg(long, value_parser = ["buy", "sell"])]
        side: Option<String>,
        #[command(flatten)]
        target: Target,
    },
    /// Cancel an order, and send another in its place only if that succeeds. It exits as `cancel` does
    #[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
    Replace {
        /// The order's id
        id: String,
        /// In coins or shares [default: as it was]
        #[arg(long, group = "change")]
        size: Option<Count>,
        /// The worst price that will do [default: as it was]
        #[arg(long, group = "change")]
        limit: Option<String>,
        /// For how many slots from now it may try again, but never past its expiry [default: as many as it had]
        #[arg(long, group = "change")]
        retry_slots: Option<Count>,
        /// The new order's id. The same command with the same id changes nothing more [default: a new one]
        #[arg(long)]
        new_id: Option<String>,
        #[command(flatten)]
        target: Target,
    },
    /// Cancel every order of a trader's, and take no more until `unhalt`, across restarts too. Cover goes on
    Halt(Target),
    /// Have a trader's daemon take orders again after `halt`
    Unhalt(Target),
    /// Show the limits that a trader's orders are held to
    Limits {
        /// First read limits.toml in the daemon's folder again. If it is wrong or missing, the limits stay as they were
        #[arg(long)]
        reload: bool,
        #[command(flatten)]
        target: Target,
    },
}

impl Controls {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Cancel { id: Some(id), target, .. } => {
                OrderRequest::check_id(&id)?;
                tell_one(
                    &target,
                    &target.brake(Owner::Trader, |remote| remote.post(&format!("/v1/orders/{id}/cancel"), &()))?,
                )
            }
            Self::Cancel { id: None, symbol, side, target, .. } => {
                let which = json!({"symbol": symbol, "side": side});
                let all: Vec<Cancellation> =
                    match target.brake(Owner::Trader, |remote| remote.post("/v1/cancel", &which)) {
                        Err(error) if error.downcast_ref().is_some_and(|it: &Problem| it.code == Code::NotSaved) => {
                            qm_home::output::fail(&error, target.json);
                            std::process::exit(NOT_CANCELLED)
                        }
                        answer => answer?,
                    };
                target.print_done(&all, |all| {
                    if all.is_empty() {
                        "No such order was working, and no such block or list goes on.\n".into()
                    } else {
                        in_words(all)
                    }
                })?;
                exit_unless_cancelled(&all)
            }
            Self::Replace { id, size, limit, retry_slots, new_id: own_id, target } => {
                OrderRequest::check_id(&id)?;
                let remote = target.trader()?;
                let retry_slots = retry_slots.map(|slots| slots.slots(limit.as_deref())).transpose()?;
                let old: Ticket = remote.get(&format!("/v1/orders/{id}"))?;
                let size =
                    size.map(|it| it.meant(|| largest_order(&remote, &old.symbol), limit.as_deref())).transpose()?;
                check_limits(&remote, limit.as_deref().map(|limit| (&*old.symbol, limit)))?;
                let request = OrderRequest {
                    id: own_id.map_or_else(|| new_id(&remote), Ok)?,
                    side: old.side,
                    size: size.unwrap_or(old.size),
                    symbol: old.symbol,
                    limit: limit.unwrap_or(old.limit),
                    retry_slots: retry_slots.unwrap_or(old.retry_slots),
                };
                let advise = |error: anyhow::Error| match error.downcast_ref::<Problem>() {
                    Some(problem) if problem.code != Code::Stopped => error,
                    _ => error.context(format!(
                        "it may have been replaced. To find out safely, run this again with --new-id {}",
                        request.id
                    )),
                };
                tell_one(&target, &remote.post(&format!("/v1/orders/{id}/replace"), &request).map_err(advise)?)
            }
            Self::Halt(target) => {
                let all: Vec<Cancellation> =
                    target.lasting_brake(Owner::Trader, |remote| remote.post("/v1/halt", &()))?;
                target.print_done(&all, |all| {
                    in_words(all) + "Trading is halted until `quillmark unhalt`. Cover goes on.\n"
                })
            }
            Self::Unhalt(target) => {
                let status: Status = target.trader()?.post("/v1/unhalt", &())?;
                target.print_done(&status, |_| "Trading is not halted.\n".into())
            }
            Self::Limits { reload, target } => {
                let limits: Vec<Limit> = if reload {
                    target.lasting_brake(Owner::Trader, |remote| remote.post("/v1/limits/reload", &()))?
                } else {
                    target.trader()?.get("/v1/limits")?
                };
                let row = |it: &Limit| [it.name.clone(), it.bound.clone(), it.used.clone().unwrap_or_default()];
                target.print(&limits, |limits| match limits.is_empty() {
                    true => "There are no limits. Set some in limits.toml in the daemon's folder, and run `quillmark limits --reload`.\n".into(),
                    false => show::table(["<limit", "bound", "with working orders"], limits.iter().map(row)),
                })
            }
        }
    }
}

fn tell_one(target: &Target, one: &Cancellation) -> Result<()> {
    let all = std::slice::from_ref(one);
    target.print_done(one, |_| in_words(all))?;
    exit_unless_cancelled(all)
}

fn exit_unless_cancelled(all: &[Cancellation]) -> Result<()> {
    if all.iter().all(|it| it.result == Cancel::Cancelled) { Ok(()) } else { std::process::exit(NOT_CANCELLED) }
}

fn in_words(all: &[Cancellation]) -> String {
    let named =
        |Ticket { id, side, size, symbol, limit, .. }: &Ticket| format!("{id} ({side} {size} {symbol}, limit {limit})");
    let lines = |Cancellation { result, order, replacement, .. }: &Cancellation| {
        let (state, words) = show::outcome(order);
        let (result, more, next) = match result {
            Cancel::Cancelled => ("cancelled", String::new(), "takes its place"),
            Cancel::TooLate => ("too late", format!(" is {state}: {words}"), "was not sent"),
            Cancel::Pending => (
                "pending",
                " will not be sent again, but a try that has gone may fill".into(),
                "goes only if it does not",
            ),
        };
        let fate = |new: &Ticket| if new.cancel == Some(Cancel::Cancelled) { "is cancelled too" } else { next };
        let next = replacement.iter().map(|new| format!("{:<9} {} {}\n", "", named(new), fate(new)));
        format!("{result:<9} {}{more}\n{}", named(order), String::from_iter(next))
    };
    all.iter().map(lines).collect()
}
