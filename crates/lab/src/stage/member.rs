//! The names of a staged venue's processes.

use std::fmt;
use std::str::FromStr;

use anyhow::{Result, anyhow};
use qm_primitives::NODES;
use serde::{Deserialize, Serialize};

/// What a process does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// Orders blocks.
    Validator,
    /// Computes on shares.
    Node,
    /// Stands between the clients and the rest.
    Relay,
    /// Carries many simulated traders.
    Traders,
    /// Carries many simulated makers.
    Makers,
    /// Signs reference prices, and runs the custodian's auditor.
    Prices,
    /// Keeps the ledger's blocks and the proofs, for the record.
    Recorder,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 7] =
        [Self::Validator, Self::Node, Self::Relay, Self::Traders, Self::Makers, Self::Prices, Self::Recorder];

    /// The first part of its members' names.
    pub fn name(self) -> &'static str {
        ["validator", "node", "relay", "traders", "makers", "prices", "recorder"][self as usize]
    }

    /// Whether it listens, and is named in the genesis file.
    pub fn is_server(self) -> bool {
        matches!(self, Self::Validator | Self::Node | Self::Relay)
    }

    /// Whether it has accounts, and so outcomes to wait for.
    pub fn is_player(self) -> bool {
        matches!(self, Self::Traders | Self::Makers)
    }

    /// How many a venue can have.
    pub fn counts(self) -> std::ops::RangeInclusive<usize> {
        match self {
            Self::Validator => 4..=255,
            Self::Node => NODES..=NODES,
            Self::Relay => 2..=0xffff,
            Self::Traders | Self::Makers => 1..=usize::MAX,
            Self::Prices => 1..=1,
            Self::Recorder => 0..=1,
        }
    }

    /// Its first `count` members.
    pub fn members(self, count: usize) -> impl Iterator<Item = Member> {
        (0..count).map(move |index| Member { role: self, index })
    }
}

/// One process, such as `node3`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Member {
    /// What it does.
    pub role: Role,
    /// Counted from 0 within the role.
    pub index: usize,
}

impl fmt::Display for Member {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.role.name(), self.index)
    }
}

impl FromStr for Member {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let with_role = |role: Role| Some(Self { role, index: name.strip_prefix(role.name())?.parse().ok()? });
        Role::ALL.into_iter().find_map(with_role).ok_or_else(|| {
            anyhow!("{name:?} is not a process: write a number after one of {}", Role::ALL.map(Role::name).join(", "))
        })
    }
}

impl TryFrom<String> for Member {
    type Error = anyhow::Error;

    fn try_from(name: String) -> Result<Self> {
        name.parse()
    }
}

impl From<Member> for String {
    fn from(member: Member) -> Self {
        member.to_string()
    }
}
