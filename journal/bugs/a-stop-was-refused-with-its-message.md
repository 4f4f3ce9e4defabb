# A stop was refused with the live rules of its message

**Found by** outside testing of the clients (find 7).

Only a message with nothing but stops was a brake. One that stopped an asset and priced another got `not_ready` while the relays were away, or `too_many`, and the asset traded on its earlier rule.

**Fix.** A message's stops are a brake whatever else it has. If the rest cannot be taken, they are taken alone, and the refusal says so. A bad rule still refuses its whole message.

**Cost.** A message with both kinds has its rules checked twice, and gets `not_saved` on a slow disk, as a stop does.

**Tests.** `a_stop_is_taken_though_the_relays_are_away_for_the_other_rules_of_its_message`, `a_stop_is_taken_though_its_message_is_over_the_rate`.
