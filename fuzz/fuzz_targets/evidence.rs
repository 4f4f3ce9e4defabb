//! Evidence and evidence files. What two corrupt nodes can make of real evidence must convict nobody else.
#![no_main]

use std::mem::discriminant;

use qm_audit::Dossier;
use qm_fuzz::{Choices, Shelf, Signer, bend, runs};
use qm_primitives::NodeSet;
use qm_protocol::{Bulletin, Ground};

fn prepare() -> impl FnMut(&mut Choices) {
    let runs = runs::eventful();
    let mut signers = Vec::from_iter(runs.iter().map(|run| Signer::new(run, NodeSet::EMPTY)));
    let files = runs.iter().enumerate().flat_map(|(nth, run)| run.record.dossiers.iter().map(move |it| (nth, it)));
    let kind = |it: &Dossier| format!("{:?} {:?}", it.slashing.offence, it.evidence.as_ref().map(discriminant));
    let files = Shelf::new(files.map(|(nth, it)| (kind(it), (nth, it.clone()))));
    files.samples().for_each(|(_, it)| eprintln!("evidence of {}", kind(it)));

    move |choices| {
        let (nth, real) = files.pick(choices);
        let (venue, signer) = (runs[*nth].venue(), &mut signers[*nth]);
        signer.corrupt = if choices.one_in(2) { NodeSet::ALL } else { runs::corrupt() };
        if let (Some(evidence), false) = (&real.evidence, choices.one_in(3)) {
            let mut bent = bend(evidence, choices);
            signer.evidence(&mut bent);
            let keys = runs[*nth].record.ledger.epoch(real.slashing.epoch).and_then(|it| it.keys.as_ref());
            let convicts = bent.verify(venue, &venue.genesis.nodes, keys).is_ok();
            return assert!(!convicts || signer.corrupt.contains(bent.accused()), "an honest node is framed");
        }
        let mut bent = Dossier::from_bytes(&bend(real, choices).to_bytes()).unwrap();
        assert!(bent.verify(venue).ok().is_none_or(|slashing| runs::corrupt().contains(slashing.node)));
        // A file may also come with a genesis file whose validators will sign anything.
        if let Some(evidence) = &mut bent.evidence {
            signer.evidence(evidence);
            bent.slashing.ground = Ground::Evidence(evidence.id(bent.slashing.epoch));
        }
        bent.certificate.header.bulletins.push(Bulletin::Slashed(bent.slashing.clone()));
        bent.exhibits.iter_mut().chain([&mut bent.certificate]).for_each(|it| signer.certificate(it));
        if bent.verify(venue).is_ok() {
            bent.explain(venue);
        }
    }
}

qm_fuzz::choices_target!(prepare, 32);
