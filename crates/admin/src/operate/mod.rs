//! The commands of those who set up and keep a venue. `docs/operating.md` is their runbook.
//!
//! Each party has a folder of its own, and no command reads two parties' secrets. What passes between them is public:
//! a [`Card`](qm_home::card::Card), the genesis file, and a [`Consent`](consent::Consent).

mod acknowledge;
mod address;
mod assets;
pub mod books;
mod consent;
mod custodian;
mod decree;
mod description;
mod estate;
mod final_ledger;
mod in_force;
mod keygen;
mod last_resort;
mod own_transfers;
mod pace_table;
mod post;
mod price_feed;
mod price_lines;
mod prices;
mod relays;
mod roll_call;
mod status;
mod units;
mod unsigned;
mod veto;
mod voucher;
mod wind_up;
pub mod wording;

pub use acknowledge::Acknowledge;
pub use consent::GiveConsent;
pub use custodian::Custodian;
pub use decree::Decrees;
pub use description::MakeGenesis;
pub use estate::{WriteEstate, estate_from};
pub use final_ledger::LATER_COPY;
pub use keygen::Keygen;
pub use last_resort::LastResort;
pub use own_transfers::ListTransfers;
pub use prices::Prices;
pub use relays::FindRelays;
pub use status::ShowStatus;
pub use veto::CastVeto;
pub use voucher::CheckVoucher;
