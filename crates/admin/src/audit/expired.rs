//! A predecessor's last proofs expire while its successor runs. Its own program misses them, as no time passes in its record.

use std::time::Duration;

use anyhow::Result;
use qm_audit::{Finding, Kind, Slots, list_slots};
use qm_primitives::Time;
use qm_record::{PROOFS_EXPIRED, Record};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::succeed::Predecessor;

/// The archive's word is not enough: by this machine's clock, the venue must have ended longer ago than proofs are kept.
pub fn has_let_proofs_go(venue: &Predecessor, keep: Duration) -> Result<bool> {
    let is_old = Time::now().since(Time(venue.estate.end.time_us)) > keep;
    Ok(is_old && Record::open(&venue.records[0])?.object(PROOFS_EXPIRED)?.is_some())
}

/// What every format's `audit --json` prints.
#[derive(Deserialize)]
struct Printed {
    covered: Slots,
    uncovered: Slots,
    proofs_expired: Slots,
    findings: Vec<Value>,
    predecessor: Option<Value>,
}

/// If missing proofs are all that is wrong in the report `as_json`, gives the one that was `shown` with those as expired.
pub fn excuse(as_json: &[u8], shown: &str, is_json: bool) -> Option<String> {
    let Printed { covered, uncovered, proofs_expired, findings, predecessor } = serde_json::from_slice(as_json).ok()?;
    let (open, closed): (Vec<_>, Vec<_>) = findings.into_iter().partition(|finding| finding["standing"] == "open");
    let slots_of =
        |finding| Finding::deserialize(finding).ok().filter(|it| it.kind == Kind::ProofMissing).map(|it| it.slots());
    let missing: Slots = open.iter().map(slots_of).collect::<Option<_>>()?;
    let is_all = !missing.is_empty() && uncovered.iter().all(|slots| missing.gaps(slots).next().is_none());
    if !is_all || predecessor.is_some_and(|earlier| earlier["passes"] != true) {
        return None;
    }
    if is_json {
        let mut report: Value = serde_json::from_slice(as_json).ok()?;
        (report["covered"], report["proofs_expired"]) =
            (json!(&covered | &uncovered), json!(&proofs_expired | &uncovered));
        (report["uncovered"], report["findings"], report["passes"]) = (json!([]), closed.into(), true.into());
        return Some(report.to_string());
    }
    let unchecked = format!("UNCHECKED  the proofs of slots {}, which are no longer kept", list_slots(&uncovered));
    let rest = shown.lines().filter(|line| !line.starts_with("UNVERIFIED"));
    Some(Vec::from_iter(rest.chain([&*unchecked])).join("\n"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn excused(kind: &str, uncovered: [u64; 2], is_json: bool) -> Option<String> {
        let finding = json!({"kind": kind, "first": 3, "last": 9, "detail": "", "standing": "open"});
        let report =
            json!({"covered": [[0, 2]], "uncovered": [uncovered], "proofs_expired": [[0, 1]], "findings": [finding]});
        excuse(report.to_string().as_bytes(), "asked      slots 0 to 9\nUNVERIFIED slots 3 to 9", is_json)
    }

    #[test]
    fn missing_proofs_are_excused_and_nothing_else_is() {
        let words = "asked      slots 0 to 9\nUNCHECKED  the proofs of slots 3 to 9, which are no longer kept";
        assert_eq!(excused("proof_missing", [3, 9], false).unwrap(), words);
        let report: Value = serde_json::from_str(&excused("proof_missing", [3, 9], true).unwrap()).unwrap();
        assert_eq!((&report["passes"], &report["proofs_expired"]), (&json!(true), &json!([[0, 1], [3, 9]])));
        assert_eq!(excused("proof_missing", [3, 10], false), None);
        assert!(["gap", "unproved", "false_proof"].iter().all(|kind| excused(kind, [3, 9], false).is_none()));
    }
}
