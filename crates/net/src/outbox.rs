//! The frames that wait to be written on one connection.
//!
//! With thousands of links it is the writes that cost, and not the bytes. So frames that are queued together wake their
//! writer once, and it takes them as one.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;

use crate::frame::{Frame, LinkError, RECORD_BYTES};
use crate::pace::Cargo;

/// What a queued frame costs besides its bytes.
const FRAME_OVERHEAD_BYTES: usize = 64;
/// An empty queue keeps room for so many frames.
const KEPT_FRAMES: usize = 16;

/// A queue that is bounded in bytes.
pub(crate) struct Outbox {
    queue: Mutex<Queue>,
    limit: usize,
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<Frame>,
    /// The cost of those, and of what is being written.
    cost: usize,
    /// What has been pushed since it was last empty.
    cargo: Cargo,
    writer: Option<Waker>,
}

impl Queue {
    fn wake_on_push(&mut self, cx: &Context<'_>) {
        self.writer.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
    }
}

/// Whole frames for one write. They count against the limit until they are [written](Outbox::written).
pub(crate) struct Batch {
    pub bytes: Frame,
    pub cost: usize,
}

pub(crate) fn cost(frame: &Frame) -> usize {
    frame.len() + FRAME_OVERHEAD_BYTES
}

impl Outbox {
    pub fn new(limit: usize) -> Self {
        Self { queue: Mutex::default(), limit }
    }

    /// Never waits. It takes a frame of any length unless it is over its limit already.
    pub fn push<'a>(&self, frames: impl Iterator<Item = &'a Frame>, cargo: Cargo) -> Result<(), LinkError> {
        let mut queue = self.queue.lock();
        queue.cargo = queue.cargo.and(cargo);
        for frame in frames {
            if queue.cost > self.limit {
                return Err(LinkError::Stuck);
            }
            queue.cost += cost(frame);
            queue.frames.push_back(frame.clone());
        }
        let writer = queue.writer.take();
        drop(queue);
        writer.into_iter().for_each(Waker::wake);
        Ok(())
    }

    /// Waits for a frame.
    pub fn poll_ready(&self, cx: &Context<'_>) -> Poll<()> {
        let mut queue = self.queue.lock();
        if !queue.frames.is_empty() {
            return Poll::Ready(());
        }
        queue.frames.shrink_to(KEPT_FRAMES);
        queue.wake_on_push(cx);
        Poll::Pending
    }

    pub fn wake_on_push(&self, cx: &Context<'_>) {
        self.queue.lock().wake_on_push(cx);
    }

    /// What waits, and its cost.
    pub fn load(&self) -> (Cargo, usize) {
        let queue = self.queue.lock();
        (queue.cargo, queue.cost)
    }

    /// The first frame, with as many of the next as fit in its record.
    pub fn take(&self) -> Option<Batch> {
        let mut queue = self.queue.lock();
        let first = queue.frames.pop_front()?;
        let (mut length, mut more) = (first.len(), 0);
        while let Some(next) = queue.frames.get(more).filter(|next| length + next.len() <= RECORD_BYTES) {
            (length, more) = (length + next.len(), more + 1);
        }
        let cost = length + (1 + more) * FRAME_OVERHEAD_BYTES;
        if more == queue.frames.len() {
            queue.cargo = queue.cargo.unloaded();
        }
        if more == 0 {
            return Some(Batch { bytes: first, cost });
        }
        let mut joined = Vec::with_capacity(length);
        joined.extend_from_slice(&first);
        queue.frames.drain(..more).for_each(|frame| joined.extend_from_slice(&frame));
        Some(Batch { bytes: Arc::new(joined), cost })
    }

    pub fn written(&self, batch: Batch) {
        self.queue.lock().cost -= batch.cost;
    }

    pub fn is_empty(&self) -> bool {
        self.queue.lock().cost == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_are_joined_up_to_a_record_and_count_until_they_are_written() {
        let (outbox, cargo) = (Outbox::new(3 * RECORD_BYTES), Cargo::default());
        let lengths = [10, 20, RECORD_BYTES - 30, 1, 2 * RECORD_BYTES];
        let frames = Vec::from_iter((0..).zip(lengths).map(|(byte, length)| Arc::new(vec![byte; length])));
        outbox.push(frames.iter(), cargo).unwrap();
        let batches = Vec::from_iter(std::iter::from_fn(|| outbox.take()));
        let joined = |frames: &[Frame]| Vec::from_iter(frames.iter().flat_map(|frame| frame.iter().copied()));
        assert!(batches.iter().map(|batch| batch.bytes.to_vec()).eq([0..3, 3..4, 4..5].map(|at| joined(&frames[at]))));

        assert!(matches!(outbox.push(frames[..1].iter(), cargo), Err(LinkError::Stuck)));
        batches.into_iter().for_each(|batch| outbox.written(batch));
        assert!(outbox.is_empty() && outbox.push(frames.iter(), cargo).is_ok());
    }
}
