//! How the kernel is to send on each connection. `journal/sockets.md` has the measurements.
//!
//! All use BBR, as a control that takes every loss for congestion cannot carry a slot's bytes on a path that loses any. But
//! BBR paces a burst at the rate that it has seen, and a run is a train of bursts with a wait after each. So it would spread
//! each round over a round trip, and every ten seconds all but stop for 200 ms to measure the path. While it is starting up it
//! does neither. So on a connection that traders wait for it is started afresh on each beat, with the window that it has.
//! Where such bursts overflow a queue, they get a [ceiling](crate::ceiling).

use std::os::fd::AsFd;

use socket2::{SockRef, Socket};

/// The first band of Linux's default queue, and the highest that any process may choose.
#[cfg(target_os = "linux")]
const INTERACTIVE: u32 = 6;

/// Chooses BBR, and says whether the kernel allows that.
pub(crate) fn choose(socket: &impl AsFd) -> bool {
    set(&SockRef::from(socket), "bbr")
}

/// Has a client's link send a lost packet again at even intervals, for the first six times. It has too few on their way to add to
/// anybody's congestion, and after a few losses in a row it would otherwise be silent for seconds.
pub(crate) fn persist(socket: &impl AsFd) {
    #[cfg(target_os = "linux")]
    let _ = SockRef::from(socket).set_tcp_thin_linear_timeouts(true);
}

/// A connection between servers that carries what traders wait for.
#[derive(Debug)]
pub(crate) struct Bursts(Option<Socket>);

impl Bursts {
    /// Also puts its packets ahead of all others in this machine's queue.
    pub fn on(socket: &impl AsFd) -> Self {
        #[cfg(target_os = "linux")]
        let _ = SockRef::from(socket).set_priority(INTERACTIVE);
        let has_bbr = choose(socket);
        if !has_bbr {
            static ONCE: std::sync::Once = std::sync::Once::new();
            ONCE.call_once(|| tracing::warn!("the kernel does not allow BBR, so a link that loses packets will be too slow: see deploy/sysctl.conf"));
        }
        Self(has_bbr.then(|| SockRef::from(socket).try_clone().ok()).flatten())
    }

    /// The kernel sends no more than so many bytes a second.
    pub fn limit(&self, rate: u32) {
        self.0.iter().for_each(|socket| set_rate(socket, rate));
    }

    /// Call it a few times a second, while nothing is waiting to be sent.
    pub fn refresh(&self) {
        if let Some(socket) = &self.0 {
            // Every process may choose Reno.
            let _ = set(socket, "reno") && set(socket, "bbr");
        }
    }
}

#[cfg(target_os = "linux")]
fn set(socket: &Socket, name: &str) -> bool {
    socket.set_tcp_congestion(name.as_bytes()).is_ok()
}

#[cfg(not(target_os = "linux"))]
fn set(_: &Socket, _: &str) -> bool {
    false
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "neither socket2 nor rustix has this option")]
fn set_rate(socket: &Socket, rate: u32) {
    let (socket, length) = (std::os::fd::AsRawFd::as_raw_fd(socket), size_of_val(&rate) as libc::socklen_t);
    // SAFETY: the kernel only reads `length` bytes, which `rate` has.
    unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, (&raw const rate).cast(), length) };
}

#[cfg(not(target_os = "linux"))]
fn set_rate(_: &Socket, _: u32) {}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use socket2::{Domain, Type};

    use super::*;

    #[test]
    fn a_refreshed_connection_has_bbr_or_else_the_systems_choice_and_goes_first() {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        let bursts = Bursts::on(&socket);
        let before = socket.tcp_congestion().unwrap();
        assert_eq!(before.starts_with(b"bbr"), bursts.0.is_some());
        bursts.refresh();
        assert_eq!((socket.tcp_congestion().unwrap(), socket.priority().unwrap()), (before, INTERACTIVE));
    }
}
