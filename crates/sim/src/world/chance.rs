//! Where delays and losses are drawn from.
//!
//! Each link has a stream for each kind of message, and every stream starts afresh each second. So a change that sends
//! one more message shifts only the draws of its like, on that link, until the second is over.

use std::collections::BTreeMap;

use qm_primitives::{Digest, Time};
use qm_protocol::Kind;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::MachineId;

const SECOND_US: u64 = 1_000_000;

pub struct Chance {
    seed: u64,
    second: u64,
    streams: BTreeMap<(MachineId, MachineId, Option<u8>), ChaCha8Rng>,
}

impl Chance {
    pub fn new(seed: u64) -> Self {
        Self { seed, second: 0, streams: BTreeMap::new() }
    }

    pub fn on_link(&mut self, now: Time, from: MachineId, to: MachineId, kind: Kind) -> &mut ChaCha8Rng {
        self.stream(now, from, to, Some(kind))
    }

    /// For the notes between a machine's cores.
    pub fn within(&mut self, now: Time, machine: MachineId) -> &mut ChaCha8Rng {
        self.stream(now, machine, machine, None)
    }

    fn stream(&mut self, now: Time, from: MachineId, to: MachineId, kind: Option<Kind>) -> &mut ChaCha8Rng {
        if self.second != now.0 / SECOND_US {
            *self = Self { second: now.0 / SECOND_US, ..Self::new(self.seed) };
        }
        self.streams.entry((from, to, kind.map(|kind| kind as u8))).or_insert_with(|| {
            // A kind goes by its name, which stays as it is when another kind is added.
            let name = (self.seed, self.second, from.0, to.0, format!("{kind:?}"));
            ChaCha8Rng::from_seed(Digest::of("quillmark simulator stream", &name).0)
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::Rng;

    use super::*;

    #[test]
    fn one_more_message_shifts_only_the_draws_of_its_kind_on_its_link_in_its_second() {
        let [a, b, c] = [0, 1, 2].map(MachineId);
        let sent = [(0, a, b, Kind::Work), (0, b, a, Kind::Work), (0, a, c, Kind::Work), (0, a, b, Kind::Vote)];
        let sent = [&sent[..], &[(SECOND_US, a, b, Kind::Work)]].concat();
        let draws = |seed, sent: &[_]| {
            let mut chance = Chance::new(seed);
            Vec::from_iter(sent.iter().map(|&(at, from, to, kind)| chance.on_link(Time(at), from, to, kind).next_u64()))
        };
        let (before, after) = (draws(1, &sent), draws(1, &[&sent[..1], &sent].concat()));
        assert!(before[0] != after[1] && before[1..] == after[2..]);
        assert_eq!(std::collections::BTreeSet::from_iter([before, draws(2, &sent)].concat()).len(), 2 * sent.len());
    }
}
