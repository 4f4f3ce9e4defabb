//! Keeps a stream from telling an older state of an order or a parent after a newer one, as answers and events can overtake each other.

use std::collections::HashMap;

use qm_api::Event;

/// More than the events and the answers that a stream can have waiting.
const RECENT_IDS: usize = 4096;

/// The latest revision that a stream has told of each recent id.
#[derive(Default)]
pub struct Revisions {
    newer: HashMap<String, u32>,
    older: HashMap<String, u32>,
}

impl Revisions {
    /// Takes note of an event, and says whether it is to be told. The answer to a cancel always is.
    pub fn admit(&mut self, event: &Event) -> bool {
        match event {
            Event::Order(ticket) => self.note(&ticket.id, ticket.revision),
            Event::Parent(parent) => self.note(&parent.id, parent.revision),
            Event::Cancel { orders } => {
                let tickets = orders.iter().flat_map(|it| it.replacement.iter().chain([&it.order]));
                tickets.for_each(|ticket| _ = self.note(&ticket.id, ticket.revision));
                true
            }
            _ => true,
        }
    }

    fn note(&mut self, id: &str, revision: u32) -> bool {
        if self.newer.get(id).or(self.older.get(id)) > Some(&revision) {
            return false;
        }
        if self.newer.len() >= RECENT_IDS {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(id.into(), revision);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parent(id: usize, revision: u32) -> Event {
        let parent = serde_json::json!({"type": "parent", "id": id.to_string(), "revision": revision, "state": "working",
            "legs": [], "user": "ann", "last_slot": 1, "warning": ""});
        serde_json::from_value(parent).unwrap()
    }

    #[test]
    fn an_event_that_an_answer_has_overtaken_is_not_told() {
        let mut told = Revisions::default();
        for id in 0..3 * RECENT_IDS {
            assert_eq!([3, 2, 3].map(|revision| told.admit(&parent(id, revision))), [true, false, true]);
            assert!(!told.admit(&parent(id.saturating_sub(3000), 1)));
        }
        assert!(told.newer.len() + told.older.len() <= 2 * RECENT_IDS);
    }
}
