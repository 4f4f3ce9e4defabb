//! Takes no part in fetching: it neither asks, nor answers, nor says what it keeps.

use qm_protocol::Message;

use super::{Adversary, Scene, Sent};

pub struct Hoarder;

impl Adversary for Hoarder {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        if scene.is_on() {
            sent.retain(|(_, message)| {
                !matches!(
                    message,
                    Message::Fetch(_) | Message::FetchSpared(_) | Message::Fetched(..) | Message::Kept(..)
                )
            });
        }
    }
}
