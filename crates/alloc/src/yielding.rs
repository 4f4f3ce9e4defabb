//! Keeping a thread that traders wait for from giving its core away.
//!
//! A rayon thread that waits for the other half of a step calls `sched_yield` some thirty times before it sleeps. Linux then
//! runs a background thread for a whole time slice, however nice that one is, and a run has hundreds of such steps. Rayon has
//! no setting for it, so this takes the place of the C library's function. `journal/yielding.md` has the figures.

use std::cell::Cell;

thread_local! {
    /// How often this thread has spun in place of yielding, if it does that.
    static SPINS: Cell<Option<u64>> = const { Cell::new(None) };
}

/// From now on the calling thread spins for a moment where it would yield. It still sleeps, and is still preempted.
pub fn never_yield() {
    SPINS.set(Some(0));
}

// SAFETY: it has the signature of the function that it replaces, which never promises that another thread will run.
#[cfg(target_os = "linux")]
#[unsafe(no_mangle)]
extern "C" fn sched_yield() -> libc::c_int {
    /// Thirty of these are about as long as it takes to wake a thread.
    const SPIN: std::time::Duration = std::time::Duration::from_micros(3);
    let Some(spins) = SPINS.get() else {
        // SAFETY: the call takes no arguments, and touches no memory.
        return unsafe { libc::syscall(libc::SYS_sched_yield) } as libc::c_int;
    };
    SPINS.set(Some(spins + 1));
    let began = std::time::Instant::now();
    while began.elapsed() < SPIN {
        (0..16).for_each(|_| std::hint::spin_loop());
    }
    0
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_has_asked_to_spins_in_place_of_yielding() {
        let spins = |asks: bool| {
            let work = move || {
                asks.then(never_yield);
                std::thread::yield_now();
                SPINS.get()
            };
            std::thread::spawn(work).join().unwrap()
        };
        assert_eq!([true, false].map(spins), [Some(1), None]);
    }
}
