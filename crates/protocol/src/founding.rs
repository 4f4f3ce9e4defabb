//! A whole venue from one seed, for demonstrations, replays and the simulator.
//!
//! Whoever has the seed has every key. At a real venue each party makes its own [`Secrets`], and only their public
//! parts go into the genesis file.

use qm_market::{Balances, Ladder, Limits, Panels};
use qm_matching::{Matching, Shape};
use qm_primitives::NODES;
use qm_proof::Params;
use rayon::prelude::*;

use crate::estate::FORMAT;
use crate::secrets::derive;
use crate::{AccountKeys, Audits, Build, Endpoint, Genesis, Pacing, Secrets, Terms};

/// A genesis file without its keys.
#[derive(Clone, Debug)]
pub struct Blueprint {
    /// The bounds on orders.
    pub limits: Limits,
    /// Who may quote each asset, if the limits have panels.
    pub panels: Panels,
    /// The spreads at which makers may quote.
    pub ladder: Ladder,
    /// The capacity for traders and makers, and the lanes.
    pub shape: Shape,
    /// The strength of the proofs.
    pub proof: Params,
    /// The ledger's deadlines and penalties.
    pub terms: Terms,
    /// When it serves only some slots.
    pub pacing: Pacing,
    /// How many auditors it has.
    pub auditors: usize,
    /// What holds its tokens, if not the custodian.
    pub vault: Option<crate::Vault>,
    /// Where each node listens.
    pub nodes: [String; NODES],
    /// Where each validator listens.
    pub validators: Vec<String>,
    /// Where each relay listens.
    pub relays: Vec<String>,
    /// The first traders' balances.
    pub traders: Vec<Balances>,
    /// The first makers' balances.
    pub makers: Vec<Balances>,
}

/// Everybody's secrets, each derived from one seed when it is asked for.
#[derive(Clone, Debug)]
pub struct Keyring(Secrets);

impl Blueprint {
    /// A venue with no accounts yet, four validators, two relays, an auditor, one-second slots, and addresses that are only names.
    pub fn new(limits: Limits, shape: Shape, proof: Params) -> Self {
        let names = |role, count| (0..count).map(|i| format!("{role}{i}:1")).collect();
        Self {
            ladder: Ladder::usual(limits.assets),
            limits,
            panels: Panels::default(),
            shape,
            proof,
            terms: Terms::new(1000),
            pacing: Pacing::default(),
            auditors: 1,
            vault: None,
            nodes: std::array::from_fn(|i| format!("node{i}:1")),
            validators: names("validator", 4),
            relays: names("relay", 2),
            traders: Vec::new(),
            makers: Vec::new(),
        }
    }

    /// The genesis file in which `keyring` holds every key. It has no known answers yet.
    pub fn found(self, keyring: &Keyring) -> Genesis {
        let endpoints = |role, addresses: Vec<String>| -> Vec<Endpoint> {
            addresses.into_iter().enumerate().map(|(i, address)| keyring.of(role, i).endpoint(address)).collect()
        };
        let accounts = |role, balances: Vec<Balances>| -> Vec<(AccountKeys, Balances)> {
            balances.into_par_iter().enumerate().map(|(i, held)| (keyring.of(role, i).account_keys(), held)).collect()
        };
        let auditors = (0..self.auditors).map(|index| keyring.auditor(index).identity.public()).collect();
        // A shape that does not fit is reported when the file is checked.
        let audits = match Matching::new(self.shape, self.limits.clone(), self.ladder.clone()) {
            Ok(matching) => Audits::new(auditors, &matching, &self.terms),
            Err(_) => Audits { auditors, unaudited_slots: u32::MAX },
        };
        Genesis {
            format: FORMAT,
            name: "Quillmark".to_owned(),
            symbols: (0..self.limits.assets.into()).map(symbol).collect(),
            cash_decimals: 2,
            lots: Vec::new(),
            limits: self.limits,
            panels: self.panels,
            ladder: self.ladder,
            shape: self.shape,
            proof: self.proof,
            terms: self.terms,
            nodes: std::array::from_fn(|i| keyring.node(i).operator(&self.nodes[i])),
            validators: endpoints("validator", self.validators),
            relays: endpoints("relay", self.relays),
            custodian: keyring.custodian().identity.public(),
            price_source: keyring.price_source().identity.public(),
            trustee: Some(crate::Trustee(keyring.trustee().identity.public())),
            traders: accounts("trader", self.traders),
            makers: accounts("maker", self.makers),
            predecessor: None,
            conclusion: Default::default(),
            build: Build::default(),
            audits: Some(audits),
            pacing: self.pacing,
            vault: self.vault,
        }
    }
}

fn symbol(asset: usize) -> String {
    const SYMBOLS: [&str; 8] = ["ACME", "BOLT", "CORK", "DUNE", "ELMS", "FERN", "GULL", "HALO"];
    SYMBOLS.get(asset).map_or_else(|| format!("X{asset}"), |&symbol| symbol.to_owned())
}

impl Keyring {
    /// The keyring with this seed.
    pub fn new(seed: &[u8; 32]) -> Self {
        Self(Secrets::from_seed(seed))
    }

    /// A node's secrets. Numbers from 7 up serve for replacements.
    pub fn node(&self, index: usize) -> Secrets {
        self.of("node", index)
    }

    /// A validator's secrets.
    pub fn validator(&self, index: usize) -> Secrets {
        self.of("validator", index)
    }

    /// A relay's secrets.
    pub fn relay(&self, index: usize) -> Secrets {
        self.of("relay", index)
    }

    /// A trader's secrets.
    pub fn trader(&self, index: usize) -> Secrets {
        self.of("trader", index)
    }

    /// A maker's secrets.
    pub fn maker(&self, index: usize) -> Secrets {
        self.of("maker", index)
    }

    /// The custodian's secrets.
    pub fn custodian(&self) -> Secrets {
        self.of("custodian", 0)
    }

    /// An auditor's secrets. The first is the custodian's own.
    pub fn auditor(&self, index: usize) -> Secrets {
        if index == 0 { self.custodian().auditor() } else { self.of("auditor", index) }
    }

    /// The price source's secrets.
    pub fn price_source(&self) -> Secrets {
        self.of("price source", 0)
    }

    /// The trustee's secrets.
    pub fn trustee(&self) -> Secrets {
        self.of("trustee", 0)
    }

    fn of(&self, role: &str, index: usize) -> Secrets {
        Secrets::from_seed(&derive(self.0.seed(), &(role, index as u64)))
    }
}
