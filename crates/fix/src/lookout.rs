//! Reads ahead of a conversation, and presses the [brake](qm_account::brakes) of each request to cancel as soon as it comes.
//!
//! The conversation gets the same bytes later, at its own pace, and gives the answers. If it ends before then, or refuses a
//! request that the client has had notice of, the cancel is made at the desk all the same.
//!
//! A resent mass cancel may have been carried out already, and must then end no later order. Only the records can tell, so its
//! brake holds until the conversation has asked them, and nothing else is done for it here.

use std::collections::{BTreeMap, VecDeque};

use futures_util::FutureExt;
use qm_account::brakes::{Brake, Name, Pressed};
use qm_account::doors::Bound;
use qm_account::{Role, User};
use qm_api::Selection;
use qm_desk::{Desk, DeskCalls};
use qm_primitives::Time;
use tokio::time::Instant;

use super::FixSettings;
use super::request::Request;
use super::tag::{self, kind};
use super::wire::{Decoder, Message};

/// The rest of a flood waits in the socket.
const MOST_BYTES: usize = 1 << 20;

/// See the module.
pub struct Lookout<'a> {
    desk: &'a Desk,
    settings: &'a FixSettings,
    user: &'a User,
    decoder: Decoder,
    /// What the conversation has not been given.
    bytes: VecDeque<u8>,
    /// Those in runs, each with its length.
    runs: VecDeque<(usize, Bound)>,
    /// How many it has been given.
    given: usize,
    pressed: VecDeque<Cancel>,
    last_press: Option<Instant>,
    /// By the ClOrdID of each replacement that the desk may not have yet, that of the first order in its chain.
    replaced: BTreeMap<String, String>,
    /// When the last whole message came, until that is taken.
    pub arrival: Option<Time>,
}

/// One that has been read.
struct Cancel {
    /// How many bytes had come by then.
    end: usize,
    /// Its ClOrdID, until the client has had notice.
    unnoticed: Option<String>,
    target: Target,
    brakes: Vec<Pressed>,
}

enum Target {
    Orders(Vec<String>),
    All(Selection),
    Resent,
}

impl<'a> Lookout<'a> {
    /// `decoder` is a copy of the conversation's.
    pub fn new(desk: &'a Desk, settings: &'a FixSettings, user: &'a User, decoder: Decoder) -> Self {
        let (bytes, runs, given, pressed, last_press, replaced, arrival) = Default::default();
        let mut lookout =
            Self { desk, settings, user, decoder, bytes, runs, given, pressed, last_press, replaced, arrival };
        lookout.look();
        lookout
    }

    pub fn has_room(&self) -> bool {
        self.bytes.len() < MOST_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn is_pressing(&self) -> bool {
        !self.pressed.is_empty()
    }

    /// Once this returns the client may be answered, and nothing that it then sends by another connection counts as overtaken.
    pub fn may_answer(&self) -> impl Future<Output = ()> + use<'a> {
        let (desk, last_press) = (self.desk, self.last_press);
        async move {
            if let Some(time) = last_press {
                desk.looked_since(time).await;
            }
        }
    }

    /// Takes what this task has just read.
    pub fn feed(&mut self, bytes: &[u8]) {
        self.bytes.extend(bytes);
        let bound = Bound::of_last_read();
        match self.runs.back_mut() {
            Some((length, last)) if *last == bound => *length += bytes.len(),
            _ => self.runs.push_back((bytes.len(), bound)),
        }
        self.decoder.feed(bytes);
        self.look();
    }

    fn look(&mut self) {
        for message in Vec::from_iter(self.decoder.by_ref().flatten()) {
            self.arrival = Some(Time::now());
            let cancel = self.press(&message);
            self.pressed.extend(cancel);
        }
    }

    fn press(&mut self, message: &Message) -> Option<Cancel> {
        let id = message.get(tag::CL_ORD_ID)?.to_owned();
        if message.kind == kind::ORDER_REPLACE_REQUEST {
            let old = message.get(tag::ORIG_CL_ORD_ID)?;
            self.replaced.insert(id.clone(), self.replaced.get(old).map_or(old, |first| first).into());
        }
        if ![kind::ORDER_CANCEL_REQUEST, kind::MASS_CANCEL_REQUEST].contains(&&*message.kind) {
            return None;
        }
        self.settings.users.check(self.user).and(self.user.check(&[Role::Trade])).ok()?;
        let (brakes, target): (Vec<_>, _) =
            match Request::read(message, &self.desk.listing(), &self.settings.profile).ok()? {
                Request::Cancel { order, .. } => {
                    let ids = Vec::from_iter(self.replaced.get(&order).cloned().into_iter().chain([order]));
                    let names = ids.iter().flat_map(|id| [Name::order(id), Name::parent(id)]);
                    (names.map(Brake::Named).collect(), Target::Orders(ids))
                }
                Request::CancelAll { which: Ok(which), resent_from } => {
                    let brake = Brake::books(&self.desk.listing(), which.symbol.as_deref(), which.side).ok()?;
                    (vec![brake], if resent_from.is_some() { Target::Resent } else { Target::All(which) })
                }
                _ => return None,
            };
        let brakes = brakes.into_iter().map(|brake| self.desk.press(brake)).collect();
        self.last_press = Some(Instant::now());
        Some(Cancel { end: self.given + self.bytes.len(), unnoticed: Some(id), target, brakes })
    }

    /// What the client can be told while the disk holds its answers up. Each is given once.
    pub fn notices(&mut self) -> impl Iterator<Item = String> {
        self.pressed.iter_mut().filter_map(|cancel| {
            let id = cancel.unnoticed.take()?;
            Some(match cancel.target {
                Target::Resent => format!(
                    "request {id} is a resend, and its answer waits for a slow disk. Until then what it names gets no further try"
                ),
                _ => format!(
                    "request {id} has acted, and what it cancels gets no further try. The disk is slow, so it may not be saved \
                     yet, and its reports wait for that"
                ),
            })
        })
    }

    /// The conversation's next bytes, which share a bound.
    pub fn take(&mut self, most: usize) -> Option<(Vec<u8>, Bound)> {
        let (length, bound) = self.runs.pop_front()?;
        let count = most.min(length);
        if count < length {
            self.runs.push_front((length - count, bound.clone()));
        }
        self.given += count;
        Some((self.bytes.drain(..count).collect(), bound))
    }

    /// The conversation has acted on all that it has been given.
    pub fn catch_up(&mut self) {
        while let Some(cancel) = self.pressed.pop_front_if(|cancel| cancel.end <= self.given) {
            // A mass cancel is never refused, and to repeat one would stop the orders that came after it.
            let is_owed = cancel.unnoticed.is_none() && matches!(cancel.target, Target::Orders(_));
            self.let_go(cancel, is_owed);
        }
        if self.bytes.is_empty() {
            self.replaced.clear();
        }
    }

    /// The conversation is over. Unless it `has_failed`, it ended on the last bytes that it was given.
    pub fn finish(mut self, has_failed: bool) {
        for cancel in std::mem::take(&mut self.pressed) {
            let is_owed = has_failed || cancel.end > self.given || cancel.unnoticed.is_none();
            self.let_go(cancel, is_owed);
        }
    }

    fn let_go(&self, cancel: Cancel, is_owed: bool) {
        // A call is queued when it is first polled, and is carried out though its caller leaves.
        match cancel.target {
            _ if !is_owed => {}
            Target::Resent => {}
            Target::Orders(ids) => ids.into_iter().for_each(|id| {
                _ = self.desk.cancel(id.clone(), self.user).now_or_never();
                _ = self.desk.cancel_parent(id, self.user).now_or_never();
            }),
            Target::All(which) => _ = self.desk.cancel_all(which, self.user).now_or_never(),
        }
        self.desk.let_go(cancel.brakes);
    }
}
