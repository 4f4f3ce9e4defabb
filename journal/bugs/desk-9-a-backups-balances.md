# desk 9: a restored daemon gave its backup's balances

**Found by** outside testing of the trader's daemon, at f41fdff8.

**How it showed.** For four seconds after a restore, `balances` gave those from before a confirmed sale.

**Cause.** The tally starts from the records, and nothing asked whether it had caught up.

**Fix.** Balances, on the stream too, and each limit's `used` are null until the daemon has read every slot that an earlier life can have used. `used` is also null at a halted venue, where it counted void fills.

**Tests.** `a_backups_balances_are_not_given_until_the_slots_before_the_start_have_been_read`, and the seeded `every_question_after_every_step_of_a_restore_gets_the_truth_or_not_known`.

**Cost.** A daemon cannot tell a restart from a restore, so after any start its balances are null for about as long as it takes no order. One that starts while the venue is down has none until the venue is back.
