//! Links between machines: who is connected under what name, and what becomes of each message.

use std::collections::BTreeMap;
use std::time::Duration;

use qm_primitives::{Time, VerifyingKey};
use qm_protocol::{Message, Peer, proof_digest};
use rand::RngExt;

use super::MachineId;
use super::chance::Chance;
use super::process::Input;

/// How long a link that a partition has cut still looks alive.
const DEAD_AFTER: Duration = Duration::from_secs(1);

/// How the network treats each message.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Weather {
    /// The least delay.
    pub delay_us: u64,
    /// The most that is added to it.
    pub jitter_us: u64,
    /// The chance that it is lost.
    pub loss: f64,
    /// The chance that it arrives twice.
    pub doubling: f64,
    /// The chance that it is held back, so that later ones pass it.
    pub reordering: f64,
}

impl Weather {
    /// A data centre on a good day.
    pub const FAIR: Self = Self { delay_us: 500, jitter_us: 1000, loss: 0.0, doubling: 0.0, reordering: 0.0 };
    /// The same, with delays that differ far more.
    pub const JITTERY: Self = Self { jitter_us: 8000, ..Self::FAIR };
    /// Worse than any real link, which loses messages only when it breaks.
    pub const FOUL: Self = Self { delay_us: 500, jitter_us: 3000, loss: 0.003, doubling: 0.01, reordering: 0.02 };
}

/// All that an observer sees of one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transmission {
    /// When it was sent.
    pub at: Time,
    /// The sender.
    pub from: MachineId,
    /// The receiver.
    pub to: MachineId,
    /// Its size.
    pub bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkId(u64);

/// One machine's end of a link.
struct End {
    link: LinkId,
    other: MachineId,
    /// The identity that the other end proved.
    key: VerifyingKey,
    /// When the last message that this end sent will arrive.
    last_arrival: Time,
    cut_since: Option<Time>,
}

pub struct Network {
    pub weather: Weather,
    pub trace: Option<Vec<Transmission>>,
    /// The key that each machine expects of each peer, and whether it dials.
    known: BTreeMap<(MachineId, Peer), (VerifyingKey, bool)>,
    ends: BTreeMap<(MachineId, Peer), End>,
    /// What each machine calls the other end of each link.
    names: BTreeMap<(LinkId, MachineId), Peer>,
    pub sides: BTreeMap<MachineId, usize>,
    pub cliques: BTreeMap<MachineId, usize>,
    pub cuts: BTreeMap<(MachineId, MachineId), bool>,
    /// How much later than others' a machine's messages arrive.
    pub lags: BTreeMap<MachineId, Duration>,
    /// For how long a proof fills any validator's link. Other goods wait behind it, and the rest pass, as in the real lanes.
    pub proof_travel: Duration,
    /// The same for the validators whose links are narrow.
    pub narrow: BTreeMap<MachineId, Duration>,
    /// Until when each validator's link is filled, by all its peers together.
    filled: BTreeMap<MachineId, Time>,
    /// How many bytes a second reach a machine, from all its peers together, and until when they are taken.
    pub widths: BTreeMap<MachineId, (u64, Time)>,
    links_made: u64,
    /// Ends that were closed by their own side, which has yet to be told.
    closed: Vec<(MachineId, Peer)>,
}

impl Network {
    pub fn new(weather: Weather) -> Self {
        let (known, ends, names, sides, cliques, cuts, lags, proof_travel, narrow, filled, closed) = Default::default();
        Self {
            weather,
            trace: None,
            known,
            ends,
            names,
            sides,
            cliques,
            cuts,
            lags,
            proof_travel,
            narrow,
            filled,
            widths: BTreeMap::new(),
            links_made: 0,
            closed,
        }
    }

    pub fn apart(&self, a: MachineId, b: MachineId) -> bool {
        self.sides.get(&a).unwrap_or(&0) != self.sides.get(&b).unwrap_or(&0)
            || self.cliques.get(&a).zip(self.cliques.get(&b)).is_some_and(|(a, b)| a != b)
            || self.cuts.get(&(a, b)) == Some(&true)
    }

    /// As in the real shell, the name's last holder is hung up on, and so is the new one if it came early, as a guest.
    pub fn know(&mut self, id: MachineId, peer: Peer, key: VerifyingKey, dial: bool) {
        self.known.insert((id, peer), (key, dial));
        let own = self.ends.iter().filter(|((owner, _), _)| *owner == id);
        let misnamed = own.filter(|((_, name), end)| (*name == peer) != (end.key == key));
        for (_, name) in Vec::from_iter(misnamed.map(|(&name, _)| name)) {
            self.hang_up(id, name);
        }
    }

    pub fn unlist(&mut self, id: MachineId, peer: Peer) {
        self.known.remove(&(id, peer));
        self.hang_up(id, peer);
    }

    pub fn hang_up(&mut self, id: MachineId, peer: Peer) {
        if let Some(end) = self.ends.remove(&(id, peer)) {
            self.names.remove(&(end.link, id));
            self.closed.push((id, peer));
        }
    }

    /// A machine's process has gone.
    pub fn forget(&mut self, id: MachineId) {
        self.known.retain(|&(owner, _), _| owner != id);
        self.ends.retain(|&(owner, _), _| owner != id);
        self.names.retain(|&(_, owner), _| owner != id);
        self.closed.retain(|&(owner, _)| owner != id);
        self.filled.remove(&id);
    }

    /// Who `to` takes a message on this link to be from, if its end is still open.
    pub fn sender(&self, link: LinkId, to: MachineId) -> Option<Peer> {
        self.names.get(&(link, to)).copied()
    }

    /// When and where a message arrives: once, twice or never. The draws depend on nothing in it but its kind.
    pub fn carry(
        &mut self,
        now: Time,
        from: MachineId,
        peer: Peer,
        message: &Message,
        chance: &mut Chance,
    ) -> Vec<(Time, MachineId, LinkId)> {
        let Some(&End { link, other: to, .. }) = self.ends.get(&(from, peer)) else { return Vec::new() };
        if let Some(trace) = &mut self.trace {
            trace.push(Transmission { at: now, from, to, bytes: borsh::object_length(message).unwrap_or(0) });
        }
        let (weather, apart) = (self.weather, self.apart(from, to));
        let Some(end) = self.ends.get_mut(&(from, peer)) else { return Vec::new() };
        if apart {
            end.cut_since.get_or_insert(now);
        }
        let rng = chance.on_link(now, from, to, message.kind());
        if end.cut_since.is_some() || rng.random_bool(weather.loss) {
            return Vec::new();
        }
        let delay = Duration::from_micros(weather.delay_us + rng.random_range(0..=weather.jitter_us));
        let mut sent = now + self.lags.get(&from).copied().unwrap_or_default();
        if let Some((width, taken)) = self.widths.get_mut(&to) {
            let bytes = borsh::object_length(message).unwrap_or(0) as u64;
            sent = sent.max(*taken) + Duration::from_micros(bytes * 1_000_000 / *width);
            *taken = sent;
        }
        let travel = self.narrow.get(&to).copied().unwrap_or(self.proof_travel);
        if let (Peer::Validator(_), Message::Fetched(digest, Some(goods))) = (peer, message) {
            let filled = self.filled.entry(to).or_default();
            if proof_digest(goods) == *digest {
                *filled = sent.max(*filled) + travel;
            }
            if *filled > sent {
                return vec![(*filled + delay, to, link)];
            }
        }
        let held_back = sent + delay * 10;
        if rng.random_bool(weather.reordering) {
            return vec![(held_back, to, link)];
        }
        end.last_arrival = end.last_arrival.max(sent + delay);
        let again = rng.random_bool(weather.doubling).then_some((held_back, to, link));
        [(end.last_arrival, to, link)].into_iter().chain(again).collect()
    }

    /// Closes dead links and opens wanted ones. `keys` has the key of each machine that can answer a call.
    pub fn mend(&mut self, now: Time, keys: &[Option<VerifyingKey>]) -> Vec<(MachineId, Input)> {
        let is_dead = |end: &End| {
            !self.names.contains_key(&(end.link, end.other))
                || end.cut_since.is_some_and(|since| now.since(since) >= DEAD_AFTER)
        };
        let dead: Vec<_> = self.ends.iter().filter(|(_, end)| is_dead(end)).map(|(&name, _)| name).collect();
        for (id, peer) in dead {
            self.hang_up(id, peer);
        }
        let mut news: Vec<_> = self.closed.drain(..).map(|(id, peer)| (id, Input::Disconnected(peer))).collect();

        let wanted: Vec<_> =
            self.known.iter().filter(|(_, (_, dial))| *dial).map(|(&name, &(key, _))| (name, key)).collect();
        for ((caller, peer), key) in wanted {
            let Some(callee) = keys.iter().position(|&each| each == Some(key)).map(MachineId) else { continue };
            let Some(caller_key) = keys[caller.0] else { continue };
            if caller == callee || self.ends.contains_key(&(caller, peer)) || self.apart(caller, callee) {
                continue;
            }
            self.links_made += 1;
            let link = LinkId(self.links_made);
            let known_as = self.known.iter().find(|&(&(owner, _), &(key, _))| owner == callee && key == caller_key);
            let back = known_as.map_or(Peer::Guest(link.0), |(&(_, name), _)| name);
            for (id, peer, other, key) in [(caller, peer, callee, key), (callee, back, caller, caller_key)] {
                let end = End { link, other, key, last_arrival: now, cut_since: None };
                if let Some(old) = self.ends.insert((id, peer), end) {
                    self.names.remove(&(old.link, id));
                    news.push((id, Input::Disconnected(peer)));
                }
                self.names.insert((link, id), peer);
                news.push((id, Input::Connected(peer, key)));
            }
        }
        news
    }
}

#[cfg(test)]
mod tests {
    use qm_protocol::ValidatorId;

    use super::*;

    #[test]
    fn a_peer_that_calls_before_it_is_known_does_not_stay_a_guest() {
        let (caller, callee) = (MachineId(0), MachineId(1));
        let (keys, names) =
            ([0, 1].map(|it| VerifyingKey([it; 32])), [0, 1].map(|it| Peer::Validator(ValidatorId(it))));
        let mut network = Network::new(Weather::FAIR);
        let name_of_caller = |network: &mut Network| {
            network.mend(Time(0), &keys.map(Some));
            network.sender(network.ends[&(caller, names[1])].link, callee)
        };
        network.know(caller, names[1], keys[1], true);
        assert!(matches!(name_of_caller(&mut network), Some(Peer::Guest(_))));
        network.know(callee, names[0], keys[0], false);
        assert_eq!(name_of_caller(&mut network), Some(names[0]));
    }
}
