//! `quillmark token`.

use anyhow::Result;
use qm_account::{Grant, Issued};
use serde_json::json;

use super::remote::{Owner, Target};
use super::show::table;

#[derive(clap::Subcommand)]
pub enum Token {
    /// Make one, and print it. It cannot be shown again
    Add {
        /// Whose it is. Each order that is sent with it records this
        name: String,
        /// `read` changes nothing, `trade` also sends, cancels and halts, and `halt` only halts
        #[arg(long, value_parser = ["read", "trade", "halt"])]
        role: String,
        /// The number of the user of the daemon's machine who may show it, besides root and the daemon's own user
        #[arg(long)]
        uid: Option<u32>,
        #[command(flatten)]
        target: Target,
    },
    /// Show their names and roles
    List(Target),
    /// End one, with its orders, blocks and lists, its rules, its streams and its FIX connections
    Revoke {
        name: String,
        // Lets a token be changed with no gap in trading. Off by default, as what a stolen token has placed must end
        // with it. Turn it on only if the token is not in doubt. See journal/switches.md.
        /// Let its orders, blocks, lists and rules go on, as when a token is only being changed
        #[arg(long)]
        keep_working: bool,
        #[command(flatten)]
        target: Target,
    },
}

impl Token {
    pub fn run(self) -> Result<()> {
        let show =
            |all: &Vec<Grant>| table(["<name", "<role"], all.iter().map(|it| [it.name.clone(), it.role.to_string()]));
        match self {
            Self::Add { name, role, uid, target } => {
                let issued: Issued =
                    target.connect()?.post("/v1/tokens", &json!({"name": name, "role": role, "uid": uid}))?;
                target.print(&issued, |it| format!("{}\n", it.token))
            }
            Self::List(target) => target.print(&target.connect()?.get("/v1/tokens")?, show),
            Self::Revoke { name, keep_working, target } => {
                Grant::check_name(&name)?;
                let path = format!("/v1/tokens/{name}/revoke?keep_working={keep_working}");
                target.print_done(&target.lasting_brake(Owner::Either, |remote| remote.post(&path, &()))?, show)
            }
        }
    }
}
