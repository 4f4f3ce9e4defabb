//! Work whose length depends on the account's history, and so must not move a packet.
//!
//! One job runs at a time, at low priority. It keeps still around the moment of sending, as the office does, and ends early
//! once its caller has left.

use std::io;
use std::sync::Arc;

use qm_api::{Code, Problem};
use qm_client::Timetable;
use qm_primitives::Time;
use tokio::sync::{Semaphore, oneshot};

use super::{clerk::hush, stopped};

/// So many may run or wait.
const MOST_JOBS: usize = 32;

/// See the module. Clones share their places.
#[derive(Clone)]
pub(crate) struct Aside {
    places: Arc<Semaphore>,
    turn: Arc<Semaphore>,
}

/// A job calls this between its steps, and stops if it says no.
pub type GoOn<'a> = &'a dyn Fn() -> bool;

impl Default for Aside {
    fn default() -> Self {
        Self { places: Semaphore::new(MOST_JOBS).into(), turn: Semaphore::new(1).into() }
    }
}

impl Aside {
    pub async fn run<R: Send + 'static>(
        &self,
        timetable: Option<Timetable>,
        job: impl FnOnce(GoOn) -> R + Send + 'static,
    ) -> Result<R, Problem> {
        let full = |_| Code::TooMany.because(format!("{MOST_JOBS} exports are waiting: ask again when one has ended"));
        let _place = self.places.try_acquire().map_err(full)?;
        let turn = self.turn.clone().acquire_owned().await.map_err(|_| stopped())?;
        let (answer, answered) = oneshot::channel();
        let work = move || {
            let _turn = turn;
            qm_net::lower_priority();
            let done = job(&|| {
                timetable.into_iter().for_each(|timetable| std::thread::sleep(hush(timetable, Time::now())));
                !answer.is_closed()
            });
            _ = answer.send(done);
        };
        let no_thread = |error: io::Error| Code::TooMany.because(format!("cannot start an export: {error}"));
        std::thread::Builder::new().name("export".into()).spawn(work).map_err(no_thread)?;
        answered.await.map_err(|_| stopped())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn exports_run_one_at_a_time_within_a_bound_and_end_when_their_callers_leave() {
        static BEGUN: AtomicUsize = AtomicUsize::new(0);
        let (aside, pause) = (Aside::default(), std::time::Duration::from_millis(1));
        let endless = move |go_on: GoOn| {
            BEGUN.fetch_add(1, SeqCst);
            while go_on() {
                std::thread::sleep(pause);
            }
        };
        let mut calls = Vec::from_iter((0..MOST_JOBS).map(|_| aside.run(None, endless).boxed()));
        assert!(calls.iter_mut().all(|call| call.now_or_never().is_none()));
        assert!(aside.run(None, |_| ()).await.is_err_and(|problem| problem.code == Code::TooMany));
        drop(calls);
        assert_eq!(aside.run(None, |_| BEGUN.load(SeqCst)).await.unwrap(), 1);
    }
}
