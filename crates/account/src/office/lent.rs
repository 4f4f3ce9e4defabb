//! An office with no thread, so that a test on virtual time can put its questions through a real door.

use std::pin::pin;

use futures_util::FutureExt;
use tokio::sync::mpsc;

use super::clerk::{Call, Counter};
use crate::line::Line;
use crate::{Keeper, Office};

pub struct Lent<K> {
    pub office: Office<K>,
    calls: mpsc::Receiver<Call<K>>,
}

impl<K: Keeper> Lent<K> {
    pub fn new(line: &Line) -> Self {
        let (office, calls) = Office::unstaffed(line, Default::default());
        Self { office, calls }
    }

    /// Answers the question's calls from these records. It must wait for nothing else.
    pub fn answer<R>(&mut self, keeper: &mut K, line: &mut Line, question: impl Future<Output = R>) -> R {
        let mut question = pin!(question);
        loop {
            if let Some(answer) = question.as_mut().now_or_never() {
                return answer;
            }
            let call = self.calls.try_recv().expect("it waits for the office");
            call(Counter { keeper, line, traffic: &Default::default(), sequels: &mut Vec::new() })(keeper, line);
        }
    }
}
