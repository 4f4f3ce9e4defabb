# Mutants of the ledger's rules

**The problem.** Six of the ledger's rules could be deleted without failing a test, among them the turns at a commitment's last openings, and the permit's
check of slack. The tests went through the scheduler, which never asked for what those rules forbid.

**What was run.** `cargo mutants -p qm-ledger`, over `safety/` and `accountability/`, against `tests/rules` alone, at 85fe5c0. Of 766 mutants 737 were run:
532 were caught, 11 timed out, 126 did not compile, and 68 survived. `must_take_turns` and the check of slack were among those caught, by
`tests/rules/proposals.rs`, which drives `safety` with no scheduler at all.

## Safety
Of the 52 survivors there, some were real gaps, and have tests now. The worst:
- A recorded proof need not have freed its place in the reserve.
- A rerun need not have given the words back. Its test was content with the *next* slot's proof.
- A join could have changed the words or the earlier commitments.
- No test made an inquiry fail, or met the bounds on how many there are.

With those tests, the mutants of `safety/` were run again, in five shards. 418 were caught, 12 timed out, 79 did not compile, and 17 survived. We explained those away, and most were not harmless:
one made `verify` accept anything, as far as the ledger's own tests could tell. They were run again after the changes below, with the mutants of every function that had been rewritten. The whole run was not repeated.

| survivors | what became of them |
| --- | --- |
| 10 in `ProvedResult` and `proof_inputs` | `statements.rs` kills eight. It needs no real proof, as the error names the statement that was checked. The other two were in twins, which are deleted |
| `may_join`, `&` to `\|` | the condition could never be false, and is deleted |
| `record_release`, `&&` to `\|\|` | the conditions only save work. As they are now written, that change does not compile |
| `check_seal`, `<` to `<=` | `fewer_may_seal_it_from_the_very_moment_of_its_close` |
| `is_wanted`, `has_slots_left` | now one rule with the pruning of stock: `preprocessing_is_dropped_just_when_…` |
| `halt_at`, `==` to `!=` | `a_halt_brings_back_the_pruned_tape_…` |
| three new ones in `abandon_attempts`: which job fails, and whether the sheet has its proof to serve again | the two `a_failed_candidate_takes_…` |
| **`halt_at`, `<` to `<=`** | it survives, and is equivalent: the slot itself gives the same attempt |

## Accountability
Sixteen mutants under `accountability/` survived. None was harmless, and none showed a fault in the rules. Three were
killed by tests written in the meantime, and the rest by those below. `cargo mutants` was run again on all sixteen, and none survives.

| what could be changed unnoticed | mutants | test |
| --- | --- | --- |
| How many findings uphold an accusation. With four validators, 4 − 3 and 4 / 3 agree | 1 | `among_seven_validators_two_cannot_halt_the_venue_and_three_can` |
| When an absence is forgotten, and whether three nodes heard are enough to count one | 2 | `an_absence_counts_with_just_three_nodes_heard_and_is_forgotten_after_sixty_tolerances` |
| A late receipt paid for later slots too | 1 | `a_late_receipt_pays_for_no_slot_after_its_own` |
| A call's bulletin | 1 | `a_call_is_announced_and_nothing_is_when_nobody_is_called` |
| The last instant for a demand | 1 | `headers_can_be_demanded_until_just_three_slots_after_the_jobs_end` |
| Which jobs' headers can be demanded | 3 | `of_the_jobs_that_succeed_only_a_full_crews_run_can_have_its_headers_demanded` |
| Who is called to account | 2 | `only_members_of_the_failed_job_that_were_in_the_last_seal_are_called_to_account` |
| Only the last away notice was safe from replay | 1 | [now](bugs/L7-replayed-away-notices.md) `no_away_notice_is_taken_twice_whatever_its_date_and_the_next_can_always_be_dated` |
| A fine of nothing was recorded | 1 | `once_half_the_bond_is_gone_a_gap_is_not_recorded_as_a_slashing` |

The simulator had the opposite fault. It expected a node that gives up on every job to be fined within 15 slots, like one that says nothing. But that node answers
every call, so it is only absent, and pays after 300 absences. The promise now asks for an absence within four slots of each run that it quits, and for the fine
once such runs fill half of a window.
