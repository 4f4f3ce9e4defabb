# B2: the custodian's key alone took three seats

**How it showed.** On real processes, with a copy of the custodian's folder: three new node folders, their own `consent … join`, and one `new-epoch`. It took 18 s, and `status` said "no alarms".
Three seats hold all 21 keys, and newcomers are handed those of the epochs in use, so the thief could read every balance and order.

**Cause.** The ledger asked only the newcomers to consent, and that three operators stay. The docs trusted the custodian to choose operators, but its key is online for every deposit.

| option | against a thief | costs |
| --- | --- | --- |
| two seats at most in one instruction | nothing: it gives two instructions | |
| two seats in any two epochs | it waits out two handovers, which take minutes, and then has four | a venue that has lost three or four nodes is repaired in two steps |
| an hour's notice, as for the floor | people see it coming, but nobody could stop it: no key outranks the custodian's | an ejected or dead node's seat stays empty for an hour, and three nodes' stock lasts two minutes |
| **three operators who stay must consent** (taken) | it gets no seat at all | three more signatures for each replacement |

**Fix.** `ledger/src/registry/consents.rs`. At most two operators are corrupt, so an honest one has agreed to every change. We first meant to add the cap and the notice too, and left both out: with the consent neither stops anything more.
Operators who can be talked into two false seats can be talked into a third, and their consent is the notice, given before and not after.

- *Repeating.* Only those who hold the balances count, so a newcomer has no say until its epoch has taken over. Two seats that a thief has won still need an honest third.
- *Three or four nodes lost for good.* Three must be left anyway, to carry the balances over, and they can still fill all four seats at once. Each of just three then has a veto, but it had one before, by not working.
- *Ejected and replaced operators* are out of every epoch, so their word counts for nothing.
- *Replays.* A consent is a signature on the venue, the instruction's number and every seat and key in it. It serves once, and is void if another instruction takes that number. The ledger takes just three, in order of seat, so nobody can make another valid transaction of a custodian's.

`status` raises `SeatChanging` from the instruction until the newcomer's epoch has taken over, which by default takes two minutes.

**What is left.** An honest operator that consents to a stranger, beside two that are corrupt, gives away a third seat. The runbook has it get the newcomer's `public.json` from the newcomer. A thief can still rotate the keys as often as it likes, which shows it nothing.

**Tests.** `the_custodians_key_takes_no_seat_without_three_operators_who_stay`, `two_seats_that_a_thief_has_won_cannot_consent_to_a_third`, `an_ejected_operator_cannot_consent_to_a_change_of_seats` and
`operators_consents_serve_no_other_newcomer_seat_or_number` fail without the check. `three_operators_who_are_left_can_fill_the_other_four_seats_and_the_venue_trades_again` keeps the repair, and the runbook's test does it with the commands.

## A second reading, and trials on real processes
By outside testing, on one venue under load, with every order and answer recorded and checked. No fault was found.

A copy of the custodian's folder got no seat with: the newcomers' consents alone, or given twice; two operators, one of them twice; consents for one seat used for three, for another seat, for another newcomer
or for another address; or consents whose number had gone to another instruction. An operator that was to leave, a trader, and a newcomer whose epoch had not taken over could not consent.
It was the commands that refused these. The ledger's own refusals are in the tests above.

Four nodes then lost their whole folders, and the stock ran out. By the runbook, the three that were left filled all four seats in one instruction, and `SeatChanging` was raised for each. The same consents were refused a second time.
Three of the newcomers at once consented to a fifth change, which took over too. The last balances, from three newcomers, matched the 138 fills, and the archive verified. Ejected nodes were not tried on real processes.
