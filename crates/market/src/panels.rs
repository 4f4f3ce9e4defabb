//! Who may quote each asset.
//!
//! A slot's work follows the quotes that could exist, whether or not they do. So a venue with many assets gives each a
//! public **panel** of makers, and reads nobody else's quotes in it.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Asset, Limits, MakerId};

/// Each asset's makers, at a venue whose [limits](Limits::panel) have panels. One that is left out has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Panels(pub BTreeMap<Asset, BTreeSet<MakerId>>);

/// Why a venue cannot have a panel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum PanelError {
    #[error("this venue has no panels: every maker may quote every asset")]
    NoPanels,
    #[error("there is no asset {0}")]
    Asset(Asset),
    #[error("a panel has at most {0} makers")]
    Size(u16),
    #[error("there is no room for a maker {0}")]
    Maker(MakerId),
}

impl Panels {
    /// Those of a venue that has none.
    pub const NONE: &Self = &Self(BTreeMap::new());

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a maker's quotes in an asset are read.
    pub fn admits(&self, limits: &Limits, asset: Asset, maker: MakerId) -> bool {
        limits.panel.is_none() || self.0.get(&asset).is_some_and(|panel| panel.contains(&maker))
    }

    /// Whether an asset has the same makers in both.
    pub fn agree(&self, other: &Self, asset: Asset) -> bool {
        self.0.get(&asset).into_iter().flatten().eq(other.0.get(&asset).into_iter().flatten())
    }

    /// Checks them against a venue that has room for so many makers.
    pub fn check(&self, limits: &Limits, makers: u16) -> Result<(), PanelError> {
        self.0.iter().try_for_each(|(&asset, panel)| {
            let most = limits.panel.ok_or(PanelError::NoPanels)?;
            match panel.last() {
                _ if asset.0 >= limits.assets => Err(PanelError::Asset(asset)),
                _ if panel.len() > most.into() => Err(PanelError::Size(most)),
                Some(&last) if last.0 >= makers => Err(PanelError::Maker(last)),
                _ => Ok(()),
            }
        })
    }
}
