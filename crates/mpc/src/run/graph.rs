//! Sharing tasks among threads, so that each starts as soon as those that it reads have ended.
//!
//! A step of a run is a few chains of tasks, most of them shorter than it takes to wake a thread. So a thread keeps the
//! longest chain that it could start, and hands the rest on only if both parts are long enough.

use std::sync::atomic::{AtomicUsize, Ordering::AcqRel};

use rayon::Scope;

/// The least work that is worth another thread, in words read and written.
const SHARED_WORDS: usize = 1 << 16;

/// Tasks, each after all that it reads.
pub(super) struct Graph<T>(Vec<Task<T>>);

struct Task<T> {
    what: T,
    /// Its own, and once the graph runs, that of the longest chain that it starts.
    words: usize,
    unfinished_parts: AtomicUsize,
    readers: Vec<usize>,
}

impl<T> Default for Graph<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Sync> Graph<T> {
    /// Adds a task that handles about so many words, and gives the number by which others can name it as a part.
    pub fn push(&mut self, what: T, words: usize, parts: impl IntoIterator<Item = usize>) -> usize {
        let (number, parts) = (self.0.len(), Vec::from_iter(parts));
        parts.iter().for_each(|&part| self.0[part].readers.push(number));
        self.0.push(Task { what, words, unfinished_parts: parts.len().into(), readers: Vec::new() });
        number
    }

    pub fn run(mut self, work: impl Fn(&T) + Sync) {
        for at in (0..self.0.len()).rev() {
            self.0[at].words += self.0[at].readers.iter().map(|&reader| self.0[reader].words).max().unwrap_or(0);
        }
        let ready = Vec::from_iter((0..self.0.len()).filter(|&at| *self.0[at].unfinished_parts.get_mut() == 0));
        rayon::in_place_scope(|scope| self.follow(scope, ready.iter().map(|&at| &self.0[at]).collect(), &work));
    }

    fn follow<'a>(&'a self, scope: &Scope<'a>, mut ready: Vec<&'a Task<T>>, work: &'a (impl Fn(&T) + Sync)) {
        while let Some(longest) = (0..ready.len()).max_by_key(|&at| ready[at].words) {
            let task = ready.swap_remove(longest);
            if task.words.min(ready.iter().map(|other| other.words).sum()) >= SHARED_WORDS {
                let rest = std::mem::take(&mut ready);
                scope.spawn(move |scope| self.follow(scope, rest, work));
            }
            work(&task.what);
            let readers = task.readers.iter().map(|&reader| &self.0[reader]);
            ready.extend(readers.filter(|reader| reader.unfinished_parts.fetch_sub(1, AcqRel) == 1));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::OnceLock;

    use super::*;

    #[test]
    fn each_task_is_done_once_and_after_its_parts_whether_or_not_threads_share_them() {
        let parts = |at: usize| [at / 2, at / 2, at * 7 % 101].into_iter().filter(move |&part| part + 9 < at);
        for (threads, words) in [(1, SHARED_WORDS), (4, 1), (4, SHARED_WORDS / 8)] {
            let (mut graph, done) = (Graph::default(), [const { OnceLock::new() }; 300]);
            (0..done.len()).for_each(|at| assert_eq!(graph.push(at, words * (at % 9), parts(at)), at));
            let work = |&at: &usize| {
                assert!(parts(at).all(|part| done[part].get().is_some()));
                done[at].set(()).unwrap();
            };
            rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(|| graph.run(work));
            assert!(done.iter().all(|it| it.get().is_some()));
        }
    }
}
