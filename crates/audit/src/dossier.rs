//! Why one node was slashed, in a file that can be checked with nothing but the genesis file.
//!
//! A false proof is shown by its bytes, and the certified statement that names their hash and their signers.
//! A lie or an equivocation is shown by the node's own signatures. Silence leaves none, so it is shown by the
//! certified headers in which the node is missing. That no late receipt came between them rests on the validators,
//! who certified the slashing; an [`Auditor`](crate::Auditor) checks that too, from all the blocks.

use std::cell::LazyCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qm_ledger::Charge;
use qm_ledger::WINDOW_TOLERANCES;
use qm_market::Slot;
use qm_mpc::Unproven;
use qm_primitives::{NodeId, NodeSet, SMALL_CREW, encode};
use qm_protocol::{Absence, Bench, FalseProof, Slashing, Transaction, Venue};
use qm_protocol::{Bulletin, Call, Certificate, CertificateError, Evidence, FinalBlock, Ground, Header, Offence};

const MAGIC: &[u8] = b"quillmark evidence 1\n";

/// One slashing, and all that it rests on. It holds nothing about any order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dossier {
    /// The penalty.
    pub slashing: Slashing,
    /// The header that records it.
    pub certificate: Certificate,
    /// For a lie or an equivocation, what the node signed.
    pub evidence: Option<Evidence>,
    /// For a false proof, the proof and its statement.
    pub false_proof: Option<FalseProof>,
    /// For silence, the headers that show it, oldest first.
    pub exhibits: Vec<Certificate>,
}

/// Why a dossier shows nothing.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum DossierError {
    #[error("it is not an evidence file, or it is damaged")]
    Format,
    #[error("a certificate in it is not this venue's: {0}")]
    Certificate(#[from] CertificateError),
    #[error("its certificate does not record that slashing")]
    NotRecorded,
    #[error("its evidence is not what the ledger acted on")]
    OtherEvidence,
    #[error("its evidence proves nothing: {0}")]
    Unproven(#[from] Unproven),
    #[error("the proof in it is not one that the ledger took: {0}")]
    Baseless(#[from] qm_ledger::Rejection),
    #[error("the proof in it is true")]
    TrueProof,
    #[error("its headers do not show a silence that is long enough to be fined")]
    NoSilence,
}

impl Dossier {
    /// The file's contents.
    pub fn to_bytes(&self) -> Vec<u8> {
        [MAGIC, &encode(self)].concat()
    }

    /// Reads a file's contents, and checks nothing.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DossierError> {
        bytes.strip_prefix(MAGIC).and_then(|rest| borsh::from_slice(rest).ok()).ok_or(DossierError::Format)
    }

    /// The slashing, if it was recorded and deserved.
    pub fn verify(&self, venue: &Venue) -> Result<&Slashing, DossierError> {
        let header = self.certificate.verify(venue)?;
        if !header.bulletins.contains(&Bulletin::Slashed(self.slashing.clone())) {
            return Err(DossierError::NotRecorded);
        }
        if let Some(false_proof) = &self.false_proof {
            return self.verify_false_proof(venue, false_proof).map(|()| &self.slashing);
        }
        match (self.slashing.ground, &self.evidence) {
            (Ground::Evidence(_), Some(evidence)) if self.exhibits.is_empty() => {
                self.verify_evidence(venue, evidence)?
            }
            (Ground::Evidence(_), _) | (_, Some(_)) => return Err(DossierError::OtherEvidence),
            (_, None) => self.verify_silence(venue)?,
        }
        Ok(&self.slashing)
    }

    /// Whether its clerk saw all that it rests on. One that missed part of a silence draws up what does not verify.
    pub fn is_whole(&self, venue: &Venue) -> bool {
        matches!(self.slashing.ground, Ground::Evidence(_)) || self.verify_silence(venue).is_ok()
    }

    fn verify_false_proof(&self, venue: &Venue, false_proof: &FalseProof) -> Result<(), DossierError> {
        let Slashing { epoch, node, offence, ground, .. } = self.slashing;
        let charge = Charge::new(venue, false_proof)?;
        let is_the_one = (offence, ground) == (Offence::FalseProof, Ground::Evidence(false_proof.id()));
        let is_signer = charge.accused.epoch == epoch && charge.accused.nodes.contains(node);
        if !is_the_one || !is_signer || self.evidence.is_some() || !self.exhibits.is_empty() {
            return Err(DossierError::OtherEvidence);
        }
        charge.fault(venue).map(drop).ok_or(DossierError::TrueProof)
    }

    fn verify_evidence(&self, venue: &Venue, evidence: &Evidence) -> Result<(), DossierError> {
        let Slashing { epoch, node, offence, ground, .. } = self.slashing;
        if (Ground::Evidence(evidence.id(epoch)), evidence.accused(), evidence.offence()) != (ground, node, offence) {
            return Err(DossierError::OtherEvidence);
        }
        // The first committee is in the genesis file, so not even the validators can misname it.
        let bench = self
            .bench()
            .filter(|it| it.epoch == epoch && (epoch > venue.first_epoch() || it.nodes == venue.genesis.nodes));
        Ok(bench.ok_or(DossierError::OtherEvidence)?.verify(venue, evidence)?)
    }

    /// The committee that the header names just before the slashing.
    fn bench(&self) -> Option<&Bench> {
        let slashed = Bulletin::Slashed(self.slashing.clone());
        let before = self.certificate.header.bulletins.iter().take_while(|&bulletin| *bulletin != slashed);
        before.filter_map(|bulletin| if let Bulletin::Accused(bench) = bulletin { Some(&**bench) } else { None }).last()
    }

    fn verify_silence(&self, venue: &Venue) -> Result<(), DossierError> {
        let headers = self.exhibits.iter().map(|exhibit| exhibit.verify(venue)).collect::<Result<Vec<_>, _>>()?;
        let in_order = headers.is_sorted_by(|a, b| a.height < b.height);
        let all_shown = headers.iter().all(|header| {
            header.height <= self.certificate.header.height && shown(header, &self.slashing).next().is_some()
        });
        let terms = &venue.genesis.terms;
        let needed = match self.slashing.ground {
            Ground::Gap(_) => terms.silence_slots() - 1,
            Ground::Absences(_) => terms.tolerance_slots * WINDOW_TOLERANCES / 2 + 1,
            _ => 1,
        };
        let long_enough = self.shown() >= needed as usize && self.span() >= terms.span(terms.silence_slots() - 2);
        let is_at_fault = !matches!(self.slashing.ground, Ground::Absences(_)) || self.is_in_seal();
        (in_order && all_shown && long_enough && is_at_fault).then_some(()).ok_or(DossierError::NoSilence)
    }

    /// Whether the node gave its receipt in time for the slot of the slashing.
    fn is_in_seal(&self) -> bool {
        self.certificate.header.bulletins.iter().any(|bulletin| match *bulletin {
            Bulletin::Sealed { slot, receipts, .. } => {
                slot == self.slashing.slot && receipts.contains(self.slashing.node)
            }
            _ => false,
        })
    }

    fn describe_false_proof(&self, venue: &Venue) -> Option<String> {
        let charge = Charge::new(venue, self.false_proof.as_ref()?).ok()?;
        let (slot, fault) = (charge.attempt().slot, charge.fault(venue)?);
        let signers = Vec::from_iter(charge.accused.nodes.iter().map(|node| node.to_string())).join(", ");
        Some(format!("The result of slot {slot} stands on a proof whose hash was signed by {signers}, and {fault}."))
    }

    /// How many seals, absences or calls the exhibits hold against the node.
    fn shown(&self) -> usize {
        self.exhibits.iter().flat_map(|exhibit| shown(&exhibit.header, &self.slashing)).count()
    }

    /// From the first exhibit to the slashing, in steady time: the time of day may have been set back in between.
    fn span(&self) -> Duration {
        let slashed = self.certificate.header.steady_time();
        self.exhibits.first().map_or(Duration::ZERO, |first| slashed.since(first.header.steady_time()))
    }

    /// What it shows, in plain words. It must have been verified.
    pub fn explain(&self, venue: &Venue) -> String {
        let Slashing { slot, epoch, node, offence, amount, ground } = self.slashing;
        let (terms, seconds, shown) = (&venue.genesis.terms, self.span().as_secs_f64(), self.shown());
        let (tolerance, silence) = (terms.tolerance_slots, terms.silence_slots());
        let rule = format!("The tolerance is {tolerance} slots, and silence is fined after {silence}.");
        let mut what = match (&self.evidence, ground) {
            (Some(evidence), _) => {
                let stand_ins = self.bench().into_iter().flat_map(|bench| &bench.stand_ins);
                stand_ins.fold(describe(evidence), |said, (seat, _)| {
                    format!(
                        "{said} The witness for {seat} is its operator in another epoch, whose key the header names."
                    )
                })
            }
            (None, Ground::Evidence(_)) => self.describe_false_proof(venue).unwrap_or_default(),
            (None, Ground::Gap(from)) => format!(
                "It gave no receipt from slot {from} to slot {slot} that reached the ledger. {shown} certified seals, \
                 over {seconds:.1} seconds, lack it, and have three or more other nodes. \
                 {rule}"
            ),
            (None, Ground::Unanswered(Call::Account(job))) => format!(
                "Job {} failed with no word from it, and the ledger called on it to speak. {seconds:.1} seconds later it \
                 had said nothing. {rule}",
                job.0
            ),
            (None, Ground::Unanswered(Call::Nonces(slot))) => format!(
                "The result of slot {slot} was final, and the ledger called on it for its nonces. {seconds:.1} seconds \
                 later it had neither released them nor said that it had lost its keys. {rule}"
            ),
            (None, Ground::Unanswered(Call::Header(owed))) => format!(
                "Its message for round {} of job {} was demanded on the ledger, and {seconds:.1} seconds later it had \
                 not answered. {rule}",
                owed.round, owed.job.0
            ),
            (None, _) => format!(
                "Certified headers, over {seconds:.0} seconds, name it as absent from {shown} slots in which it was called \
                 on for its part in a job. That is more than half of {}, so it had to stay out of the seals. It is in that of \
                 slot {slot}.",
                tolerance * WINDOW_TOLERANCES
            ),
        };
        if self.exhibits.first().is_some_and(|first| first.header.set_back != self.certificate.header.set_back) {
            let skip = terms.set_back_skip().as_secs();
            what += &format!(
                " The ledger's time was set back in between, and each set-back counts as {skip} of those seconds."
            );
        }
        let charge = match offence {
            Offence::WrongShare if matches!(self.evidence, Some(Evidence::Proof(_))) => {
                "sent a wrong message while a result was being proved"
            }
            Offence::WrongResult => "signed a wrong result",
            Offence::WrongShare => "sent a wrong share",
            Offence::WrongTape => "sent a wrong message while stock was being made",
            Offence::Equivocation => "signed two conflicting statements",
            Offence::FalseProof => "signed a false proof",
            Offence::Silence => match ground {
                Ground::Absences(_) => "kept taking a place in runs, and left over half of them undone",
                Ground::Unanswered(_) => "left a call unanswered for longer than five tolerances",
                _ => "was silent for longer than five tolerances",
            },
        };
        // No fine is over a tenth.
        let until =
            if offence == Offence::Silence && amount > terms.bond / 10 { ", until it was replaced" } else { "" };
        format!(
            "{node}, of epoch {}, {charge}{until}.\n{what}\nIn block {}, after slot {slot}, the ledger took {amount} of its bond \
             of {}.",
            epoch.0, self.certificate.header.height, terms.bond
        )
    }
}

fn describe(evidence: &Evidence) -> String {
    let engine = match evidence {
        Evidence::TwoReceipts(both) => {
            let [first, second] = both.each_ref().map(|receipt| &receipt.body);
            let how =
                if first.root == second.root { "say different things of its peers" } else { "list different packets" };
            return format!("It signed two receipts for slot {}, which {how}.", first.slot);
        }
        Evidence::TwoClaims(_, both) => {
            return format!("It signed two different results for one attempt at slot {}.", both[0].0.slot);
        }
        Evidence::WrongResult(wrong) => {
            return format!(
                "For job {}, a run of slot {}, it signed another result than the one that four other nodes signed. At \
                 least two of those four are honest, and honest nodes never differ on a run.",
                wrong.right.attempt.0, wrong.right.slot
            );
        }
        Evidence::Proof(proof) => {
            return format!("In job {} it {}.", proof.job().0, proof.charge());
        }
        Evidence::Engine(engine) => engine,
    };
    let what = match **engine {
        qm_mpc::Evidence::TwoHeaders(_) => "two different messages",
        qm_mpc::Evidence::WrongShare(_) => {
            "a share that is off the polynomial on which five other nodes' signed shares lie. At least three of those \
             five are honest, so the polynomial is the true one"
        }
        qm_mpc::Evidence::WrongTape(_) => {
            "a message that differs from the one that the tape's 21 revealed seeds give. The tape was never used"
        }
    };
    format!("For round {} of job {} it signed {what}.", engine.accused().body.round, engine.job().0)
}

/// A header's bulletins on which a slashing for silence rests.
fn shown<'a>(header: &'a Header, slashing: &'a Slashing) -> impl Iterator<Item = &'a Bulletin> {
    let since = |from: Slot, slot: &Slot| (from..=slashing.slot).contains(slot);
    header.bulletins.iter().filter(move |bulletin| match (slashing.ground, bulletin) {
        (Ground::Gap(from), Bulletin::Sealed { slot, receipts, .. }) => {
            since(from, slot) && receipts.len() >= SMALL_CREW && !receipts.contains(slashing.node)
        }
        (Ground::Absences(from), Bulletin::Absent(slot, node, Absence::NoHeader)) => {
            since(from, slot) && *node == slashing.node
        }
        (Ground::Unanswered(call), Bulletin::Demanded(epoch, nodes, made)) => {
            (slashing.epoch, call) == (*epoch, *made) && nodes.contains(slashing.node)
        }
        _ => false,
    })
}

/// Reads the blocks as they come, and draws up a dossier for each slashing.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Clerk {
    /// For each node, the recent headers that could be cited against it: of seals, of absences and of calls.
    exhibits: BTreeMap<(NodeId, Exhibit), VecDeque<Arc<Certificate>>>,
    most: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Exhibit {
    Seal,
    Absence,
    Call,
}

impl Clerk {
    /// Has seen nothing. It can show a silence only if it sees all of it.
    pub fn new(venue: &Venue) -> Self {
        Self { exhibits: BTreeMap::new(), most: (venue.genesis.terms.tolerance_slots * WINDOW_TOLERANCES) as usize }
    }

    /// Takes the next block.
    pub fn observe(&mut self, block: &FinalBlock) -> Vec<Dossier> {
        let bulletins = &block.certificate.header.bulletins;
        let certificate = LazyCell::new(|| Arc::new(block.certificate.clone()));
        for bulletin in bulletins {
            let (nodes, kind) = match *bulletin {
                Bulletin::Sealed { receipts, .. } if receipts.len() >= SMALL_CREW => {
                    (NodeSet::ALL - receipts, Exhibit::Seal)
                }
                Bulletin::Absent(_, node, Absence::NoHeader) => (node.into(), Exhibit::Absence),
                Bulletin::Demanded(_, nodes, _) => (nodes, Exhibit::Call),
                _ => continue,
            };
            for node in nodes.iter() {
                let kept = self.exhibits.entry((node, kind)).or_default();
                if !kept.back().is_some_and(|last| Arc::ptr_eq(last, &certificate)) {
                    kept.push_back(Arc::clone(&certificate));
                    kept.drain(..kept.len().saturating_sub(self.most));
                }
            }
        }
        let slashings = bulletins.iter().filter_map(|it| if let Bulletin::Slashed(it) = it { Some(it) } else { None });
        slashings.map(|slashing| self.draw_up(block, slashing)).collect()
    }

    fn draw_up(&self, block: &FinalBlock, slashing: &Slashing) -> Dossier {
        let mut brought = block.block.transactions.iter().filter_map(Transaction::evidence);
        let evidence = brought.find(|&(_, id)| slashing.ground == Ground::Evidence(id)).map(|(it, _)| it.clone());
        let kind = match slashing.ground {
            Ground::Gap(_) => Some(Exhibit::Seal),
            Ground::Absences(_) => Some(Exhibit::Absence),
            Ground::Unanswered(_) => Some(Exhibit::Call),
            _ => None,
        };
        let kept = kind.and_then(|kind| self.exhibits.get(&(slashing.node, kind))).into_iter().flatten();
        let cited = kept.filter(|exhibit| shown(&exhibit.header, slashing).next().is_some());
        let exhibits = cited.map(|exhibit| Certificate::clone(exhibit)).collect();
        let mut false_proofs = block.block.transactions.iter().filter_map(Transaction::false_proof);
        let false_proof = false_proofs.find(|proof| slashing.ground == Ground::Evidence(proof.id())).cloned();
        Dossier { slashing: slashing.clone(), certificate: block.certificate.clone(), evidence, false_proof, exhibits }
    }
}
