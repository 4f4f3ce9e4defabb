//! A model of consensus. It keeps the promises that a validator's core asks of its ordering service, and no more.
//!
//! Leaders take turns. A block is final once a quorum that can reach its leader has found it sound. The next leader
//! is asked before the last block has been given as final, as in Simplex.

use std::sync::Arc;
use std::time::Duration;

use qm_primitives::Time;
use qm_protocol::{Abridged, Block, FinalBlock};
use qm_validator::{Note, Reply, Request};

use crate::cast::VALIDATORS;
use crate::world::{MachineId, World};

const QUORUM: usize = VALIDATORS - (VALIDATORS - 1) / 3;
const HOP: Duration = Duration::from_millis(2);
/// How long a leader has, and how long it takes to pass over one that is down.
const VIEW_TIMEOUT: Duration = Duration::from_millis(500);
const SKIP_TIMEOUT: Duration = Duration::from_millis(20);

pub(crate) struct Ordering {
    /// How many votes have been against a block.
    pub objections: usize,
    /// How long a validator takes to get a request.
    pub hop: Duration,
    machines: [MachineId; VALIDATORS],
    /// The block at height `h` is at `h - 1`.
    chain: Vec<Arc<Block>>,
    view: u64,
    view_ends: Time,
    proposal: Option<(Arc<Block>, usize)>,
    /// The heights that each validator has been given, and has stored.
    given: [u64; VALIDATORS],
    stored: [u64; VALIDATORS],
}

impl Ordering {
    pub fn new(machines: [MachineId; VALIDATORS], now: Time) -> Self {
        Self {
            objections: 0,
            hop: HOP,
            machines,
            chain: Vec::new(),
            view: 0,
            view_ends: now,
            proposal: None,
            given: [0; _],
            stored: [0; _],
        }
    }

    /// The final block at an abridged one's height.
    pub fn whole(&self, Abridged(FinalBlock { certificate, .. }, _): &Abridged) -> Option<FinalBlock> {
        let block = self.chain.get(certificate.header.height.checked_sub(1)? as usize)?.clone();
        Some(FinalBlock { certificate: certificate.clone(), block })
    }

    pub fn wake_at(&self) -> Time {
        self.view_ends
    }

    /// A validator has started again. If it lost its disk, so did its consensus, which skips what a quorum has stored.
    pub fn restarted(&mut self, validator: usize, lost_disk: bool) {
        if lost_disk {
            let mut stored = self.stored;
            stored.sort_unstable();
            self.stored[validator] = stored[VALIDATORS - QUORUM];
        }
        self.given[validator] = self.stored[validator];
    }

    pub fn tick(&mut self, world: &mut World) {
        if world.now() >= self.view_ends {
            self.next_view(world);
        }
    }

    /// Takes a validator's reply, and returns the block that it makes final, if any.
    pub fn hear(&mut self, world: &mut World, from: usize, reply: Reply<Block>) -> Option<Arc<Block>> {
        match reply {
            Reply::Stored(height) => self.stored[from] = self.stored[from].max(height),
            Reply::Proposed { ticket, block } if ticket == self.view => {
                for voter in self.in_touch(world).into_iter().filter(|&voter| voter != from) {
                    self.ask(world, voter, Request::Vet { ticket, block: block.clone() });
                }
                self.proposal = Some((block, 1));
            }
            Reply::Vetted { ticket, sound: true } if ticket == self.view => {
                let (block, votes) = self.proposal.as_mut()?;
                *votes += 1;
                if *votes == QUORUM {
                    let (block, height) = (block.clone(), self.chain.len() as u64 + 1);
                    // Votes to finalise are cast a hop before the block is final.
                    for voter in self.in_touch(world) {
                        let vote = Request::Finalising { view: ticket, height, block: block.clone() };
                        world.tell(self.machines[voter], Note::Request(vote), Duration::ZERO);
                    }
                    self.chain.push(block);
                    self.next_view(world);
                    return self.chain.last().cloned();
                }
            }
            Reply::Vetted { sound: false, .. } => self.objections += 1,
            _ => {}
        }
        None
    }

    fn leader(&self) -> usize {
        self.view as usize % VALIDATORS
    }

    fn in_touch_with(&self, world: &World, validator: usize) -> Vec<usize> {
        (0..VALIDATORS).filter(|&other| world.answers(self.machines[other], self.machines[validator])).collect()
    }

    fn in_touch(&self, world: &World) -> Vec<usize> {
        self.in_touch_with(world, self.leader())
    }

    fn next_view(&mut self, world: &mut World) {
        (self.view, self.proposal) = (self.view + 1, None);
        let (leader, in_touch) = (self.leader(), self.in_touch(world));
        let can_lead = in_touch.len() >= QUORUM && in_touch.contains(&leader);
        self.view_ends = world.now() + if can_lead { VIEW_TIMEOUT } else { SKIP_TIMEOUT };
        if can_lead {
            self.give_final(world, leader, self.chain.len().saturating_sub(1));
            let ancestors = self.chain.get(self.given[leader] as usize..).unwrap_or_default().to_vec();
            self.ask(world, leader, Request::Propose { ticket: self.view, ancestors });
        }
        for validator in 0..VALIDATORS {
            let in_touch = self.in_touch_with(world, validator);
            if in_touch.len() >= QUORUM && in_touch.contains(&validator) {
                self.give_final(world, validator, self.chain.len());
            }
        }
    }

    fn give_final(&mut self, world: &mut World, validator: usize, up_to: usize) {
        while self.given[validator] < up_to as u64 {
            let block = self.chain[self.given[validator] as usize].clone();
            self.given[validator] += 1;
            self.ask(world, validator, Request::Final { height: self.given[validator], block });
        }
    }

    fn ask(&self, world: &mut World, validator: usize, request: Request<Block>) {
        world.tell(self.machines[validator], Note::Request(request), self.hop);
    }
}
