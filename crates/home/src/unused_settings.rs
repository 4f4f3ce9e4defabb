//! Refuses the settings that a process would pass over in silence.

use anyhow::{Context, Result, bail, ensure};
use qm_protocol::Recipient::{self, Archive, Client, Node, Relay, Validator};
use qm_protocol::Venue;

use crate::folder::{Config, Folder};

/// The `up` of formats 1 and 2 wrote this `keep_minutes` into the folders of every role.
const MINUTES_IN_OLD_FOLDERS: u32 = 12;

/// Call it when a process starts in its `role`.
pub fn refuse(folder: &Folder, config: &Config, role: Recipient, venue: &Venue) -> Result<()> {
    let checked = check_role(config, role).and_then(|()| check_via(folder, config, role, venue));
    checked.with_context(|| format!("{} is wrong", folder.0.join("config.toml").display()))
}

/// Every role heeds `threads`, and any may name `archives`.
fn check_role(config: &Config, role: Recipient) -> Result<()> {
    let (validator, archive) = ((&[Validator][..], "a validator"), (&[Archive][..], "an archive"));
    let keeps_minutes = config.keep_minutes.is_some_and(|minutes| minutes != MINUTES_IN_OLD_FOLDERS);
    for (name, is_set, (roles, who)) in [
        ("memory_gb", config.memory_gb.is_some(), (&[Node][..], "a node")),
        ("acknowledger", config.acknowledger.is_some(), (&[Node], "a node")),
        ("guests", config.guests.is_some(), (&[Node, Validator, Relay, Archive], "a server or an archive")),
        ("send_lead_ms", config.send_lead_ms.is_some(), (&[Client], "a trader or a maker")),
        ("standby", config.standby, (&[Client], "a trader or a maker")),
        ("no_archive", config.no_archive, (&[Node, Validator], "a node or a validator")),
        ("listen", config.listen.is_some(), (&[Node, Validator, Relay, Archive, Client], "a process that takes calls")),
        ("keep_minutes", keeps_minutes, (&[Node, Validator], "a node or a validator")),
        ("keep_gb", config.keep_gb.is_some(), validator),
        ("recover", config.recover, validator),
        ("store", config.store.is_some(), archive),
        ("keep_proofs_hours", config.keep_proofs_hours.is_some(), archive),
        ("accept_losses_before_slot", config.accept_losses_before_slot.is_some(), archive),
    ] {
        ensure!(!is_set || roles.contains(&role), "`{name}` is only for {who}: take it out");
    }
    Ok(())
}

/// An entry that names no server may be for one that joins later. A mistyped one leaves some server without an entry.
fn check_via(folder: &Folder, config: &Config, role: Recipient, venue: &Venue) -> Result<()> {
    if config.via.is_empty() {
        return Ok(());
    }
    let (genesis, archives) = (&venue.genesis, folder.archives()?);
    let nodes = genesis.nodes.iter().map(|node| &node.endpoint.address);
    let others = genesis.relays.iter().chain(&genesis.validators).chain(&archives).map(|server| &server.address);
    let is_known = |address: &String| nodes.clone().chain(others.clone()).any(|known| known == address);
    let Some(unknown) = config.via.keys().find(|address| !is_known(address)) else { return Ok(()) };
    let called = others.chain(nodes.filter(|_| role != Client));
    let direct = Vec::from_iter(called.filter(|address| !config.via.contains_key(*address)).map(String::as_str));
    if direct.is_empty() {
        return Ok(());
    }
    bail!(
        "[via]: {unknown:?} is the address of no server in the genesis file, and of no archive. Correct it. If that server joins \
         later, give each of these an entry too, which may be its own address: {}",
        direct.join(", ")
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A known bug: folders that followed the manual of format 2 have these.
    #[test]
    #[should_panic(expected = "it is passed over")]
    fn a_relay_refuses_every_setting_that_it_has_no_use_for() {
        let archives = Config { archives: vec!["archive.json".into()], ..Config::default() };
        let minutes = Config { keep_minutes: Some(MINUTES_IN_OLD_FOLDERS), ..Config::default() };
        assert!([archives, minutes].iter().all(|config| check_role(config, Relay).is_err()), "it is passed over");
    }
}
