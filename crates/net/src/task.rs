//! Drives a main core as a task on its links' own thread, for a process that holds hundreds of small clients.
//!
//! A thread for each would cost two switches for every message. And as they are all sent the same certificates,
//! receipts and nonces, a thread that has checked some bytes for one does not check the very same for the next.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use qm_primitives::sharing_checks;
use qm_protocol::{Action, Core, Event};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep};

use crate::driver::{Driver, Letter, Seat, after_sends};

/// Runs `core` until the shell stops. It must never take long over an event, as links wait meanwhile.
pub(crate) async fn run<Note: Send + 'static>(
    driver: Arc<Driver<Note>>,
    core: Box<dyn Core<Note = Note>>,
    mut inbox: UnboundedReceiver<Box<Letter<Note>>>,
) {
    let mut seat = Seat::main(&driver, core);
    step(&driver, &mut seat, (Event::Start, None)).await;
    // One timer serves for every wait, as it is cheap to put off.
    let mut alarm = pin!(sleep(Duration::ZERO));
    while !driver.links.stopped.is_cancelled() {
        if let Some(letter) = seat.alarm() {
            step(&driver, &mut seat, letter).await;
        }
        alarm.as_mut().reset(Instant::now() + seat.sleep());
        tokio::select! {
            biased;
            letter = inbox.recv() => match letter {
                Some(letter) => step(&driver, &mut seat, *letter).await,
                None => return,
            },
            () = &mut alarm => {}
        }
    }
}

async fn step<Note: Send + 'static>(driver: &Driver<Note>, seat: &mut Seat<Note>, (event, ticket): Letter<Note>) {
    let (now, mut actions) = (seat.clock.now(), Vec::new());
    let handle = std::panic::AssertUnwindSafe(|| sharing_checks(|| seat.core.handle(now, event, &mut actions)));
    if std::panic::catch_unwind(handle).is_err() {
        return driver.halt("a core panicked".into());
    }
    for action in after_sends(&driver.links, actions) {
        match action {
            Action::Report(note) => drop(driver.reports.send(Box::new(note)).await),
            action => seat.act(action, ticket.as_ref()),
        }
    }
}
