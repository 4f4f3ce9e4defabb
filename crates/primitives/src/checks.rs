//! Checking a signature or a proof only once, where one thread plays many parties that are all sent the same: in the
//! simulator, and in a process of many clients. Anywhere else nothing is remembered.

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

/// Runs `work`, in which a check that has passed on this thread is not made again.
pub fn remembering_checks<T>(work: impl FnOnce() -> T) -> T {
    let outer = PASSED.replace(Some(HashSet::new()));
    let result = work();
    PASSED.set(outer);
    result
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
    PASSED.with_borrow_mut(|passed| passed.as_mut().map(|passed| passed.insert(encode(subject))));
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
