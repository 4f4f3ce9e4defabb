//! Threads that each verify a result of their own, while the auditor reads on.
//!
//! A verification is thousands of short parallel steps, which keep about three threads busy and the rest of a pool spinning.
//! So each lane is a pool of one thread. `journal/what-users-wait-for.md` has the figures.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, TryRecvError, channel};

use rayon::{ThreadPool, ThreadPoolBuilder};

/// One thread reads the blocks, and cannot feed more.
const MAX_LANES: usize = 32;

/// Work that is under way. It comes back in the order in which it was begun.
#[derive(Debug)]
pub(super) struct Lanes<T> {
    /// The next to be given work is first.
    pools: VecDeque<ThreadPool>,
    begun: VecDeque<Receiver<T>>,
}

impl<T: Send + 'static> Lanes<T> {
    /// Up to so many, as far as threads can be started.
    pub fn new(count: usize) -> Self {
        // A panic is raised again when its work is asked for.
        let pool = |_| ThreadPoolBuilder::new().num_threads(1).panic_handler(drop).build().ok();
        Self { pools: (0..count.min(MAX_LANES)).map_while(pool).collect(), begun: VecDeque::new() }
    }

    /// How much may be under way. Each lane has its next work at hand.
    pub fn room(&self) -> usize {
        2 * self.pools.len()
    }

    pub fn is_idle(&self) -> bool {
        self.begun.is_empty()
    }

    /// Work that `is_alone` is done here and now, with every thread's help. So is all, if there are no lanes.
    pub fn begin(&mut self, is_alone: bool, work: impl FnOnce() -> T + Send + 'static) {
        let (done, receiver) = channel();
        let work = move || _ = done.send(work());
        self.begun.push_back(receiver);
        match self.pools.front().filter(|_| !is_alone) {
            Some(pool) => {
                pool.spawn(work);
                self.pools.rotate_left(1);
            }
            None => work(),
        }
    }

    /// What came of the oldest work, if it is done. It is waited for if more than `most` is under way.
    pub fn take(&mut self, most: usize) -> Option<T> {
        let oldest = self.begun.front()?;
        let done = match oldest.try_recv() {
            Err(TryRecvError::Empty) if self.begun.len() <= most => return None,
            tried => tried.or_else(|_| oldest.recv()).expect("a verification has panicked"),
        };
        self.begun.pop_front();
        Some(done)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_runs_side_by_side_on_a_thread_each_and_comes_back_in_order() {
        let (mut lanes, (wake, woken)) = (Lanes::new(2), channel());
        lanes.begin(false, move || (woken.recv().map(|()| "first").ok(), rayon::current_num_threads()));
        assert_eq!(lanes.take(1), None);
        lanes.begin(false, move || (wake.send(()).map(|()| "second").ok(), rayon::current_num_threads()));
        assert_eq!([(); 3].map(|()| lanes.take(0)), [Some((Some("first"), 1)), Some((Some("second"), 1)), None]);
    }

    #[test]
    #[should_panic = "a verification has panicked"]
    fn work_that_panics_in_a_lane_is_not_passed_over() {
        let mut lanes = Lanes::<()>::new(1);
        lanes.begin(false, || panic!("a fault"));
        lanes.take(0);
    }
}
