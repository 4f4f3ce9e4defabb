//! Sends every message several times, and with it one that it sent long before. A client's go a hundred times.

use std::collections::VecDeque;

use qm_protocol::Message;

use super::{Adversary, Scene, Sent};

const KEPT: usize = 2000;

#[derive(Default)]
pub struct Flooder {
    old: VecDeque<Sent>,
}

impl Adversary for Flooder {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        for each in sent.clone() {
            if scene.is_on() {
                let copies = if matches!(each.1, Message::ToRelay(_)) { 100 } else { 2 };
                sent.extend(std::iter::repeat_n(each.clone(), copies).chain(self.old.pop_front()));
            }
            self.old.push_back(each);
            self.old.drain(..self.old.len().saturating_sub(KEPT));
        }
    }
}
