//! The stops that last until a person ends them. The maker's folder has a copy of them, so a backup of its records ends none.

use std::collections::{BTreeMap, BTreeSet};

use qm_market::Side;
use serde::{Deserialize, Serialize};

use crate::mark::{CapHalt, NEVER, Stops};

/// Each is as in [`Stops`].
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct LastingStops {
    halted: Option<String>,
    pulled: BTreeSet<(u8, Side)>,
    capped: BTreeMap<u8, CapHalt>,
    jumps: BTreeMap<u8, [u32; 2]>,
    /// The assets whose last streamed rule leaves them stopped.
    stopped: BTreeSet<u8>,
}

impl LastingStops {
    pub fn of(stops: &Stops) -> Self {
        Self {
            halted: stops.halted.clone(),
            pulled: stops.pulled.clone(),
            capped: stops.capped.clone(),
            jumps: stops.jumps.clone(),
            stopped: stops
                .streamed_until
                .iter()
                .filter(|&(_, &until)| until == NEVER)
                .map(|(&asset, _)| asset)
                .collect(),
        }
    }

    pub fn add_to(self, stops: &mut Stops) {
        stops.halted = self.halted.or(stops.halted.take());
        stops.pulled.extend(self.pulled);
        stops.capped.extend(self.capped);
        stops.jumps.extend(self.jumps);
        stops.streamed_until.extend(self.stopped.into_iter().map(|asset| (asset, NEVER)));
    }
}
