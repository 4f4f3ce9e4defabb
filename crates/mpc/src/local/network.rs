use std::collections::BTreeMap;
use std::time::Duration;

use qm_primitives::{NodeId, NodeSet, Time};

use super::Wiretap;
use crate::{Evidence, Fault, Message, Session};

/// A stalled network gives up after this much virtual time.
const PATIENCE: Duration = Duration::from_secs(600);

/// A message on its way.
#[derive(Clone, Debug)]
pub struct Envelope {
    /// The sender.
    pub from: NodeId,
    /// The receiver.
    pub to: NodeId,
    /// The message.
    pub message: Message,
    /// When it arrives. It starts as one millisecond after it was sent.
    pub arrives: Time,
}

/// Sessions on virtual time. Every permit is granted at once.
#[derive(Debug)]
pub struct Network<T> {
    /// Take one out, and that node is dead.
    pub sessions: BTreeMap<NodeId, Session<T>>,
    /// The virtual time.
    pub now: Time,
    in_flight: BTreeMap<Time, Vec<Envelope>>,
    /// By sender and receiver.
    taps: BTreeMap<(NodeId, NodeId), Wiretap>,
}

impl<T> Network<T> {
    /// Connects some sessions.
    pub fn new(sessions: impl IntoIterator<Item = (NodeId, Session<T>)>) -> Self {
        let (in_flight, taps) = Default::default();
        Self { sessions: sessions.into_iter().collect(), now: Time::default(), in_flight, taps }
    }

    /// Puts a [`Wiretap`] on all that these nodes send, so that their parts can be read and changed on the way.
    pub fn tapping(mut self, nodes: NodeSet) -> Self {
        self.taps.extend(nodes.iter().flat_map(|from| NodeId::all().map(move |to| ((from, to), Wiretap::default()))));
        self
    }

    /// Runs until nothing more happens, or for ten virtual minutes.
    pub fn settle(&mut self) {
        self.settle_with(|envelope| vec![envelope]);
    }

    /// The same, with each message replaced by what `carry` makes of it: nothing, a lie, copies, or a later arrival.
    pub fn settle_with(&mut self, mut carry: impl FnMut(Envelope) -> Vec<Envelope>) {
        let end = self.now + PATIENCE;
        loop {
            for Envelope { from, to, message, .. } in self.in_flight.remove(&self.now).unwrap_or_default() {
                if let Some(session) = self.sessions.get_mut(&to) {
                    session.receive(from, message);
                }
            }
            for (&from, session) in &mut self.sessions {
                let mut sent = session.poll(self.now);
                if let Some(transcript) = session.wants_permit() {
                    session.grant(transcript);
                    sent.extend(session.poll(self.now));
                }
                let arrives = self.now + Duration::from_millis(1);
                for (to, message) in sent {
                    let messages = match self.taps.get_mut(&(from, to)) {
                        Some(tap) => tap.pass(message),
                        None => vec![message],
                    };
                    for envelope in
                        messages.into_iter().flat_map(|message| carry(Envelope { from, to, message, arrives }))
                    {
                        self.in_flight.entry(envelope.arrives.max(self.now)).or_default().push(envelope);
                    }
                }
            }
            let wakes = self.sessions.values().filter_map(Session::wake_at);
            match wakes.chain(self.in_flight.keys().next().copied()).min() {
                Some(next) if next <= end => self.now = next,
                _ => return,
            }
        }
    }

    /// The results of the sessions that have finished.
    pub fn results(&mut self) -> BTreeMap<NodeId, Result<T, Fault>> {
        self.sessions.iter_mut().filter_map(|(&node, session)| Some((node, session.take_result()?))).collect()
    }

    /// The evidence that the sessions have found.
    pub fn evidence(&mut self) -> Vec<Evidence> {
        self.sessions.values_mut().flat_map(Session::take_evidence).collect()
    }
}
