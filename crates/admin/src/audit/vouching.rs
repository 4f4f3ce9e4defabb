//! One of the venue's own auditors tells the ledger how far it has verified. Nodes keep every state from there on.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use qm_audit::Report;
use qm_home::folder::Folder;
use qm_home::stored;
use qm_ledger::Ledger;
use qm_primitives::SigningKey;
use qm_protocol::{Audited, Secrets, Transaction};
use zeroize::Zeroizing;

use super::AuditFolder;

const KEY_FILE: &str = "auditor-key";
/// A word that is lost is made good by the next.
const VOUCH_EVERY: Duration = Duration::from_secs(5);

pub const NO_KEY: &str = "it has no key that the ledger takes for an auditor's, so trading will stop in the end. In a \
                          custodian's folder, `quillmark custodian FOLDER transfers` writes `auditor-key` again";

/// Puts the auditor's key in a custodian's folder, unless it is there.
pub fn issue_auditor_key(custodian: &Folder) -> Result<()> {
    let (file, auditor) = (custodian.0.join(KEY_FILE), custodian.secrets()?.auditor());
    // Format 3 put a signature after it.
    if fs::read(&file).is_ok_and(|stored| Zeroizing::new(stored).starts_with(auditor.seed())) {
        return Ok(());
    }
    // Every writer has the same bytes, and half a file is written again by the next.
    let opened = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&file);
    let written = opened.and_then(|mut opened| opened.write_all(auditor.seed()).and_then(|()| opened.sync_all()));
    written.with_context(|| format!("cannot write {}", file.display()))
}

impl AuditFolder {
    /// What its auditor signs with: the custodian's `auditor-key`, or the key that `keygen auditor` has put here.
    pub fn key(&self) -> Option<SigningKey> {
        let secrets = match self.custodian().ok()? {
            Some(custodian) => {
                let bytes = Zeroizing::new(stored::read(&custodian.0.join(KEY_FILE)).ok()??);
                Secrets::from_seed(bytes.first_chunk()?)
            }
            None => Folder(self.0.clone()).secrets().ok()?,
        };
        Some(secrets.identity)
    }
}

/// Speaks for the auditor in a folder.
pub struct Spokesman {
    folder: AuditFolder,
    spoke: Option<Instant>,
    pub lacks_key: bool,
}

impl Spokesman {
    pub fn new(folder: AuditFolder) -> Self {
        Self { folder, spoke: None, lacks_key: false }
    }

    /// What to tell the validators now.
    pub fn words(&mut self, ledger: &Ledger, report: &Report) -> Vec<Transaction> {
        let auditors = &ledger.posts().auditors;
        if self.spoke.is_some_and(|spoke| spoke.elapsed() < VOUCH_EVERY) || auditors.is_empty() {
            return Vec::new();
        }
        self.spoke = Some(Instant::now());
        let key = self.folder.key();
        let is_witness =
            ledger.vault().zip(key.as_ref()).is_some_and(|(it, key)| it.vault.witnesses.contains(&key.public()));
        let key = key.filter(|key| auditors.contains(&key.public()));
        let lacks_key = key.is_none() && !is_witness;
        if !std::mem::replace(&mut self.lacks_key, lacks_key) && lacks_key {
            tracing::error!("{NO_KEY}");
        }
        let Some(key) = key else { return Vec::new() };
        let audited = Audited { before: report.first_unverified(), auditor: key.public() };
        let is_news = ledger.audited_before() < Some(audited.before) && ledger.halt().is_none();
        Vec::from_iter(is_news.then(|| Transaction::Audited(key.sign(&ledger.venue().id, audited))))
    }
}

#[cfg(test)]
mod tests {
    use qm_home::folder::Config;
    use qm_ledger::testing::Stage;
    use qm_market::Slot;

    use super::*;

    fn verified(covered: &[std::ops::RangeInclusive<u64>]) -> Report {
        Report { asked: [0..=4].into(), covered: covered.iter().cloned().collect(), ..Report::default() }
    }

    fn words(folder: &AuditFolder, stage: &Stage, report: &Report) -> (Vec<Transaction>, bool) {
        let mut spokesman = Spokesman::new(folder.clone());
        (spokesman.words(&stage.ledger, report), spokesman.lacks_key)
    }

    #[test]
    fn the_ledger_hears_of_the_first_unverified_slot_once_the_auditor_has_a_sound_key() {
        let (mut stage, root) = (Stage::opened(), tempfile::tempdir().unwrap());
        stage.slots(6);
        let folder = Folder::create(root.path().join("it"), &Config::default(), &[stage.keyring.custodian()]).unwrap();
        let (audit, report) = (AuditFolder::of_custodian(&folder), verified(&[0..=1, 3..=4]));
        fs::create_dir(&audit.0).unwrap();
        assert_eq!(words(&audit, &stage, &report), (vec![], true));
        fs::write(folder.0.join(KEY_FILE), stage.keyring.trader(0).auditor().seed()).unwrap();
        assert_eq!(words(&audit, &stage, &report), (vec![], true));

        issue_auditor_key(&folder).unwrap();
        assert_eq!(words(&audit, &stage, &Report { asked: [3..=4].into(), ..Report::default() }), (vec![], false));
        stage.block(words(&audit, &stage, &report).0);
        assert_eq!(stage.ledger.audited_before(), Some(Slot(2)));
    }

    #[test]
    fn a_second_auditor_speaks_with_the_key_in_its_own_folder() {
        let (mut stage, root) = (Stage::new(|it| it.auditors = 2).open(), tempfile::tempdir().unwrap());
        stage.slots(6);
        let folder = Folder::create(root.path().join("it"), &Config::default(), &[stage.keyring.auditor(1)]).unwrap();
        stage.block(words(&AuditFolder(folder.0), &stage, &verified(&[0..=1, 2..=3])).0);
        assert_eq!(stage.ledger.audited_before(), Some(Slot(4)));
    }
}
