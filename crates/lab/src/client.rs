//! Clients, as this program starts them.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use qm_client::{Client, Config, Note, Report};
use qm_market::{Account, Slot};
use qm_net::{Meter, Settings, Shell};
use qm_primitives::SigningKey;
use qm_protocol::{Recipient, Secrets, Venue};

/// Starts a client that reports every slot from the first.
pub fn start_client(venue: &Arc<Venue>, accounts: Vec<(Account, Secrets)>, meter: &Meter) -> Result<Shell<Note>> {
    let (client, settings) = new_client(venue, accounts, Some(Slot(0)), meter, BTreeMap::new())?;
    Ok(Shell::start(client, settings)?)
}

/// A client that reports from `first` on, or else from the present, and dials other addresses in place of its relays' own.
pub fn new_client(
    venue: &Arc<Venue>,
    accounts: Vec<(Account, Secrets)>,
    first: Option<Slot>,
    meter: &Meter,
    via: BTreeMap<String, String>,
) -> Result<(Client, Settings)> {
    let relays = Vec::new();
    let config = Config { relays, resume: first, send_invalid_orders: true, has_no_secrets: true, ..Config::default() };
    let link = SigningKey::from_seed(&rand::random());
    let client = Client::new(venue.clone(), link.public(), accounts, config, None, rand::random())?;
    Ok((client, Settings { meter: meter.clone(), via, ..Settings::new(link, venue, Recipient::Client) }))
}

/// A client's next report. It is safe to cancel.
pub async fn next_report(client: &mut Shell<Note>) -> Result<Report> {
    loop {
        if let Note::Report(report) = client.report().await? {
            return Ok(report);
        }
    }
}
