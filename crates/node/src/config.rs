//! What an operator gives a node.

/// The files that hold the secret of each epoch start with this.
pub const KEYS_PREFIX: &str = "keys-";

/// The files that hold masked balances start with this.
pub const STATE_PREFIX: &str = "state-";

/// The choices that are each operator's own.
#[derive(Clone, Debug)]
pub struct Config {
    /// For how many slots of trading a proof is kept at least.
    pub keep_proofs_slots: u64,
    /// The venue wants no history, so a proof is then deleted though no archive has it.
    pub no_archive: bool,
    /// Whether it reads its stock after a start. Only simulations turn that off, as the reads would redraw every pinned
    /// schedule. See journal/bugs/damaged-stock-was-healthy.md.
    pub checks_stock: bool,
    /// The bound on the node's memory. It should be at least [`least_memory`](crate::least_memory).
    pub memory_bytes: u64,
    /// If its operator has standbys: the key that acknowledges their takeovers.
    pub acknowledger: Option<qm_primitives::VerifyingKey>,
    /// If this machine is one of them.
    pub standby: Option<crate::Standby>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            keep_proofs_slots: 3600,
            no_archive: false,
            checks_stock: true,
            memory_bytes: u64::MAX,
            acknowledger: None,
            standby: None,
        }
    }
}

/// Fills a seed with secret random bytes. Each epoch's keys come from such a seed, and are erased with the epoch. So the
/// source must keep nothing from which an earlier or a later seed follows: a real node asks the operating system.
pub type Entropy = Box<dyn FnMut(&mut [u8; 32]) + Send>;
