//! Why privacy is assumed of two consecutive epochs together, and a rotation has two handovers. Across one, this attack works.

use std::sync::Arc;

use p3_field::PrimeCharacteristicRing;
use qm_circuit::{Builder, Circuit, Quadratic};
use qm_mpc::testing::Dealer;
use qm_mpc::{Crew, Inputs, JobId, Kind, Message, Mode, Payload, Shares, interpolate, run, state_masks};
use qm_primitives::{NodeId, NodeSet, Word, Words};

use crate::world::node;

/// One run, which only puts the balances under its own epoch's masks.
struct Epoch {
    dealer: Arc<Dealer>,
    state: Words,
    /// The shares that node 3 sent to node 4.
    overheard: Words,
}

const TAPE: JobId = JobId(1);

fn masks(circuit: &Circuit, dealer: &Dealer, node: NodeId) -> Shares {
    state_masks(circuit, &dealer.node(node).prss(TAPE))
}

fn hand_over(circuit: &Arc<Circuit>, state: &Words, old: Option<&Arc<Dealer>>, seed: u64) -> Epoch {
    let dealer = Arc::new(Dealer::new(seed, 2));
    let words = dealer.make_tape(circuit, TAPE).unwrap();
    let mut network = dealer.start(JobId(2), Crew { members: NodeSet::ALL, mode: Mode::Vouched }, |mut link| {
        let old_masks = old.map_or(Shares::zeros(state.len()), |old| masks(circuit, old, link.me()));
        let (tape, circuit, state) = (dealer.expand(link.me(), circuit, TAPE, &words), circuit.clone(), state.clone());
        async move {
            let none = &[Word::ZERO];
            let inputs = Inputs {
                state: Some(&state),
                state_masks: &old_masks,
                packets: none,
                pads: none,
                public: &[],
                rerun: None,
            };
            Ok(run(&mut link, &circuit, tape, inputs).await?.words.state())
        }
    });
    let (mut overheard, ask) = (Words::default(), Message::Ask(JobId(2), 0, qm_mpc::Want::Follow));
    network.sessions.get_mut(&node(3)).unwrap().receive(node(4), ask);
    network.settle_with(|envelope| {
        if let Message::Part(_, part) = &envelope.message
            && let Payload::Words(shares) = &part.payload
            && (envelope.from, envelope.to, part.header.body.kind) == (node(3), node(4), Kind::Shares)
        {
            overheard = shares.clone();
        }
        vec![envelope]
    });
    Epoch { state: network.results().remove(&node(4)).unwrap().unwrap(), dealer, overheard }
}

/// The balances, and what is read of them if nodes 0 and 4 are corrupt in the first epoch, and nodes 3 and 4 in the second
/// or the third.
fn balances_and_readings() -> [Vec<Word>; 3] {
    let builder = Builder::default();
    let (_, carried) = (builder.input(1, 1), builder.carry(3));
    Quadratic::from(carried).state();
    let (circuit, balances) = (Arc::new(builder.finish(2)), Words::from_iter([100, 200, 300].map(Word::new)));
    let first = hand_over(&circuit, &balances, None, 1);
    let second = hand_over(&circuit, &first.state, Some(&first.dealer), 2);
    let third = hand_over(&circuit, &second.state, Some(&second.dealer), 3);

    let minus = |words: &[Word], masks: Shares| Vec::from_iter(words.iter().zip(masks.iter()).map(|(&a, &b)| a - b));
    let [of_0, of_4] = [0, 4].map(|seat| minus(&first.state, masks(&circuit, &first.dealer, node(seat))));
    let read_with = |later: &Epoch| {
        let of_3 = minus(&later.overheard, masks(&circuit, &later.dealer, node(3)));
        interpolate(&[(node(0), &of_0), (node(3), &of_3), (node(4), &of_4)], Word::ZERO)
    };
    [balances.to_vec(), read_with(&second).to_vec(), read_with(&third).to_vec()]
}

#[test]
fn three_seats_in_two_consecutive_epochs_read_the_balances() {
    let [balances, next, _] = balances_and_readings();
    assert_eq!(next, balances);
}

/// The ledger's `a_scheduled_rotation_is_a_double_one_and_refuses_no_slot` shows that there is an epoch in between.
#[test]
fn two_seats_before_a_rotation_and_two_after_it_learn_nothing() {
    let [balances, _, later] = balances_and_readings();
    assert!(later.iter().zip(&balances).all(|(read, balance)| read != balance), "they read the balances");
}
