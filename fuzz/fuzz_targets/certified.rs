//! Blocks and snapshots under certificates. No change may pass, unless the validators sign for it.
#![no_main]

use qm_fuzz::{Choices, Signer, bend, runs};
use qm_ledger::Ledger;
use qm_primitives::NodeSet;
use qm_protocol::{Block, Certificate, Snapshot};

fn prepare() -> impl FnMut(&mut Choices) {
    let run = runs::short();
    let (venue, blocks, signer) = (run.venue().clone(), runs::blocks(&run), Signer::new(&run, NodeSet::EMPTY));
    let mut ledger = Ledger::new(venue.clone());
    blocks.iter().take(blocks.len() - 20).for_each(|it| _ = ledger.apply(&it.block));
    let idle = Block { time: ledger.time(), transactions: Vec::new() };
    let applied = std::iter::repeat_with(|| ledger.apply(&idle)).find(|it| it.snapshot.is_some()).unwrap();
    let mut certificate = Certificate { header: applied.header, ..blocks[0].certificate.clone() };
    signer.certificate(&mut certificate);
    let snapshot = Snapshot { certificate, state: applied.snapshot.unwrap() };
    assert!(Ledger::restore(venue.clone(), &snapshot).is_ok());

    move |choices| match choices.below(3) {
        0 => {
            let real = choices.among(&blocks);
            let bent = bend(real, choices);
            assert!(
                bent.verify(&venue).ok().is_none_or(|it| *it == real.certificate.header && bent.block == real.block)
            );
        }
        1 => {
            let bent = bend(&snapshot, choices);
            let is_same = (&bent.state, &bent.certificate.header) == (&snapshot.state, &snapshot.certificate.header);
            assert!(is_same || Ledger::restore(venue.clone(), &bent).is_err());
        }
        // As from validators of another version: the state's decoder must cope.
        _ => {
            let mut bent = snapshot.clone();
            let mut pages = Vec::from_iter(bent.state.pages.iter().map(|page| page.bytes().to_vec()));
            while choices.are_left() {
                let part = pages.get_mut(choices.below(16)).unwrap_or(&mut bent.state.main);
                let at = (choices.below(1 << 16) << 16 | choices.below(1 << 16)) % part.len();
                part[at] = choices.below(256) as u8;
            }
            bent.state.pages = pages.into_iter().map(|page| std::sync::Arc::new(page.into())).collect();
            bent.certificate.header.checkpoint = Some(bent.state.digest());
            signer.certificate(&mut bent.certificate);
            _ = Ledger::restore(venue.clone(), &bent);
        }
    }
}

qm_fuzz::choices_target!(prepare, 32);
