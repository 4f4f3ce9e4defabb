//! Seven nodes prove one claim.

use curve25519_dalek::Scalar;
use qm_primitives::{NodeId, NodeSet};
use qm_sigma::{Announcement, Claim, Error, Opening};

/// More than one row, and not a whole number of them.
const WORDS: usize = 8200;

struct Round {
    weights: Vec<Scalar>,
    sum: Scalar,
    claim: Claim,
    parts: Vec<(NodeId, Announcement)>,
    joint: Announcement,
    responses: Vec<Opening>,
}

fn round() -> Round {
    let rng = &mut rand::rng();
    let nodes: Vec<_> = NodeId::all().collect();
    let [weights, secret, nonce] = [(); 3].map(|()| Opening::random(WORDS, rng));
    let weights = weights.words;
    let claim = Claim::new(b"slot 1", weights.clone());
    let shares = secret.deal(&nodes, rng).into_iter().zip(nonce.deal(&nodes, rng));
    let (provers, parts): (Vec<_>, Vec<_>) = shares.map(|(secret, nonce)| claim.announce(secret, nonce)).unzip();
    let parts: Vec<_> = nodes.into_iter().zip(parts).collect();
    let joint = claim.join(&parts).expect("honest announcements agree");
    let responses = provers.into_iter().map(|prover| prover.respond(claim.challenge(&joint))).collect();
    let sum = weights.iter().zip(&secret.words).map(|(a, b)| a * b).sum();
    Round { weights, sum, claim, parts, joint, responses }
}

fn combine(round: &Round, triple: NodeSet) -> Opening {
    let nodes: Vec<_> = triple.iter().collect();
    Opening::combine([0, 1, 2].map(|i| (nodes[i], &round.responses[nodes[i].index()])))
}

#[test]
fn any_three_responses_prove_the_true_sum() {
    let round = round();
    assert_eq!(round.joint.secret.sum, round.sum);
    for triple in NodeSet::ALL.subsets(3) {
        assert_eq!(round.claim.verify(&round.joint, &combine(&round, triple)), Ok(()));
    }
}

#[test]
fn a_wrong_response_is_caught_alone() {
    let mut round = round();
    let challenge = round.claim.challenge(&round.joint);
    round.responses[2].words[WORDS - 1] += Scalar::ONE;
    // This liar keeps the sum right.
    round.responses[5].words[0] += round.weights[1];
    round.responses[5].words[1] -= round.weights[0];
    for ((node, part), response) in round.parts.iter().zip(&round.responses) {
        let expected = match node.index() {
            2 => Err(Error::Sum),
            5 => Err(Error::Opening),
            _ => Ok(()),
        };
        assert_eq!(round.claim.check(part, challenge, response), expected);
    }
}

#[test]
fn the_last_to_speak_cannot_choose_the_nonce() {
    let mut round = round();
    round.parts[6].1.nonce.sum += Scalar::ONE;
    assert_eq!(round.claim.join(&round.parts), Err(Error::Disagreement));
}

#[test]
fn a_proof_holds_for_its_own_sum_and_place_only() {
    let mut round = round();
    let response = combine(&round, NodeId::all().take(3).collect());
    assert!(Claim::new(b"slot 2", round.weights.clone()).verify(&round.joint, &response).is_err());
    round.joint.secret.sum += Scalar::ONE;
    assert!(round.claim.verify(&round.joint, &response).is_err());
}
