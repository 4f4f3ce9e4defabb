//! The part of `quillmark status` that shows what decrees and measures have done.

use std::fmt;

use qm_ledger::Ledger;
use qm_market::Account;
use qm_protocol::{Endpoint, Move, NewKey, RelayId};
use serde::Serialize;

use super::assets::Assets;

/// Keys are in hex, as in each `public.json`.
#[derive(Serialize)]
pub struct InForce {
    trustee: Option<String>,
    next_decree: u64,
    custodian: String,
    price_source: String,
    /// The custodian's own comes first.
    auditors: Vec<String>,
    relays: Vec<Relay>,
    #[serde(flatten)]
    assets: Assets,
    halted_assets: Vec<String>,
    frozen: Vec<String>,
    new_keys: Vec<Rekeying>,
}

#[derive(Serialize)]
struct Relay {
    place: u16,
    #[serde(flatten)]
    endpoint: Endpoint,
    #[serde(flatten)]
    stage: Option<Moving>,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Moving {
    JoiningUntilSlot(u64),
    LeavingUntilSlot(u64),
}

#[derive(Serialize)]
struct Rekeying {
    account: String,
    key: String,
    instruction: u64,
    #[serde(flatten)]
    stage: Stage,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Stage {
    VetoUntilSlot(u64),
    FromEpoch(u32),
}

impl InForce {
    pub fn of(ledger: &Ledger) -> Self {
        let (genesis, posts, measures) = (&ledger.venue().genesis, ledger.posts(), ledger.measures());
        let listing = qm_api::Listing::now(genesis, ledger.catalog());
        let name = |account: &Account| account.to_string().replace(' ', "");
        let rekeying = |account, new: &NewKey, stage| Rekeying {
            account: name(account),
            key: hex::encode(new.keys.identity.0),
            instruction: new.sequence,
            stage,
        };
        let given = measures.rekeyed.iter().map(|((it, from), new)| rekeying(it, new, Stage::FromEpoch(from.0)));
        let noticed = measures.notices.iter().map(|(it, (ends, new))| rekeying(it, new, Stage::VetoUntilSlot(ends.0)));
        let moving = |it: &Move| match (it, it.ends()?) {
            (Move::Joining(_), ends) => Some(Moving::JoiningUntilSlot(ends.0)),
            (_, ends) => Some(Moving::LeavingUntilSlot(ends.0)),
        };
        let relay = |(id, endpoint): (RelayId, &Endpoint)| Relay {
            place: id.0,
            endpoint: endpoint.clone(),
            stage: posts.relays.moves.get(&id).and_then(moving),
        };
        Self {
            trustee: posts.trustee.map(|key| hex::encode(key.0)),
            next_decree: posts.next_decree,
            custodian: hex::encode(posts.custodian.0),
            price_source: hex::encode(posts.price_source.0),
            auditors: posts.auditors.iter().map(|key| hex::encode(key.0)).collect(),
            relays: posts.relays.serving(genesis).map(relay).collect(),
            halted_assets: measures.halted.iter().map(|&asset| listing.symbol(asset).into()).collect(),
            assets: Assets::of(ledger),
            frozen: measures.frozen.keys().map(name).collect(),
            new_keys: given.chain(noticed).collect(),
        }
    }
}

impl fmt::Display for InForce {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.trustee {
            Some(key) => writeln!(f, "trustee   {key}. Next decree {}", self.next_decree)?,
            None => writeln!(f, "trustee   none")?,
        }
        for (key, which) in self.auditors.iter().zip(["the custodian's own", "the second"]) {
            writeln!(f, "auditor   {key}, {which}")?;
        }
        if self.next_decree > 0 {
            writeln!(f, "custodian {}\nprices    {}", self.custodian, self.price_source)?;
            for Relay { place, endpoint, stage } in &self.relays {
                write!(f, "relay{place:<5}{} at {:?}", hex::encode(endpoint.key.0), endpoint.address)?;
                match stage {
                    Some(Moving::JoiningUntilSlot(slot)) => writeln!(f, ". Traders come to it until slot {slot}"),
                    Some(Moving::LeavingUntilSlot(slot)) => writeln!(f, ". Retired: keep it running until slot {slot}"),
                    None => writeln!(f),
                }?;
            }
        }
        write!(f, "{}", self.assets)?;
        for (heading, names) in [("halted", &self.halted_assets), ("frozen", &self.frozen)] {
            if !names.is_empty() {
                writeln!(f, "{heading:<10}{}", names.join(" "))?;
            }
        }
        self.new_keys.iter().try_for_each(|Rekeying { account, key, instruction, stage }| {
            write!(f, "new key   {key} for {account}, by instruction {instruction}, ")?;
            match stage {
                Stage::VetoUntilSlot(slot) => writeln!(f, "unless it is vetoed before slot {slot}"),
                Stage::FromEpoch(epoch) => writeln!(f, "from epoch {epoch}"),
            }
        })
    }
}
