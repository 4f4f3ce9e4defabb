//! The commands that talk to a trader's or a maker's own daemon.

mod controls;
mod fills;
mod list;
mod lists;
mod order;
mod parents;
pub mod remote;
mod rule;
pub mod show;
mod token;
mod typed;

use anyhow::Result;
use qm_api::{Code, Fill, OrderRequest, Quotes, Status, Ticket};

use self::remote::Target;

#[derive(clap::Subcommand)]
pub enum Trading {
    /// Send an order through a trader's daemon, and follow it until it is proved
    ///
    /// It exits with 0 if the order filled, and with 3 if it did not.
    Order(order::Order),
    #[command(flatten)]
    Controls(controls::Controls),
    #[command(flatten)]
    Parents(parents::Parents),
    /// Show a trader's or a maker's fills of one day, with their costs and mark-outs. The daemon may be stopped
    ///
    /// It exits with 0 only if it has every fill of that day so far, and with 3 if it has printed what may be fewer.
    Fills(fills::Fills),
    /// Make, list or revoke the named tokens with which colleagues and programs call a daemon
    #[command(subcommand)]
    Token(token::Token),
    /// Make an order's present try its last. That try is called back, unless its slot is frozen, and then may still fill
    StopTrying {
        /// The order's id
        id: String,
        #[command(flatten)]
        target: Target,
    },
    /// Show every order whose outcome is still to come, however old. It exits with 3 if there may be more
    Working(Target),
    // An override: it gets a daemon taking undated ids again without an archive. It is never automatic, as an id that
    // traded in the missing slots would trade twice. Use it when the archives are down or there are none, and send only
    // new ids. See journal/bugs/X2-waiting-for-a-dead-archive.md.
    /// Have a trader's daemon take undated ids, though its records may lack some that were cancelled or rejected
    ///
    /// From then on, send no id that you have used before.
    Resume {
        /// Also take ids that may have filled in slots which no archive has supplied
        #[arg(long)]
        unread_slots: bool,
        /// Also take ids that may be those of fills found from formats 1 to 3
        #[arg(long)]
        old_fills: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Have a trader or maker go on whose folder was restored, moved or made anew
    ///
    /// Such a folder may lack a halt, a pull, a limit or a token's revocation. First check `limits` or `rule show`, and
    /// `token list`, and halt, pull or revoke again. This ends nothing but the hold.
    ConfirmBrakes(Target),
    /// Show what a trader or maker holds
    Balances(Target),
    /// Show a trader's orders, or a maker's fills. It exits with 3 if the daemon may lack some
    History {
        /// How many
        #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=1000))]
        count: u32,
        /// Only those with lower numbers
        #[arg(long)]
        before: Option<u64>,
        #[command(flatten)]
        target: Target,
    },
    /// Show an indication: the reference, and the spreads of your own recent fills. Asking tells nobody anything
    Quotes {
        /// Only this asset
        symbol: Option<String>,
        #[command(flatten)]
        target: Target,
    },
    /// Print the address of a trader's or a maker's own web page. It holds a secret, and lasts until the daemon stops
    Page(Target),
    /// Check, send, show, pull, unpull or reset a maker's rules
    #[command(subcommand)]
    Rule(rule::Rule),
}

impl Trading {
    pub async fn run(self) -> Result<()> {
        tokio::task::spawn_blocking(move || self.run_blocking()).await?
    }

    fn run_blocking(self) -> Result<()> {
        match self {
            Self::Order(order) => order.run(),
            Self::Controls(controls) => controls.run(),
            Self::Token(token) => token.run(),
            Self::Parents(parents) => parents.run(),
            Self::Fills(fills) => fills.run(),
            Self::StopTrying { id, target } => {
                OrderRequest::check_id(&id)?;
                let ticket: Ticket =
                    target.brake(remote::Owner::Trader, |remote| remote.post(&format!("/v1/orders/{id}/stop"), &()))?;
                target.print_done(&ticket, |it| show::orders(std::slice::from_ref(it)))
            }
            Self::Working(target) => lists::print(&target, show::orders, |is_partial| {
                target.brake(remote::Owner::Trader, |remote| remote.get(&format!("/v1/working?partial={is_partial}")))
            }),
            Self::Resume { unread_slots, old_fills, target } => {
                let status: Status =
                    target.trader()?.post("/v1/resume", &qm_api::Waiver { unread_slots, old_fills })?;
                target.print_done(&status, |status| {
                    let left =
                        status.trouble.as_ref().map(|why| format!("It still says: {why}.\n")).unwrap_or_default();
                    format!("It cannot know every id that has ended, so send no id that you have used before.\n{left}")
                })
            }
            Self::ConfirmBrakes(target) => {
                let (held, status) = target.confirm_brakes()?;
                let ended = held.map(|why| format!("It had said: {why}.\n")).unwrap_or_default();
                target.print_done(&status, |_| {
                    format!("{ended}The daemon goes on with the brakes and tokens that it has now.\n")
                })
            }
            Self::Rule(rule) => rule.run(),
            Self::Balances(target) => target.print(&target.connect()?.get("/v1/balances")?, show::holdings),
            Self::History { count, before, target } => {
                let (remote, page) =
                    (target.connect()?, format!("count={count}&before={}", before.unwrap_or(u64::MAX)));
                if remote.is_maker()? {
                    lists::print::<Fill>(&target, show::fills, |is_partial| {
                        remote.get(&format!("/v1/fills?{page}&partial={is_partial}"))
                    })
                } else {
                    lists::print(&target, show::orders, |is_partial| {
                        remote.get(&format!("/v1/orders?{page}&partial={is_partial}"))
                    })
                }
            }
            Self::Quotes { symbol, target } => {
                let mut quotes: Quotes = target.connect()?.get("/v1/quotes")?;
                let listed = Vec::from_iter(quotes.assets.iter().map(|asset| asset.symbol.clone())).join(", ");
                quotes.assets.retain(|asset| symbol.as_ref().is_none_or(|symbol| *symbol == asset.symbol));
                let unlisted = Code::UnknownSymbol.because(format!("that symbol is not listed: use one of {listed}"));
                anyhow::ensure!(!quotes.assets.is_empty(), unlisted);
                target.print(&quotes, show::indication)
            }
            Self::Page(target) => {
                let remote = target.connect()?;
                // The address is of use only if the daemon answers.
                remote.get::<Status>("/v1/status")?;
                target.print(&remote.page(), |page| format!("{page}\n"))
            }
        }
    }
}
