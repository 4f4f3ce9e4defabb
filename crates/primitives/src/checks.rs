//! Checking a signature or a proof only once, where one thread plays many parties that are all sent the same: in the
//! simulator, in tests' rigs, and in a process of many clients. Anywhere else nothing is remembered.

use std::cell::RefCell;
use std::collections::HashSet;

use borsh::BorshSerialize;

use crate::encode;

thread_local! {
    static PASSED: RefCell<Option<HashSet<Vec<u8>>>> = const { RefCell::new(None) };
    /// What has passed in earlier calls of [`sharing_checks`].
    static SHARED: RefCell<HashSet<Vec<u8>>> = RefCell::default();
}

/// Some minutes' worth of what a client is sent.
const MAX_SHARED: usize = 4096;
/// What a test of days of trading keeps: some 100 MB.
const MAX_PASSED: usize = 7 << 16;

/// Runs `work`, in which a check that has passed on this thread is not made again.
pub fn remembering_checks<T>(work: impl FnOnce() -> T) -> T {
    let outer = PASSED.replace(Some(HashSet::new()));
    let result = work();
    PASSED.set(outer);
    result
}

/// For a test's rig: from now on, a check that has passed on this thread is not made again. It does nothing unless the
/// test runner started the process, so a benchmark that borrows a rig pays for every check. See journal/ci.md.
#[inline] // so that only its callers hold it, which .ci/check-dist relies on
pub fn remember_checks_in_a_test() {
    if std::env::var_os("NEXTEST").is_some() {
        PASSED.with_borrow_mut(|passed| _ = passed.get_or_insert_default());
    }
}

/// Runs `work`, in which a check that has lately passed in any such call on this thread is not made again.
pub fn sharing_checks<T>(work: impl FnOnce() -> T) -> T {
    let outer = PASSED.replace(Some(SHARED.take()));
    let result = work();
    SHARED.set(PASSED.replace(outer).filter(|passed| passed.len() <= MAX_SHARED).unwrap_or_default());
    result
}

/// Makes a check, unless it is remembered. `subject` must name the kind of check, and hold all that it depends on.
pub fn check_once<E>(subject: &impl BorshSerialize, check: impl FnOnce() -> Result<(), E>) -> Result<(), E> {
    if !PASSED.with_borrow(|passed| passed.as_ref().is_some_and(|passed| passed.contains(&encode(subject)))) {
        check()?;
        note_passed(subject);
    }
    Ok(())
}

/// Remembers something that is right because this thread made it.
pub(crate) fn note_passed(subject: &impl BorshSerialize) {
    PASSED.with_borrow_mut(|passed| {
        let Some(passed) = passed else { return };
        if passed.len() >= MAX_PASSED {
            passed.clear();
        }
        passed.insert(encode(subject));
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checks_are_shared_between_calls_and_with_nothing_outside_them() {
        let is_remembered = |subject: usize| check_once(&subject, || Err(())).is_ok();
        sharing_checks(|| check_once::<()>(&0usize, || Ok(()))).unwrap();
        assert!(sharing_checks(|| is_remembered(0) && !is_remembered(1)) && !is_remembered(0));
        sharing_checks(|| (1..=MAX_SHARED).for_each(|subject| note_passed(&subject)));
        assert!(!sharing_checks(|| is_remembered(0)));
    }

    #[test]
    fn a_test_remembers_a_bounded_number_of_checks_and_only_on_its_own_thread() {
        let is_remembered = |subject: usize| check_once(&subject, || Err(())).is_ok();
        let rig = move || {
            remember_checks_in_a_test();
            note_passed(&0usize);
            assert_eq!(is_remembered(0), std::env::var_os("NEXTEST").is_some());
            assert!(!is_remembered(1) && !std::thread::spawn(move || is_remembered(0)).join().unwrap());
            (1..=MAX_PASSED).for_each(|subject| note_passed(&subject));
            assert!(!is_remembered(0));
        };
        std::thread::spawn(rig).join().unwrap();
    }

    #[test]
    fn only_a_check_that_passed_is_remembered_and_only_when_asked() {
        let passes_then_fails = |subject| check_once(&subject, || Ok(())).and(check_once(&subject, || Err(())));
        assert!(passes_then_fails(1).is_err());
        remembering_checks(|| {
            assert!(passes_then_fails(1).is_ok());
            assert!((0..2).all(|_| check_once(&2, || Err(())).is_err()));
        });
        assert!(check_once(&1, || Err(())).is_err());
    }
}
