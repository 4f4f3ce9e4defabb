//! Reads ahead of a conversation, and presses the [brake](crate::brakes) of each request to cancel as soon as it comes.
//!
//! The conversation gets the same bytes later, at its own pace, and alone decides what is done and answered.

use std::collections::VecDeque;

use super::request::Request;
use super::tag::{self, kind};
use super::wire::{Decoder, Message};
use super::{FixSettings, Profile};
use crate::brakes::{Brake, Name, Pressed};
use crate::{Desk, Listing, Role, User};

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
    /// How many it has been given.
    given: usize,
    /// Each with how many bytes had come by then, and its ClOrdID until the client has had notice.
    pressed: VecDeque<(usize, Pressed, Option<String>)>,
}

impl<'a> Lookout<'a> {
    /// `decoder` is a copy of the conversation's.
    pub fn new(desk: &'a Desk, settings: &'a FixSettings, user: &'a User, decoder: Decoder) -> Self {
        let (bytes, given, pressed) = Default::default();
        let mut lookout = Self { desk, settings, user, decoder, bytes, given, pressed };
        lookout.feed(&[]);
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

    /// Takes what has arrived.
    pub fn feed(&mut self, bytes: &[u8]) {
        self.bytes.extend(bytes);
        self.decoder.feed(bytes);
        for found in self.decoder.by_ref() {
            if let Ok(message) = found
                && let Some(brake) = brake(&message, self.desk.listing(), &self.settings.profile)
                && self.settings.users.check(self.user).and(self.user.check(&[Role::Trade])).is_ok()
            {
                let id = message.get(tag::CL_ORD_ID).map(str::to_owned);
                self.pressed.push_back((self.given + self.bytes.len(), self.desk.press(brake), id));
            }
        }
    }

    /// What the client can be told while the disk holds its answers up. Each is given once.
    pub fn notices(&mut self) -> impl Iterator<Item = String> {
        self.pressed.iter_mut().filter_map(|(.., id)| id.take()).map(|id| {
            format!(
                "request {id} has acted, and what it cancels gets no further try. The disk is slow, so it may not be saved yet, \
                 and its reports wait for that"
            )
        })
    }

    /// The conversation's next bytes.
    pub fn take(&mut self, most: usize) -> Vec<u8> {
        let count = most.min(self.bytes.len());
        self.given += count;
        self.bytes.drain(..count).collect()
    }

    /// The conversation has acted on all that it has been given.
    pub fn catch_up(&mut self) {
        let count = self.pressed.partition_point(|&(end, ..)| end <= self.given);
        if count > 0 {
            self.desk.let_go(self.pressed.drain(..count).map(|(_, pressed, _)| pressed).collect());
        }
    }
}

fn brake(message: &Message, listing: &Listing, profile: &Profile) -> Option<Brake> {
    if ![kind::ORDER_CANCEL_REQUEST, kind::MASS_CANCEL_REQUEST].contains(&&*message.kind) {
        return None;
    }
    match Request::read(message, listing, profile).ok()? {
        Request::Cancel { order, .. } => Some(Brake::Named(Name::order(&order))),
        // A resend may have been carried out already, and must then stop no later order.
        Request::CancelAll { which: Ok(which), resent_from: None } => {
            Brake::books(listing, which.symbol.as_deref(), which.side).ok()
        }
        _ => None,
    }
}
