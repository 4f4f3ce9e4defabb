# runbook 5: once both relays had been replaced, a daemon that lost its disk stayed cut off

**Found by** outside testing of the runbook, at f41fdff8.

**How it showed.** It called only the genesis file's dead relays, until a person ran `quillmark relays`.

**Cause.** New relays were noted only in `data/`, and only relays told of them.

**Fix.** A daemon with no relay reads the ledger from the validators, and gives its client the relays that it names. One that has had no link since its start does so after 5 s, and then at doubling intervals. One that has lost its links waits 5 to 30 minutes, drawn at random, so that an outage of the relays does not send every daemon to the validators at once.
The file of relays now has a checksum too, as a flipped bit in its edition would have hidden every later change.

**Tests.** `a_daemon_asks_the_validators_soon_only_if_it_has_never_had_a_relay`, `a_trader_whose_relays_are_all_gone_trades_once_it_is_told_of_a_new_one`, `a_damaged_file_of_relays_names_none`. Only the outside script joins the parts.

**Cost.** Each such daemon reads the ledger about every 17 minutes while its relays are down. That load was not measured.
