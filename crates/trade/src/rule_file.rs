//! Reads a maker's rule file. Its bounds hold over all that is streamed, so a file that is not whole is never taken for none.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use qm_api::{Listing, RuleSet, check_typed_price, read_if_present};
use qm_home::folder::read_text;
use qm_maker::RuleChecks;

/// The rules, and their [prices as typed](RuleSet::typed_prices), which the caller must check.
pub fn read(file: &Path) -> Result<(RuleSet, Vec<(String, String)>)> {
    let text = read_text(file)?;
    let rules = RuleSet::from_toml(&text).with_context(|| is_wrong(file))?;
    ensure!(!rules.rule.is_empty(), "{} has no rules: add a [[rule]] for each asset", file.display());
    Ok((rules, RuleSet::typed_prices(&text)))
}

/// The same, and checks their prices and bounds. It goes by no reference, as a daemon starts with none.
pub fn read_checked(file: &Path, listing: &Listing) -> Result<RuleSet> {
    let (rules, prices) = read(file)?;
    for (symbol, price) in prices {
        let Ok(asset) = listing.asset(&symbol) else { continue };
        let checked = check_typed_price(&price, listing.units(asset).places(), None);
        checked.with_context(|| format!("{}: the rule for {symbol}", is_wrong(file)))?;
    }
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
    fn a_price_whose_point_may_mark_thousands_is_refused_wherever_it_stands() {
        let (file, listing) = (tempfile::NamedTempFile::new().unwrap(), Listing { decimals: 4, ..Listing::example() });
        let read = |fields: &str| {
            fs::write(&file, format!("[[rule]]\n{fields}\nsymbol = 'ACME'\nfills = [1, 0, 0, 0]")).unwrap();
            read_checked(file.path(), &listing).map(drop).map_err(|error| format!("{error:#}"))
        };
        for fields in [
            "floor = '@'\nspread_bps = 2.125",
            "ceiling = @\nspread_bps = 2",
            "fair = +@\nspread_bps = 2",
            "bid = @",
            "ask = [\n1501,\n@, 1, 1]",
        ] {
            assert!(read(&fields.replace('@', "1.500")).is_err_and(|why| why.contains("thousands")), "{fields}");
        }
        assert_eq!(read("floor = 101.250 # 1.500\nceiling = 1500\nspread_bps = 2.125"), Ok(()));
    }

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
