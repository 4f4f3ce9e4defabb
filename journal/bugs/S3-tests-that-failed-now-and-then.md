# S3: tests on real processes that failed now and then, or could have

| test | cause | fix |
| --- | --- | --- |
| `nobody_is_paid_after_a_result_that_is_never_proved_until_a_person_accepts_the_gap` | it took the last "unproved" finding for the colluders', and that could be an honest proof that was late | it takes the slot from the deposit that calls for minting, and waits for every honest proof |
| any of the runbook's | with eight cores or more, all six venues ran at once, though each needs four | no more run than the machine has room for |
| `all_that_was_credited_is_in_a_balance_or_owed_or_paid` | it took a command for ended once its log had "error:" | it waits for the exit, and holds the exit code against the words |
| three of `doors.rs` | the stand-in's ticket lacked a new field, so two always failed, and the third passed before it got to its look | it has the field, and the third asks for the very words |

The second and the third were found by reading. A machine that other work starves can still have a slot refused, or a proof late, where a test expects neither.

**The runbook's ports.** Its tests had ten blocks of ports, and there are now eleven tests. On 32 cores all start at once, and the last found none. There are now 35 blocks.
