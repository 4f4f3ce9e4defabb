//! Which of this machine's users has made a connection.
//!
//! While a daemon is down, any user can listen on its port, and is shown the tokens of all who call. So a token that outlasts
//! a restart is taken only from the users that it is for. The kernel says who owns the other end: see sock_diag(7).

use std::io::{self, ErrorKind, Read};
use std::net::{IpAddr, SocketAddr, UdpSocket};

use socket2::{Domain, Protocol, SockRef, Socket, Type};
use tokio::net::TcpStream;

const AF_NETLINK: i32 = 16;
const NETLINK_ROUTE: i32 = 0;
const RTM_GETROUTE: u16 = 26;
const RTA_DST: u16 = 1;
const RTA_OIF: u16 = 4;
const RTN_LOCAL: u8 = 2;
const NETLINK_SOCK_DIAG: i32 = 4;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const NLMSG_ERROR: u16 = 2;
const TCP_LISTEN: u8 = 10;
/// Of `nlmsghdr`, and of `rtmsg`.
const HEADER_BYTES: usize = 16;
const ROUTE_BYTES: usize = 12;
/// In `rtmsg`.
const ROUTE_TYPE_AT: usize = 7;
/// Where `inet_diag_msg` has these.
const STATE_AT: usize = 1;
const UID_AT: usize = 64;
const INODE_AT: usize = 68;

/// See the module.
#[derive(Clone, Debug, PartialEq)]
pub enum Caller {
    /// The user with this number.
    Local(u32),
    /// Another machine, which only `--allow-remote` lets in.
    Remote,
    /// Why the kernel cannot say.
    Unknown(String),
}

impl Caller {
    pub fn of(socket: &TcpStream) -> Self {
        let find = || {
            let [own, peer] = [socket.local_addr()?, socket.peer_addr()?].map(|mut address| {
                address.set_ip(address.ip().to_canonical());
                address
            });
            if is_remote(peer)? {
                return Ok(Self::Remote);
            }
            // A firewall may have redirected the call, and the caller's socket has the address that it dialled.
            let socket = SockRef::from(socket);
            let dialled = if own.is_ipv4() { socket.original_dst_v4() } else { socket.original_dst_v6() };
            owner(peer, dialled.ok().and_then(|address| address.as_socket()).unwrap_or(own)).map(Self::Local)
        };
        find().unwrap_or_else(|error| Self::Unknown(error.to_string()))
    }
}

/// The number of the interface that a link-local address is on, and otherwise zero, which stands for any.
fn interface(address: SocketAddr) -> [u8; 4] {
    if let SocketAddr::V6(address) = address { address.scope_id().to_ne_bytes() } else { [0; 4] }
}

fn is_remote(mut peer: SocketAddr) -> io::Result<bool> {
    peer.set_port(0);
    // Every address of this machine can be bound. With `ip_nonlocal_bind` so can any other, and only its route tells.
    if UdpSocket::bind(peer).is_err_and(|error| error.kind() == ErrorKind::AddrNotAvailable) {
        return Ok(true);
    }
    let (address, mut route) = (octets(peer.ip()), [0; ROUTE_BYTES]);
    (route[0], route[1]) = (family(peer.ip()), 8 * address.len() as u8);
    let attribute =
        |kind: u16, value: &[u8]| [&(4 + value.len() as u16).to_ne_bytes(), &kind.to_ne_bytes(), value].concat();
    let request = [route.into(), attribute(RTA_DST, &address), attribute(RTA_OIF, &interface(peer))].concat();
    match ask_kernel(NETLINK_ROUTE, RTM_GETROUTE, &request) {
        Err(error) if matches!(error.kind(), ErrorKind::NetworkUnreachable | ErrorKind::HostUnreachable) => Ok(true),
        route => Ok(route?[ROUTE_TYPE_AT] != RTN_LOCAL),
    }
}

/// Gives the body of the answer. See netlink(7).
fn ask_kernel(protocol: i32, kind: u16, body: &[u8]) -> io::Result<Vec<u8>> {
    let mut kernel = Socket::new(AF_NETLINK.into(), Type::DGRAM.nonblocking(), Some(protocol.into()))?;
    let (length, sequence_and_sender) = (((HEADER_BYTES + body.len()) as u32).to_ne_bytes(), [0; 8]);
    kernel
        .send(&[&length[..], &kind.to_ne_bytes(), &NLM_F_REQUEST.to_ne_bytes(), &sequence_and_sender, body].concat())?;
    let mut answer = [0; 512];
    _ = kernel.read(&mut answer)?;
    let (header, body) = answer.split_at(HEADER_BYTES);
    if header[4..6] == NLMSG_ERROR.to_ne_bytes() {
        return Err(io::Error::from_raw_os_error(-i32::from_ne_bytes(body.as_chunks().0[0])));
    }
    Ok(body.into())
}

fn family(ip: IpAddr) -> u8 {
    i32::from(Domain::for_address((ip, 0).into())) as u8
}

fn octets(ip: IpAddr) -> Vec<u8> {
    match ip {
        IpAddr::V4(ip) => ip.octets().into(),
        IpAddr::V6(ip) => ip.octets().into(),
    }
}

/// Whose the socket at `from` is, which is connected to `to`.
fn owner(from: SocketAddr, to: SocketAddr) -> io::Result<u32> {
    let body = ask_kernel(NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, &request(from, to))?;
    let word = |at: usize| u32::from_ne_bytes(body.as_chunks().0[at / 4]);
    // A socket that has been closed is said to be root's. For one that is gone, a listener on its port would be given.
    if word(INODE_AT) == 0 || body[STATE_AT] == TCP_LISTEN {
        return Err(io::Error::other("the caller has closed its socket"));
    }
    Ok(word(UID_AT))
}

fn request(from: SocketAddr, to: SocketAddr) -> Vec<u8> {
    let address = |end: SocketAddr| Vec::from_iter(octets(end.ip()).into_iter().chain([0; 12]).take(16));
    let (any_state, any_cookie) = ([0xff; 4], [0xff; 8]);
    [
        &[family(from.ip()), i32::from(Protocol::TCP) as u8, 0, 0][..],
        &any_state,
        &from.port().to_be_bytes(),
        &to.port().to_be_bytes(),
        &address(from),
        &address(to),
        &interface(from),
        &any_cookie,
    ]
    .concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn has_own_network() -> bool {
        std::env::var_os("HAS_OWN_NETWORK").is_some()
    }

    /// Runs this test again in a network of its own, where it may make one, after this line of the shell.
    fn repeat_in_own_network(setup: &str) {
        let inside = |words: &[&str]| {
            let script = format!(r#"{setup} && HAS_OWN_NETWORK=1 "$@""#);
            let status =
                std::process::Command::new("unshare").args(["-rn", "sh", "-c", &script, "-"]).args(words).status();
            status.is_ok_and(|status| status.success())
        };
        let (program, test) = (std::env::current_exe().unwrap(), std::thread::current());
        assert!(!inside(&["true"]) || inside(&[program.to_str().unwrap(), test.name().unwrap()]));
    }

    /// Nothing is sent.
    #[test]
    fn another_machine_is_remote_though_any_address_can_be_bound() {
        assert!(is_remote(([192, 0, 2, 1], 1).into()).unwrap());
        if !has_own_network() {
            assert!(!is_remote(([127, 0, 0, 2], 1).into()).unwrap());
            repeat_in_own_network("echo 1 > /proc/sys/net/ipv4/ip_nonlocal_bind");
        }
    }

    #[tokio::test]
    async fn a_caller_on_a_link_local_address_is_known() {
        if !has_own_network() {
            return repeat_in_own_network(
                "ip link set lo up && ip link add one index 7 type veth peer name other && ip link set one up && \
                 ip link set other up && ip address add fe80::1/64 dev one nodad",
            );
        }
        let listener = tokio::net::TcpListener::bind("[fe80::1%7]:0").await.unwrap();
        let _far_end = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let socket = listener.accept().await.unwrap().0;
        assert_eq!(Caller::of(&socket), Caller::Local(rustix::process::geteuid().as_raw()));
        assert!(is_remote("[fe80::2%7]:1".parse().unwrap()).unwrap());
    }

    #[tokio::test]
    async fn a_caller_is_known_for_as_long_as_it_holds_its_socket() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let far_end = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, own) = (listener.accept().await.unwrap().0, Caller::Local(rustix::process::geteuid().as_raw()));
        assert_eq!(Caller::of(&socket), own);
        far_end.shutdown(std::net::Shutdown::Write).unwrap();
        assert_eq!(Caller::of(&socket), own);
        drop(far_end);
        assert!(matches!(Caller::of(&socket), Caller::Unknown(_)));
    }
}
