//! A token bucket for what a server sends on request, so that asking cannot fill its link.

use std::time::Duration;

use qm_primitives::{ClockStep, Time};

use crate::Peer;

/// A rate in bytes. A message of any length may go once those before it are paid for.
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    megabytes_a_second: u64,
    /// For how long an unused rate is saved up.
    credit: Duration,
    paid_at: Time,
}

impl Rate {
    /// It starts with all its credit.
    pub const fn new(megabytes_a_second: u64, credit: Duration) -> Self {
        Self { megabytes_a_second, credit, paid_at: Time(0) }
    }

    /// When all that has been charged will be paid for.
    pub fn paid_at(&self) -> Time {
        self.paid_at
    }

    /// Charges for bytes, and may run into debt.
    pub fn charge(&mut self, now: Time, bytes: usize) {
        let price = Duration::from_micros((bytes as u64).div_ceil(self.megabytes_a_second));
        self.paid_at = self.paid_at.max(now - self.credit) + price;
    }

    /// Charges for bytes only if the credit covers them, and says whether it did.
    pub fn afford(&mut self, now: Time, bytes: usize) -> bool {
        let mut charged = *self;
        charged.charge(now, bytes);
        let is_covered = charged.paid_at <= now;
        if is_covered {
            *self = charged;
        }
        is_covered
    }

    /// The clock has been set.
    pub fn clock_set(&mut self, step: ClockStep) {
        step.shift([&mut self.paid_at]);
    }
}

impl Peer {
    /// Whose allowances it draws on. Guests cost nothing to make, so they all count as one.
    #[must_use]
    pub fn payer(self) -> Self {
        if let Self::Guest(_) = self { Self::Guest(0) } else { self }
    }
}
