//! Prints what one node and a verifier spend on one core, for claims of 10^4 words up to the size given.
//!
//!     cargo run --release -p qm-sigma --example sigma_cost -- 10000000

use std::error::Error;
use std::time::Instant;

use qm_primitives::NodeId;
use qm_sigma::{Claim, Opening};

fn on_one_core<T: Send>(work: impl FnOnce() -> T + Send) -> Result<(T, f64), Box<dyn Error>> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    let start = Instant::now();
    Ok((pool.install(work), start.elapsed().as_secs_f64() * 1e3))
}

fn main() -> Result<(), Box<dyn Error>> {
    let most: usize = std::env::args().nth(1).map_or(Ok(100_000), |text| text.parse())?;
    let nodes: Vec<_> = NodeId::all().take(3).collect();
    let rng = &mut rand::rng();
    println!("words, a node's ms, a verifier's ms, proof bytes");
    for words in (4..).map(|power| 10usize.pow(power)).take_while(|&words| words <= most) {
        let claim = Claim::new(b"cost", Opening::random(words, rng).words);
        let [secrets, nonces] = [(); 2].map(|()| Opening::random(words, rng).deal(&nodes, rng));
        let mut shares = secrets.into_iter().zip(nonces);
        let (secret, nonce) = shares.next().ok_or("no node")?;
        let (first, announce_ms) = on_one_core(|| claim.announce(secret, nonce))?;
        let others = shares.map(|(secret, nonce)| claim.announce(secret, nonce));
        let (provers, parts): (Vec<_>, Vec<_>) = std::iter::once(first).chain(others).unzip();
        let joint = claim.join(&nodes.iter().copied().zip(parts).collect::<Vec<_>>())?;
        let challenge = claim.challenge(&joint);
        let respond = || provers.into_iter().map(|prover| prover.respond(challenge)).collect::<Vec<_>>();
        let (responses, three_responses_ms) = on_one_core(respond)?;
        let response = Opening::combine([0, 1, 2].map(|i| (nodes[i], &responses[i])));
        let (verdict, verify_ms) = on_one_core(|| claim.verify(&joint, &response))?;
        verdict?;
        let bytes = 32 * (words + 3 * response.blinds.len() + 2);
        println!("{words}, {:.0}, {verify_ms:.0}, {bytes}", announce_ms + three_responses_ms / 3.0);
    }
    Ok(())
}
