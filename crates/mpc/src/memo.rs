//! Working out a pure function only once, where one thread plays all the nodes: in the simulator.
//!
//! A result is filed under all of its input, so a node that is given anything else works out its own. Results hold
//! secrets, so without the `testing` feature nothing is remembered. `journal/simulator.md` has what each memo gains.

use std::hash::Hash;

use qm_circuit::Circuit;

/// One pure function.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Memo {
    /// No other has this one.
    pub name: &'static str,
    /// How many of its latest results are kept, at least. Twice as many may be.
    pub keeps: usize,
}

impl Memo {
    /// What `work` gives. `input` must be all that it depends on.
    pub fn of<T: Clone + 'static>(self, input: &impl Hash, work: impl FnOnce() -> T) -> T {
        store::recall(self, None, input, work)
    }

    /// The same, for work that also depends on a circuit.
    pub fn on<T: Clone + 'static>(self, circuit: &Circuit, input: &impl Hash, work: impl FnOnce() -> T) -> T {
        store::recall(self, Some(circuit), input, work)
    }

    /// Runs `work`, in which this thread remembers results. Work on any other circuit than this very one is done anew.
    pub fn during<T>(circuit: &Circuit, work: impl FnOnce() -> T) -> T {
        let _open = store::Store::open(circuit);
        work()
    }
}

#[cfg(not(feature = "testing"))]
mod store {
    use super::{Circuit, Memo};

    pub struct Store;

    impl Store {
        pub fn open(_: &Circuit) -> Self {
            Self
        }
    }

    #[inline(always)]
    pub fn recall<T>(_: Memo, _: Option<&Circuit>, _: &impl Sized, work: impl FnOnce() -> T) -> T {
        work()
    }
}

#[cfg(feature = "testing")]
mod store {
    use std::any::Any;
    use std::cell::RefCell;
    use std::collections::HashMap;
    use std::hash::{Hash, Hasher};

    use super::{Circuit, Memo};

    thread_local! {
        static STORE: RefCell<Option<Store>> = const { RefCell::new(None) };
    }

    pub struct Store {
        /// It is borrowed for as long as the store is open, so no other can be at its address.
        circuit: *const Circuit,
        /// The newer results, and the older.
        results: HashMap<Memo, [Results; 2]>,
    }

    type Results = HashMap<Input, Box<dyn Any>>;

    /// Puts back the store that was open before.
    pub struct Open(Option<Store>);

    impl Store {
        pub fn open(circuit: &Circuit) -> Open {
            Open(STORE.replace(Some(Self { circuit, results: HashMap::new() })))
        }
    }

    impl Drop for Open {
        fn drop(&mut self) {
            STORE.set(self.0.take());
        }
    }

    /// Every byte that a value gives a hasher, and not their hash.
    #[derive(Default, PartialEq, Eq, Hash)]
    struct Input(Vec<u8>);

    impl Hasher for Input {
        #[inline]
        fn write(&mut self, bytes: &[u8]) {
            self.0.extend_from_slice(bytes);
        }

        fn finish(&self) -> u64 {
            unreachable!("the bytes are compared")
        }
    }

    pub fn recall<T: Clone + 'static>(
        memo: Memo,
        circuit: Option<&Circuit>,
        input: &impl Hash,
        work: impl FnOnce() -> T,
    ) -> T {
        let covers = |store: &Store| circuit.is_none_or(|circuit| std::ptr::eq(circuit, store.circuit));
        if !STORE.with_borrow(|store| store.as_ref().is_some_and(covers)) {
            return work();
        }
        let mut key = Input::default();
        input.hash(&mut key);
        let known = |store: &Option<Store>| {
            store.as_ref()?.results.get(&memo)?.iter().find_map(|results| results.get(&key))?.downcast_ref().cloned()
        };
        STORE.with_borrow(known).unwrap_or_else(|| {
            let result = work();
            STORE.with_borrow_mut(|store| {
                let [newer, older] = store.as_mut()?.results.entry(memo).or_default();
                if newer.len() >= memo.keeps {
                    *older = std::mem::take(newer);
                }
                newer.insert(key, Box::new(result.clone()))
            });
            result
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMO: Memo = Memo { name: "test", keeps: 2 };

    fn circuit() -> Circuit {
        qm_circuit::Builder::default().finish(1)
    }

    #[test]
    fn a_result_is_recalled_only_for_the_same_function_input_and_circuit_and_only_when_asked() {
        let [ours, theirs] = [circuit(), circuit()];
        let twice = |circuit| (MEMO.on(circuit, &"ab", || 1), MEMO.on(circuit, &"ab", || 2));
        assert_eq!(twice(&ours), (1, 2));
        Memo::during(&ours, || {
            assert_eq!([twice(&ours), twice(&theirs)], [(1, 1), (1, 2)]);
            assert_eq!(MEMO.on(&ours, &("a", "b"), || 3), 3);
            assert_eq!(Memo { name: "other", ..MEMO }.on(&ours, &"ab", || 4), 4);
        });
        assert_eq!(twice(&ours), (1, 2));
    }

    #[test]
    fn only_the_latest_results_are_kept() {
        Memo::during(&circuit(), || {
            (0..5).for_each(|input| _ = MEMO.of(&input, || true));
            assert_eq!([4, 3, 2, 1].map(|input| MEMO.of(&input, || false)), [true, true, true, false]);
        });
    }
}
