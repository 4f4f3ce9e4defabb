//! Times an archive's answer to a daemon that was away, from a record in a folder or a bucket.
//!
//!     cargo run --release -p qm-archive --example recall -- RECORD FIRST_SLOT END_SLOT

use std::error::Error;
use std::time::Instant;

use qm_market::{Account, Slot, TraderId};
use qm_protocol::{Recall, ToClient, Venue};
use qm_record::Record;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, location, first, end] = &Vec::from_iter(std::env::args())[..] else {
        return Err("give a record, the first slot, and the slot after the last".into());
    };
    let record = Record::open(location)?;
    let venue = Venue::from_json(&record.genesis()?.ok_or("that is no record")?)?;
    let request =
        Recall { slots: Slot(first.parse()?)..Slot(end.parse()?), accounts: vec![Account::Trader(TraderId(0))] };
    let began = Instant::now();
    let answer = qm_archive::recall(&venue, &record, &Default::default(), &request)?;
    let results = answer.iter().filter(|message| matches!(message, ToClient::Nonces(..))).count();
    println!("{results} results, {} bytes, {:.1?}", borsh::object_length(&answer)?, began.elapsed());
    Ok(())
}
