//! A wiretap: a TCP proxy on loopback that notes when each read returned, and how long it was.
//!
//! It passes the TLS stream through untouched, so it sees what an observer of the wire sees of the payload. Each
//! direction of each connection has a thread that is blocked in `read`, so one stream never delays another's times.

use std::io::{self, Read as _, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;

use anyhow::{Context, Result};
use qm_primitives::Time;

/// One read from a socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Read {
    pub at: Time,
    pub bytes: u32,
}

/// One direction of any number of connections.
#[derive(Clone, Default)]
pub struct Stream(Arc<Mutex<Vec<Read>>>);

impl Stream {
    /// The reads so far, in the order of their times.
    pub fn take(&self) -> Vec<Read> {
        let mut reads = std::mem::take(&mut *self.lock());
        reads.sort();
        reads
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Read>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Both directions of some connections. Its threads end with the process.
#[derive(Clone, Default)]
pub struct Tap {
    pub from_caller: Stream,
    pub to_caller: Stream,
}

impl Tap {
    /// Takes calls at `listen`, puts them through to `target`, and returns the address to dial.
    pub fn splice(&self, listen: &str, target: &str) -> Result<String> {
        let listener = TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
        let (address, tap, target) = (listener.local_addr()?.to_string(), self.clone(), target.to_owned());
        // A caller whose target is not up yet is dropped, and dials again.
        let answer = move || listener.incoming().flatten().for_each(|caller| _ = tap.put_through(caller, &target));
        thread::Builder::new().name("tap".into()).spawn(answer)?;
        Ok(address)
    }

    fn put_through(&self, caller: TcpStream, target: &str) -> io::Result<()> {
        let callee = TcpStream::connect(target)?;
        for (from, to, stream) in [(&caller, &callee, &self.from_caller), (&callee, &caller, &self.to_caller)] {
            to.set_nodelay(true)?;
            let (from, to, stream) = (from.try_clone()?, to.try_clone()?, stream.clone());
            thread::Builder::new().name("tap".into()).spawn(move || copy(from, to, &stream))?;
        }
        Ok(())
    }
}

fn copy(mut from: TcpStream, mut to: TcpStream, stream: &Stream) {
    let mut buffer = vec![0; 1 << 18];
    while let Ok(bytes @ 1..) = from.read(&mut buffer) {
        let read = Read { at: Time::now(), bytes: bytes as u32 };
        stream.lock().push(read);
        if to.write_all(&buffer[..bytes]).is_err() {
            break;
        }
    }
    let _ = to.shutdown(Shutdown::Both);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tap_passes_bytes_both_ways_and_counts_each_direction() {
        let (server, tap) = (TcpListener::bind("127.0.0.1:0").unwrap(), Tap::default());
        let address = tap.splice("127.0.0.1:0", &server.local_addr().unwrap().to_string()).unwrap();
        let (mut caller, (mut callee, _)) = (TcpStream::connect(address).unwrap(), server.accept().unwrap());
        let mut heard = [0; 8];
        caller.write_all(b"hello").unwrap();
        callee.read_exact(&mut heard[..5]).unwrap();
        callee.write_all(b"bye").unwrap();
        caller.read_exact(&mut heard[5..]).unwrap();
        assert_eq!(&heard, b"hellobye");
        let bytes = |stream: &Stream| stream.take().iter().map(|read| read.bytes).sum::<u32>();
        assert_eq!((bytes(&tap.from_caller), bytes(&tap.to_caller)), (5, 3));
    }
}
