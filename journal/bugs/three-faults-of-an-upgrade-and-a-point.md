# A size's point, a resent day order, and a halt at a standby of format 2

**Found by** reading the known issues.

## `1.125` was read as a fraction
Only a size that ended in a zero was doubted. Now any `d.ddd` that a person may have typed is refused where thousands could be meant, with the advice to write `1.1250`: in a block, a list, a rule file, `limits.toml`, the page, a transfer's command and the vault's.

An order or a slice on the command line is still taken, by the rule for prices. A size with three decimals needs a lot of 0.001 or less, and no order is then of a thousand coins. FIX, HTTP, Python and the custodian's JSON are programs', and are read as before. So is a description's typical price.

**Tests.** `a_size_with_three_decimals_is_refused_where_thousands_could_be_sent`, `a_size_that_may_be_thousands_is_refused_of_a_person_and_taken_of_a_program`. **Cost.** A script or a file with such a size must add a zero, and a daemon does not start until its own file has.

## A day order of 671bc2d0 was refused when it was resent
A repeat's expiry was worked out again, by the venue's hours, and compared with the stored one, which was midnight UTC. A succession that changes the hours would have done the same. Now a day order or a date is the same if the first order's notes name the same ExpireDate, or none.

**Test.** `a_day_order_or_block_that_was_given_another_close_is_the_same_when_it_is_resent`, which failed before. It writes those rows itself, and has no bytes of 671bc2d0.

## A trader from format 2 missed a standby's halt
Its folder has no file `brakes`, and the new one was to count as confirmed up to where the records had read. But they had been carried to the successor's first slot by then. So nothing held it, with `--latest-records` either, though the open list said so.

The mark now keeps the slots that it had yet to come to. Until they are read or confirmed, the trader takes no order. Format 2's cover names no folder, but this folder sent nothing beyond its reach, so any packet there is another's, and holds it. Format 1 had no halt, limits or tokens.

**Tests.** `a_desk_of_format_2_that_lacks_slots_takes_no_order_until_its_brakes_are_confirmed` and `a_desk_of_format_2_is_held_just_if_the_slots_that_it_lacked_have_a_later_packet`, which fail without it. The lived-in venue of format 2 has a trader with a backup of `data/`. It now sees that one held, and confirms its brakes.

**Cost.** Such a trader needs `--ledger` or `confirm-brakes`. One that comes with a backup of `data/`, or none, is held for its own later packets. A folder that a release has carried already is not looked at again.
