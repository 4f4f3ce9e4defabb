# ops 8: a store that hung stopped the custodian's auditor

**Found by** outside testing of the operators' tools, at 33911c61.

**How it showed.** Its `--archive` took calls and did not answer. The auditor needed nothing from there, yet never began, and a minted deposit raised no alarm.

**Cause.** [ops 2](ops-2-auditor-needs-its-archive.md)'s fix went on after an error. A hang gives none for minutes, and a hung mount never does.

**Fix.** Each call to that archive runs on a thread of its own, and fails after 15 s. Later calls fail at once until that one has ended. Shorter time-outs in the S3 client would have left mounts out.

Near it, by reading: a passing error on an evidence file was recorded as a finding that no person could accept. It is now an error of the audit.

**Cost.** A thread for each block or proof that comes from `--archive`. A store that needs over 15 s for one object counts as down.

**Tests.** `an_archive_that_hangs_does_not_stop_a_live_auditor`, `a_failure_to_read_an_evidence_file_is_no_finding`.
