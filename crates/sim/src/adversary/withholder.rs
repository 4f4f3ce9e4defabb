//! Listens and computes, and says nothing. Its links stay up.

use super::{Adversary, Scene, Sent};

pub struct Withholder;

impl Adversary for Withholder {
    fn rewrite(&mut self, scene: &Scene<'_>, sent: &mut Vec<Sent>) {
        if scene.is_on() {
            sent.clear();
        }
    }
}
