//! The labels that traders' cover is to [retire](crate::Command::Retire).
//!
//! Each cover packet carries the first of its trader's, which then goes to the back. So they all go in turn, again and again,
//! until results have held them.

use std::collections::VecDeque;

use crate::{Declined, Label};

/// The most that wait for one trader.
const MAX_WAITING: usize = 1 << 16;

/// By trader.
pub(crate) struct Retiring(Vec<VecDeque<Label>>);

impl Retiring {
    pub fn new(traders: usize) -> Self {
        Self(vec![VecDeque::new(); traders])
    }

    pub fn add(&mut self, trader: usize, label: Label) -> Result<(), Declined> {
        let waiting = &mut self.0[trader];
        if waiting.len() == MAX_WAITING {
            return Err(Declined::Full);
        }
        waiting.extend((!waiting.contains(&label)).then_some(label));
        Ok(())
    }

    /// What the trader's next cover carries. The default label stands for none.
    pub fn next(&self, trader: usize) -> Label {
        self.0[trader].front().copied().unwrap_or_default()
    }

    /// That cover has gone.
    pub fn went(&mut self, trader: usize) {
        let waiting = &mut self.0[trader];
        waiting.rotate_left(waiting.len().min(1));
    }

    /// A result has held this label.
    pub fn end(&mut self, trader: usize, label: Label) {
        self.0[trader].retain(|&waiting| waiting != label);
    }
}
