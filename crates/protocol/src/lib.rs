//! What is signed and sent, and what a process must look like for a shell or the simulator to drive it.
//!
//! One slot, in these types: a trader's [`Packet`] or a maker's [`QuotePacket`] reaches each node in a [`PacketBatch`]. Each node signs a
//! [`Receipt`] for its [`PacketTable`]. The ledger records a [`Seal`] and opens a [`Job`] to run it. The crew signs a
//! [`Claim`], which becomes the [`SlotResult`]. A [`Certificate`] carries the [`Verdict`] to the trader.

mod admission;
mod archive;
mod auditing;
mod block;
mod bodies;
mod disk;
pub mod estate;
mod evidence;
mod fetching;
mod founding;
mod genesis;
mod holdings;
mod job;
mod json;
mod last_words;
mod lead;
mod lists;
mod measures;
mod message;
mod openings;
pub mod ordering;
mod packet;
mod pad;
mod posts;
mod process;
mod rate;
mod references;
mod result;
mod seal;
mod secrets;
mod service;
mod succession;
mod table;
mod trace;
mod transaction;
mod transfers;
mod venue;
mod viewing;

pub use admission::*;
pub use archive::*;
pub use auditing::*;
pub use block::*;
pub use bodies::*;
pub use disk::*;
pub use evidence::*;
pub use fetching::*;
pub use founding::*;
pub use genesis::*;
pub use holdings::*;
pub use job::*;
pub use last_words::*;
pub use lead::*;
pub use measures::*;
pub use message::*;
pub use openings::*;
pub use packet::*;
pub use pad::*;
pub use posts::*;
pub use process::*;
pub use rate::*;
pub use references::*;
pub use result::*;
pub use seal::*;
pub use secrets::*;
pub use service::*;
pub use succession::*;
pub use table::*;
pub use trace::*;
pub use transaction::*;
pub use transfers::*;
pub use venue::*;
pub use viewing::*;
