//! Ports on loopback, for servers whose addresses must be known before they start.

use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

/// Below the ports that the kernel hands to callers, so that a server finds its own still free. Those start at 32,768
/// as a rule, but at 16,384 on some machines, so the lowest blocks are taken first.
const CLAIMED: Range<u16> = 10_000..32_000;

/// A block of ports on loopback. It holds the port before them open, which keeps every other claim away, in any process.
#[derive(Debug)]
pub struct Ports {
    first: u16,
    _claim: TcpListener,
}

impl Ports {
    /// How many a block has.
    pub const COUNT: u16 = 99;

    /// Claims a block in which every port is free, until this is dropped.
    pub fn claim() -> io::Result<Self> {
        let ports = CLAIMED.step_by(usize::from(Self::COUNT) + 1).find_map(|held| Self::claim_from(held + 1));
        ports.ok_or_else(|| io::Error::new(io::ErrorKind::AddrInUse, "no free ports on loopback"))
    }

    /// Claims the block that begins with this port, if all of it is free.
    pub fn claim_from(first: u16) -> Option<Self> {
        let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
        let ports = Self { first, _claim: bind(first.checked_sub(1)?)? };
        (first..first.checked_add(Self::COUNT)?).all(|port| bind(port).is_some()).then_some(ports)
    }

    /// One of them, counted from 0. They are consecutive.
    pub fn port(&self, nth: u16) -> u16 {
        assert!(nth < Self::COUNT, "a block has only {} ports", Self::COUNT);
        self.first + nth
    }

    /// The same, as a host and a port.
    pub fn address(&self, nth: u16) -> String {
        format!("{}:{}", Ipv4Addr::LOCALHOST, self.port(nth))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claims_that_are_made_at_once_share_no_port() {
        let claiming = [(); 8].map(|()| std::thread::spawn(|| Ports::claim().unwrap()));
        let mut claims = claiming.map(|thread| thread.join().unwrap());
        claims.sort_by_key(|ports| ports.port(0));
        assert!(claims.windows(2).all(|pair| pair[0].port(Ports::COUNT - 1) < pair[1].port(0)), "{claims:?}");
    }

    #[test]
    fn a_block_is_passed_over_while_a_server_that_outlived_its_claim_listens_in_it() {
        let earlier = Ports::claim().unwrap();
        let (first, _server) = (earlier.port(0), TcpListener::bind(earlier.address(Ports::COUNT - 1)).unwrap());
        drop(earlier);
        assert_ne!(Ports::claim().unwrap().port(0), first);
    }
}
