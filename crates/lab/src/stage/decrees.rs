//! Relays that are added or retired during a run. The decrees are signed when the run is prepared, and the price
//! source's machine gives each to `quillmark decree post` in its slot.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use qm_market::Slot;
use qm_primitives::encode;
use qm_protocol::{Appointment, Decree, Keyring, RelayId, Venue};

use super::{Layout, Role};

/// What the trustee is to decree.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Decrees {
    // This and the next show what accounts lose while they move between relays. None by default, as a workload names no
    // such change. Give them to try a change to how accounts move. See journal/scaling-relays.md.
    /// Leave the last relay out of the genesis file, and add it by decree in this slot. Repeat it for more
    #[arg(long, value_name = "SLOT")]
    add_relay: Vec<u64>,
    /// Retire the relay at this place by decree in this slot, as in 0@30
    #[arg(long, value_name = "PLACE@SLOT", value_parser = place_at_slot)]
    retire_relay: Vec<(u16, u64)>,
}

fn place_at_slot(text: &str) -> Result<(u16, u64)> {
    let (place, slot) = text.split_once('@').context("write a place and a slot, as in 0@30")?;
    Ok((place.parse()?, slot.parse()?))
}

fn file(machine: &Path, number: usize) -> PathBuf {
    machine.join(format!("decree-{number}"))
}

impl Decrees {
    /// How many relays are added.
    pub fn added(&self) -> usize {
        self.add_relay.len()
    }

    /// How many of a layout's relays are in the genesis file.
    pub(super) fn founding_relays(&self, layout: &Layout) -> usize {
        layout.count(Role::Relay).saturating_sub(self.added())
    }

    /// Writes them in a machine's folder, and gives their slots in the same order.
    pub(super) fn sign(&self, venue: &Venue, layout: &Layout, keyring: &Keyring, machine: &Path) -> Result<Vec<Slot>> {
        let (addresses, mut slots) = (layout.addresses(Role::Relay), self.add_relay.clone());
        slots.sort_unstable();
        let add = |index: usize| Appointment::AddedRelay(keyring.relay(index).endpoint(&addresses[index]));
        let mut all = Vec::from_iter(slots.into_iter().zip((self.founding_relays(layout)..addresses.len()).map(add)));
        for &(place, slot) in &self.retire_relay {
            ensure!(usize::from(place) < addresses.len(), "--retire-relay: the venue has no relay{place}");
            all.push((slot, Appointment::RetiredRelay(RelayId(place))));
        }
        all.sort_by_key(|&(slot, _)| slot);
        let write = |(number, (slot, appointment))| {
            let signed = keyring.trustee().identity.sign(&venue.id, Decree { number: number as u64, appointment });
            fs::write(file(machine, number), hex::encode(encode(&signed)))?;
            Ok(Slot(slot))
        };
        all.into_iter().enumerate().map(write).collect()
    }
}

/// Posts a machine's decrees, one at a time. Dropping it stops that.
#[derive(Default)]
pub(super) struct Posting {
    next: usize,
    command: Option<Child>,
}

impl Posting {
    /// `slots` are those of all the decrees. It is an error if the ledger refuses one.
    pub fn tend(&mut self, machine: &Path, slots: &[Slot], now: Option<Slot>) -> Result<()> {
        let decree = || file(machine, self.next);
        if let Some(command) = &mut self.command {
            let Some(status) = command.try_wait()? else { return Ok(()) };
            let said = fs::read_to_string(decree().with_extension("log"))?;
            ensure!(status.success(), "decree {} was not posted: {}", self.next, said.trim());
            (self.next, self.command) = (self.next + 1, None);
        } else if slots.get(self.next).is_some_and(|&due| Some(due) <= now) {
            let log = File::create(decree().with_extension("log"))?;
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["decree", "post"]).arg(decree()).arg("--genesis").arg(machine.join("genesis.json"));
            self.command = Some(command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()?);
        }
        Ok(())
    }
}

impl Drop for Posting {
    fn drop(&mut self) {
        if let Some(command) = &mut self.command {
            // Both fail only if it has already gone.
            let _ = command.kill();
            let _ = command.wait();
        }
    }
}
