//! The custodian's follower tells the ledger how far it has verified. Nodes keep every state from there on.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use qm_audit::Report;
use qm_home::folder::Folder;
use qm_home::stored;
use qm_ledger::Ledger;
use qm_protocol::{AuditorKey, Transaction};

const KEY_FILE: &str = "auditor-key";
/// A word that is lost is made good by the next.
const VOUCH_EVERY: Duration = Duration::from_secs(5);

pub const NO_KEY: &str = "the custodian's folder lacks its `auditor-key`, so nodes cannot be told which balances to keep: \
                          run `quillmark custodian FOLDER transfers`, which writes it";

/// Puts the auditor's key in a custodian's folder, unless it is there.
pub fn issue_auditor_key(custodian: &Folder) -> Result<()> {
    let (file, key) = (custodian.0.join(KEY_FILE), AuditorKey::of(&custodian.secrets()?).to_bytes());
    if fs::read(&file).is_ok_and(|stored| stored == *key) {
        return Ok(());
    }
    // Every writer has the same bytes, and half a file is written again by the next.
    let opened = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&file);
    let written = opened.and_then(|mut opened| opened.write_all(&key).and_then(|()| opened.sync_all()));
    written.with_context(|| format!("cannot write {}", file.display()))
}

/// Speaks for the auditor in this custodian's folder.
pub struct Voucher {
    custodian: Folder,
    spoke: Option<Instant>,
    pub lacks_key: bool,
}

impl Voucher {
    pub fn new(custodian: Folder) -> Self {
        Self { custodian, spoke: None, lacks_key: false }
    }

    /// What to tell the validators now, if anything.
    pub fn word(&mut self, ledger: &Ledger, report: &Report) -> Option<Transaction> {
        // One that was started with `--from` will never get past the first slot, and must not have the venue wait for it.
        if self.spoke.is_some_and(|spoke| spoke.elapsed() < VOUCH_EVERY) || !report.asked.contains(&0) {
            return None;
        }
        self.spoke = Some(Instant::now());
        let bytes = stored::read(&self.custodian.0.join(KEY_FILE)).ok().flatten();
        let key = bytes.and_then(|bytes| AuditorKey::from_bytes(&bytes, &ledger.posts().custodian));
        if !std::mem::replace(&mut self.lacks_key, key.is_none()) && key.is_none() {
            tracing::error!("{NO_KEY}");
        }
        let before = report.first_unverified();
        let is_news = ledger.audited_before() < Some(before) && ledger.halt().is_none();
        key.filter(|_| is_news).map(|key| key.vouch(&ledger.venue().id, before))
    }
}

#[cfg(test)]
mod tests {
    use qm_ledger::testing::Stage;
    use qm_market::Slot;

    use super::*;
    use qm_home::folder::Config;

    #[test]
    fn the_ledger_hears_of_the_first_unverified_slot_once_the_auditor_has_a_sound_key() {
        let (mut stage, root) = (Stage::opened(), tempfile::tempdir().unwrap());
        stage.slots(6);
        let folder = Folder::create(root.path().join("it"), &Config::default(), &[stage.keyring.custodian()]).unwrap();
        let (asked, covered) = ([0..=4].into_iter().collect(), [0..=1, 3..=4].into_iter().collect());
        let report = Report { asked, covered, ..Report::default() };
        let word = |report: &Report| {
            let mut voucher = Voucher::new(Folder(folder.0.clone()));
            (voucher.word(&stage.ledger, report), voucher.lacks_key)
        };
        assert_eq!(word(&report), (None, true));
        fs::write(folder.0.join(KEY_FILE), &*AuditorKey::of(&stage.keyring.trader(0)).to_bytes()).unwrap();
        assert_eq!(word(&report), (None, true));

        issue_auditor_key(&folder).unwrap();
        assert_eq!(word(&Report { asked: [3..=4].into_iter().collect(), ..Report::default() }), (None, false));
        let (said, _) = word(&report);
        stage.block(Vec::from_iter(said));
        assert_eq!(stage.ledger.audited_before(), Some(Slot(2)));
    }
}
