//! Dealings, complaints, handovers and reveals. No change may pass, and nobody may get a wrong value out of one.
#![no_main]

use qm_fuzz::{Choices, bend};
use qm_mpc::testing::Dealer;
use qm_mpc::{
    Collector, Complaint, Dealing, DealingPlace, ExchangeSecret, Handover, JobId, NodeKeys, Pair, Purpose, Revealed,
};
use qm_primitives::{NODES, NodeId};

fn prepare() -> impl FnMut(&mut Choices) {
    let (dealer, purpose) = (Dealer::new(1, 2), Purpose::Nonce(JobId(7)));
    let (reveals, revealed) = (dealer.reveals(purpose), dealer.revealed(purpose));
    let mut gathered = Collector::new(&dealer.keys, purpose);
    reveals.iter().for_each(|reveal| _ = gathered.add(reveal).unwrap());
    let packed = gathered.pack().unwrap();

    let pair = Pair::all().next().unwrap();
    let holder = pair.holders().iter().next().unwrap();
    let place = DealingPlace { scope: dealer.keys.scope, pair, dealer: holder };
    let secret = ExchangeSecret::from_seed(&[1; 32]);
    let deal_to = |secret: &ExchangeSecret| Dealing::new(&place, &[Some(secret.public()); NODES], &[3; 32]).unwrap();
    let (right, wrong) = (deal_to(&secret), deal_to(&ExchangeSecret::from_seed(&[2; 32])));
    let complaint: Complaint = wrong.open(&place, holder, &secret).unwrap().unwrap_err();

    let handover = Handover::new(dealer.node(holder), holder, &secret.public(), &[4; 32]).unwrap();

    move |choices| match choices.below(5) {
        4 => {
            // All 15, if there are so many, are checked again here.
            let (bent, to): (_, NodeId) = bend(&(handover.clone(), holder), choices);
            let opened = std::collections::BTreeMap::from_iter(bent.open(&dealer.keys, to, &secret));
            assert!(opened.len() < 15 || NodeKeys::new(to, dealer.keys.clone(), opened).is_ok());
        }
        0 => {
            let values = Revealed::from_reveals(&dealer.keys, purpose, &bend(&reveals, choices));
            assert!(values.ok().is_none_or(|values| values == revealed));
        }
        1 => assert!(bend(&packed, choices).verify(&dealer.keys, purpose).ok().is_none_or(|it| it == revealed)),
        2 => {
            let (bent_place, bent) = bend(&(place, right.clone()), choices);
            assert!(bent.open(&bent_place, holder, &secret).is_err() || (bent_place, &bent) == (place, &right));
        }
        _ => {
            let (bent, against) = bend(&(complaint.clone(), holder), choices);
            assert!(bent.verify(&place, &wrong, against, &secret.public()).is_err() || bent == complaint);
            assert!(bent.verify(&place, &right, holder, &secret.public()).is_err());
        }
    }
}

qm_fuzz::choices_target!(prepare, 24);
