//! Each kind of file that money or an answer rests on is damaged in each way, and read as the program reads it.
//!
//! A daemon's `records` and `brakes` open only inside `qm-account`, whose tests flip a bit in each of their bytes.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::Result;
use qm_account::standing::{read_relays, write_relays};
use qm_audit::{Acceptance, Clerk, Dossier, Finding, Kind, Report};
use qm_custody::{Numbers, checked};
use qm_home::folder::{Folder, read_text};
use qm_ledger::testing::{Stage, node};
use qm_market::{Account, Direction, Holding, Slot, TraderId, Transfer};
use qm_net::FolderDisk;
use qm_protocol::{Disk, Genesis, NewRelays, RelayId, Venue};
use qm_record::{Record, Segment};
use qm_serve::watch;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::audit::{AuditFolder, issue_auditor_key};
use crate::operate::books;

const SEEDS: u64 = 40;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    Flip,
    Zeros,
    Noise,
    Cut,
    LinkToNothing,
    Unreadable,
}

/// What a damaged file of some kind may give, besides what was written.
#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// An error that names it.
    Named,
    /// The same. It is only ever added to, so one whose end is missing is an older copy, and not a damaged one.
    Log,
    /// That, or nothing, as what it held is fetched or made again.
    Replaceable,
}

type Reader<'a> = Box<dyn Fn() -> Result<Option<String>> + 'a>;

fn shown(value: impl std::fmt::Debug) -> Result<Option<String>> {
    Ok(Some(format!("{value:?}")))
}

impl Harm {
    const ALL: [Self; 6] = [Self::Flip, Self::Zeros, Self::Noise, Self::Cut, Self::LinkToNothing, Self::Unreadable];

    fn inflict(self, file: &Path, whole: &[u8], rng: &mut StdRng) {
        let (mut bytes, at) = (whole.to_vec(), rng.random_range(0..whole.len() - 1));
        let run = at..(at + rng.random_range(1..=64)).min(whole.len() - 1);
        fs::remove_file(file).unwrap();
        match self {
            Self::Flip => bytes[at] ^= 1 << rng.random_range(0..8),
            Self::Zeros => bytes[run].fill(0),
            Self::Noise => bytes[run].fill_with(|| rng.random()),
            Self::Cut => bytes.truncate(at),
            Self::LinkToNothing => return symlink("unmounted/file", file).unwrap(),
            Self::Unreadable => return fs::create_dir(file).unwrap(),
        }
        fs::write(file, bytes).unwrap();
    }
}

/// The first fault of each harm.
fn faults(file: &Path, rule: Rule, read: &Reader) -> Vec<String> {
    let (whole, name) = (fs::read(file).unwrap(), file.file_name().unwrap().to_str().unwrap());
    let written = read().unwrap().expect(name);
    let fault = |harm: Harm, seed| {
        harm.inflict(file, &whole, &mut StdRng::seed_from_u64(seed));
        let found = read();
        fs::remove_file(file).or_else(|_| fs::remove_dir(file)).and_then(|()| fs::write(file, &whole)).unwrap();
        let fault = match found {
            Ok(Some(value)) => (value != written).then(|| "another value".into()),
            Ok(None) => (rule != Rule::Replaceable).then(|| "a default".into()),
            Err(error) => Some(format!("{error:#}")).filter(|words| !words.contains(name)),
        };
        fault.map(|fault| format!("{name}, {harm:?} with seed {seed}: {fault}"))
    };
    let harms = Harm::ALL.into_iter().filter(|&harm| (rule, harm) != (Rule::Log, Harm::Cut));
    harms.filter_map(|harm| (0..SEEDS).find_map(|seed| fault(harm, seed))).collect()
}

/// With a deposit that no books gave, a slashing and a checkpoint.
fn eventful() -> Stage {
    let (mut stage, account) = (Stage::opened(), Account::Trader(TraderId(0)));
    let deposit = Transfer { account, holding: Holding::Cash, amount: 100, direction: Direction::Deposit };
    stage.block(vec![stage.instruct(stage.named(deposit), &[])]);
    stage.until(|ledger| ledger.settled_transfers().count() == 1);
    while stage.snapshots.is_empty() {
        stage.step();
    }
    stage.block(vec![stage.equivocation(node(5))]);
    stage
}

fn custodians_files<'a>(stage: &'a Stage, home: PathBuf) -> Vec<(PathBuf, Rule, Reader<'a>)> {
    let (venue, ledger) = (&stage.venue, &stage.ledger);
    let folder = Folder::create(home.clone(), &Default::default(), &[stage.keyring.custodian()]).unwrap();
    issue_auditor_key(&folder).unwrap();
    let mut kept = books::open(&home, venue).unwrap();
    kept.note_verdicts(ledger);
    kept.note_issued(7);
    books::write(&home, &mut kept).unwrap();

    let (audit, first, last) = (AuditFolder::of_custodian(&folder), Slot(13), Slot(14));
    let findings = vec![Finding { kind: Kind::Gap, first, last, detail: String::new() }];
    let report = Report { covered: [0..=12].into(), findings, ..Report::default() };
    fs::create_dir(&audit.0).unwrap();
    fs::write(audit.0.join("report.json"), checked::document(&(venue.id.to_string(), report))).unwrap();
    fs::write(audit.0.join("unaccepted.json"), checked::document(&Numbers::from([0..=0]))).unwrap();
    audit.accept(venue, &Acceptance { first, last, by: "a".into(), reason: "b".into(), at: "c".into() }).unwrap();

    let signer = audit.clone();
    let read_all = move || {
        let kept = books::open(&folder.0, venue)?;
        let paid = Vec::from_iter((0..100).filter(|&number| kept.has_issued(number)));
        shown((kept.fates(ledger), paid, audit.report(venue)?, audit.unaccepted(venue)?))
    };
    let names = [
        ("books.jsonl", Rule::Log),
        ("audit/accepted.jsonl", Rule::Log),
        ("audit/report.json", Rule::Named),
        ("audit/unaccepted.json", Rule::Named),
    ];
    let mut files = Vec::from_iter(names.map(|(name, rule)| (home.join(name), rule, Box::new(read_all.clone()) as _)));
    let read_key = move || {
        let key = signer.key().map(|key| key.public()).filter(|key| ledger.posts().auditors.contains(key));
        key.map_or(Ok(None), shown)
    };
    files.push((home.join("auditor-key"), Rule::Replaceable, Box::new(read_key) as Reader));
    files
}

fn servers_and_daemons_files<'a>(stage: &'a Stage, home: PathBuf) -> Vec<(PathBuf, Rule, Reader<'a>)> {
    let (venue, folder) = (&stage.venue, Folder(home.clone()));
    folder.claim_data(venue).unwrap();
    let [genesis, keys, relays, lacks] =
        ["genesis.json", "data/keys-0", "data/relays", "data/lacks"].map(|name| home.join(name));
    fs::write(&genesis, venue.genesis.to_json()).unwrap();
    // Keys, states, tapes, proofs, a validator's blocks, a client's journal and an auditor's place are all of this kind.
    let disk = FolderDisk::inspect(&folder.data()).unwrap();
    disk.write("keys-0", &[7; 200]).unwrap();
    let replaced = [(RelayId(0), venue.genesis.validators[0].clone())].into();
    write_relays(&relays, venue.id, &NewRelays { edition: 1, replaced, ..Default::default() }).unwrap();
    watch::remember(&lacks, 600).unwrap();

    let files = [genesis.clone(), keys, relays.clone(), lacks.clone()];
    // Whatever still reads as a genesis file is another venue's, and may not have this one's data.
    let read_genesis = move || {
        let read = Genesis::from_json(&read_text(&genesis)?).and_then(Venue::new).ok();
        read.filter(|venue| folder.claim_data(venue).is_ok()).map_or(Ok(None), |venue| shown(venue.id))
    };
    let named_relays = move || Some(read_relays(&relays, venue.id)).filter(|relays| *relays != NewRelays::default());
    let readers: [(Rule, Reader); 4] = [
        (Rule::Replaceable, Box::new(read_genesis)),
        (Rule::Replaceable, Box::new(move || disk.read("keys-0")?.map_or(Ok(None), shown))),
        (Rule::Replaceable, Box::new(move || named_relays().map_or(Ok(None), shown))),
        (Rule::Named, Box::new(move || watch::recall(&lacks)?.map_or(Ok(None), shown))),
    ];
    files.into_iter().zip(readers).map(|(file, (rule, read))| (file, rule, read)).collect()
}

fn archives_files<'a>(stage: &'a Stage, home: PathBuf) -> Vec<(PathBuf, Rule, Reader<'a>)> {
    let (venue, record) = (&stage.venue, Record::create(home.to_str().unwrap(), &stage.venue).unwrap());
    let last = stage.blocks.last().unwrap();
    record.put_segment(Slot(0), &Segment { blocks: vec![last.clone()], ..Segment::default() }).unwrap();
    record.put_snapshot(Slot(0), &stage.snapshots[0]).unwrap();
    let dossier = Clerk::new(venue).observe(last).remove(0);
    let evidence = Record::evidence_name(&last.certificate.header, &dossier.slashing);
    record.put_evidence(&evidence, dossier.to_bytes()).unwrap();
    let (segment, checkpoint) = (
        record.last_segment().unwrap().unwrap(),
        record.snapshot_entries(0..=last.certificate.header.height).unwrap()[0],
    );

    let only_file = |folder: PathBuf| fs::read_dir(folder).unwrap().next().unwrap().unwrap().path();
    let files = [
        home.join("manifest.json"),
        home.join(record.segment_name(segment)),
        only_file(only_file(home.join("snapshots"))),
        home.join(&evidence),
    ];
    let [of_manifest, of_blocks, of_state] = [(); 3].map(|()| record.clone());
    let read_evidence = move || {
        let dossier = record.evidence(&evidence)?.and_then(|bytes| Dossier::from_bytes(&bytes).ok());
        dossier.and_then(|it| it.verify(venue).is_ok().then(|| it.explain(venue))).map_or(Ok(None), shown)
    };
    let readers: [(Rule, Reader); 4] = [
        (Rule::Named, Box::new(move || shown(of_manifest.manifest()?))),
        (Rule::Named, Box::new(move || shown(of_blocks.sound_segment(venue, segment)?.blocks))),
        (Rule::Named, Box::new(move || shown(of_state.sound_snapshot(venue, checkpoint)?.state))),
        (Rule::Replaceable, Box::new(read_evidence)),
    ];
    files.into_iter().zip(readers).map(|(file, (rule, read))| (file, rule, read)).collect()
}

#[test]
fn damage_to_any_kind_of_file_is_named_and_never_gives_another_value() {
    let (stage, place) = (eventful(), tempfile::tempdir().unwrap());
    let files = [
        custodians_files(&stage, place.path().join("custodian")),
        servers_and_daemons_files(&stage, place.path().join("server")),
        archives_files(&stage, place.path().join("archive")),
    ];
    let faults = Vec::from_iter(files.iter().flatten().flat_map(|(file, rule, read)| faults(file, *rule, read)));
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}
