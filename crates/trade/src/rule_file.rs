//! Reads a maker's rule file. Its bounds hold over all that is streamed, so a file that is not whole is never taken for none.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use qm_api::{Listing, RuleSet, read_if_present};
use qm_home::folder::read_text;
use qm_maker::RuleChecks;

pub fn read(file: &Path) -> Result<RuleSet> {
    let rules = RuleSet::from_toml(&read_text(file)?).with_context(|| is_wrong(file))?;
    ensure!(!rules.rule.is_empty(), "{} has no rules: add a [[rule]] for each asset", file.display());
    Ok(rules)
}

/// The same, and checks their bounds.
pub fn read_checked(file: &Path, listing: &Listing) -> Result<RuleSet> {
    let rules = read(file)?;
    rules.check(listing, &Default::default()).with_context(|| is_wrong(file))?;
    Ok(rules)
}

/// Those in the `named` file, or else in the folder's `rules.toml`, which may be absent.
pub fn of_daemon(folder: &Path, named: Option<&Path>, listing: &Listing) -> Result<RuleSet> {
    let usual = folder.join("rules.toml");
    if named.is_none() && read_if_present(&usual).with_context(|| format!("cannot read {}", usual.display()))?.is_none()
    {
        return Ok(RuleSet::default());
    }
    read_checked(named.unwrap_or(&usual), listing)
}

fn is_wrong(file: &Path) -> String {
    format!("{} is wrong", file.display())
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_daemon_starts_with_no_rules_only_if_it_has_no_file() {
        let (folder, stage) = (tempfile::tempdir().unwrap(), qm_ledger::testing::Stage::new(|_| {}));
        let start = |named| of_daemon(folder.path(), named, &Listing::of(&stage.venue.genesis)).map(|it| it.rule.len());
        let (usual, shared) = (folder.path().join("rules.toml"), folder.path().join("shared.toml"));
        assert_eq!(start(None).unwrap(), 0);
        std::os::unix::fs::symlink(&shared, usual).unwrap();
        assert!(format!("{:#}", start(None).unwrap_err()).contains("which is missing"));
        fs::write(&shared, "").unwrap();
        for named in [None, Some(shared.as_path())] {
            assert!(start(named).unwrap_err().to_string().contains("has no rules"));
        }
        fs::write(&shared, "[[rule]]\nsymbol = 'ACME'\nspread_bps = 2\nfills = [1, 0, 0, 0]").unwrap();
        assert_eq!(start(None).unwrap(), 1);
    }
}
