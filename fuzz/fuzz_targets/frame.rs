//! Raw bytes on a link. What decodes must have no other encoding, or one thing could have two hashes.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/net/src/frame.rs"]
mod frame;

use qm_fuzz::{Shelf, runs, sow};

fn seed() {
    let run = qm_primitives::remembering_checks(runs::short);
    let shelf = Shelf::new(runs::messages(&run).map(|message| (runs::kind_of_message(message), message)));
    sow("frame", shelf.samples().map(|message| frame::encode(message).unwrap().to_vec()));
}

async fn read(mut stream: &[u8]) -> Result<(), frame::LinkError> {
    loop {
        let (before, length) = (stream, frame::read_length(&mut stream, 1 << 20).await?);
        if length > 0 {
            // The fuzzer cannot keep a length right as it changes what follows.
            let length = length.min(stream.len());
            let message = frame::read_message(&mut stream, length, || ()).await?;
            assert_eq!(frame::encode(&message).unwrap()[frame::PREFIX..], before[frame::PREFIX..][..length]);
            message.counted_under();
        }
    }
}

libfuzzer_sys::fuzz_target!(init: seed(), |bytes: &[u8]| {
    // A slice is never pending.
    _ = std::pin::pin!(read(bytes)).poll(&mut std::task::Context::from_waker(std::task::Waker::noop()));
});
