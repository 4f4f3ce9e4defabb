# L10a: a venue below its floor kept old keys for months

**How it showed.** After five rotations with too few traders, the nodes still had the keys of all six epochs. With the usual terms that would go on for 120 days.

**Cause.** A proved state, and so its epoch's keys, was kept until `challenge_slots` later ones had been proved. Such a venue has one result in an epoch, the handover.

**Fix.** A state is also let go once `challenge_slots` slots have been sealed since it left the stock, which it does only after the next result is proved. Slots that an outage of the ledger skipped are not counted, as nobody
could bring evidence in them. A halted venue lets nothing go.

**Tests.** `old_keys_fall_out_of_use_in_a_venue_that_is_below_its_floor`, and `a_state_ages_in_a_venue_that_has_no_results_but_not_in_an_outage_or_after_a_halt`.

**Cost.** The state's format. In a venue that is refusing its slots, an auditor now has the two minutes that the terms name to bring a false proof while the balances before it are kept. It used to have longer by accident.
