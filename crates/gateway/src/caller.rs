//! Which of this machine's users has made a connection.
//!
//! While a daemon is down, any user can listen on its port, and is shown the tokens of all who call. So a token that outlasts
//! a restart is taken only from the users that it is for. The kernel says who owns the other end: see sock_diag(7).

use std::io::{self, ErrorKind, Read};
use std::net::{IpAddr, SocketAddr, UdpSocket};

use socket2::{Domain, Protocol, Socket, Type};
use tokio::net::TcpStream;

const AF_NETLINK: i32 = 16;
const NETLINK_SOCK_DIAG: i32 = 4;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const TCP_LISTEN: u8 = 10;
/// Of `nlmsghdr`, and of `inet_diag_req_v2`.
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: usize = 56;
/// Where `inet_diag_msg` has these.
const STATE_AT: usize = 1;
const UID_AT: usize = 64;
const INODE_AT: usize = 68;

/// See the module.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Caller {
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
            let [own, peer] = [socket.local_addr()?, socket.peer_addr()?]
                .map(|address| SocketAddr::new(address.ip().to_canonical(), address.port()));
            // Only an address of this machine can be bound.
            if UdpSocket::bind((peer.ip(), 0)).is_err_and(|error| error.kind() == ErrorKind::AddrNotAvailable) {
                return Ok(Self::Remote);
            }
            owner(peer, own).map(Self::Local)
        };
        find().unwrap_or_else(|error| Self::Unknown(error.to_string()))
    }
}

/// Whose the socket at `from` is, which is connected to `to`.
fn owner(from: SocketAddr, to: SocketAddr) -> io::Result<u32> {
    let mut kernel = Socket::new(AF_NETLINK.into(), Type::DGRAM.nonblocking(), Some(NETLINK_SOCK_DIAG.into()))?;
    kernel.send(&request(from, to))?;
    let mut answer = [0; 512];
    _ = kernel.read(&mut answer)?;
    let (header, body) = answer.split_at(HEADER_BYTES);
    let word = |at: usize| u32::from_ne_bytes(body.as_chunks().0[at / 4]);
    if header[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        return Err(io::Error::from_raw_os_error(-word(0).cast_signed()));
    }
    // A socket that has been closed is said to be root's. For one that is gone, a listener on its port would be given.
    if word(INODE_AT) == 0 || body[STATE_AT] == TCP_LISTEN {
        return Err(io::Error::other("the caller has closed its socket"));
    }
    Ok(word(UID_AT))
}

fn request(from: SocketAddr, to: SocketAddr) -> Vec<u8> {
    let address = |end: SocketAddr| match end.ip() {
        IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let (family, protocol) = (i32::from(Domain::for_address(from)) as u8, i32::from(Protocol::TCP) as u8);
    let (sequence_and_sender, any_state, any_interface, any_cookie) = ([0; 8], [0xff; 4], [0; 4], [0xff; 8]);
    [
        &((HEADER_BYTES + REQUEST_BYTES) as u32).to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &sequence_and_sender,
        &[family, protocol, 0, 0],
        &any_state,
        &from.port().to_be_bytes(),
        &to.port().to_be_bytes(),
        &address(from),
        &address(to),
        &any_interface,
        &any_cookie,
    ]
    .concat()
}

#[cfg(test)]
mod tests {
    use super::*;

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
