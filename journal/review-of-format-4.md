# A review of format 4

A reader who wrote none of it went through the last word, prices with ages, vouchers, compulsory audits, a lone triple's proof and the no-room mark, as merged at 3de7a99e. It was nearly all reading.
The two fixes each have a test, which failed without it. With them, 78 tests of holds, restores, cuts, standbys and names passed. No real process was run.

## Found
| fault | how it comes about | state |
| --- | --- | --- |
| **With two daemons, relays learn whether a trader asked** | Relays keep the later daemon from its turn, and drop one packet of the other's. If that held an order, its id is retired, and the word changes. The waiting daemon took any change for a takeover, and hung up | fixed: until its own word is sealed, a daemon leaves only for other brakes |
| **A stranger can silence the auditors at a relay** | `Countersignatures` for an instruction still to come were early before any signature was checked. A relay holds what is early, and counts it against the auditors' 16 a slot | fixed: they are obsolete |
| Relays can still tell that one of two daemons lacks a brake, and a maker's reached cap is one | It hangs up | [known](../docs/known-issues.md#leaks) |
| A client can take up an old turn again, and not say so | A turn is known by its first slot. After a late first result, a displacement and a return can both fit before that slot. The daemon has meanwhile dropped the turn, so its brakes stay unconfirmed | [known](../docs/known-issues.md#restores-and-standbys). By reading only |

The first was where two sound parts met. The client hides the word, and its test of equal traffic has no daemon. The daemon's test of leaving has no relay. So whatever a daemon does to its links must not depend on the records' part of the word.

## Looked for, and not found
- **Pads and rows.** No two lives are non-idle in one slot, also across refusals and outages, so no row's stream serves twice. The idle mark and the asking for the register follow only from what relays have delivered. The daemon fetches by its gaps, which the word does not change.
- **Old words and prices.** A final word is as of the slot before the turn, or later. Each header that lets a trader send has that slot's references, and no price is certified without its age.
- **Vouchers.** The id binds the venue and every term. Numbers and records cross a halt and a succession, and what a predecessor left unverified is a gap. An old withdrawal gets no voucher if it may have been paid.
- **A triple's proof.** Its provers have reported, so none is called to account when it is given up, and each keeps its headers while the job is open. A prover that withholds it is soon asked last.
- **States.** An archive that restarts may sweep states that are under a minute old. Nodes keep those by age, by the usual terms.
- **Hashes.** Both new parts are left out of an old file's bytes, and a test pins a released file.
- **Panics and growth.** No new `expect` can be reached by a transaction. Verdicts pile up while a second auditor countersigns nothing, by one for each of the custodian's transfers.

`quillmark voucher` does not check that a voucher's venue is this one or a predecessor. That matters only if two venues have the same custodian's and auditors' keys.

## Restated tests
Of the 2,406 names of tests in format 3, 74 are gone. No test became an expected failure, and the one new `ignore` is of a test that needs S3.

| test | its successor |
| --- | --- |
| an order that a standby filled; a sale's limit; a late feed | stricter |
| a token that a snapshot brought back; a reset after a copy | as strict |
| a cancelled id after a backup | as strict once `cancelled` is said, which now waits for a seal. It adds a whole snapshot |
| a halt, and a pull, across a snapshot | **weaker, as it must be**: an unconfirmed brake may be lost. It does check that confirmed means kept |
| the two FIX ids that a backup lacks | **weaker**: cover must first have carried the id, and FIX tells the ending before that. It is a known issue, with no test |
| a killed payment | as strict, for a bank that keeps ids |
| the model's "verdict by the deadline" | **weaker** while a proof lacks only the validators' word. `rules/keeping.rs` bounds that wait, and the model does not |
| the hostile scheduler | the same seeds and checks. It now meets a proof that waits in about one case of eight |
| a maker whose folder is a copy | **weaker by design**: it holds only if it lacks a confirmed brake |
| a maker's word in all its packets | **weaker by design**: idle ones say nothing |
| `scripts/check.py` | **weaker**: an order that went as cover was an error, and now counts among the 2% that may be unserved |
| a slow disk at the validators costs a triple no slot | unchanged, but it slows only states. Proofs now wait for that disk too, and a slow one costs slots |
| the desk's `tests.rs`, `tries.rs` and `cuts.rs` | as strict on endings, which come later. A dated id no longer needs the owner's word, and a daemon that was replaced does |
| `whoever_has_a_stopped_daemons_port_…_either` | stricter on refusals, as it names each cause. It no longer shows a named token getting in, only passing the check of its user |
| the tests of audits, references, validators' proofs, and the client's words | as strict |

A few were renamed or deleted without being listed by name.

- As strict: `a_pull_outlasts_a_backup_though_…`, `a_stop_of_any_kind_…`, `a_snapshot_that_lacks_a_pull_by_name_…`, `no_packet_names_an_edition_…`, `one_packet_from_after_the_disk_failed_…`, `slots_that_an_archive_supplies_late_…`, `a_new_maker_with_no_archive_…` and `a_payment_that_the_ledger_has_taken_is_made_…`.
- Weaker by design, as for a copy: `restored_records_hold_a_maker_just_if_a_standby_has_run_since`, and `a_maker_that_is_restored_from_its_latest_backup_…`.

This review restated one assertion: `only_auditors_countersign_and_only_a_debit` expected *early*, which was the fault.

## Not reached
The bodies of the other restated tests: most of the price source's and the custodian's, the makers' schedules and anchors, the pages', and `scripts/outside`. The stores' leases, consensus's files, the price source's reading of lines, `day_value`, `Claim::adopt`, and the timing of the freeze on a real machine.
