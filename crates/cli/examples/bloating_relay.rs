//! Stands in for one relay, and sends each caller a message that is far larger in memory than on the wire.
//!
//!     bloating_relay GENESIS RELAY_KEY_FILE ADDRESS MEGABYTES
//!
//! `scripts/daemon_faults.py` runs it.

use std::error::Error;
use std::fs::read_to_string;

use qm_net::{Settings, Shell};
use qm_primitives::Time;
use qm_protocol::{Action, Core, Event, FromArchive, Message, Recipient, Secrets, ToClient, Venue};

struct Bloating(usize);

impl Core for Bloating {
    type Note = ();

    fn handle(&mut self, _: Time, event: Event<()>, out: &mut Vec<Action<()>>) {
        if let Event::Connected { peer, .. } = event {
            // Each is one byte on the wire.
            let answer = FromArchive::Recalled(vec![ToClient::CarryAgain; self.0]);
            out.push(Action::Send(vec![peer], Message::FromArchive(answer)));
        }
    }

    fn wake_at(&self) -> Option<Time> {
        None
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, genesis, key, address, megabytes] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage".into());
    };
    let (venue, mut seed) = (Venue::from_json(&read_to_string(genesis)?)?, [0; 32]);
    hex::decode_to_slice(read_to_string(key)?.trim(), &mut seed)?;
    let settings = Settings::new(Secrets::from_seed(&seed).identity, &venue, Recipient::Relay).listen(address);
    let _shell = Shell::start(Bloating(megabytes.parse::<usize>()? << 20), settings)?;
    println!("each byte becomes {}", size_of::<ToClient>());
    std::thread::sleep(std::time::Duration::from_secs(120));
    Ok(())
}
